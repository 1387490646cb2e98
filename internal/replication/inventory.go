package replication

import (
	"maps"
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
	// lossCount increases after each addition to missing that no request has caused.
	lossCount atomic.Uint64
	// changeTime is the time of the start, of the last addition to missing, or of the last copy.
	changeTime atomic.Pointer[time.Time]
	// sweepCursor is used only by sweepPins.
	sweepCursor index.Hash

	mutex sync.Mutex
	// missing may also hold contents that have since been stored or unpinned.
	missing map[index.Hash]bool
}

func newInventory(pins *Pins, store *store.Store) *inventory {
	created := &inventory{pins: pins, store: store, missing: map[index.Hash]bool{}}
	created.recordChange()
	return created
}

func (i *inventory) recordChange() { i.changeTime.Store(new(time.Now())) }

// recordIfMissing reports whether it has added a hash to missing.
func (i *inventory) recordIfMissing(hashes ...index.Hash) (hasAdded bool) {
	for _, contentHash := range hashes {
		if !i.store.IsComplete(contentHash) {
			i.mutex.Lock()
			hasAdded = hasAdded || !i.missing[contentHash]
			i.missing[contentHash] = true
			i.mutex.Unlock()
		}
	}
	if hasAdded {
		i.recordChange()
	}
	return hasAdded
}

// recordLoss reports the removal of content from the store.
func (i *inventory) recordLoss(contentHash index.Hash) {
	if i.pins.IsPinned(contentHash) {
		i.recordIfMissing(contentHash)
		i.lossCount.Add(1)
	}
}

// sweepPins checks the next pins, to find files that another program has deleted.
func (i *inventory) sweepPins() error {
	hashes, err := i.pins.listPinned(i.sweepCursor, sweepBatchSize)
	if i.sweepCursor = (index.Hash{}); len(hashes) == sweepBatchSize {
		i.sweepCursor = hashes[len(hashes)-1]
	}
	if i.recordIfMissing(hashes...) {
		i.lossCount.Add(1)
	}
	return err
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
