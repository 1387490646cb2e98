package durable

import (
	"errors"
	"os"
)

// CreateUnlinked returns a new file in directory that has no name, so that neither a crash nor Close leaves it behind.
func CreateUnlinked(directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, "buffer-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
