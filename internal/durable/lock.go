package durable

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"

	"golang.org/x/sys/unix"
)

// ErrLocked reports a directory whose lock another process holds.
var ErrLocked = errors.New("directory is in use by another process")

// LockDirectory takes the exclusive lock of an existing directory, or returns an
// error wrapping [ErrLocked]. The caller must keep a reference to the result.
// Closing it releases the lock, and so does the exit of the process.
// It also removes the temporary files that a crash during a write left in directory.
func LockDirectory(directory string) (io.Closer, error) {
	// Locking the directory itself leaves no lock file that a user could delete.
	file, err := os.Open(directory)
	if err != nil {
		return nil, fmt.Errorf("lock directory: %w", err)
	}
	if err := LockFile(file); err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	}
	removeTemporaryFiles(directory)
	return directoryLock{file}, nil
}

// temporaryNamePattern matches the names that [WriteStream] uses: a dot, the target's name and a random 63-bit number.
var temporaryNamePattern = regexp.MustCompile(`^\..+[0-9]{15}$`)

// removeTemporaryFiles ignores errors, which only leave disk space in use.
func removeTemporaryFiles(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Type().IsRegular() && temporaryNamePattern.MatchString(entry.Name()) {
			_ = os.Remove(filepath.Join(directory, entry.Name()))
		}
	}
}

type directoryLock struct{ file *os.File }

func (l directoryLock) Close() error { return CloseLockedFile(l.file) }

// CloseLockedFile unlocks file before it closes it, because a forked child shares the descriptor until its exec.
func CloseLockedFile(file *os.File) error {
	return errors.Join(unix.Flock(int(file.Fd()), unix.LOCK_UN), file.Close())
}

// LockFile takes the exclusive lock of file, or returns [ErrLocked].
func LockFile(file *os.File) error {
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return ErrLocked
	}
	return err
}
