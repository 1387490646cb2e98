package replication

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
)

// sweepBatchSize is the number of pins whose files one call of sweepPins checks.
const sweepBatchSize = 256

// inventory tracks the pinned contents that a store lacks, so that no query needs to read every pin.
type inventory struct {
	pins  *Pins
	store *store.Store
	now   func() time.Time
	// lossCount increases after each addition to missing that no request has caused.
	lossCount atomic.Uint64
	// checkCount increases while requests check files.
	checkCount atomic.Int64
	// sweepCursor is used only by sweepPins.
	sweepCursor index.Hash

	mutex sync.Mutex
	// missing has each content's request time: that of its loss or its last pin. It may also hold contents that have
	// since been stored or unpinned.
	missing map[index.Hash]time.Time
	// copyTimes maps a request time to the last arrival of such a content. Entries expire after repairTimeout.
	copyTimes map[time.Time]time.Time
	// pinnedGeneration is the highest for which this process has got pins.
	pinnedGeneration uint64
	// awaitedGeneration is the last later one for which a client has missed content, first at awaitedTime.
	awaitedGeneration uint64
	awaitedTime       time.Time
}

func newInventory(pins *Pins, store *store.Store) *inventory {
	return &inventory{
		pins: pins, store: store, now: time.Now,
		missing: map[index.Hash]time.Time{}, copyTimes: map[time.Time]time.Time{},
	}
}

// recordCopy reports the arrival of hashes from the origin.
func (i *inventory) recordCopy(hashes ...index.Hash) {
	now := i.now()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	maps.DeleteFunc(i.copyTimes, func(_, copyTime time.Time) bool { return now.Sub(copyTime) >= repairTimeout })
	for _, contentHash := range hashes {
		if requestTime, isMissing := i.missing[contentHash]; isMissing {
			i.copyTimes[requestTime] = now
		}
	}
}

// isCopyExpected reports whether the missing content was requested within repairTimeout, or one that was requested no
// later has arrived within it. Later requests do not count, or publishes would postpone the answer that no server
// has it.
func (i *inventory) isCopyExpected(contentHash index.Hash) bool {
	now := i.now()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	requestTime, isMissing := i.missing[contentHash]
	for otherRequestTime, copyTime := range i.copyTimes {
		if !otherRequestTime.After(requestTime) && now.Sub(copyTime) < repairTimeout {
			return true
		}
	}
	// Content that is no longer missing has just arrived.
	return !isMissing || now.Sub(requestTime) < repairTimeout
}

func (i *inventory) recordPinnedGeneration(generation uint64) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.pinnedGeneration = max(i.pinnedGeneration, generation)
}

// arePinsExpected reports whether the origin has yet to pin the contents of generation, for up to repairTimeout.
func (i *inventory) arePinsExpected(generation uint64) bool {
	now := i.now()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if generation > i.awaitedGeneration {
		i.awaitedGeneration, i.awaitedTime = generation, now
	}
	return generation > i.pinnedGeneration && now.Sub(i.awaitedTime) < repairTimeout
}

// recordIfMissing reports whether it has added a hash to missing.
func (i *inventory) recordIfMissing(hashes ...index.Hash) bool { return i.addMissing(hashes, false) }

// recordRequest adds those of hashes that the store lacks to missing, and renews their request time.
func (i *inventory) recordRequest(hashes ...index.Hash) { i.addMissing(hashes, true) }

func (i *inventory) addMissing(hashes []index.Hash, renewsTime bool) (hasAdded bool) {
	now := i.now()
	for _, contentHash := range hashes {
		if renewsTime {
			i.checkCount.Add(1)
		}
		if !i.store.IsComplete(contentHash) {
			i.mutex.Lock()
			_, isKnown := i.missing[contentHash]
			if hasAdded = hasAdded || !isKnown; !isKnown || renewsTime {
				i.missing[contentHash] = now
			}
			i.mutex.Unlock()
		}
	}
	return hasAdded
}

// recordLoss reports the removal of content from the store.
func (i *inventory) recordLoss(contentHash index.Hash) {
	if i.pins.IsPinned(contentHash) {
		i.recordRequest(contentHash)
		i.lossCount.Add(1)
	}
}

// sweepPins checks the next pins, to find files that another program has deleted.
func (i *inventory) sweepPins() error {
	hashes, err := i.pins.listPinned(i.sweepCursor, sweepBatchSize)
	if i.sweepCursor = (index.Hash{}); len(hashes) == sweepBatchSize {
		i.sweepCursor = hashes[len(hashes)-1]
	}
	i.sweepBatch(hashes)
	return err
}

// sweepAllPins checks the file of every pin.
func (i *inventory) sweepAllPins(ctx context.Context) error {
	hashes, err := i.pins.listPinned(index.Hash{}, math.MaxInt)
	if err != nil {
		return err
	}
	snapshot, err := i.store.TakeCheckedSnapshot(ctx, func() { i.checkCount.Add(1) })
	if err != nil {
		return err
	}
	i.sweepBatch(slices.DeleteFunc(hashes, func(contentHash index.Hash) bool {
		_, isStored := snapshot.LookupHash(contentHash)
		return isStored
	}))
	return nil
}

func (i *inventory) sweepBatch(hashes []index.Hash) {
	if i.recordIfMissing(hashes...) {
		i.lossCount.Add(1)
	}
}

// listMissing returns the pinned contents that the store is known to lack.
func (i *inventory) listMissing() missingList {
	list := missingList{LossCount: i.lossCount.Load()}
	i.mutex.Lock()
	candidates := slices.Collect(maps.Keys(i.missing))
	i.mutex.Unlock()
	for _, contentHash := range candidates {
		// The lock covers the check, so that a concurrent loss is recorded after the deletion.
		i.mutex.Lock()
		if !i.store.IsComplete(contentHash) && i.pins.IsPinned(contentHash) {
			list.Hashes = append(list.Hashes, contentHash)
		} else {
			delete(i.missing, contentHash)
		}
		i.mutex.Unlock()
	}
	return list
}
