package store

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"hash"
	"hash/crc32"
	"io"
	"os"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/format/index"
)

// prefixSegmentSize is the least growth of a partial file's prefix for which it is synced and hashed before the commit.
const prefixSegmentSize = 8 << 20

// wholeFileOffset is beyond the end of every blob.
const wholeFileOffset = index.MaxBlobSize + 1

// syncedPrefix is the start of a partial file that has been synced and then hashed. Its commit hashes only the rest,
// and compares the prefix with checksums.
type syncedPrefix struct {
	isScheduled atomic.Bool
	// size is zero after the file's deletion. entry.syncMutex guards the fields after it.
	size   atomic.Int64
	epoch  int
	hasher hash.Hash
	// segments cover the bytes that hasher has read.
	segments []checksummedRange
	// err is the first failure, which the commit reports. The kernel reports that of a sync only once.
	err error
}

// schedulePrefixSync starts to extend the synced prefix of a large file by the pieces that are written after it.
// The caller holds a reference.
func (e *entry) schedulePrefixSync() {
	if e.blob.Size <= maxGroupedFileSize || !e.hasWrittenSegment() || e.prefix.isScheduled.Swap(true) {
		return
	}
	// Without a reference, the task could take the sync error that belongs to a later entry of the same file.
	e.store.mutex.Lock()
	e.referenceCount++
	e.store.mutex.Unlock()
	e.store.startTask(func() {
		defer e.store.releaseEntry(e, false)
		defer e.prefix.isScheduled.Store(false)
		e.syncMutex.Lock()
		defer e.syncMutex.Unlock()
		e.pathMutex.RLock()
		epoch, isRenamed := e.epoch, e.isRenamed
		firstIndex := e.computePrefixPieceCount()
		endIndex := firstIndex + e.countWrittenPieces(firstIndex, e.blob.PieceCount())
		e.pathMutex.RUnlock()
		if !isRenamed {
			_ = e.extendPrefix(epoch, int64(endIndex)*int64(e.blob.PieceSize())) // The commit reports any error.
		}
	})
}

func (e *entry) computePrefixPieceCount() int {
	return int(e.prefix.size.Load() / int64(e.blob.PieceSize()))
}

func (e *entry) hasWrittenSegment() bool {
	segmentPieceCount := prefixSegmentSize / e.blob.PieceSize()
	return e.countWrittenPieces(e.computePrefixPieceCount(), segmentPieceCount) == segmentPieceCount
}

// extendPrefix syncs the partial file of epoch, and then hashes it up to endOffset, to which it was written before
// the call. With wholeFileOffset it also compares the hash. It returns errReplaced if that file is gone.
// The caller holds syncMutex.
//
// The hash must follow the sync. Linux keeps a writeback error in the cached inode, and loses it if it
// evicts that inode. It evicts the pages too, so the hash then reads what the disk has.
func (e *entry) extendPrefix(epoch int, endOffset int64) error {
	disk, prefix := e.store.disk, &e.prefix
	path := disk.formatPartialPath(e.blob.SHA256)
	syncErr := disk.runMutation(operationSyncFile, path, func() error {
		return disk.useFile(path, os.O_WRONLY, (*os.File).Sync)
	})
	e.pathMutex.RLock()
	defer e.pathMutex.RUnlock()
	if prefix.hasher == nil || prefix.epoch != e.epoch {
		prefix.epoch, prefix.hasher, prefix.segments, prefix.err = e.epoch, sha256.New(), nil, nil
		prefix.size.Store(0)
	}
	if prefix.err == nil && !errors.Is(syncErr, os.ErrNotExist) {
		prefix.err = syncErr // It may concern a file that has replaced the one of epoch.
	}
	switch {
	case e.epoch != epoch:
		return errReplaced
	case e.isRenamed:
		return nil // Another request has synced and verified the file.
	case prefix.err != nil:
		return prefix.err
	}
	if endOffset == wholeFileOffset {
		prefix.err = e.checkSyncedFile(path)
	} else {
		prefix.err = e.hashPrefix(path, endOffset)
	}
	if isDataLoss(prefix.err) {
		prefix.err = e.reportCorruption(prefix.err)
	}
	return prefix.err
}

func (e *entry) hashPrefix(path string, endOffset int64) error {
	prefix, checksummer := &e.prefix, crc32.New(checksumTable)
	offset := prefix.size.Load()
	size, err := e.store.disk.hashRange(io.MultiWriter(prefix.hasher, checksummer), path, offset, endOffset)
	prefix.size.Add(size)
	prefix.segments = append(prefix.segments, checksummedRange{offset, offset + size, size, checksummer.Sum32()})
	return err
}

// checkPrefixAndRest hashes the rest of the file at path. It also reads the prefix again, which may be hours old.
func (e *entry) checkPrefixAndRest(path string) error {
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	hashedSegments := e.prefix.segments
	checks.Go(func() error {
		err := e.hashPrefix(path, wholeFileOffset)
		return cmp.Or(err, compareHashes(path, e.blob.SHA256, index.Hash(e.prefix.hasher.Sum(nil))))
	})
	for _, segment := range hashedSegments {
		checks.Go(func() error { return e.store.disk.checkRange(path, segment) })
	}
	return checks.Wait()
}

// hashRange writes the bytes from startOffset to endOffset, or to the end of the file at path, to hasher.
func (d *disk) hashRange(hasher io.Writer, path string, startOffset, endOffset int64) (byteCount int64, err error) {
	buffer := bufferPool.Get().(*[index.MaxPieceSize]byte)
	defer bufferPool.Put(buffer)
	err = d.useFile(path, os.O_RDONLY, func(file *os.File) (err error) {
		content := io.NewSectionReader(file, startOffset, max(endOffset-startOffset, 0))
		byteCount, err = io.CopyBuffer(hasher, content, buffer[:])
		return err
	})
	return byteCount, err
}
