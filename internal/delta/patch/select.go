package patch

import (
	"encoding/binary"
	"math"
	"slices"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/xz"
)

// Estimated sizes, in the unit of [xz.Token.Cost].
const (
	copyStartCost = 45 * xz.CostPerBit
	gapStartCost  = 8 * xz.CostPerBit
	// An edit is predictable if it changes a word by the same amount as a recent one.
	predictableEditCost = 3 * xz.CostPerBit
	editCost            = 11 * xz.CostPerBit
	editedByteCost      = 6 * xz.CostPerBit
	matchHintCost       = 2 * xz.CostPerBit
	// distanceBitCost applies to a repeat whose distance has not occurred within the gap.
	distanceBitCost = 4
)

const (
	infiniteCost     = math.MaxInt64 / 2
	recentChangeBits = 12
	// Within minRunLength or more equal bytes, the search follows only the best state.
	minRunLength = 32
)

// The states of the search. Alignment i has state i%gapState, while it is the current one or near it.
const (
	behindCount, aheadCount = 6, 4
	gapState                = behindCount + 1 + aheadCount
	stateCount              = gapState + 1
)

// Region is a range of the base from which a target may copy.
type Region struct {
	Offset int
	Data   []byte
}

// track is the part of a target that an alignment maps into its region.
type track struct {
	// position is that of the alignment.
	position, shift int
	// base holds the region's bytes for the target's from start to end.
	start, end int
	base       []byte
}

// listTracks omits the alignments outside regions.
func listTracks(regions []Region, targetSize int, alignments []Copy) (tracks []track) {
	for _, alignment := range alignments {
		for _, region := range regions {
			origin := region.Offset - alignment.shift()
			start, end := max(origin, copyMargin), min(origin+len(region.Data), targetSize-copyMargin)
			if alignment.End() > start && int(alignment.Position) < end && start < end {
				base := region.Data[start-origin : end-origin]
				tracks = append(tracks, track{int(alignment.Position), alignment.shift(), start, end, base})
				break
			}
		}
	}
	return tracks
}

// countEqualPrefix returns the number of bytes from position up to end in which target equals the track.
func (t *track) countEqualPrefix(target []byte, position, end int) int {
	if position < t.start || position >= t.end {
		return 0
	}
	return xz.CountCommonPrefix(t.base[position-t.start:], target[position:end])
}

// SelectCopies decides for each of target's tokens whether the patch spells it out or copies its bytes along one of the
// nearest alignments. It minimizes the estimated size with the Viterbi algorithm, and returns the copies and the
// estimated number of bytes that they save.
func SelectCopies(regions []Region, target []byte, tokens []xz.Token, alignments []Copy) (
	copies []Copy, savedSize int,
) {
	tracks := listTracks(regions, len(target), alignments)
	if len(tracks) == 0 {
		return nil, 0
	}
	var memory arena.Arena
	defer memory.Free()
	// Bit s of a step tells that state s was entered from the best state, which the upper bits hold.
	steps := arena.Allocate[uint16](&memory, len(tokens))
	s := &search{tracks: tracks, bestState: gapState}
	s.target = target
	s.keepOnlyBestState(0)
	var totalCost int64
	position := 0
	for tokenIndex, token := range tokens {
		steps[tokenIndex] = s.advance(position, token)
		totalCost += int64(token.Cost)
		position += int(token.Length)
	}
	savedSize = int((totalCost - s.costs[s.bestState]) / (8 * xz.CostPerBit))
	return traceCopies(tokens, tracks, steps, s.bestState, position), savedSize
}

// search holds the cheapest path to each state.
type search struct {
	costEstimator
	tracks []track
	// current is the index of the last track whose alignment has begun, and bestTrack that of bestState.
	current, bestState, bestTrack int
	costs                         [stateCount]int64
	// runEnd is the end of a long run of bytes that bestTrack copies without edits.
	runEnd int
}

func (s *search) keepOnlyBestState(cost int64) {
	for state := range s.costs {
		s.costs[state] = infiniteCost
	}
	s.costs[s.bestState] = cost
}

// advance extends the paths by token, and returns its step.
func (s *search) advance(position int, token xz.Token) uint16 {
	bestCost, end := s.costs[s.bestState], position+int(token.Length)
	for s.current+1 < len(s.tracks) && s.tracks[s.current+1].position <= position {
		s.current++
		s.costs[(s.current+aheadCount)%gapState] = infiniteCost
	}
	if s.bestState != gapState && s.costs[s.bestState] == bestCost {
		if position >= s.runEnd {
			length := s.tracks[s.bestTrack].countEqualPrefix(s.target, position, len(s.target))
			if length >= minRunLength {
				s.runEnd = position + length
				s.keepOnlyBestState(bestCost)
			}
		}
		// No other state can gain within the run.
		if end <= s.runEnd {
			s.costs[s.bestState] += int64(matchHintCost * entropy.ToBit(token.Length > 1))
			return 0
		}
	}
	step := uint16(s.bestState << stateCount)
	s.runEnd, s.bestState = 0, gapState
	if cost := bestCost + int64(gapStartCost); cost < s.costs[gapState] {
		s.costs[gapState], step = cost, step|1<<gapState
	}
	s.costs[gapState] += int64(token.Cost) + s.estimateRepeatCost(token, step&(1<<gapState) != 0)
	for index := max(s.current-behindCount, 0); index < min(s.current+1+aheadCount, len(s.tracks)); index++ {
		state, candidate := index%gapState, &s.tracks[index]
		if cost := bestCost + int64(copyStartCost); cost < s.costs[state] {
			// A copy that starts with an edit seldom pays.
			if candidate.countEqualPrefix(s.target, position, position+1) == 0 {
				s.costs[state] = infiniteCost
				continue
			}
			s.costs[state], step = cost, step|1<<state
		}
		s.costs[state] += s.estimateCopyCost(position, token, candidate, state)
		if s.costs[state] < s.costs[s.bestState] {
			s.bestState, s.bestTrack = state, index
		}
	}
	return step
}

// costEstimator approximates the patch's models.
type costEstimator struct {
	target     []byte
	gapHistory xz.History
	// recentChanges is a hash set of the amounts by which edits change words, absolute and relative to the alignment.
	recentChanges [1 << recentChangeBits]struct{ change, position uint32 }
	// editEnds holds the end of the last edited word in each state.
	editEnds [gapState]int
}

// estimateRepeatCost returns what token costs in a gap in addition to its cost in the xz stream.
func (e *costEstimator) estimateRepeatCost(token xz.Token, startsGap bool) int64 {
	if startsGap {
		e.gapHistory = xz.History{}
	}
	if token.Length == 1 || slices.Contains(e.gapHistory.Distances[:], token.Distance) {
		return 0
	}
	e.gapHistory.Update(xz.KindMatch, token.Distance)
	return int64(entropy.ToBit(token.Kind != xz.KindMatch) * distanceBitCost * entropy.CountBits(int(token.Distance)))
}

// recordChange adds change to the recent ones, and reports whether it has occurred at another position.
func (e *costEstimator) recordChange(change uint32, position int) bool {
	entry := &e.recentChanges[change*0x9e3779b1>>(32-recentChangeBits)]
	if entry.change != change {
		entry.change, entry.position = change, uint32(position)
	}
	return entry.position != uint32(position)
}

func (e *costEstimator) estimateCopyCost(position int, token xz.Token, candidate *track, state int) int64 {
	shift, end := candidate.shift, position+int(token.Length)
	if position < candidate.start || end > candidate.end {
		return infiniteCost
	}
	cost := matchHintCost * entropy.ToBit(token.Length > 1)
	// Beyond this cost, it is cheaper to interrupt the copy for the token.
	maxCost := 2 * (copyStartCost + gapStartCost + int(token.Cost))
	for position = max(position, e.editEnds[state]); position < end && cost < maxCost; position += wordSize {
		position += xz.CountCommonPrefix(candidate.base[position-candidate.start:], e.target[position:end])
		if position == end {
			break
		}
		var padded [wordSize]byte
		copy(padded[:], candidate.base[position-candidate.start:])
		oldWord, newWord := binary.LittleEndian.Uint32(padded[:]), binary.LittleEndian.Uint32(e.target[position:])
		isAbsolute := e.recordChange(newWord-oldWord, position)
		isRelative := e.recordChange(^(newWord - oldWord - uint32(shift)), position)
		if isAbsolute || isRelative {
			cost += predictableEditCost
		} else {
			cost += editCost
			for difference := oldWord ^ newWord; difference != 0; difference >>= 8 {
				cost += editedByteCost * entropy.ToBit(byte(difference) != 0)
			}
		}
		e.editEnds[state] = position + wordSize
	}
	return int64(cost)
}

// traceCopies follows steps backward from state at the end of the target.
func traceCopies(tokens []xz.Token, tracks []track, steps []uint16, state, targetSize int) []Copy {
	var copies []Copy
	position, end, current := targetSize, targetSize, len(tracks)-1
	for tokenIndex, step := range slices.Backward(steps) {
		position -= int(tokens[tokenIndex].Length)
		if step>>state&1 == 0 {
			continue
		}
		for current > 0 && tracks[current].position > position {
			current--
		}
		if state != gapState && len(copies) < maxCopyCount {
			shift := tracks[current+aheadCount-(current+aheadCount+gapState-state)%gapState].shift
			copies = append(copies, Copy{int32(position), int32(position + shift), int32(end - position)})
		}
		state, end = int(step>>stateCount), position
	}
	slices.Reverse(copies)
	return copies
}
