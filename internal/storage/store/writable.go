package store

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// CheckWritable returns an error if the store cannot create files, as on a read-only file system.
func (s *Store) CheckWritable() error {
	// The next write creates a missing directory again.
	if err := unix.Access(s.disk.partialDirectory, unix.W_OK); err != nil && !errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("%s is not writable: %w; repair the file system", s.disk.partialDirectory, err)
	}
	return nil
}
