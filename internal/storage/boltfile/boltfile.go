// Package boltfile wraps a bbolt file whose content can be rebuilt, so that damage
// to it is an error and never a crash loop.
//
// bbolt trusts its pages: a damaged length or link causes a memory fault, an
// allocation of gigabytes or an endless loop. [Open] therefore checks the whole
// file first, and replaces a damaged one. Damage that appears later is reported
// as [ErrDamaged] if it causes a panic or a wrong checksum, and otherwise by the next Open.
package boltfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
)

const (
	// mappingSize reserves address space, because growing the mapping waits for every reader.
	mappingSize = min(4<<30, math.MaxInt>>3)
	// fileGrowthSize is the step by which the file grows.
	fileGrowthSize = 256 << 10
	// maxResidentSize is the size up to which [ReleasePages] leaves a file mapped.
	maxResidentSize = 1 << 20
	// damagedCloseTimeout limits the wait for the transactions of a damaged file.
	damagedCloseTimeout = time.Second
)

// ErrDamaged reports a file that must be replaced with [DB.Recreate].
var ErrDamaged = errors.New("database is damaged")

// deferredError names the cause of a deferred creation. It matches [ErrDamaged], because the remedy is the same.
type deferredError struct{ cause error }

func (e deferredError) Error() string { return "cannot create the database yet: " + e.cause.Error() }

func (deferredError) Unwrap() error { return ErrDamaged }

// Config describes a database.
type Config struct {
	Path string
	// BucketNames lists the buckets. Every value in them must be written with [Put].
	BucketNames []string
	// Initialize writes the first values of a new file.
	Initialize func(*bbolt.Tx) error
	Logger     *slog.Logger
	// DefersCreation makes Open return a damaged database, which [DB.Recreate] replaces,
	// if a new file does not fit on the disk or its directory is missing.
	DefersCreation bool
}

// DB is an open database. Its methods are safe for concurrent use.
type DB struct {
	config    Config
	bolt      *bbolt.DB // nil if the creation was deferred
	lock      *os.File
	isDamaged atomic.Bool
	// creationErr is set if bolt is nil.
	creationErr error
	// hasFailedCommit is set until resolveFailedCommit succeeds.
	hasFailedCommit atomic.Bool
	// minFileSize is the size below which the file was truncated.
	minFileSize atomic.Int64
}

// Open opens the file. It creates a missing file and replaces a damaged one. If
// the file is already open, the error wraps [durable.ErrLocked].
func Open(config Config) (*DB, error) {
	db, err := openOrCreateFile(config)
	if errors.Is(err, ErrDamaged) {
		db, err = replaceFile(config, err)
	}
	if config.DefersCreation && (isDiskFull(err) || errors.Is(err, fs.ErrNotExist)) && isMissing(config.Path) {
		config.Logger.Warn("cannot create a database yet", "path", config.Path, "error", err)
		db = &DB{config: config, creationErr: deferredError{err}}
		db.isDamaged.Store(true)
		return db, nil
	}
	return db, err
}

func isDiskFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

func isMissing(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// Recreate waits for the open transactions, closes db and returns an empty database at its path.
func (db *DB) Recreate(cause error) (*DB, error) {
	if db.bolt == nil {
		return createEmptyFile(db.config)
	}
	_ = db.Close() // The content is discarded.
	return replaceFile(db.config, cause)
}

func replaceFile(config Config, cause error) (*DB, error) {
	config.Logger.Warn("rebuilding a damaged database", "path", config.Path, "cause", cause)
	return createEmptyFile(config)
}

func createEmptyFile(config Config) (*DB, error) {
	if err := errors.Join(os.RemoveAll(config.Path), durable.MkdirAll(filepath.Dir(config.Path), 0o700)); err != nil {
		return nil, err
	}
	return openOrCreateFile(config)
}

// openOrCreateFile is like openFile, but leaves no incomplete new file on a full disk.
func openOrCreateFile(config Config) (*DB, error) {
	isNew := isMissing(config.Path)
	db, err := openFile(config)
	if isNew && isDiskFull(err) {
		_ = os.Remove(config.Path) // The creation itself may have failed.
	}
	return db, err
}

func openFile(config Config) (*DB, error) {
	db := &DB{config: config}
	if err := db.mapFile(); err != nil {
		return nil, fmt.Errorf("open %s: %w", config.Path, err)
	}
	var actualNames []string
	err := db.View(func(tx *bbolt.Tx) error {
		return errors.Join(db.recordSize(tx), tx.ForEach(func(name []byte, _ *bbolt.Bucket) error {
			actualNames = append(actualNames, string(name))
			return nil
		}))
	})
	if expectedNames := slices.Sorted(slices.Values(config.BucketNames)); err == nil && len(actualNames) == 0 {
		err = db.Update(config.createBuckets)
	} else if err == nil && !slices.Equal(actualNames, expectedNames) {
		err = fmt.Errorf("%w: expected buckets %q, actual %q", ErrDamaged, expectedNames, actualNames)
	}
	if err := errors.Join(err, durable.SyncDirectory(filepath.Dir(config.Path))); err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", config.Path, err), db.Close())
	}
	return db, nil
}

func (c Config) createBuckets(tx *bbolt.Tx) error {
	for _, name := range c.BucketNames {
		if _, err := tx.CreateBucket([]byte(name)); err != nil {
			return err
		}
	}
	return c.Initialize(tx)
}

// mapFile locks, checks and maps the file.
func (db *DB) mapFile() error {
	file, err := os.OpenFile(db.config.Path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if err = acquireExclusiveLock(file); err == nil {
		err = resolveEarlierCommit(file)
	}
	if err == nil {
		err = checkFile(file)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	db.bolt, err = bbolt.Open(db.config.Path, 0, &bbolt.Options{
		OpenFile:        func(string, int, fs.FileMode) (*os.File, error) { return file, nil },
		InitialMmapSize: mappingSize, FreelistType: bbolt.FreelistArrayType,
	})
	if err != nil {
		return err
	}
	db.bolt.AllocSize = fileGrowthSize
	db.lock, err = os.OpenFile(db.config.Path, os.O_RDWR, 0)
	if err == nil {
		err = transferLock(file, db.lock)
	}
	if err != nil {
		return errors.Join(err, db.Close())
	}
	return nil
}

// Close waits for the open transactions and closes the file. It may be repeated.
func (db *DB) Close() error {
	if db.bolt == nil {
		return nil
	}
	defer func() { _ = durable.CloseLockedFile(db.lock) }() // It fails if Close is repeated.
	if !db.IsDamaged() {
		return db.bolt.Close()
	}
	// A panic may have left one of bbolt's locks held for good.
	result := make(chan error, 1)
	go func() { result <- db.bolt.Close() }()
	select {
	case err := <-result:
		return err
	case <-time.After(damagedCloseTimeout):
		return fmt.Errorf("close %s: %w", db.config.Path, ErrDamaged)
	}
}

// IsDamaged reports whether an operation has returned [ErrDamaged].
func (db *DB) IsDamaged() bool { return db.isDamaged.Load() }

// Size returns the number of bytes up to the end of the last page that was ever used.
func (db *DB) Size() int64 { return db.minFileSize.Load() }

func (db *DB) recordSize(tx *bbolt.Tx) error {
	db.minFileSize.Store(tx.Size())
	ReleasePages(tx)
	return nil
}

// RunGuarded runs an operation on a transaction, and converts its panics and memory faults to [ErrDamaged].
func (db *DB) RunGuarded(operation func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", ErrDamaged, cause)
		}
		if errors.Is(err, ErrDamaged) {
			db.isDamaged.Store(true)
		}
		if err != nil {
			err = fmt.Errorf("%s: %w", db.config.Path, err)
		}
	}()
	return operation()
}

// Begin starts a transaction. The caller uses it within [DB.RunGuarded], and ends it.
func (db *DB) Begin(isWritable bool) (tx *bbolt.Tx, err error) {
	err = db.RunGuarded(func() error {
		if db.bolt == nil {
			return db.creationErr
		}
		if isWritable && db.IsDamaged() {
			return ErrDamaged
		}
		// A fault on a meta page would leave bbolt's locks held, so truncation is checked first.
		minFileSize := db.minFileSize.Load()
		var status unix.Stat_t
		if err := unix.Stat(db.config.Path, &status); errors.Is(err, fs.ErrNotExist) ||
			err == nil && status.Size < minFileSize {
			return fmt.Errorf("%w: expected at least %d bytes, actual %d", ErrDamaged, minFileSize, status.Size)
		}
		tx, err = db.bolt.Begin(isWritable)
		return err
	})
	return tx, err
}

func (db *DB) runTransaction(isWritable bool, operation func(*bbolt.Tx) error) error {
	tx, err := db.Begin(isWritable)
	if err != nil {
		return err
	}
	return db.RunGuarded(func() error {
		// After a panic bbolt's Update would read the damaged file again, and keep its lock.
		defer func() { _ = tx.Rollback() }()
		return operation(tx)
	})
}

// View runs read in a read-only transaction.
func (db *DB) View(read func(*bbolt.Tx) error) error { return db.runTransaction(false, read) }

// Update runs write in a transaction that is durable when Update returns nil. Calls must not overlap.
func (db *DB) Update(write func(*bbolt.Tx) error) error {
	if db.hasFailedCommit.Load() && !db.IsDamaged() {
		if err := db.RunGuarded(db.resolveFailedCommit); err != nil {
			return err
		}
		db.hasFailedCommit.Store(false)
	}
	return db.runTransaction(true, func(tx *bbolt.Tx) error {
		if err := checkLastPages(tx); err != nil {
			return err
		}
		if err := write(tx); err != nil {
			return err
		}
		if err := tx.Commit(); err != nil {
			db.hasFailedCommit.Store(true)
			return err
		}
		return db.View(db.recordSize)
	})
}

// resolveFailedCommit makes the disk, the page cache and bbolt's free list agree on
// the outcome of a commit. After a failed write or sync of the meta page, the cached
// page can differ from the stored one until the kernel reads it again.
func (db *DB) resolveFailedCommit() error {
	if err := rewriteMetaPages(db.lock, db.bolt.Info().PageSize); err != nil {
		return err
	}
	// bbolt reloads its free list only when an update fails to commit or panics.
	type reloadRequest struct{}
	defer func() {
		if cause := recover(); cause != nil && cause != (reloadRequest{}) {
			panic(cause)
		}
	}()
	return db.bolt.Update(func(*bbolt.Tx) error { panic(reloadRequest{}) })
}

// resolveEarlierCommit makes the disk and the page cache agree on the last commit of an
// earlier process, which may have been killed before its sync, or whose sync may have failed.
func resolveEarlierCommit(file *os.File) error {
	if info, err := file.Stat(); err != nil || info.Size() < int64(metaPageCount*os.Getpagesize()) {
		return err
	}
	err := rewriteMetaPages(file, os.Getpagesize())
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		// A full copy-on-write file system refuses the write. The stored pages then decide.
		return errors.Join(file.Sync(), durable.DropCachedPages(file))
	}
	return err
}

// rewriteMetaPages makes the cached meta pages durable. A sync alone skips a page whose write has failed.
func rewriteMetaPages(file *os.File, pageSize int) error {
	metaPages := make([]byte, metaPageCount*pageSize)
	if _, err := file.ReadAt(metaPages, 0); errors.Is(err, io.EOF) {
		return ErrDamaged
	} else if err != nil {
		return err
	}
	_, err := file.WriteAt(metaPages, 0)
	return errors.Join(err, file.Sync())
}

// ReleasePages removes a large file from the resident set, to which a scan adds
// all of it. The pages stay in the page cache. A failure only costs memory.
func ReleasePages(tx *bbolt.Tx) {
	if tx.Size() > maxResidentSize {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, tx.DB().Info().Data, uintptr(tx.Size()), unix.MADV_DONTNEED)
	}
}
