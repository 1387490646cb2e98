package store

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

const (
	// maxCandidateCount is the number of least recently used blobs that one scan selects.
	maxCandidateCount = 4096
	// A scan that takes longer than slowScanDuration and finds nothing is not
	// repeated for scanBackoffFactor times its duration, so refusals stay quick.
	slowScanDuration  = 50 * time.Millisecond
	scanBackoffFactor = 10
	// headroomDivisor sets the part of MaxSize that only AcquireMetadata uses.
	headroomDivisor = 8
	// reservedInodeCount is the number of inodes that new blobs leave free on the file system.
	reservedInodeCount = 1024
)

// errNeedsEviction reports that a reservation exceeds a limit.
var errNeedsEviction = errors.New("reservation needs eviction")

// evictionState is guarded by its mutex, which also serializes all holders of several hash locks.
type evictionState struct {
	mutex        sync.Mutex
	candidates   []evictionCandidate // least recently used first
	nextScanTime time.Time
	// waitingBytes is the disk usage of the blobs that wait for an eviction. It is not guarded.
	waitingBytes atomic.Int64
}

type evictionCandidate struct {
	contentHash index.Hash
	diskUsage   int64
	accessTime  int64
}

type spaceLimits struct {
	maxSize, minFreeSpace int64
	// minFreeInodes applies to a large file system. See countMissingInodes.
	minFreeInodes int64
}

func (s *Store) computeLimits(mode acquireMode) spaceLimits {
	if mode == modeMetadata {
		return spaceLimits{s.options.MaxSize, s.options.MinFreeSpace / 2, reservedInodeCount / 2}
	}
	maxSize := s.options.MaxSize - s.options.MaxSize/headroomDivisor
	return spaceLimits{maxSize, s.options.MinFreeSpace, reservedInodeCount}
}

// freeCapacity is what an unprivileged process can still allocate on a file system.
type freeCapacity struct {
	byteCount int64
	// totalInodeCount is zero if the file system has no fixed number of inodes.
	freeInodeCount, totalInodeCount uint64
}

// countMissingInodes scales limits.minFreeInodes down to at most a twentieth of a small file system.
func (c freeCapacity) countMissingInodes(limits spaceLimits) int64 {
	requiredCount := int64(min(c.totalInodeCount/20, reservedInodeCount)) * limits.minFreeInodes / reservedInodeCount
	return requiredCount - int64(min(c.freeInodeCount, reservedInodeCount))
}

func (s *Store) readFreeSpace() (freeCapacity, error) {
	space, err := durable.ReadSpace(s.disk.partialDirectory)
	if errors.Is(err, fs.ErrNotExist) && s.disk.createDirectories() == nil {
		space, err = durable.ReadSpace(s.disk.partialDirectory)
	}
	return freeCapacity{space.FreeBytes, space.FreeInodeCount, space.TotalInodeCount}, err
}

// computeDeficit returns the bytes to evict before blob fits. The caller holds s.mutex.
func (s *Store) computeDeficit(blob index.Blob, freeSpace freeCapacity, limits spaceLimits) int64 {
	addedBytes := computeDiskUsage(blob.Size) - s.idlePartials[blob.SHA256].diskUsage
	deficit := addedBytes + s.unwrittenBytes.Load() - freeSpace.byteCount + limits.minFreeSpace
	if missingCount := freeSpace.countMissingInodes(limits); missingCount > 0 {
		deficit = max(deficit, missingCount*blockSize)
	}
	if limits.maxSize > 0 {
		deficit = max(deficit, s.UsedBytes()+addedBytes-limits.maxSize)
	}
	return deficit
}

func (s *Store) readDeficit(blob index.Blob, limits spaceLimits) (int64, error) {
	freeSpace, err := s.readFreeSpace()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.entries[blob.SHA256] != nil {
		return 0, err // A concurrent Acquire has reserved the space.
	}
	return s.computeDeficit(blob, freeSpace, limits), err
}

// HasRoom reports whether [Store.Acquire] could now reserve size bytes without an eviction.
func (s *Store) HasRoom(size int64) bool {
	deficit, err := s.readDeficit(index.Blob{Size: size}, s.computeLimits(modeReserve))
	return err == nil && deficit <= 0
}

// reserveSpace counts blob as reserved and unwritten, in place of its idle partial
// file if it has one. Except in modeStaged and modeRequired it may return errNeedsEviction.
func (s *Store) reserveSpace(blob index.Blob, mode acquireMode) (hasPartialFile bool, err error) {
	freeSpace, err := s.readFreeSpace()
	if err != nil {
		return false, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if mode != modeStaged && mode != modeRequired && s.computeDeficit(blob, freeSpace, s.computeLimits(mode)) > 0 {
		return false, errNeedsEviction
	}
	_, hasPartialFile = s.takeIdlePartial(blob.SHA256)
	s.reservedBytes.Add(computeDiskUsage(blob.Size))
	s.unwrittenBytes.Add(blob.Size)
	return hasPartialFile, nil
}

// Trim evicts until the store is within its limits, which other programs may have
// violated by filling the disk. The error wraps [ErrNoSpace] if that is impossible.
func (s *Store) Trim() error {
	return s.evictFor(index.Blob{}, spaceLimits{s.options.MaxSize, s.options.MinFreeSpace, reservedInodeCount})
}

// evictFor removes data until blob fits: unprotected partial files, then
// unprotected complete blobs, then the other partial files, each oldest first.
func (s *Store) evictFor(blob index.Blob, limits spaceLimits) error {
	diskUsage := computeDiskUsage(blob.Size)
	if limits.maxSize > 0 && diskUsage > limits.maxSize {
		return s.createLimitError(blob, limits)
	}
	s.eviction.waitingBytes.Add(diskUsage)
	s.eviction.mutex.Lock()
	defer s.eviction.mutex.Unlock()
	s.eviction.waitingBytes.Add(-diskUsage)
	for {
		deficit, err := s.readDeficit(blob, limits)
		if err != nil || deficit <= 0 {
			return err
		}
		// One removal, and so one sync, also serves the waiting callers.
		targetBytes := deficit + s.eviction.waitingBytes.Load()
		hashes := s.selectPartials(deficit, func(contentHash index.Hash) bool {
			return contentHash != blob.SHA256 && !s.options.IsProtected(contentHash)
		})
		if len(hashes) == 0 {
			hashes = s.selectCompleteBlobs(targetBytes)
		}
		if len(hashes) == 0 {
			hashes = s.selectPartials(deficit, func(contentHash index.Hash) bool { return contentHash != blob.SHA256 })
		}
		if len(hashes) == 0 {
			return s.createLimitError(blob, limits)
		}
		removed, err := s.removeIdle(hashes, s.options.IsProtected)
		// The caller of Acquire may hold a lock that OnRemove needs.
		s.startTask(func() { s.notifyRemoved(removed.records...) })
		if err != nil {
			return err
		}
	}
}

// selectPartials returns the oldest eligible idle partial files that together occupy targetBytes.
func (s *Store) selectPartials(targetBytes int64, isEligible func(index.Hash) bool) (hashes []index.Hash) {
	s.mutex.Lock()
	partials := maps.Clone(s.idlePartials)
	s.mutex.Unlock()
	compareAge := func(left, right index.Hash) int {
		return cmp.Compare(partials[left].writeTime, partials[right].writeTime)
	}
	for _, contentHash := range slices.SortedFunc(maps.Keys(partials), compareAge) {
		if targetBytes > 0 && isEligible(contentHash) {
			hashes = append(hashes, contentHash)
			targetBytes -= partials[contentHash].diskUsage
		}
	}
	return hashes
}

// selectCompleteBlobs returns the least recently used evictable blobs, up to targetBytes.
func (s *Store) selectCompleteBlobs(targetBytes int64) (hashes []index.Hash) {
	state := &s.eviction
	for targetBytes > 0 {
		if len(state.candidates) == 0 && len(hashes) == 0 {
			s.scanCandidates()
		}
		if len(state.candidates) == 0 {
			break
		}
		candidate := state.candidates[0]
		state.candidates = state.candidates[1:]
		if s.disk.readAccessTime(candidate.contentHash) == candidate.accessTime {
			hashes = append(hashes, candidate.contentHash)
			targetBytes -= candidate.diskUsage
		}
	}
	return hashes
}

func (s *Store) scanCandidates() {
	state, startTime := &s.eviction, time.Now()
	if startTime.Before(state.nextScanTime) {
		return
	}
	keepOldest := func() {
		slices.SortFunc(state.candidates, compareAccessTimes)
		state.candidates = state.candidates[:min(len(state.candidates), maxCandidateCount)]
	}
	for blob := range s.iterateRemovable(false) {
		state.candidates = append(state.candidates, s.createCandidate(blob))
		if len(state.candidates) == 2*maxCandidateCount {
			keepOldest()
		}
	}
	keepOldest()
	if duration := time.Since(startTime); len(state.candidates) == 0 && duration > slowScanDuration {
		state.nextScanTime = time.Now().Add(scanBackoffFactor * duration)
	}
}
