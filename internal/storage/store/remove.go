package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
)

var withdrawalRetries = backoff.Policy{Initial: time.Second, Max: time.Minute}

// CollectResult counts what [Store.Collect] removed.
type CollectResult struct {
	// RemovedCount is the number of complete blobs and partial files.
	RemovedCount int
	// RemovedBytes is their disk usage.
	RemovedBytes int64
	// HasAcquiredGarbage is set if an unprotected blob stayed because it was in use.
	HasAcquiredGarbage bool
}

// removal is the outcome of removeIdle.
type removal struct {
	CollectResult
	records       []record
	acquiredCount int
}

func protectNothing(index.Hash) bool    { return false }
func protectEverything(index.Hash) bool { return true }

// Remove durably deletes the contents that have hashes, even if they are protected.
// Missing content is no error. Content that a File, or a rebuild of the database,
// refers to is kept, and the error then wraps [ErrAcquired].
func (s *Store) Remove(hashes ...index.Hash) error {
	removed, err := s.removeAndNotify(hashes, protectNothing)
	if err == nil && removed.acquiredCount > 0 {
		return fmt.Errorf("remove %d of %d blobs: %w", removed.acquiredCount, len(hashes), ErrAcquired)
	}
	return err
}

// RemoveUnprotected durably deletes those of the contents with hashes that are neither protected nor acquired.
func (s *Store) RemoveUnprotected(hashes []index.Hash) error {
	_, err := s.removeAndNotify(hashes, s.options.IsProtected)
	return err
}

// WaitForRemovals returns once no removal relies on a result of Options.IsProtected from before the call.
func (s *Store) WaitForRemovals() {
	s.eviction.mutex.Lock()
	defer s.eviction.mutex.Unlock()
}

// IsWithdrawn reports whether the last call of [Store.Withdraw] listed contentHash.
func (s *Store) IsWithdrawn(contentHash index.Hash) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.withdrawn[contentHash]
}

// IgnoreWithdrawn returns err, or nil if that wraps [ErrWithdrawn].
func IgnoreWithdrawn(err error) error {
	if errors.Is(err, ErrWithdrawn) {
		return nil
	}
	return err
}

// Withdraw durably deletes the contents that have hashes, even if they are protected
// or acquired, and refuses them. Each call replaces the previous list, so calls must not overlap.
// The caller repeats the list after each Open. The refusal begins before the first disk operation.
// After an error the deletion is repeated in the background.
func (s *Store) Withdraw(hashes []index.Hash) error {
	s.mutex.Lock()
	clear(s.withdrawn)
	for _, contentHash := range hashes {
		s.withdrawn[contentHash] = true
	}
	for contentHash, acquired := range s.entries {
		acquired.setWithdrawn(s.withdrawn[contentHash])
	}
	s.mutex.Unlock()
	var err error
	for _, contentHash := range hashes {
		if acquired := s.referenceOrLock(contentHash); acquired != nil {
			err = errors.Join(err, acquired.withdrawContent())
			s.releaseEntry(acquired, false)
		} else {
			s.unlockHash(contentHash)
		}
	}
	_, removeErr := s.removeAndNotify(hashes, protectNothing)
	if err = errors.Join(err, removeErr); err != nil && s.withdrawalFailureCount.Add(1) == 1 {
		s.startTask(s.retryWithdrawals)
	}
	return err
}

// retryWithdrawals runs until a deletion of all withdrawn content succeeds after the last failure of Withdraw.
func (s *Store) retryWithdrawals() {
	isProtected := func(contentHash index.Hash) bool { return !s.IsWithdrawn(contentHash) }
	for attempt := 1; notify.WaitForDelay(s.lifetime, withdrawalRetries.ComputeDelay(attempt)); attempt++ {
		failureCount := s.withdrawalFailureCount.Load()
		s.mutex.Lock()
		hashes := slices.Collect(maps.Keys(s.withdrawn))
		s.mutex.Unlock()
		removed, err := s.removeAndNotify(hashes, isProtected)
		if err == nil && removed.acquiredCount == 0 && s.withdrawalFailureCount.CompareAndSwap(failureCount, 0) {
			return
		}
	}
}

// Collect removes every complete blob and partial file that is neither protected
// nor acquired, whatever the limits. [Store.Trim] only enforces the limits.
func (s *Store) Collect(ctx context.Context) (CollectResult, error) {
	return s.CollectAmong(ctx, func(yield func(index.Hash) bool) {
		for blob := range s.iterateRemovable(true) {
			if !yield(blob.SHA256) {
				return
			}
		}
	})
}

// CollectAmong is [Store.Collect] for the partial files and for candidates, which must be unprotected or have lost
// their file.
func (s *Store) CollectAmong(ctx context.Context, candidates iter.Seq[index.Hash]) (CollectResult, error) {
	var result CollectResult
	hashes := s.selectPartials(math.MaxInt64, func(contentHash index.Hash) bool {
		return !s.options.IsProtected(contentHash)
	})
	removeSelected := func() error {
		removed, err := s.removeAndNotify(hashes, s.options.IsProtected)
		result.RemovedCount += removed.RemovedCount
		result.RemovedBytes += removed.RemovedBytes
		result.HasAcquiredGarbage = result.HasAcquiredGarbage || removed.acquiredCount > 0
		hashes = hashes[:0]
		return errors.Join(err, context.Cause(ctx))
	}
	for contentHash := range candidates {
		if hashes = append(hashes, contentHash); len(hashes) >= maxGroupLength {
			if err := removeSelected(); err != nil {
				return result, err
			}
		}
	}
	err := removeSelected()
	return result, err
}

// iterateRemovable yields the recorded blobs that are unprotected or have lost their file.
// It yields an acquired one only if it is unprotected and includesAcquired is set.
func (s *Store) iterateRemovable(includesAcquired bool) iter.Seq[index.Blob] {
	return func(yield func(index.Blob) bool) {
		for stored := range s.database.iterateRecords() {
			s.mutex.Lock()
			isAcquired := s.entries[stored.blob.SHA256] != nil
			s.mutex.Unlock()
			if isAcquired && !includesAcquired ||
				s.options.IsProtected(stored.blob.SHA256) && (isAcquired || !s.disk.hasLostFile(stored.blob)) {
				continue
			}
			if !yield(stored.blob) {
				return
			}
		}
	}
}

func (s *Store) removeAndNotify(hashes []index.Hash, isProtected func(index.Hash) bool) (removal, error) {
	s.eviction.mutex.Lock()
	removed, err := s.removeIdle(hashes, isProtected)
	s.eviction.mutex.Unlock()
	s.notifyRemoved(removed.records...)
	return removed, err
}

// removeIdle removes the partial files and the unprotected complete blobs among
// hashes that are not acquired. The caller holds s.eviction.mutex.
func (s *Store) removeIdle(hashes []index.Hash, isProtected func(index.Hash) bool) (removed removal, err error) {
	if s.lifetime.Err() != nil {
		return removed, ErrClosed
	}
	isLocked := map[index.Hash]bool{}
	for _, contentHash := range hashes {
		if isLocked[contentHash] {
			continue
		}
		if acquired := s.referenceOrLock(contentHash); acquired != nil {
			removed.acquiredCount++
			s.releaseEntry(acquired, false)
			continue
		}
		isLocked[contentHash] = true
		defer s.unlockHash(contentHash)

		s.mutex.Lock()
		partial, hasPartialFile := s.takeIdlePartial(contentHash)
		s.mutex.Unlock()
		if hasPartialFile {
			err = errors.Join(err, s.disk.removeContent(s.disk.formatPartialPath(contentHash)))
			removed.RemovedCount++
			removed.RemovedBytes += partial.diskUsage
		}
		stored, hasRecord := s.database.lookupHash(contentHash)
		stored.blob.SHA256, stored.wasRelayed = contentHash, s.isRelayed(contentHash)
		isStored := hasRecord || s.disk.readAccessTime(contentHash) != 0
		isLost := hasRecord && s.disk.hasLostFile(stored.blob)
		if isLost || isStored && !isProtected(contentHash) {
			removed.records = append(removed.records, stored)
			removed.RemovedCount++
			removed.RemovedBytes += computeDiskUsage(stored.blob.Size)
		}
	}
	return removed, errors.Join(err, s.deleteBlobs(removed.records))
}

// deleteBlobs durably deletes the files of records, and then the records, so that
// a crash leaves no file without a record. The caller holds the locks of their hashes.
// A file that cannot be deleted keeps its record, and does not keep the others.
func (s *Store) deleteBlobs(records []record) (firstErr error) {
	for group := range slices.Chunk(records, maxGroupLength) {
		group = slices.DeleteFunc(slices.Clone(group), func(deleted record) bool {
			s.options.RemoveLinks(deleted.blob.SHA256)
			s.disk.createDeletionMarker(deleted.blob.SHA256)
			err := s.disk.removeContent(s.disk.formatBlobPath(deleted.blob.SHA256))
			if firstErr = cmp.Or(firstErr, err); err == nil {
				_ = s.unmarkRelayed(deleted.blob.SHA256) // The next Acquire repeats it.
			} else {
				s.disk.removeDeletionMarker(deleted.blob.SHA256)
			}
			return err != nil
		})
		if len(group) == 0 {
			continue
		}
		if err := s.disk.syncBlobDirectory(); err != nil {
			return err
		}
		if err := s.updateRecords(group, deleteRecord); err != nil {
			return err
		}
		for _, deleted := range group {
			s.disk.removeDeletionMarker(deleted.blob.SHA256)
		}
	}
	return firstErr
}
