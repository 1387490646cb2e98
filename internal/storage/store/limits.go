package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"pkgswarm/internal/format/index"
)

// refusal is a blob that did not fit the limits, even after eviction.
type refusal struct {
	size int64
	err  error
}

type refusalState struct {
	count atomic.Int64
	// last is nil if an eviction has made room since.
	last atomic.Pointer[refusal]
}

// createLimitError names the limit that blob exceeds, and the setting that changes it.
func (s *Store) createLimitError(blob index.Blob, limits spaceLimits) error {
	usedBytes := s.UsedBytes()
	if limits.maxSize > 0 && usedBytes+computeDiskUsage(blob.Size) > limits.maxSize {
		return fmt.Errorf("%w: %d bytes are in use, and packages may use 7/8 of %d; raise max-store-size",
			ErrNoSpace, usedBytes, s.options.MaxSize)
	}
	if capacity, err := s.readFreeSpace(); err == nil && capacity.countMissingInodes(limits) > 0 {
		return fmt.Errorf("%w: the file system has only %d free inodes; delete other files", ErrNoSpace,
			capacity.freeInodeCount)
	}
	if limits.minFreeSpace == 0 {
		return fmt.Errorf("%w: the file system has no room for %d more bytes; free disk space", ErrNoSpace, blob.Size)
	}
	return fmt.Errorf("%w: the file system must keep %d bytes free; free disk space or lower min-free-space",
		ErrNoSpace, limits.minFreeSpace)
}

// recordAdmission records the result of the eviction for blob.
func (s *Store) recordAdmission(blob index.Blob, err error) {
	if err == nil {
		s.refusals.last.Store(nil)
	}
	if !errors.Is(err, ErrNoSpace) {
		return
	}
	s.refusals.count.Add(1)
	if s.refusals.last.Swap(&refusal{blob.Size, err}) == nil {
		s.options.Logger.Warn("the store is full and refuses new files", "size", blob.Size, "error", err)
	}
}

// RefusalCount returns the number of times that a file did not fit since Open.
func (s *Store) RefusalCount() int64 { return s.refusals.count.Load() }

// CheckSpace returns the error of the last refused file, unless that file would now fit.
func (s *Store) CheckSpace() error {
	last := s.refusals.last.Load()
	if last == nil {
		return nil
	}
	deficit, err := s.readDeficit(index.Blob{Size: last.size}, s.computeLimits(modeReserve))
	if err == nil && deficit <= 0 {
		s.refusals.last.CompareAndSwap(last, nil)
		return nil
	}
	return last.err
}

// Shrink enforces Options.MaxSize against protected blobs too. It first deletes those for which isLive is false.
// If the others exceed the limit, it deletes those for which isKept is false, until the headroom is free again.
func (s *Store) Shrink(isLive, isKept func(index.Hash) bool) (CollectResult, error) {
	err := s.evictFor(index.Blob{}, spaceLimits{maxSize: s.options.MaxSize, minFreeSpace: math.MinInt64 / 2})
	if !errors.Is(err, ErrNoSpace) {
		return CollectResult{}, err
	}
	targetSize := s.computeLimits(modeReserve).maxSize
	retired, err := s.shrinkToSize(targetSize, isLive)
	if err != nil || s.SumDiskUsage(isLive) <= s.options.MaxSize {
		return retired, err
	}
	live, err := s.shrinkToSize(targetSize, isKept)
	return CollectResult{
		RemovedCount: retired.RemovedCount + live.RemovedCount, RemovedBytes: retired.RemovedBytes + live.RemovedBytes,
	}, err
}

// SumDiskUsage returns the part of [Store.UsedBytes] that the recorded blobs for which isIncluded is true occupy.
func (s *Store) SumDiskUsage(isIncluded func(index.Hash) bool) (byteCount int64) {
	for stored := range s.database.iterateRecords() {
		if isIncluded(stored.blob.SHA256) {
			byteCount += computeDiskUsage(stored.blob.Size)
		}
	}
	return byteCount
}

// shrinkToSize deletes blobs for which isKept is false, least recently used first, down to maxSize used bytes.
func (s *Store) shrinkToSize(maxSize int64, isKept func(index.Hash) bool) (CollectResult, error) {
	var candidates []evictionCandidate
	for stored := range s.database.iterateRecords() {
		if !isKept(stored.blob.SHA256) {
			candidates = append(candidates, s.createCandidate(stored.blob))
		}
	}
	slices.SortFunc(candidates, compareAccessTimes)
	var hashes []index.Hash
	excessBytes := s.UsedBytes() - maxSize
	for _, candidate := range candidates {
		if excessBytes > 0 {
			hashes = append(hashes, candidate.contentHash)
			excessBytes -= candidate.diskUsage
		}
	}
	removed, err := s.removeAndNotify(hashes, isKept)
	if err == nil && removed.acquiredCount > 0 {
		err = fmt.Errorf("remove %d of %d blobs: %w", removed.acquiredCount, len(hashes), ErrAcquired)
	}
	return removed.CollectResult, err
}

func (s *Store) createCandidate(blob index.Blob) evictionCandidate {
	return evictionCandidate{blob.SHA256, computeDiskUsage(blob.Size), s.disk.readAccessTime(blob.SHA256)}
}

func compareAccessTimes(left, right evictionCandidate) int {
	return cmp.Compare(left.accessTime, right.accessTime)
}
