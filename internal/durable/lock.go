package durable

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// ErrLocked reports a directory whose lock another process holds.
var ErrLocked = errors.New("directory is in use by another process")

// LockDirectory takes the exclusive lock of an existing directory, or returns an
// error wrapping [ErrLocked]. The caller must keep a reference to the result.
// Closing it releases the lock, and so does the exit of the process.
func LockDirectory(directory string) (io.Closer, error) {
	// Locking the directory itself leaves no lock file that a user could delete.
	file, err := os.Open(directory)
	if err != nil {
		return nil, fmt.Errorf("lock directory: %w", err)
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	}
	return directoryLock{file}, nil
}

type directoryLock struct{ file *os.File }

// Close unlocks explicitly, because a forked child shares the descriptor until its exec.
func (l directoryLock) Close() error {
	return errors.Join(unix.Flock(int(l.file.Fd()), unix.LOCK_UN), l.file.Close())
}
