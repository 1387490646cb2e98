package catalog

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
)

// maxLearnedGenerationCount limits the generations that one revision learns from its entries.
const maxLearnedGenerationCount = 1024

// releasedGeneration is a generation that a head or an entry proves to have been released. Retention counts only
// these, because a failed publish and a new epoch skip generation numbers.
type releasedGeneration struct {
	Generation uint64 `json:"generation"`
	// LastRowID is an upper bound of the IDs of the rows that were live in the generation.
	LastRowID uint64 `json:"last_row_id"`
	// BuiltRows is zero unless this catalog built the generation.
	BuiltRows rowIDRange `json:"built_rows,omitzero"`
}

// rowIDRange holds the IDs of the rows that a revision added. First exceeds Last if there are none.
type rowIDRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// FindLastExpiredGeneration returns the newest generation that at least retainedGenerations released generations
// are known to follow, or zero. The retention of an entry has ended if its RetiredGeneration is at most the result.
func (r Reader) FindLastExpiredGeneration(retainedGenerations uint64) uint64 {
	released := r.loadRevision().ReleasedGenerations
	if uint64(len(released)) <= retainedGenerations {
		return 0
	}
	return released[uint64(len(released))-retainedGenerations-1].Generation
}

// AddReleasedGenerations counts generations for the retention, up to the current one. A catalog that has skipped them
// knows only those that an entry names. The next commit saves them.
func (c *Catalog) AddReleasedGenerations(ctx context.Context, generations []uint64) error {
	if err := c.lockWrites(ctx); err != nil {
		return err
	}
	defer c.unlockWrites()
	amended, learned := *c.current.Load(), map[uint64]bool{}
	for _, generation := range generations {
		learned[generation] = true
	}
	amended.ReleasedGenerations = slices.Clone(amended.ReleasedGenerations)
	amended.recordGenerations(learned)
	c.current.Store(&amended)
	return nil
}

// searchGeneration returns the index in ReleasedGenerations of the first element that is not below generation.
func (r *revision) searchGeneration(generation uint64) (_ int, isFound bool) {
	return slices.BinarySearchFunc(r.ReleasedGenerations, generation,
		func(released releasedGeneration, target uint64) int { return cmp.Compare(released.Generation, target) })
}

// findLastRowID returns an upper bound of the IDs of the rows that were live in generation.
func (r *revision) findLastRowID(generation uint64) uint64 {
	if releasedIndex, _ := r.searchGeneration(generation); releasedIndex < len(r.ReleasedGenerations) {
		return r.ReleasedGenerations[releasedIndex].LastRowID
	}
	return math.MaxUint64
}

// recordGenerations adds the head's generation and those in learned to a revision that is not yet shared.
func (r *revision) recordGenerations(learned map[uint64]bool) {
	learned[r.head.Generation] = true
	generations := slices.DeleteFunc(slices.Sorted(maps.Keys(learned)), func(generation uint64) bool {
		return generation == 0 || generation > r.head.Generation
	})
	for _, generation := range generations[max(0, len(generations)-maxLearnedGenerationCount):] {
		released := releasedGeneration{Generation: generation, LastRowID: r.LastRowID}
		if releasedIndex, isFound := r.searchGeneration(generation); !isFound {
			r.ReleasedGenerations = slices.Insert(r.ReleasedGenerations, releasedIndex, released)
		} else if generation == r.head.Generation {
			r.ReleasedGenerations[releasedIndex].LastRowID = r.LastRowID
		}
	}
}

// deriveGenerations completes a revision that an earlier release saved without ReleasedGenerations.
func (r *revision) deriveGenerations() error {
	if len(r.ReleasedGenerations) > 0 {
		return nil
	}
	learned := map[uint64]bool{}
	for record, err := range r.newReader().Records("") {
		if err != nil {
			return err
		}
		learned[record.Generation], learned[record.RetiredGeneration] = true, true
	}
	r.recordGenerations(learned)
	return nil
}

// trimGenerations returns a copy of r without the generations below lastExpired, and without the retired lists whose
// entries have all expired. It keeps the generation that bounds the rows of pinnedGeneration.
func (r *revision) trimGenerations(lastExpired, pinnedGeneration uint64) *revision {
	trimmed := *r
	trimmed.ReleasedGenerations = nil
	trimmed.SupersededRetiredLists = slices.DeleteFunc(slices.Clone(r.SupersededRetiredLists),
		func(list retiredList) bool { return list.Generation <= lastExpired })
	pinnedIndex, _ := r.searchGeneration(pinnedGeneration)
	for releasedIndex, released := range r.ReleasedGenerations {
		if released.Generation >= lastExpired || releasedIndex == pinnedIndex {
			trimmed.ReleasedGenerations = append(trimmed.ReleasedGenerations, released)
		}
	}
	return &trimmed
}
