package hints

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/patch"
	"pkgswarm/internal/delta/xz"
)

const (
	missLearningRate = 200
	// checkpointInterval is the number of tokens between the positions that a seek can start from.
	checkpointInterval = 64
	// regionBits is the logarithm of the size of the regions whose displacement is recorded.
	regionBits = 4
)

// Reference is the older version of a target whose compressed form is available, like an installed kernel module. xz
// repeats nine in ten of its decisions there, so the hints code only the others, and need almost no search.
type Reference struct {
	Plain  []byte
	Tokens []xz.Token
	// Copies are those of the target's patch from Plain.
	Copies []patch.Copy
}

// predictor follows the tokens of a [Reference] along its copies.
type predictor struct {
	Reference
	// checkpoints holds the position of every checkpointInterval-th token, and shifts the source minus the position of
	// the copy that each region of Plain is in.
	checkpoints, shifts []int32

	// blockOffset locates the current block in the target. The other positions are relative to it.
	blockOffset int
	// shift is that of the current copy, and nextCopyPosition is where Copies[0] starts.
	shift, nextCopyPosition int
	// Tokens[tokenIndex] starts at tokenStart of Plain.
	tokenIndex, tokenStart int
	// misses has a bit for each of the last tokens, and hitCount counts those since the last miss.
	misses, hitCount int
	// corrections holds the last symbols of codeCorrection, four bits each.
	corrections int

	chains  chainFinder
	weights missWeights
	rows    correctionRows
}

// missWeights has an array for each context of a miss. codePredictedTokens names the indexes.
type missWeights struct {
	byHitCount [predictionClassCount][16][16]entropy.Weight
	byEdits    [predictionClassCount][16][16]entropy.Weight
	byTokens   [predictionClassCount][16][32]entropy.Weight
	byRepeats  [predictionClassCount][16][32]entropy.Weight
}

// The classes of a prediction.
const (
	classLiteral = iota
	// classPossibleRepeat is a literal that a short repeat could code too.
	classPossibleRepeat
	classShortRepeat
	// classBrokenMatch is a literal that replaces a match that does not hold in the target.
	classBrokenMatch
	// classMatch and the following values add 1 for a repeat, 2 if the reference's token has another start or is a
	// repeat where this one is not or vice versa, and 4 times the relation of the lengths.
	classMatch
	predictionClassCount = classMatch + 12
)

func (p *predictor) startTarget(reference Reference) {
	p.Reference, p.blockOffset, p.shift, p.tokenIndex, p.tokenStart = reference, 0, 0, 0, 0
	p.checkpoints = p.checkpoints[:0]
	position := int32(0)
	for tokens := range slices.Chunk(p.Tokens, checkpointInterval) {
		p.checkpoints = append(p.checkpoints, position)
		for _, token := range tokens {
			position += int32(token.Length)
		}
	}
	p.shifts = append(p.shifts[:0], make([]int32, len(p.Plain)>>regionBits+2)...)
	for _, current := range p.Copies {
		const half = 1 << regionBits / 2
		regions := p.shifts[(current.Source+half)>>regionBits : (current.Source+current.Length+half)>>regionBits]
		for index := range regions {
			regions[index] = current.Source - current.Position
		}
	}
}

// startCopy selects the last copy that starts by position, and a token at or before its source for position.
func (p *predictor) startCopy(position int) {
	for ; len(p.Copies) > 0 && int(p.Copies[0].Position) <= p.blockOffset+position; p.Copies = p.Copies[1:] {
		p.shift = int(p.Copies[0].Source - p.Copies[0].Position)
	}
	if p.nextCopyPosition = MaxBlockSize; len(p.Copies) > 0 {
		p.nextCopyPosition = int(p.Copies[0].Position) - p.blockOffset
	}
	source := p.blockOffset + position + p.shift
	index := sort.Search(len(p.checkpoints)-1, func(index int) bool { return int(p.checkpoints[index+1]) > source })
	p.tokenIndex, p.tokenStart = index*checkpointInterval, int(p.checkpoints[index])
}

// getToken returns the token that follows the current one by offset, or the last one.
func (p *predictor) getToken(offset int) xz.Token {
	return p.Tokens[min(p.tokenIndex+offset, len(p.Tokens)-1)]
}

// mapDistance returns the distance in the target of a match at source of the reference.
func (p *predictor) mapDistance(source int, distance uint32) uint32 {
	region := min(uint(source-int(distance)+1)>>regionBits, uint(len(p.shifts)-1))
	return distance + uint32(int(p.shifts[region])-p.shift)
}

// measureMatch returns the length of the match at the current position that ends by end, or 0 for an invalid distance.
func (c *Coder) measureMatch(distance uint32, end int) int {
	if distance-1 >= uint32(c.position) {
		return 0
	}
	data := c.plain[c.position:min(end, c.position+xz.MaxMatchLength)]
	return xz.CountCommonPrefix(c.plain[c.position-int(distance):], data)
}

// newMatch returns a match with the first kind that can code its distance.
func (c *Coder) newMatch(length int, distance uint32) xz.Token {
	kind := xz.KindMatch
	for index := len(c.history.Distances) - 1; index >= 0; index-- {
		if c.history.Distances[index] == distance {
			kind = xz.KindRepeat + xz.Kind(index)
		}
	}
	return xz.Token{Kind: kind, Length: uint16(length), Distance: distance}
}

// predictToken returns the reference's token at source, adapted to the target. excess is the number of bytes by which
// the match could be longer.
func (c *Coder) predictToken(source, end int) (_ xz.Token, class, excess int) {
	p := c.predictor
	old := p.getToken(0)
	if old.Length > 1 {
		length, isShifted := p.tokenStart+int(old.Length)-source, p.tokenStart != source
		if next := p.getToken(1); isShifted && next.Length > 1 {
			// The boundary between two matches has moved back, if the later one covers the rest of the earlier one.
			if c.measureMatch(p.mapDistance(source+length, next.Distance), end) >= length+int(next.Length) {
				old, length = next, length+int(next.Length)
			}
		}
		distance := p.mapDistance(source, old.Distance)
		if maxLength := c.measureMatch(distance, end); min(length, maxLength) >= xz.MinMatchLength {
			token := c.newMatch(min(length, maxLength), distance)
			isRepeat := token.Kind != xz.KindMatch
			differs := entropy.ToBit(isShifted) | entropy.ToBit(isRepeat != (old.Kind != xz.KindMatch))
			class = classMatch + entropy.ToBit(isRepeat) + differs<<1 + toIndex(maxLength-length, 1)<<2
			return token, class, maxLength - int(token.Length)
		}
		return xz.Token{Length: 1}, classBrokenMatch, 0
	}
	distance := c.history.Distances[0]
	if c.position == 0 || c.plain[c.position] != c.plain[c.position-int(distance)] {
		return xz.Token{Length: 1}, classLiteral, 0
	}
	if old.Kind == xz.KindShortRepeat {
		return xz.Token{Kind: xz.KindShortRepeat, Length: 1, Distance: distance}, classShortRepeat, 0
	}
	return xz.Token{Length: 1}, classPossibleRepeat, 0
}

// countEqualBytes returns the number of bytes, up to 7, in which a at aOffset equals b at bOffset.
func countEqualBytes(a []byte, aOffset int, b []byte, bOffset int) int {
	if aOffset+8 > len(a) || bOffset+8 > len(b) {
		return 0
	}
	difference := binary.LittleEndian.Uint64(a[aOffset:aOffset+8]) ^ binary.LittleEndian.Uint64(b[bOffset:bOffset+8])
	return bits.TrailingZeros64(difference|1<<63) / 8
}

// codePredictedTokens codes the tokens up to end as a flag each, and a correction if the prediction is wrong.
func (c *Coder) codePredictedTokens(end int) (err error) {
	p := c.predictor
	for c.position < end {
		position := c.position
		if position >= p.nextCopyPosition {
			p.startCopy(position)
		}
		source := min(p.blockOffset+position+p.shift, len(p.Plain)-1)
		for p.tokenStart+int(p.Tokens[p.tokenIndex].Length) <= source {
			p.tokenStart += int(p.Tokens[p.tokenIndex].Length)
			p.tokenIndex++
		}
		token, class, excess := c.predictToken(source, end)
		length, next, actual := int(token.Length), p.getToken(1), c.takeToken()
		unedited := countEqualBytes(c.plain, position, p.Plain, source)
		repeated := 0
		if position > 0 {
			repeated = countEqualBytes(c.plain, position+1, c.plain, position+1-int(c.history.Distances[0]))
		}
		actual.Cost = 0
		isMiss := c.coder.CodeWithFourWeights(missLearningRate, entropy.ToBit(actual != token),
			&p.weights.byHitCount[class][min(entropy.CountBits(p.hitCount), 15)][p.corrections&15],
			&p.weights.byEdits[class][unedited][quantizeLength(length)&15],
			&p.weights.byTokens[class][min(excess, 7)<<1|entropy.ToBit(next.Kind > xz.KindMatch)][min(next.Length, 31)],
			&p.weights.byRepeats[class][repeated][p.misses&31])
		p.misses, p.hitCount = p.misses<<1|isMiss, p.hitCount+1
		if isMiss == 1 {
			if token, err = c.codeCorrection(actual, prediction{token, class, excess, source}, end); err != nil {
				return err
			}
			p.hitCount = 0
		}
		c.encoder.Encode(token)
		c.history.Update(token.Kind, token.Distance)
		c.position += int(token.Length)
	}
	return nil
}
