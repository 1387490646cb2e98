// Package foreignfile opens files in a directory that a less privileged user can write, such as the peer's state
// directory or apt's partial directory. That user could otherwise redirect the access with a symbolic link, block it
// with a FIFO, or exhaust the memory with a large file. The directory's own path must be trusted.
package foreignfile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"
)

// Errors of the checks, wrapped in an [fs.PathError]. A symbolic link gives [syscall.ELOOP].
var (
	ErrNotRegular = errors.New("not a regular file")
	ErrTooLarge   = errors.New("file exceeds its size limit")
)

// OpenFile is like [os.OpenFile], but opens only a regular file, follows no symbolic link at path, and does not block.
func OpenFile(path string, flag int, mode fs.FileMode) (*os.File, error) {
	return openRegularFile(path, flag|syscall.O_NOFOLLOW, mode)
}

// OpenResult opens resultPath, which one of apt's methods has reported for a download to outputPath, for reading.
// Another path than outputPath is the file of a local source, which its owner may have made a symbolic link.
func OpenResult(resultPath, outputPath string) (*os.File, error) {
	if resultPath == outputPath {
		return OpenFile(resultPath, os.O_RDONLY, 0)
	}
	return openRegularFile(resultPath, os.O_RDONLY, 0)
}

func openRegularFile(path string, flag int, mode fs.FileMode) (*os.File, error) {
	file, err := os.OpenFile(path, flag|syscall.O_NONBLOCK|syscall.O_NOCTTY, mode)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = &fs.PathError{Op: "open", Path: path, Err: ErrNotRegular}
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// ReadFile is like [os.ReadFile] with the checks of [OpenFile]. It fails if the file has more than maxSize bytes.
func ReadFile(path string, maxSize int64) ([]byte, error) {
	file, err := OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxSize+1))
	if int64(len(content)) > maxSize {
		return nil, &fs.PathError{Op: "read", Path: path, Err: fmt.Errorf("%w of %d bytes", ErrTooLarge, maxSize)}
	}
	return content, err
}

// WriteFile is like [os.WriteFile] with the checks of [OpenFile].
func WriteFile(path string, content []byte, mode fs.FileMode) error {
	file, err := OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}
