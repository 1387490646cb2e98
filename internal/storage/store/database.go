package store

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"go.etcd.io/bbolt"

	"pkgswarm/internal/storage/boltfile"
)

// formatVersion covers the directory layout and the database.
const formatVersion = 1

var (
	recordBucket    = []byte("records")     // content hash to record
	keyBucket       = []byte("keys")        // blob key to content hash
	pieceRootBucket = []byte("piece_roots") // piece root to content hash
	counterBucket   = []byte("counters")    // the three names below to a uint64

	versionCounter       = []byte("format_version")
	recordedBytesCounter = []byte("recorded_bytes")
	needsRebuildCounter  = []byte("needs_rebuild")

	errUnsupportedVersion = errors.New("unsupported store format version")
)

// database holds the records. It replaces its file with an empty one when that is damaged.
type database struct {
	path    string
	onReset func()

	recordedBytes atomic.Int64 // disk usage of all recorded blobs

	keyCache keyCache

	// writeMutex orders the updates of recordedBytes like the transactions.
	writeMutex sync.Mutex
	// mutex is held for reading during a transaction, and for writing to replace file.
	mutex    sync.RWMutex
	file     *boltfile.DB
	isClosed bool
}

// openFile opens the database and reports whether files may lack their records.
func (d *database) openFile(options Options) (needsRebuild bool, err error) {
	bucketNames := []string{string(recordBucket), string(keyBucket), string(pieceRootBucket), string(counterBucket)}
	d.file, err = boltfile.Open(boltfile.Config{
		Path: d.path, BucketNames: bucketNames, Initialize: initializeCounters, Logger: options.Logger,
		DefersCreation: options.DefersCreation,
	})
	if err != nil || d.file.IsDamaged() { // useFile creates a deferred file, and starts the rebuild.
		return false, err
	}
	err = d.file.View(func(tx *bbolt.Tx) error {
		if version := readCounter(tx, versionCounter); version != formatVersion {
			return fmt.Errorf("%w: expected %d, actual %d", errUnsupportedVersion, formatVersion, version)
		}
		needsRebuild = readCounter(tx, needsRebuildCounter) != 0
		return d.loadRecordedBytes(tx)
	})
	if err != nil {
		return false, errors.Join(err, d.close())
	}
	return needsRebuild, nil
}

func initializeCounters(tx *bbolt.Tx) error {
	return errors.Join(writeCounter(tx, versionCounter, formatVersion), writeCounter(tx, recordedBytesCounter, 0),
		writeCounter(tx, needsRebuildCounter, 1))
}

func (d *database) loadRecordedBytes(tx *bbolt.Tx) error {
	d.recordedBytes.Store(readCounter(tx, recordedBytesCounter))
	return nil
}

func (d *database) close() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isClosed = true
	return d.file.Close()
}

func (d *database) runReadTransaction(read func(*bbolt.Tx) error) error {
	return d.useFile(func(file *boltfile.DB) error { return file.View(read) })
}

// runWriteTransaction runs write in a transaction that is durable when update returns nil.
func (d *database) runWriteTransaction(write func(*bbolt.Tx) error) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	return d.useFile(func(file *boltfile.DB) error {
		return errors.Join(file.Update(write), file.View(d.loadRecordedBytes))
	})
}

// useFile runs use, and resets the database if that reveals damage.
func (d *database) useFile(use func(*boltfile.DB) error) error {
	d.mutex.RLock()
	file, err := d.file, boltfile.ErrDamaged
	if d.isClosed {
		err = ErrClosed
	} else if !file.IsDamaged() {
		err = use(file)
	}
	d.mutex.RUnlock()
	if !errors.Is(err, boltfile.ErrDamaged) {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.file == file && !d.isClosed {
		empty, err := file.Recreate(err)
		if err != nil {
			return fmt.Errorf("replace %s: %w", d.path, err)
		}
		d.file = empty
		d.recordedBytes.Store(0)
		d.keyCache.invalidateAll()
		d.onReset()
	}
	return err
}
