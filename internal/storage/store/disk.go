package store

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

const (
	databaseName      = "store.db"
	pieceHashesSuffix = ".pieces"
	stagedSuffix      = ".staged"
	// fileMode lets a web server read a hard link to a blob.
	fileMode      = 0o644
	directoryMode = 0o700
	// maxOpenFiles limits the descriptors for reading, and separately those for writing, so that blocked writes stop no
	// read.
	maxOpenFiles = 64
	// blockSize is the unit in which disk usage is counted.
	blockSize = 4096
	// pageLength is the number of records or directory entries that a scan holds in memory.
	pageLength = 1024
)

// Operation names a kind of disk mutation.
type Operation string

const (
	operationWrite          Operation = "write"
	operationSyncFile       Operation = "sync file"
	operationSyncDirectory  Operation = "sync directory"
	operationRename         Operation = "rename"
	operationRemove         Operation = "remove"
	operationUpdateDatabase Operation = "update database"
)

// Interceptor runs or fails the mutation of path that perform carries out.
type Interceptor func(kind Operation, path string, perform func() error) error

// disk performs the file operations of a store. No descriptor outlives a call.
type disk struct {
	blobDirectory      string
	partialDirectory   string
	interceptOperation Interceptor
	writeSlots         chan struct{}
	readSlots          chan struct{}
	fileReads          fileReadLimiter
	mutations          mutationList
	accessTimes        accessTimeQueue
	hashedBytes        byteCounter
}

func newDisk(directory string, interceptOperation Interceptor) *disk {
	if interceptOperation == nil {
		interceptOperation = func(_ Operation, _ string, perform func() error) error { return perform() }
	}
	return &disk{
		blobDirectory:      filepath.Join(directory, "blobs"),
		partialDirectory:   filepath.Join(directory, "partial"),
		interceptOperation: interceptOperation,
		writeSlots:         make(chan struct{}, maxOpenFiles),
		readSlots:          make(chan struct{}, maxOpenFiles),
	}
}

func (d *disk) createDirectories() error {
	return errors.Join(durable.MkdirAll(d.blobDirectory, directoryMode),
		durable.MkdirAll(d.partialDirectory, directoryMode))
}

func (d *disk) formatBlobPath(contentHash index.Hash) string {
	return d.blobDirectory + "/" + contentHash.String()
}

func (d *disk) formatPartialPath(contentHash index.Hash) string {
	return d.partialDirectory + "/" + contentHash.String()
}

// runMutation runs perform and maps a full disk to ErrNoSpace. If the store's
// directories were deleted, it creates them and runs perform again.
func (d *disk) runMutation(kind Operation, path string, perform func() error) error {
	defer d.mutations.removeMutation(d.mutations.addMutation())
	err := d.interceptOperation(kind, path, perform)
	if errors.Is(err, fs.ErrNotExist) && d.createDirectories() == nil {
		err = d.interceptOperation(kind, path, perform)
	}
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	}
	return err
}

// useFile opens path for the duration of use. Reads leave the access time
// unchanged, because it orders eviction.
func (d *disk) useFile(path string, flags int, use func(*os.File) error) error {
	slots := d.writeSlots
	if flags == os.O_RDONLY {
		defer d.fileReads.acquireSlot(path)()
		slots = d.readSlots
	}
	slots <- struct{}{}
	defer func() { <-slots }()
	// O_NONBLOCK has no effect on a regular file, and saves four fcntl calls in os.OpenFile.
	file, err := os.OpenFile(path, flags|unix.O_NOATIME|unix.O_NONBLOCK, fileMode)
	if errors.Is(err, unix.EPERM) { // Only the owner may use O_NOATIME.
		file, err = os.OpenFile(path, flags|unix.O_NONBLOCK, fileMode)
	}
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

// startWriteback starts writing a range to the device, so that the final sync is
// short. That sync reports any error.
func (d *disk) startWriteback(path string, offset, length int64) {
	_ = d.useFile(path, os.O_WRONLY, func(file *os.File) error {
		return unix.SyncFileRange(int(file.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE)
	})
}

func (d *disk) renameFile(oldPath, newPath string) error {
	return d.runMutation(operationRename, newPath, func() error { return os.Rename(oldPath, newPath) })
}

// removeFile removes path if it exists.
func (d *disk) removeFile(path string) error {
	return d.runMutation(operationRemove, path, func() error {
		if err := unix.Unlink(path); err != nil && err != unix.ENOENT {
			return &fs.PathError{Op: "unlink", Path: path, Err: err}
		}
		return nil
	})
}

// removeContent removes the data file at path and its piece hash list.
func (d *disk) removeContent(path string) error {
	return errors.Join(d.removeFile(path+pieceHashesSuffix), d.removeFile(path))
}

func (d *disk) syncBlobDirectory() error {
	return d.runMutation(operationSyncDirectory, d.blobDirectory, func() error {
		return durable.SyncDirectory(d.blobDirectory)
	})
}

func (d *disk) hasCompleteFile(blob index.Blob) bool {
	var status unix.Stat_t
	return unix.Stat(d.formatBlobPath(blob.SHA256), &status) == nil && status.Size == blob.Size
}

// hasLostFile reports whether the file of blob is known to be missing or to have another size.
func (d *disk) hasLostFile(blob index.Blob) bool {
	var status unix.Stat_t
	err := unix.Stat(d.formatBlobPath(blob.SHA256), &status)
	return errors.Is(err, fs.ErrNotExist) || err == nil && status.Size != blob.Size
}

// hashFile returns the description and the piece hash list of the file at path,
// or an error wrapping [index.ErrHashMismatch] unless it has expectedHash.
func (d *disk) hashFile(path string, expectedHash index.Hash) (blob index.Blob, pieceHashes []byte, err error) {
	err = d.useFile(path, os.O_RDONLY, func(file *os.File) error {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		blob, pieceHashes, err = index.HashBlob(io.TeeReader(file, &d.hashedBytes), info.Size())
		return err
	})
	if err == nil {
		err = compareHashes(path, expectedHash, blob.SHA256)
	}
	return blob, pieceHashes, err
}

// visitDirectory passes the names in directory to visit, pageLength at a time.
func visitDirectory(directory string, visit func(names []string) error) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer file.Close()
	for {
		names, err := file.Readdirnames(pageLength)
		if err == io.EOF {
			return nil
		}
		if err := errors.Join(err, visit(names)); err != nil {
			return err
		}
	}
}

func parseFileName(name string) (contentHash index.Hash, isHash bool) {
	decoded, err := hex.DecodeString(name)
	if err != nil || len(decoded) != len(contentHash) {
		return contentHash, false
	}
	return index.Hash(decoded), true
}

func compareHashes(subject string, expectedHash, actualHash index.Hash) error {
	if actualHash != expectedHash {
		return fmt.Errorf("%s: %w: expected %s, actual %s", subject, index.ErrHashMismatch, expectedHash, actualHash)
	}
	return nil
}

// isDataLoss distinguishes lost, damaged or unreadable data from an error such as EMFILE.
func isDataLoss(err error) bool {
	return isReadFailure(err) || matchesAny(err, index.ErrHashMismatch, io.EOF, io.ErrUnexpectedEOF, fs.ErrNotExist)
}

// isReadFailure reports an error of the device or the file system, after which the data may be intact.
func isReadFailure(err error) bool { return matchesAny(err, unix.EIO, unix.EBADMSG, unix.EUCLEAN) }

func matchesAny(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// computeDiskUsage returns the bytes that a blob of size occupies with its piece hash list.
func computeDiskUsage(size int64) int64 {
	blockCount := (size + blockSize - 1) / blockSize
	if size > maxRehashSize {
		listSize := int64(index.Blob{Size: size}.PieceCount() * len(index.Hash{}))
		blockCount += (listSize + blockSize - 1) / blockSize
	}
	return blockCount * blockSize
}
