package patch

import (
	"fmt"
	"slices"

	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/xz"
)

var (
	tokenKindField   = entropy.Field{ID: 6, LearningRate: 100}
	literalField     = entropy.Field{ID: 7, LearningRate: 180}
	matchLengthField = entropy.Field{ID: 8, LearningRate: 100}
	distanceField    = entropy.Field{ID: 9, LearningRate: 60}
	alignmentField   = entropy.Field{ID: 10, LearningRate: 60}
)

const (
	// kindRaw stands for rawSize incompressible literals. It takes the value of a kind that gaps do not use.
	kindRaw    = xz.KindShortRepeat
	rawSize    = 128
	minRawCost = rawSize * 8 * xz.CostPerBit * 99 / 100
)

// gapModel is the state that the gaps of one target share.
type gapModel struct {
	history xz.History
	// kinds holds the kinds of the last tokens, three bits each.
	kinds                    int
	lengthBits, distanceBits int
}

// peekToken returns the encoder's next token, with the kind that it has in the gaps' own history.
func (c *Coder) peekToken(remaining int) xz.Token {
	token := c.tokens[0]
	if token.Length > 1 {
		token.Kind = xz.KindMatch
		if index := slices.Index(c.gaps.history.Distances[:], token.Distance); index >= 0 {
			token.Kind = xz.KindRepeat + xz.Kind(index)
		}
		return token
	}
	count, cost := 0, 0
	for count < min(rawSize, remaining) && c.tokens[count].Length == 1 {
		cost += int(c.tokens[count].Cost)
		count++
	}
	if count == rawSize && cost >= minRawCost {
		return xz.Token{Kind: kindRaw}
	}
	return xz.Token{Kind: xz.KindLiteral}
}

// peekByte returns the target's byte at position to the encoder, and zero to the decoder.
func (c *Coder) peekByte(position int) int {
	if position < len(c.target) {
		return int(c.target[position])
	}
	return 0
}

func (c *Coder) codeGap(position, end int) error {
	model := &c.gaps
	model.kinds = model.kinds<<3 | 7
	for position < end {
		var token xz.Token
		if !c.main.IsDecoder() {
			token = c.peekToken(end - position)
		}
		// previous holds the last three bytes, the most recent one lowest.
		previous, matchByte := 0, 0
		for _, value := range c.output[max(position-3, 0):position] {
			previous = previous<<8 | int(value)
		}
		if position > 0 {
			matchByte = int(c.output[position-int(model.history.Distances[0])])
		}
		kind := c.codeKind(token.Kind, position, end, previous, matchByte)
		length, distance := 1, uint32(DistanceLiterals)
		switch kind {
		case xz.KindLiteral:
			c.codeLiteral(position, previous, matchByte)
		case kindRaw:
			length = min(rawSize, end-position)
			for offset := position; offset < position+length; offset++ {
				c.output[offset] = byte(c.main.CodeUniform(c.peekByte(offset), 8))
			}
		default:
			token.Kind = kind
			length, distance = c.codeMatch(token, position, end, previous)
			maxLength := min(end-position, xz.MaxMatchLength)
			if length < xz.MinMatchLength || length > maxLength || distance-1 >= uint32(position) {
				return fmt.Errorf("%w: match of length %d and distance %d at %d",
					ErrInvalid, length, distance, position)
			}
			for source, target := position-int(distance), position; target < position+length; {
				target += copy(c.output[target:position+length], c.output[source:target])
			}
			model.history.Update(kind, distance)
		}
		model.kinds = model.kinds<<3 | int(kind)
		c.appendRun(length, distance)
		position += length
	}
	return nil
}

func (c *Coder) codeKind(kind xz.Kind, position, end, previous, matchByte int) xz.Kind {
	kinds := c.gaps.kinds
	c.main.SelectContexts(tokenKindField, kinds&0o7777, position&7<<6|kinds&0o77, min(end-position, 16)<<3|kinds&7,
		previous&0xff<<3|kinds&7, previous&0xffff, matchByte<<6|kinds&0o77)
	switch {
	case c.main.CodeFlag(0, kind == xz.KindLiteral):
		return xz.KindLiteral
	case c.main.CodeFlag(1, kind == xz.KindMatch):
		return xz.KindMatch
	case end-position >= rawSize && c.main.CodeFlag(2, kind == kindRaw):
		return kindRaw
	default:
		return xz.KindRepeat + xz.Kind(c.main.CodeTree(2, int(kind-xz.KindRepeat), 2))
	}
}

// codeLiteral selects contexts for each half of the byte, so that each context's weights share a cache line.
func (c *Coder) codeLiteral(position, previous, matchByte int) {
	value, prefix := c.peekByte(position), 1
	matchContext := matchByte<<1 | min(c.gaps.kinds&7, 1)
	for shift := 4; shift >= 0; shift -= 4 {
		c.main.SelectContexts(literalField, prefix, previous&0xff<<5|prefix, previous&0xffff<<5|prefix,
			previous&0xff00<<5|prefix, matchContext<<5|prefix, (position&3<<6|c.gaps.kinds&0o77)<<5|prefix)
		prefix = prefix<<4 | c.main.CodeTree(0, value>>shift, 4)
	}
	c.output[position] = byte(prefix)
}

func (c *Coder) codeMatch(token xz.Token, position, end, previous int) (length int, distance uint32) {
	model := &c.gaps
	kind, remaining := int(token.Kind), min(end-position, xz.MaxMatchLength+1)
	c.main.SelectContexts(matchLengthField, model.kinds&0o77<<3|kind, remaining, position&7<<3|kind,
		previous&0xff<<3|kind, model.lengthBits<<3|kind, previous&0xffff)
	length = remaining
	if remaining > xz.MaxMatchLength || !c.main.CodeFlag(0, int(token.Length) == remaining) {
		length = xz.MinMatchLength + c.main.CodeSmallNumber(int(token.Length)-xz.MinMatchLength)
	}
	model.lengthBits = model.lengthBits&15<<4 | entropy.CountBits(length)&15
	if token.Kind != xz.KindMatch {
		return length, model.history.Distances[token.Kind-xz.KindRepeat]
	}
	c.main.SelectContexts(distanceField, 0, min(length, 32), model.distanceBits, min(length, 5)<<8|previous&0xff,
		min(length, 5)<<6|model.kinds&0o77, min(length, 5)<<5|model.distanceBits)
	high := c.main.CodeNumber(int(token.Distance >> 4))
	model.distanceBits = entropy.CountBits(high)
	c.main.SelectContexts(alignmentField, min(high, 64), model.distanceBits, position&15, previous&0xff,
		int(model.history.Distances[0]&15), min(length, 32))
	return length, uint32(high<<4 | c.main.CodeTree(0, int(token.Distance), 4))
}
