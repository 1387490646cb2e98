package store

import (
	"maps"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

// statBlockSize is the unit of stat's block count.
const statBlockSize = 512

// idlePartial describes a partial file that is not acquired.
type idlePartial struct {
	diskUsage int64
	writeTime int64 // Unix nanoseconds
}

// loadIdlePartials registers the partial files of an earlier process and deletes its temporary files.
func (s *Store) loadIdlePartials() error {
	return visitDirectory(s.disk.partialDirectory, func(names []string) error {
		for _, name := range names {
			if contentHash, isHash := parseFileName(name); isHash {
				s.addIdlePartial(contentHash)
			} else if blob, isQuarantined := parseQuarantineName(name); isQuarantined {
				s.startTask(func() { s.retryQuarantinedFile(blob) })
			} else if corruptHash, isMarker := parseCorruptionMarker(name); isMarker {
				s.undeletedHashes.Store(corruptHash, nil)
				s.startTask(func() { _ = s.VerifyContent(corruptHash) }) // The next use repeats a failed deletion.
			} else if s.marksInterruptedDeletion(name) {
				continue
			} else if err := s.removeOrphan(s.disk.partialDirectory + "/" + name); err != nil {
				return err
			}
		}
		return nil
	})
}

// removeOrphan removes path if it is a staged file, or a piece hash list without a data file.
func (s *Store) removeOrphan(path string) error {
	if dataPath, isList := strings.CutSuffix(path, pieceHashesSuffix); isList {
		if _, err := os.Stat(dataPath); err == nil {
			return nil
		}
	} else if !strings.HasSuffix(path, stagedSuffix) {
		return nil
	}
	return s.disk.removeFile(path)
}

// ListPartialFiles returns the hashes of the partial files that are not acquired.
func (s *Store) ListPartialFiles() []index.Hash {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.idlePartials))
}

// addIdlePartial counts the partial file of contentHash and reports whether it exists.
func (s *Store) addIdlePartial(contentHash index.Hash) bool {
	var status unix.Stat_t
	if unix.Stat(s.disk.formatPartialPath(contentHash), &status) != nil {
		return false
	}
	partial := idlePartial{diskUsage: status.Blocks * statBlockSize, writeTime: status.Mtim.Nano()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.idlePartials[contentHash] = partial
	s.reservedBytes.Add(partial.diskUsage)
	return true
}

// takeIdlePartial stops counting the partial file of contentHash. The caller holds s.mutex.
func (s *Store) takeIdlePartial(contentHash index.Hash) (idlePartial, bool) {
	partial, isFound := s.idlePartials[contentHash]
	delete(s.idlePartials, contentHash)
	s.reservedBytes.Add(-partial.diskUsage)
	return partial, isFound
}

// resumePartialFile finds the valid pieces of an existing partial file. No piece
// bitmap is stored, because a bitmap would need a sync after each piece to be true.
func (e *entry) resumePartialFile() {
	path := e.formatPath()
	if info, err := os.Stat(path); err == nil && info.Size() > e.blob.Size {
		// If this fails, the size check of the commit deletes the file.
		_ = os.Truncate(path, e.blob.Size)
	}
	e.pieceHashes = e.readPieceHashesFile(path)
	if e.pieceHashes == nil && e.blob.NeedsPieceHashes() {
		e.needsScan = true
		return
	}
	e.scanPieces(path, e.pieceHashes)
}

// scanPieces marks the pieces of the file at path that match pieceHashes.
func (e *entry) scanPieces(path string, pieceHashes []byte) {
	buffer := make([]byte, e.blob.PieceSize())
	// An error ends the scan, and the remaining pieces are fetched again.
	_ = e.store.disk.useFile(path, os.O_RDONLY, func(file *os.File) error {
		// After a failed write or sync, the page cache can hold clean pages that are not on the disk.
		if err := durable.DropCachedPages(file); err != nil {
			return err
		}
		for pieceIndex := range e.blob.PieceCount() {
			offset, length := e.blob.PieceRange(pieceIndex)
			dataOffset, err := file.Seek(offset, unix.SEEK_DATA)
			if err != nil {
				return err
			}
			if dataOffset >= offset+int64(length) {
				continue
			}
			if _, err := file.ReadAt(buffer[:length], offset); err != nil {
				return err
			}
			if e.verifyPiece(pieceIndex, buffer[:length], pieceHashes) == nil {
				e.changeState(func() { e.markPiece(pieceIndex) })
			}
		}
		return nil
	})
}

// suspendPartialFile turns an incomplete entry without references into an idle
// partial file. The caller holds the lock of its hash.
func (e *entry) suspendPartialFile() {
	s, path := e.store, e.formatPath()
	e.releaseReservation()
	_ = e.flushPieces(path) // A resume fetches the pieces that it does not find.
	e.mutex.Lock()
	e.dropBufferedPieces()
	e.setUnwrittenBytes(0)
	hasData, pieceHashes := e.pieces.Any() || e.needsScan, e.pieceHashes
	e.mutex.Unlock()
	var err error
	if hasData && s.addIdlePartial(e.blob.SHA256) {
		e.writePieceHashesFile(path, pieceHashes)
	} else {
		err = s.disk.removeContent(path)
	}
	if err == nil && e.hasRecord.Load() {
		err = s.deleteBlobs([]record{{blob: e.blob}})
	}
	if err != nil {
		s.options.Logger.Warn("cannot delete an incomplete blob", "path", path, "error", err)
	}
}
