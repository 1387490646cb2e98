package catalog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
)

const (
	// mappingSize reserves address space, because growing the mapping waits for every reader.
	mappingSize = 4 << 30
	// fileGrowthSize is the step by which the database file grows.
	fileGrowthSize  = 1 << 20
	fileLockTimeout = time.Second
)

// database is a bbolt file whose damage is reported as ErrCorrupt instead of a crash.
type database struct {
	path      string
	bolt      *bbolt.DB
	isCorrupt atomic.Bool
}

// openDatabase opens or creates the file at path and returns its committed revision.
func openDatabase(path string) (*revision, error) {
	db := &database{path: path}
	if err := db.runGuarded(db.openFile); err != nil {
		return nil, err
	}
	var committed *revision
	err := db.read(func(tx transaction) (err error) {
		if info, err := os.Stat(path); err == nil && info.Size() < tx.Size() {
			return fmt.Errorf("%w: file has %d bytes, expected at least %d", ErrCorrupt, info.Size(), tx.Size())
		}
		committed, err = tx.loadRevision(db)
		return err
	})
	if err == nil && committed == nil {
		committed = &revision{database: db}
		err = errors.Join(
			db.write(func(tx transaction) error { return tx.createBuckets(committed) }),
			durable.SyncDirectory(filepath.Dir(path)))
	}
	if err != nil {
		return nil, errors.Join(err, db.bolt.Close())
	}
	return committed, nil
}

func (db *database) openFile() (err error) {
	db.bolt, err = bbolt.Open(db.path, 0o600, &bbolt.Options{
		Timeout: fileLockTimeout, InitialMmapSize: mappingSize, FreelistType: bbolt.FreelistArrayType,
	})
	if err == nil {
		db.bolt.AllocSize = fileGrowthSize
		return nil
	}
	if errors.Is(err, bolterrors.ErrTimeout) {
		return fmt.Errorf("file is locked by another process: %w", err)
	}
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

// runGuarded converts the panics and memory faults that bbolt raises on damaged pages to ErrCorrupt.
func (db *database) runGuarded(operation func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", ErrCorrupt, cause)
		}
		if errors.Is(err, ErrCorrupt) {
			db.isCorrupt.Store(true)
		}
		if err != nil {
			err = fmt.Errorf("catalog %s: %w", db.path, err)
		}
	}()
	return operation()
}

func (db *database) read(operation func(transaction) error) error {
	return db.runGuarded(func() error {
		return db.bolt.View(func(tx *bbolt.Tx) error { return operation(transaction{tx}) })
	})
}

// write runs operation in a transaction that is durable on return.
func (db *database) write(operation func(transaction) error) error {
	return db.runGuarded(func() error {
		return db.bolt.Update(func(tx *bbolt.Tx) error { return operation(transaction{tx}) })
	})
}

// releasePages removes the file's pages from the process's resident set, to which
// a scan adds all of them. They stay in the page cache. A failure only costs memory.
func (r Reader) releasePages() {
	_ = r.read(func(_ *revision, tx transaction) error {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, tx.DB().Info().Data, uintptr(tx.Size()), unix.MADV_DONTNEED)
		return nil
	})
}
