package patch

import (
	"math"
	"slices"

	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/xz"
)

// Estimated sizes, in the unit of [xz.Token.Cost].
var (
	copyStartCost   = 30 * xz.CostPerBit
	gapStartCost    = 10 * xz.CostPerBit
	editCost        = 6 * xz.CostPerBit
	editedByteCost  = 3 * xz.CostPerBit
	matchHintCost   = 2 * xz.CostPerBit
	repeatExtraCost = 3 * xz.CostPerBit // The patch may not have the distance in its own history.
)

const infiniteCost = math.MaxInt64 / 2

// The states of the search. Alignment i has state i%gapState, while it is the current one or next to it.
const (
	gapState   = 3
	stateCount = 4
)

// SelectCopies decides for each of target's tokens whether the patch spells it out or copies its bytes along one of the
// nearest alignments. It minimizes the estimated size with the Viterbi algorithm, and returns the copies and the
// estimated number of bytes that they save.
func SelectCopies(base, target []byte, tokens []xz.Token, alignments []Copy) (copies []Copy, savedSize int) {
	if len(alignments) == 0 {
		return nil, 0
	}
	// Bit s of a step tells that state s was entered from the best state, which the upper bits hold.
	steps := make([]uint8, len(tokens))
	costs := [stateCount]int64{infiniteCost, infiniteCost, infiniteCost, 0}
	var totalCost int64
	position, current, bestState := 0, 0, gapState
	for tokenIndex, token := range tokens {
		bestCost := costs[bestState]
		for current+1 < len(alignments) && int(alignments[current+1].Position) <= position {
			current++
			costs[(current+1)%gapState] = infiniteCost
		}
		step := uint8(bestState << stateCount)
		advance := func(state, startCost int, tokenCost int64) {
			if cost := bestCost + int64(startCost); cost < costs[state] {
				costs[state] = cost
				step |= 1 << state
			}
			costs[state] += tokenCost
		}
		gapCost := int64(int(token.Cost) + repeatExtraCost*entropy.ToBit(token.Kind >= xz.KindRepeat))
		totalCost += gapCost
		advance(gapState, gapStartCost, gapCost)
		for index := max(current-1, 0); index < min(current+2, len(alignments)); index++ {
			advance(index%gapState, copyStartCost, estimateCopyCost(base, target, position, token, alignments[index]))
		}
		steps[tokenIndex] = step
		bestState = slices.Index(costs[:], slices.Min(costs[:]))
		position += int(token.Length)
	}
	return traceCopies(tokens, alignments, steps, bestState, position), int((totalCost - costs[bestState]) / (8 * xz.CostPerBit))
}

func estimateCopyCost(base, target []byte, position int, token xz.Token, alignment Copy) int64 {
	source, length := position+alignment.shift(), int(token.Length)
	if source < 0 || source+length > len(base) || position < copyMargin || position+length > len(target)-copyMargin {
		return infiniteCost
	}
	cost := matchHintCost * entropy.ToBit(length > 1)
	base, target = base[source:][:length], target[position:][:length]
	editEnd := 0
	for offset := xz.CountCommonPrefix(base, target); offset < length; offset++ {
		if base[offset] == target[offset] {
			continue
		}
		cost += editedByteCost
		if offset >= editEnd {
			cost += editCost
			editEnd = offset + wordSize
		}
	}
	return int64(cost)
}

// traceCopies follows steps backward from state at the end of the target.
func traceCopies(tokens []xz.Token, alignments []Copy, steps []uint8, state, targetSize int) []Copy {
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
			alignment := alignments[current+1-(current+1+gapState-state)%gapState]
			copies = append(copies, Copy{int32(position), int32(position + alignment.shift()), int32(end - position)})
		}
		state, end = int(step>>stateCount), position
	}
	slices.Reverse(copies)
	return copies
}
