package patch

import (
	"encoding/binary"
	"fmt"
	"slices"

	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/xz"
)

const tokenLearningRate = 110

// The symbols that start a token.
const (
	tokenLiteral = iota
	// tokenStored stands for storedSize incompressible literals.
	tokenStored
	// tokenRepeat and the next three values select a recent distance. A length follows.
	tokenRepeat
	// From tokenMatch on, the symbol gives the length of a match, except for tokenLongMatch. A distance follows.
	tokenMatch     = tokenRepeat + 4
	tokenLongMatch = entropy.SymbolCount - 1

	minLongMatchLength = xz.MinMatchLength + tokenLongMatch - tokenMatch
	storedSize         = 128
	minStoredCost      = storedSize * 8 * xz.CostPerBit * 99 / 100
)

// The kinds of tokens, as contexts. kindBoundary stands for a copy or for stored bytes.
const (
	kindLiteral = iota
	kindBoundary
	kindRepeat
	kindMatch
	kindCount
)

var kindsBySymbol = [entropy.SymbolCount]uint8{
	kindLiteral, kindBoundary, kindRepeat, kindRepeat, kindRepeat, kindRepeat, kindMatch, kindMatch,
	kindMatch, kindMatch, kindMatch, kindMatch, kindMatch, kindMatch, kindMatch, kindMatch,
}

type tokenRows struct {
	tokenBySymbols   [kindCount][256]entropy.Row
	tokenByRemaining [kindCount][17][8]entropy.Row
	tokenByPrevious  [kindCount][2][256]entropy.Row
	tokenByMatch     [kindCount][256]entropy.Row
}

// gapModel is the state that the gaps of one target share.
type gapModel struct {
	history xz.History
	// These fields describe the last tokens, in 4, 2, 5 and 4 bits each.
	symbols, kinds, lengths, slots int
}

func (m *gapModel) startTarget() { *m = gapModel{history: xz.NewHistory()} }

// peekToken returns the encoder's next token and its symbol.
func (c *Coder) peekToken(remaining int) (token xz.Token, symbol int) {
	if token = c.tokens[0]; token.Length > 1 {
		if index := slices.Index(c.gaps.history.Distances[:], token.Distance); index >= 0 {
			return token, tokenRepeat + index
		}
		return token, min(tokenMatch+int(token.Length)-xz.MinMatchLength, tokenLongMatch)
	}
	count, cost := 0, 0
	for ; count < min(storedSize, remaining) && c.tokens[count].Length == 1; count++ {
		// Most runs of literals show early that they are compressible.
		if cost += int(c.tokens[count].Cost); cost < (count-1)*7*xz.CostPerBit {
			break
		}
	}
	if count == storedSize && cost >= minStoredCost {
		return token, tokenStored
	}
	return token, tokenLiteral
}

// peekByte returns the target's byte at position to the encoder, and zero to the decoder.
func (c *Coder) peekByte(position int) int {
	if position < len(c.target) {
		return int(c.target[position])
	}
	return 0
}

// loadPrevious returns the eight bytes before position, the most recent one lowest.
func (c *Coder) loadPrevious(position int) (previous uint64) {
	if position >= 8 {
		return binary.BigEndian.Uint64(c.output[position-8 : position])
	}
	for _, value := range c.output[:position] {
		previous = previous<<8 | uint64(value)
	}
	return previous
}

func (c *Coder) codeGap(position, end int) error {
	model := &c.gaps
	model.symbols, model.kinds = model.symbols<<4|tokenStored, model.kinds<<2|kindBoundary
	for position < end {
		var token xz.Token
		var symbol, matchByte int
		if !c.main.IsDecoder() {
			token, symbol = c.peekToken(end - position)
		}
		previous, kinds := c.loadPrevious(position), model.kinds
		if position > 0 {
			matchByte = int(c.output[position-int(model.history.Distances[0])])
		}
		symbol = c.main.CodeLikelySymbol(tokenLearningRate, symbol, tokenLiteral,
			&c.tokenBySymbols[kinds>>4&3][model.symbols&0xff],
			&c.tokenByRemaining[kinds&3][min(end-position, 16)][position&7],
			&c.tokenByPrevious[kinds&3][min(kinds>>2&3, 1)][byte(previous)],
			&c.tokenByMatch[kinds&3][matchByte])
		length, distance := 1, uint32(DistanceLiterals)
		switch symbol {
		case tokenLiteral:
			c.codeLiteral(position, previous, matchByte)
		case tokenStored:
			length = min(storedSize, end-position)
			for offset := position; offset < position+length; offset++ {
				c.output[offset] = byte(c.main.CodeUniform(c.peekByte(offset), 8))
			}
		default:
			length, distance = c.codeMatch(token, symbol, position, end, byte(previous))
			if length > min(end-position, xz.MaxMatchLength) || length < xz.MinMatchLength ||
				distance-1 >= uint32(position) {
				return fmt.Errorf("%w: match of length %d and distance %d at %d",
					ErrInvalid, length, distance, position)
			}
			xz.CopyMatch(c.output[:end], position, int(distance), length)
		}
		model.symbols, model.kinds = model.symbols<<4|symbol, kinds<<2|int(kindsBySymbol[symbol&15])
		c.appendRun(length, distance)
		position += length
	}
	return nil
}
