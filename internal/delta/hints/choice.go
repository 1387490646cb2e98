package hints

import (
	"fmt"
	"slices"

	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/xz"
)

var (
	isLiteralField  = entropy.Field{ID: 23, LearningRate: 60}
	candidateField  = entropy.Field{ID: 24, LearningRate: 60}
	truncationField = entropy.Field{ID: 25, LearningRate: 80}
	overlapField    = entropy.Field{ID: 26, LearningRate: 80}
	lengthField     = entropy.Field{ID: 27, LearningRate: 80}
	distanceField   = entropy.Field{ID: 28, LearningRate: 80}
	// bytePrice is the assumed price of each byte that a candidate leaves to later tokens.
	bytePrice = 64
)

// candidate is a match of maximal length that xz may have chosen.
type candidate struct {
	xz.Token
	// gain is the price of the match's bytes at bytePrice, minus the price of the match.
	gain int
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
	if position+8 > len(c.plain) {
		return 0
	}
	return min(xz.CountCommonPrefix(c.plain[position-int(distance):], c.plain[position:position+8]), 7)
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
	token, isListed := c.codeCandidate(actual, candidates, longest)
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
	overlap = xz.CountCommonPrefix(c.plain[tokenEnd-int(token.Distance):], c.plain[tokenEnd:min(end, tokenEnd+maxOverlap)])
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

func (c *Coder) loadBytePair(position int) int {
	if position < 1 || position >= len(c.plain) {
		return 0
	}
	return int(c.plain[position-1])<<8 | int(c.plain[position])
}

func (c *Coder) codeIsLiteral(isLiteral bool, candidates []candidate) bool {
	position := c.position
	here, next := c.finder.classify(position), c.finder.classify(position+1)
	if len(candidates) == 0 {
		c.coder.SelectContexts(isLiteralField, -1, -1, -1, -1, -1-here, -1-c.choices&7)
		return c.coder.CodeFlag(0, isLiteral)
	}
	best := candidates[0]
	length := int(best.Length)
	class := quantizeLength(length)<<1 | entropy.ToBit(best.Kind == xz.KindMatch)
	literalPrice := c.encoder.PriceLiteral(position, &c.history)
	saving := best.gain + literalPrice - bytePrice
	if length <= literalPriceCount {
		for offset := 1; offset < length; offset++ {
			saving += c.encoder.PriceLiteral(position+offset, &xz.History{}) - bytePrice
		}
	}
	resumed := c.measureResumedRepeat(position+1, c.history.Distances[0])
	otherResumed := 0
	for _, distance := range c.history.Distances[1:] {
		otherResumed = max(otherResumed, c.measureResumedRepeat(position+1, distance))
	}
	after := c.measureResumedRepeat(position+length+1, best.Distance)
	ahead, aheadBits := c.peekNextMatch(position+1, length)
	c.coder.SelectContexts(isLiteralField,
		clamp(saving>>3, 40)<<3|min(length, 7),
		((class<<3|resumed)<<3|otherResumed)<<2|min(after, 3),
		(clamp(ahead-length, 5)<<5|clamp((aheadBits-entropy.CountBits(int(best.Distance)))>>1, 6)&31)<<5|class,
		c.loadBytePair(position+1)<<3|min(length, 7),
		(c.choices&0o77<<5|class)<<2|next,
		(clamp(ahead-length, 3)<<5|min(literalPrice>>4, 15))<<5|min((length*bytePrice-best.gain)>>5, 31))
	return c.coder.CodeFlag(0, isLiteral)
}

var literalPriceCount = 4

// peekNextMatch returns the length and the distance's bit count of one match at position that may have length bytes.
func (c *Coder) peekNextMatch(position, length int) (int, int) {
	f := &c.finder
	table, offset := 1, max(length-longKeySize, 0)
	if f.loadLink(1, position+offset)&tagMask != 0 {
		table, offset = 0, max(length-shortKeySize, 0)
		if length >= longKeySize || f.loadLink(0, position+offset)&tagMask != 0 {
			return 0, 0
		}
	}
	source := min(f.followLink(table, position), f.followLink(table, position+offset)-offset)
	if source < max(position-f.maxDistance, 0) {
		return 0, 0
	}
	return xz.CountCommonPrefix(c.plain[source:], c.plain[position:min(position+length+8, len(c.plain))]), entropy.CountBits(position - source)
}

// describeEnd returns a context below 16 for the keys that span the end of a match or follow it.
func (c *Coder) describeEnd(end int) int {
	f := &c.finder
	return f.classify(max(end-3, 0))&1 | f.classify(max(end-7, 0))&2 | f.classify(end-1)<<2
}

func (c *Coder) codeCandidate(actual xz.Token, candidates []candidate, longest int) (token xz.Token, isListed bool) {
	for index, current := range candidates {
		length := int(current.Length)
		end := c.position + length
		class := quantizeLength(length)<<1 | entropy.ToBit(current.Kind == xz.KindMatch)
		after := c.measureResumedRepeat(end+1, current.Distance)
		ending := c.describeEnd(end)
		rank := min(index, 2)
		margin, lengthDifference, rivalAfter, rivalClass := 63, 7, 0, 0
		if index+1 < len(candidates) {
			rival := candidates[index+1]
			margin = min((current.gain-rival.gain)>>3, 40)
			lengthDifference = clamp(length-int(rival.Length), 6)
			rivalAfter = c.measureResumedRepeat(c.position+int(rival.Length)+1, rival.Distance)
			rivalClass = c.finder.classify(c.position+int(rival.Length))<<1 | entropy.ToBit(rival.Kind == xz.KindMatch)
		}
		c.coder.SelectContexts(candidateField,
			(lengthDifference<<6|margin)<<2|rank,
			((lengthDifference<<3|after)<<3|rivalAfter)<<1|class&1,
			((ending<<5|class)<<2|rank)<<1|entropy.ToBit(margin == 63),
			((lengthDifference<<3|rivalClass)<<2|c.finder.classify(end))<<3|int(current.Kind),
			c.loadBytePair(end)<<4|lengthDifference&15,
			(c.choices&0o77<<5|entropy.CountBits(int(current.Distance)))<<2|rank)
		if !c.coder.CodeFlag(0, actual.Kind == current.Kind && actual.Distance == current.Distance) {
			continue
		}
		c.choices = c.choices<<3 | (1 + min(index, 1)<<1 + class&1)
		if length > xz.MinMatchLength {
			c.coder.SelectContexts(truncationField, length, ending<<5|class, c.loadBytePair(end), c.choices&0o777, after<<4|ending, c.loadBytePair(end-1))
			if c.coder.CodeFlag(0, actual.Length != current.Length) {
				current.Length -= 1 + uint16(min(c.coder.CodeSmallNumber(length-int(actual.Length)-1), length-1-xz.MinMatchLength))
				c.choices = c.choices&^7 | 5
			}
		}
		return current.Token, true
	}
	c.choices = c.choices<<3 | 6
	return token, false
}

// codeUnlistedMatch codes a match's length, and its distance unless a deep search for that length finds it.
func (c *Coder) codeUnlistedMatch(actual xz.Token, end, longest int) (xz.Token, error) {
	position := c.position
	c.coder.SelectContexts(lengthField, 0, longest, c.describeEnd(position+longest), c.loadBytePair(position+longest), c.choices&0o777, (position+longest)&7)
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
	c.coder.SelectContexts(distanceField, 0, quantizeLength(length), entropy.CountBits(int(distance)), clamp(length-longest, 4), c.choices&0o77, 0)
	if distance == 0 || !c.coder.CodeFlag(0, distance == actual.Distance) {
		distance = uint32(c.coder.CodeNumber(int(actual.Distance>>3))<<3 | c.coder.CodeTree(240, int(actual.Distance), 3))
		c.choices |= 7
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
	for overlap := range min(maxOverlap, overlapLimit) + 1 {
		price := c.encoder.PriceMatch(first, position-int(c.pending.Length), c.pendingState) + c.encoder.PriceMatch(token, position-overlap, c.history.State)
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
	c.coder.SelectContexts(overlapField, margin<<1|isNice, (min(maxOverlap, 17)<<5|best)<<1|isNice, int(c.pending.Length), c.choices&0o77<<1|min(best, 1), quantizeLength(int(token.Length))<<1|min(best, 1), c.loadBytePair(position)<<1|min(best, 1))
	if c.coder.CodeFlag(0, c.overlap == best) {
		return best
	}
	return min(c.coder.CodeSmallNumber(c.overlap), maxOverlap)
}

var overlapLimit = 16
