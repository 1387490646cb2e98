package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"pkgswarm/internal/format/index"
)

// acquireMode selects what acquire does with content that is not recorded as complete.
type acquireMode int

const (
	modeReserve      acquireMode = iota // reserve space for it
	modeMetadata                        // reserve space for it, including the headroom
	modeRequired                        // count its space without a check
	modeRelay                           // reserve space for it, and mark it as relayed
	modeCompleteOnly                    // fail with ErrMissing, unless it is acquired
	modeStaged                          // count its space without a check, because it is already written
	modeAdopt                           // accept its file in the blob directory, which the caller verified
)

// Acquire returns a File for blob, which is complete, resumed or empty, and
// associates blob.Key with the content. It reserves the space of an incomplete
// blob, evicting others if necessary. The blob is not evicted until the File is
// released. Errors wrap [ErrNoSpace] or [ErrWithdrawn] where these apply.
//
// Acquire takes microseconds, unless it evicts or verifies data left by an earlier File.
func (s *Store) Acquire(blob index.Blob) (*File, error) { return s.acquireBlob(blob, modeReserve) }

// AcquireMetadata is [Store.Acquire] for an index object. It may also use the last
// eighth of MaxSize and half of MinFreeSpace, so that a store full of protected
// blobs can still load the generation that retires them.
func (s *Store) AcquireMetadata(blob index.Blob) (*File, error) {
	return s.acquireBlob(blob, modeMetadata)
}

// AcquireRequired is [Store.AcquireMetadata] for a blob without which a peer cannot follow
// generations. If eviction cannot make room for it, it exceeds the limits.
func (s *Store) AcquireRequired(blob index.Blob) (*File, error) {
	file, err := s.acquireBlob(blob, modeMetadata)
	if errors.Is(err, ErrNoSpace) {
		return s.acquireBlob(blob, modeRequired)
	}
	return file, err
}

// AcquireKey returns a File for the complete or currently acquired blob that has key.
func (s *Store) AcquireKey(key index.BlobKey) (*File, bool) {
	blob, _ := s.LookupComplete(key)
	if blob.SHA256 == (index.Hash{}) {
		return nil, false
	}
	file, err := s.acquireBlob(blob, modeCompleteOnly)
	return file, err == nil
}

// AcquireHash returns a File for the complete blob that has contentHash.
func (s *Store) AcquireHash(contentHash index.Hash) (*File, bool) {
	blob, isComplete := s.LookupHash(contentHash)
	if !isComplete {
		return nil, false
	}
	file, err := s.acquireBlob(blob, modeCompleteOnly)
	if err == nil && !file.IsComplete() { // evicted and acquired again since the lookup
		file.Release()
		return nil, false
	}
	return file, err == nil
}

func (s *Store) acquireBlob(blob index.Blob, mode acquireMode) (*File, error) {
	acquired, err := s.referenceEntry(replaceKey(blob, 0), mode)
	if err != nil {
		return nil, fmt.Errorf("acquire blob %s of %d bytes: %w", blob.SHA256, blob.Size, err)
	}
	file := &File{
		entry: acquired, key: blob.Key,
		flushLossCount: acquired.flushLossCount.Load(), withdrawalCount: acquired.withdrawalCount.Load(),
	}
	if err := errors.Join(compareBlobs(acquired.blob, blob), acquired.checkWithdrawn()); err != nil {
		file.Release()
		return nil, acquired.wrapError(err)
	}
	if mode != modeRelay && mode != modeCompleteOnly && mode != modeAdopt {
		if err := s.unmarkRelayed(blob.SHA256); err != nil {
			file.Release()
			return nil, acquired.wrapError(err)
		}
	}
	isNewKey := s.bindKey(acquired, blob.Key)
	if acquired.isComplete.Load() && (isNewKey || !acquired.hasRecord.Load()) {
		s.enqueueCommits(newRecordRequest(acquired))
	}
	return file, nil
}

// compareBlobs checks two descriptions of one content hash.
func compareBlobs(stored, requested index.Blob) error {
	if stored.Size != requested.Size || stored.PieceRoot != requested.PieceRoot {
		return fmt.Errorf("size %d and piece root %s conflict with the stored size %d and piece root %s",
			requested.Size, requested.PieceRoot, stored.Size, stored.PieceRoot)
	}
	return nil
}

func checkBlobSize(size int64) error {
	if size < 0 || size > index.MaxBlobSize {
		return fmt.Errorf("size %d is outside the range 0 to %d", size, int64(index.MaxBlobSize))
	}
	return nil
}

// referenceOrLock returns the entry of contentHash with a new reference. If there
// is none, it returns nil and the caller holds the lock of contentHash.
func (s *Store) referenceOrLock(contentHash index.Hash) *entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.hashLocks[contentHash] != nil {
		unlocked := s.hashLocks[contentHash]
		s.mutex.Unlock()
		<-unlocked
		s.mutex.Lock()
	}
	if acquired := s.entries[contentHash]; acquired != nil {
		acquired.referenceCount++
		return acquired
	}
	s.hashLocks[contentHash] = make(chan struct{})
	return nil
}

func (s *Store) unlockHash(contentHash index.Hash) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.hashLocks[contentHash])
	delete(s.hashLocks, contentHash)
}

// referenceEntry returns the entry of blob with a new reference, loading it if necessary.
func (s *Store) referenceEntry(blob index.Blob, mode acquireMode) (*entry, error) {
	if err := checkBlobSize(blob.Size); err != nil {
		return nil, err
	}
	for {
		if acquired := s.referenceOrLock(blob.SHA256); acquired != nil {
			return acquired, nil
		}
		loaded := &entry{store: s, blob: blob, referenceCount: 1}
		err := s.loadEntry(loaded, mode)
		if err == nil {
			s.mutex.Lock()
			s.entries[blob.SHA256] = loaded
			if mode == modeRelay && !loaded.isComplete.Load() {
				s.relayed[blob.SHA256] = true
			}
			for _, key := range loaded.keys {
				s.entriesByKey[key] = loaded
			}
			s.mutex.Unlock()
		}
		s.unlockHash(blob.SHA256)
		if !errors.Is(err, errNeedsEviction) {
			return loaded, err
		}
		// Eviction locks other hashes, so it runs without the lock of this one.
		err = s.evictFor(blob, s.computeLimits(mode))
		if mode == modeReserve {
			s.recordAdmission(blob, err)
		}
		if err != nil {
			return nil, err
		}
	}
}

// loadEntry reads the state of a new entry from disk. The caller holds the lock of its hash.
func (s *Store) loadEntry(loaded *entry, mode acquireMode) error {
	blob := loaded.blob
	s.mutex.Lock()
	isClosed, isWithdrawn := s.isClosed, s.withdrawn[blob.SHA256]
	s.mutex.Unlock()
	if isClosed {
		return ErrClosed
	}
	if isWithdrawn {
		return ErrWithdrawn
	}
	if err := s.retryCorruptDeletion(blob.SHA256); err != nil {
		return err
	}
	stored, hasRecord := s.database.lookupHash(blob.SHA256)
	loaded.keys = stored.keys
	var err error
	switch {
	case hasRecord && s.disk.hasCompleteFile(stored.blob):
	case mode == modeAdopt && s.disk.hasCompleteFile(blob):
		stored.blob = blob
	case mode == modeAdopt || mode == modeCompleteOnly:
		return ErrMissing
	default: // The file may have outlived its record.
		stored.blob, loaded.pieceHashes, err = s.disk.hashFile(s.disk.formatBlobPath(blob.SHA256), blob.SHA256)
	}
	if err == nil {
		loaded.isRenamed = true
		loaded.isComplete.Store(true)
		loaded.hasRecord.Store(hasRecord)
		return compareBlobs(stored.blob, blob)
	}
	if !isDataLoss(err) {
		return err
	}
	loaded.pieceHashes = nil
	if hasRecord || !errors.Is(err, fs.ErrNotExist) {
		if err := s.discardDamagedBlob(record{blob: blob, keys: slices.Clone(loaded.keys)}, err); err != nil {
			return err
		}
	}
	hasPartialFile, err := s.reserveSpace(blob, mode)
	if err != nil {
		return err
	}
	loaded.reservedBytes.Store(computeDiskUsage(blob.Size))
	loaded.unwrittenBytes = blob.Size
	if hasPartialFile {
		loaded.resumePartialFile()
	}
	return nil
}

// discardDamagedBlob removes a blob whose check failed with cause. The caller holds the lock of its hash.
func (s *Store) discardDamagedBlob(damaged record, cause error) error {
	if isReadFailure(cause) {
		if err := s.quarantineFile(damaged, cause); err != nil {
			return err
		}
	}
	if !s.disk.hasDeletionMarker(damaged.blob.SHA256) {
		s.notifyCorruption(damaged.listBlobs()[0])
	}
	// The caller of Acquire may hold a lock that OnRemove needs.
	defer s.startTask(func() { s.notifyRemoved(damaged) })
	return s.deleteBlobs([]record{damaged})
}

// releaseEntry drops one reference, and unloads the entry after the last one.
func (s *Store) releaseEntry(released *entry, isUse bool) {
	contentHash := released.blob.SHA256
	s.mutex.Lock()
	released.isUsed = released.isUsed || isUse
	released.referenceCount--
	if released.referenceCount > 0 {
		s.mutex.Unlock()
		return
	}
	delete(s.entries, contentHash)
	for _, key := range released.keys {
		s.unindexKey(released, key)
	}
	if released.isComplete.Load() || s.isClosed {
		s.mutex.Unlock()
		if released.isUsed {
			s.recordUse(contentHash)
		}
		return
	}
	s.hashLocks[contentHash] = make(chan struct{})
	s.suspendingBytes += released.blob.Size
	s.mutex.Unlock()
	defer s.unlockHash(contentHash)
	_ = s.unmarkRelayed(contentHash) // The next Acquire repeats it.
	released.suspendPartialFile()
	s.mutex.Lock()
	s.suspendingBytes -= released.blob.Size
	s.mutex.Unlock()
}
