package store

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
)

const (
	// formatVersion covers the directory layout and the database.
	formatVersion = 1
	// lockTimeout limits the wait for another process to close the database.
	lockTimeout = time.Second
	// maxResidentSize is the size up to which the database stays mapped after a write or a scan.
	maxResidentSize = 2 << 20
)

var (
	recordBucket    = []byte("records")     // content hash to record
	keyBucket       = []byte("keys")        // blob key to content hash
	pieceRootBucket = []byte("piece_roots") // piece root to content hash
	counterBucket   = []byte("counters")    // the three names below to a uint64

	versionCounter       = []byte("format_version")
	recordedBytesCounter = []byte("recorded_bytes")
	needsRebuildCounter  = []byte("needs_rebuild")

	errDamagedDatabase    = errors.New("database is damaged")
	errUnsupportedVersion = errors.New("unsupported store format version")
)

// database wraps a bbolt file, and replaces it with an empty one when it is damaged.
type database struct {
	path    string
	logger  *slog.Logger
	onReset func()

	recordedBytes atomic.Int64 // disk usage of all recorded blobs
	minFileSize   atomic.Int64 // a shorter file was truncated

	// writeMutex orders the updates of the two values above like the transactions.
	writeMutex sync.Mutex
	// mutex is held for reading during a transaction, and for writing to replace bolt.
	mutex    sync.RWMutex
	bolt     *bbolt.DB // nil after a failed reset
	isClosed bool
}

// open opens the database and reports whether files may lack their records.
// Each later reset calls onReset.
func (d *database) open(onReset func()) (needsRebuild bool, err error) {
	d.onReset = onReset
	needsRebuild, err = d.openFile()
	var errno unix.Errno
	switch {
	case errors.Is(err, bolterrors.ErrTimeout):
		return false, durable.ErrLocked
	case err == nil || errors.Is(err, errUnsupportedVersion) || errors.As(err, &errno):
		return needsRebuild, err
	}
	return true, d.replaceFile(err)
}

func (d *database) openFile() (needsRebuild bool, err error) {
	var bolt *bbolt.DB
	err = recoverDamage(func() (err error) {
		info, statErr := os.Stat(d.path)
		if bolt, err = bbolt.Open(d.path, 0o600, &bbolt.Options{Timeout: lockTimeout, FreelistType: bbolt.FreelistMapType}); err != nil {
			return err
		}
		if statErr != nil {
			if err := errors.Join(bolt.Update(initializeDatabase), durable.SyncDirectory(filepath.Dir(d.path))); err != nil {
				return err
			}
		}
		return bolt.View(func(tx *bbolt.Tx) error {
			if statErr == nil && info.Size() < tx.Size() {
				return fmt.Errorf("%w: expected at least %d bytes, actual %d", errDamagedDatabase, tx.Size(), info.Size())
			}
			if version := readCounter(tx, versionCounter); version != formatVersion {
				return fmt.Errorf("%w: expected %d, actual %d", errUnsupportedVersion, formatVersion, version)
			}
			needsRebuild = readCounter(tx, needsRebuildCounter) != 0
			return d.loadSizes(tx)
		})
	})
	if err == nil {
		d.bolt = bolt
	} else if bolt != nil {
		bolt.Close()
	}
	return needsRebuild, err
}

func initializeDatabase(tx *bbolt.Tx) error {
	for _, name := range [][]byte{recordBucket, keyBucket, pieceRootBucket, counterBucket} {
		if _, err := tx.CreateBucket(name); err != nil {
			return err
		}
	}
	return errors.Join(writeCounter(tx, versionCounter, formatVersion), writeCounter(tx, recordedBytesCounter, 0), writeCounter(tx, needsRebuildCounter, 1))
}

func (d *database) loadSizes(tx *bbolt.Tx) error {
	d.recordedBytes.Store(readCounter(tx, recordedBytesCounter))
	d.minFileSize.Store(tx.Size())
	return nil
}

func (d *database) replaceFile(cause error) error {
	d.logger.Warn("rebuilding the store database from the stored files", "path", d.path, "cause", cause)
	if d.bolt != nil {
		d.bolt.Close()
		d.bolt = nil
	}
	if err := errors.Join(os.RemoveAll(d.path), durable.MkdirAll(filepath.Dir(d.path), directoryMode)); err != nil {
		return err
	}
	_, err := d.openFile()
	return err
}

func (d *database) close() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isClosed = true
	if d.bolt == nil {
		return nil
	}
	return d.bolt.Close()
}

func (d *database) view(read func(*bbolt.Tx) error) error {
	return d.useBolt(func(bolt *bbolt.DB) error { return bolt.View(read) })
}

// update runs write in a transaction that is durable when update returns nil.
func (d *database) update(write func(*bbolt.Tx) error) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	return d.useBolt(func(bolt *bbolt.DB) error {
		// After a panic bolt.Update would read the damaged file again, and keep its lock.
		tx, err := bolt.Begin(true)
		if err != nil {
			return err
		}
		defer func() { _ = tx.Rollback() }()
		if err := write(tx); err != nil {
			return err
		}
		if err := tx.Commit(); err != nil {
			return err
		}
		return bolt.View(func(tx *bbolt.Tx) error {
			releaseMappedPages(tx)
			return d.loadSizes(tx)
		})
	})
}

// useBolt runs use, and resets the database if that reveals damage.
func (d *database) useBolt(use func(*bbolt.DB) error) error {
	d.mutex.RLock()
	bolt := d.bolt
	err := recoverDamage(func() error {
		if d.isClosed {
			return ErrClosed
		}
		// bbolt cannot recover from a fault on its meta pages, so truncation is checked first.
		minFileSize := d.minFileSize.Load()
		var status unix.Stat_t
		err := unix.Stat(d.path, &status)
		if bolt == nil || errors.Is(err, fs.ErrNotExist) || err == nil && status.Size < minFileSize {
			return fmt.Errorf("%w: the file is deleted or truncated", errDamagedDatabase)
		}
		return use(bolt)
	})
	d.mutex.RUnlock()
	if !errors.Is(err, errDamagedDatabase) {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.bolt == bolt && !d.isClosed {
		if err := d.replaceFile(err); err != nil {
			return fmt.Errorf("replace %s: %w", d.path, err)
		}
		d.onReset()
	}
	return err
}

// recoverDamage converts the panics and memory faults that a damaged file causes
// in bbolt or in the record decoder to errDamagedDatabase.
func recoverDamage(access func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errDamagedDatabase, cause)
		}
	}()
	return access()
}

// releaseMappedPages removes a large database from the resident set. Its pages stay in the page cache.
func releaseMappedPages(tx *bbolt.Tx) {
	if tx.Size() > maxResidentSize {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, tx.DB().Info().Data, uintptr(tx.Size()), unix.MADV_DONTNEED)
	}
}
