package localstate

import (
	"math"
	"slices"
)

// unboundedGeneration is the value of [ServedHistory.UnknownUpTo] from the loss of the history until it has a bound.
const unboundedGeneration = math.MaxUint64

// ServedHistory records the generations whose release files a client may have in its lists. It is immutable.
type ServedHistory struct {
	// UnknownUpTo is the highest generation that counts as served because its record is lost, or zero.
	UnknownUpTo uint64 `json:"unknown_up_to"`
	// Generations is in ascending order.
	Generations []uint64 `json:"generations"`
}

// Intersects reports whether a generation from first up to, but excluding, end may have been served.
func (h *ServedHistory) Intersects(first, end uint64) bool {
	first = max(first, 1)
	position, _ := slices.BinarySearch(h.Generations, first)
	return first < end && (first <= h.UnknownUpTo || position < len(h.Generations) && h.Generations[position] < end)
}

// RecordServedGeneration records that a client is about to get a release file of generation.
func (s *State) RecordServedGeneration(generation uint64) {
	s.BoundServedHistory(generation)
	s.ServedGeneration = max(s.ServedGeneration, generation)
	// A slow response may end after one of a later generation.
	if position, isListed := slices.BinarySearch(s.ServedHistory.Generations, generation); !isListed {
		s.ServedHistory = &ServedHistory{
			UnknownUpTo: s.ServedHistory.UnknownUpTo,
			Generations: slices.Insert(slices.Clip(s.ServedHistory.Generations), position, generation),
		}
	}
}

// IsServed reports whether [State.RecordServedGeneration] is unnecessary for generation.
func (s *State) IsServed(generation uint64) bool {
	return generation <= s.ServedGeneration && s.ServedHistory.Intersects(generation, generation+1)
}

// BoundServedHistory records that a lost history has no generation above highestGeneration.
func (s *State) BoundServedHistory(highestGeneration uint64) {
	if s.ServedHistory.UnknownUpTo == unboundedGeneration {
		s.ServedHistory = &ServedHistory{UnknownUpTo: highestGeneration, Generations: s.ServedHistory.Generations}
	}
}

// TrimServedHistory removes the generations below lowestGeneration. It does not change ServedGeneration.
func (s *State) TrimServedHistory(lowestGeneration uint64) {
	trimmed := *s.ServedHistory
	position, _ := slices.BinarySearch(trimmed.Generations, lowestGeneration)
	trimmed.Generations = trimmed.Generations[position:]
	if trimmed.UnknownUpTo < lowestGeneration {
		trimmed.UnknownUpTo = 0
	}
	s.ServedHistory = &trimmed
}

// ClearServedHistory removes every generation but ServedGeneration, which stays protected once a later one is served.
func (s *State) ClearServedHistory() {
	s.ServedHistory = &ServedHistory{}
	if s.ServedGeneration > 0 {
		s.ServedHistory.Generations = []uint64{s.ServedGeneration}
	}
}

// mergeServedRecords completes the history of a loaded state. An earlier release recorded only ServedGeneration, and
// another file can name a later one, copiedGeneration. In both cases every generation up to that counts as served.
func (s *State) mergeServedRecords(copiedGeneration uint64) {
	if s.ServedHistory == nil {
		s.ServedHistory = &ServedHistory{UnknownUpTo: s.ServedGeneration}
	}
	if copiedGeneration > s.ServedGeneration {
		s.ServedGeneration = copiedGeneration
		s.ServedHistory = &ServedHistory{UnknownUpTo: max(copiedGeneration, s.ServedHistory.UnknownUpTo)}
	}
}
