package patch

import (
	"encoding/binary"
	"math"
	"slices"

	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/xz"
)

// Estimated sizes, in the unit of [xz.Token.Cost].
const (
	copyStartCost = 45 * xz.CostPerBit
	gapStartCost  = 8 * xz.CostPerBit
	// An edit is predictable if it changes a word by the same amount as a recent one.
	predictableEditCost = 4 * xz.CostPerBit
	editCost            = 11 * xz.CostPerBit
	editedByteCost      = 6 * xz.CostPerBit
	matchHintCost       = 2 * xz.CostPerBit
	// distanceBitCost applies to a repeat whose distance has not occurred within the gap.
	distanceBitCost = 4
)

const (
	infiniteCost     = math.MaxInt64 / 2
	recentChangeBits = 12
)

// The states of the search. Alignment i has state i%gapState, while it is the current one or near it.
const (
	behindCount, aheadCount = 3, 3
	gapState                = behindCount + 1 + aheadCount
	stateCount              = gapState + 1
)

// SelectCopies decides for each of target's tokens whether the patch spells it out or copies its bytes along one of the
// nearest alignments. It minimizes the estimated size with the Viterbi algorithm, and returns the copies and the
// estimated number of bytes that they save.
func SelectCopies(base, target []byte, tokens []xz.Token, alignments []Copy) (copies []Copy, savedSize int) {
	if len(alignments) == 0 {
		return nil, 0
	}
	// Bit s of a step tells that state s was entered from the best state, which the upper bits hold.
	steps := make([]uint16, len(tokens))
	costs := append(slices.Repeat([]int64{infiniteCost}, gapState), 0)
	estimator := costEstimator{base: base, target: target}
	var totalCost int64
	position, current, bestState := 0, 0, gapState
	for tokenIndex, token := range tokens {
		bestCost := costs[bestState]
		for current+1 < len(alignments) && int(alignments[current+1].Position) <= position {
			current++
			costs[(current+aheadCount)%gapState] = infiniteCost
		}
		step := uint16(bestState << stateCount)
		advance := func(state, startCost int, tokenCost int64) {
			if cost := bestCost + int64(startCost); cost < costs[state] {
				costs[state] = cost
				step |= 1 << state
			}
			costs[state] += tokenCost
		}
		totalCost += int64(token.Cost)
		advance(gapState, gapStartCost, int64(token.Cost))
		costs[gapState] += estimator.estimateRepeatCost(token, step&(1<<gapState) != 0)
		for index := max(current-behindCount, 0); index < min(current+1+aheadCount, len(alignments)); index++ {
			state := index % gapState
			advance(state, copyStartCost, estimator.estimateCopyCost(position, token, alignments[index], state))
		}
		steps[tokenIndex] = step
		bestState = slices.Index(costs, slices.Min(costs))
		position += int(token.Length)
	}
	savedSize = int((totalCost - costs[bestState]) / (8 * xz.CostPerBit))
	return traceCopies(tokens, alignments, steps, bestState, position), savedSize
}

// costEstimator approximates the patch's models.
type costEstimator struct {
	base, target []byte
	gapHistory   xz.History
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

func (e *costEstimator) estimateCopyCost(position int, token xz.Token, alignment Copy, state int) int64 {
	shift, end := alignment.shift(), position+int(token.Length)
	if position+shift < 0 || end+shift > len(e.base) || position < copyMargin || end > len(e.target)-copyMargin {
		return infiniteCost
	}
	cost := matchHintCost * entropy.ToBit(token.Length > 1)
	// Beyond this cost, it is cheaper to interrupt the copy for the token.
	maxCost := 2 * (copyStartCost + gapStartCost + int(token.Cost))
	for position = max(position, e.editEnds[state]); position < end && cost < maxCost; position += wordSize {
		position += xz.CountCommonPrefix(e.base[position+shift:], e.target[position:end])
		if position == end {
			break
		}
		var padded [wordSize]byte
		copy(padded[:], e.base[position+shift:])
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
func traceCopies(tokens []xz.Token, alignments []Copy, steps []uint16, state, targetSize int) []Copy {
	var copies []Copy
	position, end, current := targetSize, targetSize, len(alignments)-1
	for tokenIndex, step := range slices.Backward(steps) {
		position -= int(tokens[tokenIndex].Length)
		if step>>state&1 == 0 {
			continue
		}
		for current > 0 && int(alignments[current].Position) > position {
			current--
		}
		if state != gapState && len(copies) < maxCopyCount {
			alignment := alignments[current+aheadCount-(current+aheadCount+gapState-state)%gapState]
			copies = append(copies, Copy{int32(position), int32(position + alignment.shift()), int32(end - position)})
		}
		state, end = int(step>>stateCount), position
	}
	slices.Reverse(copies)
	return copies
}
