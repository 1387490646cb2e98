package boltfile

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
)

// A file has an exclusive lock while it is being opened, and a shared lock while it is open. bbolt takes the
// exclusive lock on the descriptor that it maps, so that lock lasts as long as the mapping, which can outlive
// a killed process by seconds. The shared lock is on a descriptor that is not mapped, and ends with the process.

const (
	exclusiveLockTimeout = 30 * time.Second
	lockRetryInterval    = 10 * time.Millisecond
)

// acquireExclusiveLock waits for the end of another exclusive lock. A shared lock gives [durable.ErrLocked] at once.
func acquireExclusiveLock(file *os.File) error {
	deadline := time.Now().Add(exclusiveLockTimeout)
	for errors.Is(acquireSharedLock(file), unix.EWOULDBLOCK) && time.Now().Before(deadline) {
		time.Sleep(lockRetryInterval)
	}
	return durable.LockFile(file)
}

func acquireSharedLock(file *os.File) error {
	return unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB)
}

// transferLock replaces the exclusive lock of mappedFile with a shared lock of unmappedFile.
func transferLock(mappedFile, unmappedFile *os.File) error {
	return errors.Join(acquireSharedLock(mappedFile), acquireSharedLock(unmappedFile),
		unix.Flock(int(mappedFile.Fd()), unix.LOCK_UN))
}
