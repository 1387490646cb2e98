package boltfile

import (
	"errors"
	"os"

	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"
)

// spareDivisor sets the number of free pages that stay allocated for ordinary commits, relative to the used pages.
const spareDivisor = 4

// DeallocateFreePages returns the disk space of surplus free pages to the file system,
// because bbolt never shrinks a file. It does nothing while a read transaction is open, or
// if the file system has no holes. Calls must not overlap with [DB.Update].
func (db *DB) DeallocateFreePages() error {
	return db.runTransaction(true, func(*bbolt.Tx) error {
		// An open transaction, or the stored meta page after a failed commit, may refer to free pages.
		if db.hasReadTransaction() || db.hasFailedCommit.Load() {
			return nil
		}
		c := fileChecker{file: db.lock, buffers: map[int][]byte{}}
		freeIDs := c.readFreelist(c.readCurrentMeta())
		// bbolt allocates the lowest IDs first.
		surplusIDs := freeIDs[min(len(freeIDs), (int(c.pageCount)-len(freeIDs))/spareDivisor):]
		for len(surplusIDs) > 0 {
			runLength := uint64(1)
			for runLength < uint64(len(surplusIDs)) && surplusIDs[runLength] == surplusIDs[0]+runLength {
				runLength++
			}
			err := unix.Fallocate(int(db.lock.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(surplusIDs[0]*c.pageSize), int64(runLength*c.pageSize))
			if errors.Is(err, errors.ErrUnsupported) {
				return nil
			} else if err != nil {
				return os.NewSyscallError("fallocate", err)
			}
			surplusIDs = surplusIDs[runLength:]
		}
		return nil
	})
}

func (db *DB) hasReadTransaction() bool {
	db.beginMutex.Lock()
	defer db.beginMutex.Unlock()
	return db.bolt.Stats().OpenTxN > 0
}
