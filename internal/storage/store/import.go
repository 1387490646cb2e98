package store

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"pkgswarm/internal/format/index"
)

// stagedFile is a temporary file in the partial directory.
type stagedFile struct {
	disk            *disk
	path            string
	size            int64
	writtenEnd      int64 // less than size after a hole
	writebackOffset int64
	blob            index.Blob
	pieceHashes     []byte
	checksum        *uint32           // nil for a link
	pieces          *pieceChecksummer // nil without [Batch.ExpectsReads]
}

var zeroBlock [blockSize]byte

var writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, index.MaxPieceSize) }}

// Write appends data and starts its writeback. Trailing zero blocks become a hole.
func (f *stagedFile) Write(data []byte) (int, error) {
	prefix := data
	for bytes.HasSuffix(prefix, zeroBlock[:]) {
		prefix = prefix[:len(prefix)-blockSize]
	}
	if len(prefix) > 0 {
		if err := f.disk.writeExtents(f.path, f.writtenEnd, extent{f.size, prefix}); err != nil {
			return 0, err
		}
		f.writtenEnd = f.size + int64(len(prefix))
	}
	f.size += int64(len(data))
	if length := f.size - f.writebackOffset; length >= writebackInterval {
		f.disk.startWriteback(f.path, f.writebackOffset, length)
		f.writebackOffset = f.size
	}
	return len(data), nil
}

func (d *disk) createStagedPath() string {
	return d.partialDirectory + "/" + rand.Text() + stagedSuffix
}

// hashContent describes content, which must have exactly size bytes.
func (f *stagedFile) hashContent(content io.Reader, size int64) (err error) {
	checksummer := crc32.New(checksumTable)
	content = io.TeeReader(content, checksummer)
	if f.pieces != nil {
		content = io.TeeReader(content, f.pieces)
	}
	f.blob, f.pieceHashes, err = index.HashBlob(content, size)
	if err != nil {
		return err
	}
	checksum := checksummer.Sum32()
	f.checksum = &checksum
	if _, err := io.ReadFull(content, make([]byte, 1)); err == nil {
		return fmt.Errorf("%w: content is longer than the expected %d bytes", index.ErrHashMismatch, size)
	} else if err != io.EOF {
		return err
	}
	return nil
}

// stageContent hashes content, which must have exactly size bytes, while copying
// it to a temporary file. The file is deleted unless use renames it. pieces may be nil.
func (s *Store) stageContent(
	content io.Reader, size int64, pieces *pieceChecksummer, use func(*stagedFile) error,
) (err error) {
	staged := &stagedFile{disk: s.disk, path: s.disk.createStagedPath(), pieces: pieces}
	defer func() { _ = s.disk.removeFile(staged.path) }() // Open removes a file that stays behind.
	writer := writerPool.Get().(*bufio.Writer)
	defer writerPool.Put(writer)
	writer.Reset(staged)
	if err := staged.hashContent(io.TeeReader(content, writer), size); err != nil {
		return err
	}
	if err := writer.Flush(); err != nil {
		return err
	}
	if staged.writtenEnd < size {
		if err := s.disk.writeExtents(staged.path, staged.writtenEnd, extent{size - 1, zeroBlock[:1]}); err != nil {
			return err
		}
	}
	return use(staged)
}

// installStagedFile replaces the partial file with a staged file of the same content.
func (e *entry) installStagedFile(staged *stagedFile) error {
	e.pathMutex.Lock()
	defer e.pathMutex.Unlock()
	if err := e.checkWithdrawn(); err != nil || e.isRenamed || e.blob.Size == 0 {
		return err
	}
	path := e.formatPath()
	if err := e.store.disk.renameFile(staged.path, path); err != nil {
		return err
	}
	// Unless reads are expected, the list is loaded on demand, so that a large batch does not hold them all.
	if e.blob.Size > maxRehashSize {
		e.writePieceHashesFile(path, staged.pieceHashes)
	}
	e.epoch++
	e.prefix.size.Store(0)
	e.changeState(func() {
		e.isVerified, e.checksum, e.needsScan = true, staged.checksum, false
		if staged.pieces != nil {
			e.pieceHashes, e.pieceChecksums = staged.pieceHashes, staged.pieces.checksums
		}
		e.dropBufferedPieces()
		for pieceIndex := range e.blob.PieceCount() {
			e.markPiece(pieceIndex)
		}
	})
	return nil
}

// WriteAll stores the whole blob from content, which it reads to the end, without
// needing the piece hash list. The pieces and the list become present only if the
// SHA-256 hash matches; otherwise the error wraps [index.ErrHashMismatch] and the
// File is unchanged. The caller still calls [File.Commit].
func (f *File) WriteAll(content io.Reader) error {
	e := f.entry
	return e.wrapError(f.useEntry(func() error {
		return e.store.stageContent(content, e.blob.Size, nil, func(staged *stagedFile) error {
			if err := compareHashes("content", e.blob.SHA256, staged.blob.SHA256); err != nil {
				return err
			}
			if err := compareBlobs(staged.blob, e.blob); err != nil {
				return err
			}
			return e.installStagedFile(staged)
		})
	}))
}

// Batch imports content whose hash is not known in advance, and makes it durable
// with shared syncs. Its blobs are not evicted or collected until [Batch.Release].
type Batch struct {
	// ExpectsReads may be set before the first import. Each import then keeps its piece hash list and the checksums of
	// its pieces in memory. Reads before the release then need no SHA-256 pass.
	ExpectsReads bool

	store *Store
	mutex sync.Mutex
	files map[index.Hash]*File
	// hasFailedClone is set once a reflink has failed, after which the batch only copies.
	hasFailedClone atomic.Bool
}

// NewBatch returns an empty batch, which the caller must release.
func (s *Store) NewBatch() *Batch { return &Batch{store: s, files: map[index.Hash]*File{}} }

// Import hashes and copies or clones content, which must have exactly size bytes, and returns
// its description with key zero. Call it concurrently to use several cores.
func (b *Batch) Import(content io.Reader, size int64) (blob index.Blob, err error) {
	s, unhashed := b.store, index.Blob{Size: size}
	if err := checkBlobSize(size); err != nil {
		return blob, err
	}
	_, err = s.reserveSpace(unhashed, modeReserve)
	for ; errors.Is(err, errNeedsEviction); _, err = s.reserveSpace(unhashed, modeReserve) {
		if err := s.evictFor(unhashed, s.computeLimits(modeReserve)); err != nil {
			return blob, err
		}
	}
	if err != nil {
		return blob, err
	}
	defer s.reservedBytes.Add(-computeDiskUsage(size))
	defer s.unwrittenBytes.Add(-size)
	err = b.stageImport(content, size, func(staged *stagedFile) error {
		blob = staged.blob
		// A stored copy is preferred to the staged one, so a corrupt one must be deleted first.
		if s.IsComplete(blob.SHA256) {
			if err := s.verifyBlob(blob); err != nil && !matchesAny(err, ErrCorrupt, ErrMissing) {
				return err
			}
		}
		added, err := b.addBlob(blob, modeStaged)
		if err != nil {
			return err
		}
		return added.installStagedFile(staged)
	})
	return blob, err
}

func (b *Batch) addBlob(blob index.Blob, mode acquireMode) (*entry, error) {
	file, err := b.store.acquireBlob(blob, mode)
	if err != nil {
		return nil, err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.files[blob.SHA256] == nil {
		b.files[blob.SHA256] = file
	} else {
		b.store.releaseEntry(file.entry, false)
	}
	return file.entry, nil
}

// Commit makes every imported blob complete and durable, together with the keys of
// keyedBlobs. Each of those must be imported or complete; otherwise the error wraps
// [ErrMissing]. Commit may be called again, for example once the keys are known,
// but not concurrently with the other methods.
func (b *Batch) Commit(keyedBlobs ...index.Blob) error {
	for _, blob := range keyedBlobs {
		if _, err := b.addBlob(blob, modeCompleteOnly); err != nil {
			return err
		}
	}
	entries := make([]*entry, 0, len(b.files))
	for _, file := range b.files {
		entries = append(entries, file.entry)
	}
	// In hash order each transaction changes few pages.
	slices.SortFunc(entries, func(left, right *entry) int {
		return slices.Compare(left.blob.SHA256[:], right.blob.SHA256[:])
	})
	for group := range slices.Chunk(entries, maxCommitGroupLength) {
		if err := b.store.commitEntries(group); err != nil {
			return err
		}
	}
	return nil
}

// CommitSome makes the imports that have hashes complete and durable. It may run concurrently with [Batch.Import].
func (b *Batch) CommitSome(hashes []index.Hash) error {
	entries := make([]*entry, len(hashes))
	b.mutex.Lock()
	for hashIndex, contentHash := range hashes {
		entries[hashIndex] = b.files[contentHash].entry
	}
	b.mutex.Unlock()
	return b.store.commitEntries(entries)
}

// Release releases the blobs of the batch. Uncommitted imports become partial files.
func (b *Batch) Release() {
	for _, file := range b.files {
		file.Release()
	}
	clear(b.files)
}
