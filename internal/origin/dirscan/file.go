package dirscan

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/origin/archiveaccess"
)

// kernelTick bounds the granularity of the clock that sets file timestamps.
const kernelTick = 20 * time.Millisecond

// ErrChanged reports a file that differs from the listing.
var ErrChanged = errors.New("file changed during the publish")

// File is a regular file of a tree.
type File struct {
	// Path is relative to the root.
	Path string
	// resolvedPath is Path with its symbolic links resolved.
	resolvedPath string
	fingerprint  fingerprint
	// IsUncacheable is set where other content may have the same fingerprint: on tmpfs, after a write through a
	// mapping, and in an image.
	IsUncacheable bool
}

// fingerprint changes whenever a file's content does. Unlike the modification
// time, the status change time cannot be set by a program.
type fingerprint struct {
	inode                     uint64
	size, modTime, changeTime int64
}

func newFingerprint(status *unix.Stat_t) fingerprint {
	return fingerprint{
		inode: status.Ino, size: status.Size, modTime: status.Mtim.Nano(), changeTime: status.Ctim.Nano(),
	}
}

// Size returns the file's size in bytes.
func (f File) Size() int64 { return f.fingerprint.size }

// ModTime returns the file's modification time.
func (f File) ModTime() time.Time { return time.Unix(0, f.fingerprint.modTime) }

// ReadFile passes the content of file to use. Reads fail once ctx is done. If the
// file changes between the scan and the return of use, the error wraps [ErrChanged].
func (t *Tree) ReadFile(ctx context.Context, file File, use func(io.Reader) error) error {
	return t.ReadContent(ctx, file, func(content *Content) error { return use(content) })
}

// Content reads an open file of a tree.
type Content struct {
	// OnRead, unless nil, receives the number of bytes of each read.
	OnRead func(byteCount int)
	ctx    context.Context
	file   *os.File
}

func (c *Content) Read(buffer []byte) (int, error) {
	byteCount, err := archiveaccess.NewReader(c.ctx, c.file).Read(buffer)
	if c.OnRead != nil {
		c.OnRead(byteCount)
	}
	return byteCount, err
}

// SwitchToClone makes the empty file clone a reflink of the file, and reads clone from then on.
func (c *Content) SwitchToClone(clone *os.File) error {
	if err := unix.IoctlFileClone(int(clone.Fd()), int(c.file.Fd())); err != nil {
		return os.NewSyscallError("FICLONE", err)
	}
	c.file = clone
	return nil
}

// ReadContent is [Tree.ReadFile] for a caller that needs a [Content].
func (t *Tree) ReadContent(ctx context.Context, file File, use func(*Content) error) error {
	waitForNextTimestamp(time.Unix(0, file.fingerprint.changeTime))
	// O_NONBLOCK keeps the call from blocking if a FIFO has replaced the file.
	content, err := os.OpenFile(filepath.Join(t.Root, file.resolvedPath), os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return wrapAccessError(file.Path, err)
	}
	defer content.Close()
	if err := checkFingerprint(content, file); err != nil {
		return err
	}
	if err := cleanPages(content); err != nil {
		return wrapAccessError(file.Path, err)
	}
	useErr := use(&Content{ctx: ctx, file: content})
	if err := checkFingerprint(content, file); err != nil {
		return err
	}
	if useErr != nil {
		return fmt.Errorf("%s: %w", file.Path, useErr)
	}
	return nil
}

// waitForNextTimestamp returns once a write would get a timestamp after changeTime.
// A write within the same clock tick would leave the fingerprint unchanged.
func waitForNextTimestamp(changeTime time.Time) {
	granularity := computeTimestampGranularity(changeTime)
	// A timestamp further in the future predates a clock change, so a write cannot repeat it.
	if delay := time.Until(changeTime.Add(granularity)); delay <= granularity {
		time.Sleep(delay)
	}
}

func computeTimestampGranularity(changeTime time.Time) time.Duration {
	if changeTime.Nanosecond() == 0 {
		return kernelTick + time.Second
	}
	return kernelTick
}

func checkFingerprint(content *os.File, file File) error {
	var status unix.Stat_t
	if err := unix.Fstat(int(content.Fd()), &status); err != nil {
		return wrapAccessError(file.Path, err)
	}
	if newFingerprint(&status) != file.fingerprint {
		return fmt.Errorf("%s: %w", file.Path, ErrChanged)
	}
	return nil
}

func wrapAccessError(filePath string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w: it was removed", filePath, ErrChanged)
	}
	return fmt.Errorf("%s: %w", filePath, err)
}
