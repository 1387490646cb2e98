package hints

import (
	"fmt"
	"slices"

	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/xz"
)

var (
	truncationField = entropy.Field{ID: 25, LearningRate: 80}
	overlapField    = entropy.Field{ID: 26, LearningRate: 80}
	lengthField     = entropy.Field{ID: 27, LearningRate: 80}
	distanceField   = entropy.Field{ID: 28, LearningRate: 80}
)

const (
	// bytePrice is the assumed price of each byte that a candidate leaves to later tokens.
	bytePrice          = 4 * xz.PricePerBit
	choiceLearningRate = 200
	maxPricedOverlap   = 16
	pairHashBits       = 10
	classCount         = 32
)

// candidate is a match of maximal length that xz may have chosen.
type candidate struct {
	xz.Token
	// gain is the price of the match's bytes at bytePrice, minus the price of the match.
	gain int
}

// selectChoiceRate returns the learning rate of choiceWeights. Format version 1 uses that of the last field.
func (c *Coder) selectChoiceRate() int32 {
	if c.version == 1 {
		return c.coder.LearningRate()
	}
	return choiceLearningRate
}

// quantizeLength maps a match length to a context below 16.
func quantizeLength(length int) int {
	return min(length, entropy.CountBits(length)+6)
}

// listCandidates returns the likely matches at position that end by end.
func (c *Coder) listCandidates(position, end int, history *xz.History) []candidate {
	c.finder.insertAhead(position)
	candidates := c.candidates[:0]
	limit := min(end-position, xz.MaxMatchLength)
	if limit < xz.MinMatchLength || position == 0 {
		return candidates
	}
	data := c.plain[position : position+limit]
	bestLength := 1
	for index, distance := range &history.Distances {
		source := c.plain[position-int(distance):]
		if [2]byte(source) == [2]byte(data) {
			length := xz.CountCommonPrefix(source, data)
			bestLength = max(bestLength, length)
			token := xz.Token{Kind: xz.KindRepeat + xz.Kind(index), Length: uint16(length), Distance: distance}
			candidates = append(candidates, candidate{Token: token})
		}
	}
	return c.finder.appendMatches(candidates, position, limit, bestLength)
}

// measureResumedRepeat returns the length, up to 7, of the match at position and distance.
func (c *Coder) measureResumedRepeat(position int, distance uint32) int {
	return countEqualBytes(c.plain, position, c.plain, position-int(distance))
}

// codeChoice codes the next token, which ends by end.
func (c *Coder) codeChoice(end int) error {
	position := c.position
	var actual xz.Token
	nextOverlap := 0
	if !c.coder.IsDecoder() {
		actual, nextOverlap = c.peekExtendedToken(end)
	}
	candidates := c.listCandidates(position, end, &c.history)
	longest := 1
	for index := range candidates {
		next := candidates[index]
		longest = max(longest, int(next.Length))
		next.gain = int(next.Length)*bytePrice - c.encoder.PriceMatch(next.Token, position, c.history.State)
		for ; index > 0 && candidates[index-1].gain < next.gain; index-- {
			candidates[index] = candidates[index-1]
		}
		candidates[index] = next
	}
	if c.codeIsLiteral(actual.Length == 1, candidates) {
		c.codeLiterals(1)
		c.choices <<= 3
		return nil
	}
	token, isListed := c.codeCandidate(actual, candidates)
	if !isListed {
		var err error
		if token, err = c.codeUnlistedMatch(actual, end, longest); err != nil {
			return err
		}
	}
	c.takeToken()
	if c.pending.Length > xz.MinMatchLength {
		overlap := c.codeOverlap(token)
		c.pending.Length -= uint16(overlap)
		c.position -= overlap
		token.Length += uint16(overlap)
	}
	c.appendMatch(token)
	c.overlap = nextOverlap
	return nil
}

// peekExtendedToken returns the encoder's next token without the bytes that the pending match covers. If xz cut the
// token short and the following one is a candidate at its maximal end, the token is extended by overlap bytes.
func (c *Coder) peekExtendedToken(end int) (token xz.Token, overlap int) {
	token = c.tokens[0]
	maxOverlap := xz.MaxMatchLength - int(token.Length)
	token.Length -= uint16(c.overlap)
	tokenEnd := c.position + int(token.Length)
	if token.Length == 1 || tokenEnd == end {
		return token, 0
	}
	following := c.plain[tokenEnd:min(end, tokenEnd+maxOverlap)]
	overlap = xz.CountCommonPrefix(c.plain[tokenEnd-int(token.Distance):], following)
	next := c.tokens[1]
	if overlap == 0 || int(next.Length)-overlap < xz.MinMatchLength {
		return token, 0
	}
	history := c.history
	history.Update(token.Kind, token.Distance)
	isNext := func(other candidate) bool { return other.Kind == next.Kind && other.Distance == next.Distance }
	if !slices.ContainsFunc(c.listCandidates(tokenEnd+overlap, end, &history), isNext) &&
		c.finder.findNearest(tokenEnd+overlap, int(next.Length)-overlap) != next.Distance {
		return token, 0
	}
	token.Length += uint16(overlap)
	return token, overlap
}

// hashBytePair returns a context for the bytes before and at position.
func (c *Coder) hashBytePair(position int) int {
	if position >= len(c.plain) {
		return 0
	}
	return int((uint16(c.plain[position-1]) | uint16(c.plain[position])<<8) * 40503 >> (16 - pairHashBits))
}

// choiceWeights has an array for each context of the three frequent decisions. The functions that use them name the
// indexes.
type choiceWeights struct {
	unmatched [4][8]entropy.Weight

	literalByPrice   [8][40]entropy.Weight
	literalByRepeats [4][8][classCount]entropy.Weight
	literalByNext    [11][13][classCount]entropy.Weight
	literalByBytes   [4][1 << pairHashBits]entropy.Weight
	literalByChoices [64][classCount]entropy.Weight
	literalByEnding  [16][4][classCount]entropy.Weight

	candidateByMargin  [3][16][42]entropy.Weight
	candidateByRepeats [16][2][8][8]entropy.Weight
	candidateByEnding  [3][2][16][classCount]entropy.Weight
	candidateByRival   [16][8][4][8]entropy.Weight
	candidateByBytes   [4][1 << pairHashBits]entropy.Weight
	candidateByChoices [3][8][33]entropy.Weight

	truncationByLength  [xz.MaxMatchLength + 1]entropy.Weight
	truncationByEnding  [16][classCount]entropy.Weight
	truncationByRepeat  [8][16]entropy.Weight
	truncationByBytes   [2][1 << pairHashBits]entropy.Weight
	truncationByChoices [512]entropy.Weight
}

// classify returns a context below classCount for the candidate's length and for whether it is a repeat.
func (c candidate) classify() int {
	return quantizeLength(int(c.Length))<<1 | entropy.ToBit(c.Kind == xz.KindMatch)
}

// codeIsLiteral codes whether the token has one byte. xz prefers that if the best candidate saves little, or if a
// better match or a repeat starts at the next byte.
func (c *Coder) codeIsLiteral(isLiteral bool, candidates []candidate) bool {
	position, weights := c.position, &c.weights
	if len(candidates) == 0 {
		w := &weights.unmatched[c.finder.classify(position)][c.choices&7]
		return c.coder.CodeWeighted(c.selectChoiceRate(), entropy.ToBit(isLiteral), w, w, w, w, w, w) == 1
	}
	best := candidates[0]
	length, class := int(best.Length), best.classify()
	price := min((length*bytePrice-best.gain)/xz.PricePerBit, 39)
	resumed := c.measureResumedRepeat(position+1, c.history.Distances[0])
	bestResumed := c.measureResumedRepeat(position+length+1, best.Distance)
	nextLength, nextDistance := c.finder.probeMatch(position+1, length)
	extraDistanceBits := entropy.CountBits(nextDistance) - entropy.CountBits(int(best.Distance))
	return c.coder.CodeWeighted(c.selectChoiceRate(), entropy.ToBit(isLiteral),
		&weights.literalByPrice[min(length, 7)][price],
		&weights.literalByRepeats[min(bestResumed, 3)][resumed][class],
		&weights.literalByNext[toIndex(nextLength-length, 5)][toIndex(extraDistanceBits>>1, 6)][class],
		&weights.literalByBytes[min(length>>1-1, 3)][c.hashBytePair(position+1)],
		&weights.literalByChoices[c.choices&0o77][class],
		&weights.literalByEnding[c.describeEnd(position+length)][c.finder.classify(position+2)][class]) == 1
}

// toIndex limits value to the range from -limit to limit, and shifts that range to start at zero.
func toIndex(value, limit int) int { return max(min(value, limit), -limit) + limit }

// describeEnd returns a context below 16 for the keys that span the end of a match or follow it.
func (c *Coder) describeEnd(end int) int {
	f := &c.finder
	return f.isRepeated(shortTable, max(end-3, 0)) | f.isRepeated(longTable, max(end-7, 0))<<1 | f.classify(end-1)<<2
}

// codeCandidate codes for each candidate in turn whether it has the token's distance, and then the token's length.
func (c *Coder) codeCandidate(actual xz.Token, candidates []candidate) (token xz.Token, isListed bool) {
	weights := &c.weights
	for index, current := range candidates {
		length, class, rank := int(current.Length), current.classify(), min(index, 2)
		end := c.position + length
		resumed := c.measureResumedRepeat(end+1, current.Distance)
		ending, bytePair := c.describeEnd(end), c.hashBytePair(end)
		// These values, which no rival has, describe the last candidate.
		margin, extraLength, rivalResumed, rivalClass, comparison := 41, 13, 0, 0, 3
		if index+1 < len(candidates) {
			rival := candidates[index+1]
			rivalEnd := c.position + int(rival.Length)
			margin = min((current.gain-rival.gain)>>3, 40)
			extraLength, comparison = toIndex(end-rivalEnd, 6), toIndex(end-rivalEnd, 1)
			rivalResumed = c.measureResumedRepeat(rivalEnd+1, rival.Distance)
			rivalClass = c.finder.classify(rivalEnd)<<1 | entropy.ToBit(rival.Kind == xz.KindMatch)
		}
		isChosen := c.coder.CodeWeighted(c.selectChoiceRate(),
			entropy.ToBit(actual.Kind == current.Kind && actual.Distance == current.Distance),
			&weights.candidateByMargin[rank][extraLength][margin],
			&weights.candidateByRepeats[extraLength][class&1][resumed][rivalResumed],
			&weights.candidateByEnding[rank][comparison/3][ending][class],
			&weights.candidateByRival[extraLength][rivalClass][c.finder.classify(end)][current.Kind],
			&weights.candidateByBytes[comparison][bytePair],
			&weights.candidateByChoices[rank][c.choices&7][entropy.CountBits(int(current.Distance))])
		if isChosen == 0 {
			continue
		}
		c.choices = c.choices<<3 | (choiceCandidate + min(index, 1)<<1 + class&1)
		if length > xz.MinMatchLength && c.coder.CodeWeighted(c.selectChoiceRate(),
			entropy.ToBit(actual.Length != current.Length),
			&weights.truncationByLength[length],
			&weights.truncationByEnding[ending][class],
			&weights.truncationByRepeat[resumed][ending],
			&weights.truncationByBytes[0][bytePair],
			&weights.truncationByBytes[1][c.hashBytePair(end-1)],
			&weights.truncationByChoices[c.choices&0o777]) == 1 {
			c.coder.SelectContexts(truncationField, 0, min(length, 64), ending, c.choices&0o77, resumed,
				int(c.plain[end-2]))
			excess := 1 + c.coder.CodeSmallNumber(length-int(actual.Length)-1)
			current.Length -= uint16(min(excess, length-xz.MinMatchLength))
			c.choices = c.choices&^7 | choiceTruncated
		}
		return current.Token, true
	}
	c.choices = c.choices<<3 | choiceUnlisted
	return token, false
}

// The values in Coder.choices. A literal is 0, and a candidate has one of four values from choiceCandidate on.
const (
	choiceCandidate  = 1
	choiceTruncated  = 5
	choiceUnlisted   = 6
	choiceSpelledOut = 7
)

// codeUnlistedMatch codes a match's length, and its distance unless a deep search for that length finds it.
func (c *Coder) codeUnlistedMatch(actual xz.Token, end, longest int) (xz.Token, error) {
	position := c.position
	c.coder.SelectContexts(lengthField, 0, longest, c.describeEnd(position+longest), int(c.plain[position+longest-1]),
		c.choices&0o77, (position+longest)&7)
	length := int(actual.Length)
	if c.coder.CodeFlag(0, length > longest) {
		length = longest + 1 + c.coder.CodeSmallNumber(length-longest-1)
	} else {
		c.coder.SelectContexts(lengthField, -1, -longest, -1, -1, -1, -1)
		length = longest - c.coder.CodeSmallNumber(longest-length)
	}
	if length < xz.MinMatchLength || length > min(end-position, xz.MaxMatchLength) {
		return actual, fmt.Errorf("%w: match of length %d at %d", ErrInvalid, length, position)
	}
	distance := c.finder.findNearest(position, length)
	c.coder.SelectContexts(distanceField, 0, quantizeLength(length), entropy.CountBits(int(distance)),
		toIndex(length-longest, 4), c.choices&0o77, 0)
	if distance == 0 || !c.coder.CodeFlag(0, distance == actual.Distance) {
		high := c.coder.CodeNumber(int(actual.Distance >> 3))
		distance = uint32(high<<3 | c.coder.CodeTree(entropy.EndNumberNode, int(actual.Distance), 3))
		c.choices |= choiceSpelledOut
	}
	if distance-1 >= uint32(position) {
		return actual, fmt.Errorf("%w: match of distance %d at %d", ErrInvalid, distance, position)
	}
	return xz.Token{Kind: c.codeKind(actual.Kind, distance), Length: uint16(length), Distance: distance}, nil
}

// codeOverlap codes how many of the pending match's last bytes belong to token, which follows it.
func (c *Coder) codeOverlap(token xz.Token) int {
	position := c.position
	source := position - int(token.Distance)
	limit := min(int(c.pending.Length)-xz.MinMatchLength, xz.MaxMatchLength-int(token.Length), source)
	maxOverlap := 0
	for maxOverlap < limit && c.plain[position-1-maxOverlap] == c.plain[source-1-maxOverlap] {
		maxOverlap++
	}
	if maxOverlap == 0 {
		return 0
	}
	first := c.pending
	best, bestPrice, secondPrice := 0, 1<<20, 1<<20
	for overlap := range min(maxOverlap, maxPricedOverlap) + 1 {
		price := c.encoder.PriceMatch(first, position-int(c.pending.Length), c.pendingState)
		price += c.encoder.PriceMatch(token, position-overlap, c.history.State)
		if price <= bestPrice {
			best, bestPrice, secondPrice = overlap, price, bestPrice
		} else {
			secondPrice = min(secondPrice, price)
		}
		first.Length--
		token.Length++
	}
	margin := min((secondPrice-bestPrice)>>1, 20)
	isNice := entropy.ToBit(c.pending.Length >= niceLength)
	c.coder.SelectContexts(overlapField, margin<<1|isNice, (min(maxOverlap, 17)<<5|best)<<1|isNice,
		int(c.pending.Length), c.choices&0o77<<1|min(best, 1), quantizeLength(int(token.Length))<<1|min(best, 1),
		position&3)
	if c.coder.CodeFlag(0, c.overlap == best) {
		return best
	}
	return min(c.coder.CodeSmallNumber(c.overlap), maxOverlap)
}
