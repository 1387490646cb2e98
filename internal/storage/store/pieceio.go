package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/bits"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxRawSize is the largest read that uses raw system calls.
	maxRawSize = 32 << 10
	// After raw calls that took over slowCallTime, none is made for rawPauseFactor times their duration.
	slowCallTime   = 2 * time.Millisecond
	rawPauseFactor = 50
)

// rawCallGate decides when a read bypasses the Go scheduler. An ordinary
// system call wakes the runtime's monitor thread, which costs more than a copy of
// one piece from the page cache (journal/peer-cpu.md). A raw call that waits
// for the device occupies a processor, as a page fault does. Therefore only one
// runs at a time, and slow ones take at most 1/rawPauseFactor of the time.
type rawCallGate struct {
	mutex     sync.Mutex
	enteredAt time.Time
	allowedAt time.Time
}

func (g *rawCallGate) tryEnter(size int) bool {
	// A 32-bit architecture passes an offset in two registers.
	if size > maxRawSize || bits.UintSize < 64 || !g.mutex.TryLock() {
		return false
	}
	if g.enteredAt = time.Now(); g.enteredAt.Before(g.allowedAt) {
		g.mutex.Unlock()
		return false
	}
	return true
}

func (g *rawCallGate) leaveCall() {
	if duration := time.Since(g.enteredAt); duration > slowCallTime {
		g.allowedAt = g.enteredAt.Add(rawPauseFactor * duration)
	}
	g.mutex.Unlock()
}

// dataFile is a descriptor without the poller registration and the finalizer of an os.File.
type dataFile struct {
	descriptor int
	isRaw      bool
}

// useDataFile is like useFile. If isRaw is set, it makes only raw system calls.
func (d *disk) useDataFile(operationName, path string, flags int, isRaw bool, use func(dataFile) error) error {
	file := dataFile{isRaw: isRaw}
	var err error = unix.EINTR
	for errors.Is(err, unix.EINTR) {
		if file.descriptor, err = file.openPath(path, flags|unix.O_NOATIME|unix.O_NONBLOCK|unix.O_CLOEXEC); err == nil {
			err = errors.Join(use(file), file.close())
		}
	}
	if err != nil {
		return &fs.PathError{Op: operationName, Path: path, Err: err}
	}
	return nil
}

func (d *disk) readAt(path string, buffer []byte, offset int64) error {
	d.readSlots <- struct{}{}
	defer func() { <-d.readSlots }()
	isRaw := d.rawCalls.tryEnter(len(buffer))
	if isRaw {
		defer d.rawCalls.leaveCall()
	}
	return d.useDataFile("read", path, unix.O_RDONLY, isRaw, func(file dataFile) error {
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
		return d.useDataFile("write", path, unix.O_WRONLY|unix.O_CREAT, false, func(file dataFile) error {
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

func (f dataFile) openPath(path string, flags int) (int, error) {
	if !f.isRaw {
		return unix.Open(path, flags, fileMode)
	}
	pathPointer, err := unix.BytePtrFromString(path)
	if err != nil {
		return 0, err
	}
	directory := unix.AT_FDCWD
	return convertRawResult(syscall.RawSyscall6(unix.SYS_OPENAT, uintptr(directory), uintptr(unsafe.Pointer(pathPointer)), uintptr(flags), fileMode, 0, 0))
}

func (f dataFile) close() error {
	if !f.isRaw {
		return unix.Close(f.descriptor)
	}
	_, err := convertRawResult(syscall.RawSyscall(unix.SYS_CLOSE, uintptr(f.descriptor), 0, 0))
	return err
}

func (f dataFile) readAt(buffer []byte, offset int64) (int, error) {
	if !f.isRaw {
		return unix.Pread(f.descriptor, buffer, offset)
	}
	return convertRawResult(syscall.RawSyscall6(unix.SYS_PREAD64, uintptr(f.descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), uintptr(offset), 0, 0))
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

func convertRawResult(result, _ uintptr, errno syscall.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(result), nil
}
