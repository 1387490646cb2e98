package hints

import (
	"fmt"
	"slices"

	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/xz"
)

const (
	correctionLearningRate = 175
	searchLearningRate     = 200
	// maxSearchCount bounds the matches of increasing length that a correction can select from.
	maxSearchCount = 12
)

// The symbols of a correction, which tell where the token's distance comes from.
const (
	correctionLiteral = iota
	correctionShortRepeat
	// correctionLength keeps the predicted distance.
	correctionLength
	// correctionFollowing takes the distance of the reference's next match.
	correctionFollowing
	correctionSearch
	correctionExplicit
	// correctionRepeat and the next three values select a recent distance.
	correctionRepeat
)

// correctionRows has an array for each context of a correction. The functions that use them name the indexes.
type correctionRows struct {
	symbolByRepeats   [2][256]entropy.Row
	symbolByLength    [predictionClassCount][8][4]entropy.Row
	symbolByLast      [predictionClassCount][2][16]entropy.Row
	symbolByFollowing [2][7][7][4]entropy.Row

	cutBySymbol   [16][16]entropy.Row
	cutByBoundary [2][16][4]entropy.Row
	cutByOverlap  [2][17][4]entropy.Row
	cutByExcess   [2][16][4]entropy.Row

	longCut, explicitLength entropy.NumberRows
	explicitDistance        [5]entropy.NumberRows

	searchByRank     [maxSearchCount][16]entropy.Weight
	searchByDistance [16][33]entropy.Weight
	searchByEnd      [33][4]entropy.Weight
	searchByLength   [9][17]entropy.Weight
}

// prediction is the result of predictToken for source.
type prediction struct {
	xz.Token
	class, excess, source int
}

// findFollowingMatch returns the distance in the target of the reference's next match, and the bytes up to its start.
func (p *predictor) findFollowingMatch(source int) (distance uint32, offset int) {
	const maxTokenCount = 4
	offset = p.tokenStart + int(p.getToken(0).Length) - source
	for index := 1; index <= maxTokenCount; index++ {
		if token := p.getToken(index); token.Length > 1 {
			return p.mapDistance(source+offset, token.Distance), offset
		}
		offset++
	}
	return 0, offset
}

// findBoundary returns the reference's token that contains source+length, and how far before that position it starts.
func (p *predictor) findBoundary(source, length int) (token xz.Token, offset int) {
	offset = source + length - p.tokenStart
	for index := 0; ; index++ {
		if token = p.getToken(index); offset < int(token.Length) {
			return token, offset
		}
		offset -= int(token.Length)
	}
}

// selectCorrection returns the encoder's symbol for actual.
func (c *Coder) selectCorrection(actual, predicted xz.Token, following uint32, end int) int {
	switch {
	case actual.Kind == xz.KindLiteral:
		return correctionLiteral
	case actual.Kind == xz.KindShortRepeat:
		return correctionShortRepeat
	case actual.Kind == predicted.Kind && actual.Distance == predicted.Distance:
		return correctionLength
	case actual.Kind >= xz.KindRepeat:
		return correctionRepeat + int(actual.Kind-xz.KindRepeat)
	case actual.Distance == following:
		return correctionFollowing
	}
	for length, distance := range c.predictor.chains.iterateMatches(c.position, end) {
		if distance == actual.Distance {
			return correctionSearch
		} else if length >= int(actual.Length) {
			break
		}
	}
	return correctionExplicit
}

// codeCorrection codes a token that differs from its prediction and ends by end.
func (c *Coder) codeCorrection(actual xz.Token, predicted prediction, end int) (xz.Token, error) {
	p, rows := c.predictor, &c.predictor.rows
	length, isMatch := int(predicted.Length), entropy.ToBit(predicted.Length > 1)
	// repeats has two bits for each recent distance, and longestRepeat is the longest match among the unpredicted ones.
	repeats, longestRepeat := 0, 0
	for _, distance := range slices.Backward(c.history.Distances[:]) {
		repeatLength := c.measureMatch(distance, end)
		if repeats <<= 2; distance != predicted.Distance && repeatLength > 0 {
			repeats |= 1 + entropy.ToBit(repeatLength > 1) + entropy.ToBit(repeatLength >= max(length, 3))
			longestRepeat = max(longestRepeat, repeatLength)
		}
	}
	following, followingOffset := p.findFollowingMatch(predicted.source)
	followingClass := toIndex(c.measureMatch(following, end)-followingOffset, 3)
	keyClass := min((p.chains.countLinkBits(c.position)+1)/8, 3)
	var symbol int
	if !c.coder.IsDecoder() {
		symbol = c.selectCorrection(actual, predicted.Token, following, end)
	}
	symbol = c.coder.CodeSymbol(correctionLearningRate, symbol,
		&rows.symbolByRepeats[isMatch][repeats],
		&rows.symbolByLength[predicted.class][min(length, 7)][min(predicted.excess, 3)],
		&rows.symbolByLast[predicted.class][min(p.hitCount-1, 1)][p.corrections&15],
		&rows.symbolByFollowing[isMatch][followingClass][toIndex(longestRepeat-length, 3)][keyClass])
	p.corrections = p.corrections<<4 | symbol
	token := xz.Token{Kind: xz.KindMatch}
	switch symbol {
	case correctionLiteral:
		return xz.Token{Length: 1}, nil
	case correctionShortRepeat:
		token = xz.Token{Kind: xz.KindShortRepeat, Length: 1, Distance: c.history.Distances[0]}
		if c.measureMatch(token.Distance, end) > 0 {
			return token, nil
		}
	case correctionLength:
		token = predicted.Token
	case correctionFollowing:
		token.Distance = following
	case correctionSearch:
		token.Distance = c.codeSearch(actual.Distance, predicted, end)
	case correctionExplicit:
		n := &rows.explicitLength
		token.Length = uint16(c.coder.CodeUnsigned(correctionLearningRate, uint32(actual.Length), n, n, n, n))
		n = &rows.explicitDistance[min(token.Length>>1, 4)]
		token.Distance = c.coder.CodeUnsigned(correctionLearningRate/4, actual.Distance, n, n, n, n)
	default:
		index := (symbol - correctionRepeat) & 3
		token = xz.Token{Kind: xz.KindRepeat + xz.Kind(index), Distance: c.history.Distances[index]}
	}
	maxLength := c.measureMatch(token.Distance, end)
	if symbol != correctionExplicit && maxLength >= xz.MinMatchLength {
		token.Length = uint16(maxLength - c.codeCut(maxLength-int(actual.Length), maxLength, symbol, predicted))
	}
	if token.Length < xz.MinMatchLength || int(token.Length) > maxLength || token.Kind < xz.KindMatch {
		return token, fmt.Errorf("%w: token %+v at %d", ErrInvalid, token, c.position)
	}
	return token, nil
}

// codeSearch codes for each match of the search in turn whether it has distance. It returns 0 if none has.
func (c *Coder) codeSearch(distance uint32, predicted prediction, end int) uint32 {
	p, rows := c.predictor, &c.predictor.rows
	rank := 0
	for length, candidate := range p.chains.iterateMatches(c.position, end) {
		// A longer match needs the key that ends one byte after this one.
		endBits := p.chains.countLinkBits(c.position + length + 1 - chainKeySize)
		_, boundaryOffset := p.findBoundary(predicted.source, length)
		if c.coder.CodeWithFourWeights(searchLearningRate, entropy.ToBit(candidate == distance),
			&rows.searchByRank[rank][quantizeLength(length)],
			&rows.searchByDistance[quantizeLength(length)][entropy.CountBits(int(candidate))],
			&rows.searchByEnd[endBits][min(boundaryOffset, 3)],
			&rows.searchByLength[min(predicted.Length, 8)][toIndex(length-int(predicted.Length), 8)]) == 1 {
			return candidate
		}
		rank++
	}
	return 0
}

// codeCut codes the number of bytes by which a match is shorter than maxLength.
func (c *Coder) codeCut(cut, maxLength, symbol int, predicted prediction) int {
	const longCut = entropy.SymbolCount - 1
	if maxLength == xz.MinMatchLength {
		return 0
	}
	p, rows := c.predictor, &c.predictor.rows
	// overlap is the number of the match's last bytes that the reference's token after it could cover instead.
	next, boundaryOffset := p.findBoundary(predicted.source, maxLength)
	overlap, matchEnd := 0, c.position+maxLength
	if next.Length > 1 {
		distance := int(min(p.mapDistance(predicted.source+maxLength, next.Distance), MaxBlockSize))
		for overlap < min(maxLength-xz.MinMatchLength, longCut, matchEnd-distance) &&
			c.plain[matchEnd-1-overlap] == c.plain[matchEnd-1-overlap-distance] {
			overlap++
		}
	} else {
		overlap = longCut + 1
	}
	keepsDistance, lengthClass := entropy.ToBit(symbol == correctionLength), min(maxLength/4, 3)
	short := c.coder.CodeSymbol(correctionLearningRate, min(cut, longCut),
		&rows.cutBySymbol[symbol][min(maxLength, 15)],
		&rows.cutByBoundary[keepsDistance][min(boundaryOffset, 15)][lengthClass],
		&rows.cutByOverlap[keepsDistance][overlap][min(boundaryOffset, 3)],
		&rows.cutByExcess[keepsDistance][min(predicted.excess, 15)][predicted.class>>2])
	if short < longCut {
		return short
	}
	n := &rows.longCut
	return longCut + int(c.coder.CodeUnsigned(correctionLearningRate/4, uint32(cut-longCut), n, n, n, n)%(1<<16))
}
