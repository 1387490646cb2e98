package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"golang.org/x/sys/unix"
)

// dataFile is a descriptor without the poller registration and the finalizer of an os.File.
type dataFile struct {
	descriptor int
}

// useDataFile is like useFile, for a dataFile.
func (d *disk) useDataFile(operationName, path string, flags int, use func(dataFile) error) error {
	var file dataFile
	var err error = unix.EINTR
	for errors.Is(err, unix.EINTR) {
		file.descriptor, err = unix.Open(path, flags|unix.O_NOATIME|unix.O_NONBLOCK|unix.O_CLOEXEC, fileMode)
		if errors.Is(err, unix.EPERM) { // Only the owner may use O_NOATIME.
			file.descriptor, err = unix.Open(path, flags|unix.O_NONBLOCK|unix.O_CLOEXEC, fileMode)
		}
		if err == nil {
			err = errors.Join(use(file), unix.Close(file.descriptor))
		}
	}
	if err != nil {
		return &fs.PathError{Op: operationName, Path: path, Err: err}
	}
	return nil
}

func (d *disk) readAt(path string, buffer []byte, offset int64) error {
	defer d.fileReads.acquireSlot(path)()
	d.readSlots <- struct{}{}
	defer func() { <-d.readSlots }()
	return d.useDataFile("read", path, unix.O_RDONLY, func(file dataFile) error {
		return transferAll(file.readAt, extent{offset, buffer})
	})
}

// extent is a part of a file.
type extent struct {
	offset int64
	data   []byte
}

// writeExtents writes to a file whose earlier writes ended at minSize. A deleted
// or truncated file is an error, because extending it would hide the loss.
func (d *disk) writeExtents(path string, minSize int64, extents ...extent) error {
	return d.runMutation(operationWrite, path, func() error {
		d.writeSlots <- struct{}{}
		defer func() { <-d.writeSlots }()
		return d.useDataFile("write", path, unix.O_WRONLY|unix.O_CREAT, func(file dataFile) error {
			size, err := unix.Seek(file.descriptor, 0, io.SeekEnd)
			if err != nil {
				return err
			}
			if size < minSize {
				return fmt.Errorf("expected at least %d bytes, actual %d: %w", minSize, size, io.ErrUnexpectedEOF)
			}
			return transferAll(file.writeAt, extents...)
		})
	})
}

func (f dataFile) readAt(buffer []byte, offset int64) (int, error) {
	return unix.Pread(f.descriptor, buffer, offset)
}

func (f dataFile) writeAt(data []byte, offset int64) (int, error) {
	return unix.Pwrite(f.descriptor, data, offset)
}

// transferAll repeats transfer until it has covered extents.
func transferAll(transfer func([]byte, int64) (int, error), extents ...extent) error {
	for _, remainder := range extents {
		for len(remainder.data) > 0 {
			byteCount, err := transfer(remainder.data, remainder.offset)
			if err != nil {
				return err
			}
			if byteCount == 0 {
				return io.ErrUnexpectedEOF
			}
			remainder = extent{remainder.offset + int64(byteCount), remainder.data[byteCount:]}
		}
	}
	return nil
}
