package xz

import (
	"encoding/binary"
	"math/bits"
)

// The range of the length of a match.
const (
	MinMatchLength = 2
	MaxMatchLength = 273
)

// Kind is the way in which LZMA codes a token.
type Kind uint8

// KindRepeat+i, for i up to 3, is a match at the distance History.Distances[i]. KindShortRepeat is one byte at the
// most recent distance.
const (
	KindLiteral Kind = iota
	KindShortRepeat
	KindMatch
	KindRepeat
)

// CostPerBit is the unit of [Token.Cost].
const CostPerBit = 4

// Token is one decision of an LZMA encoder.
type Token struct {
	// Distance is at least 1, or 0 for a literal.
	Distance uint32
	Length   uint16
	Kind     Kind
	// Cost is the token's compressed size. Only [Decoder.AppendTokens] sets it.
	Cost uint8
}

// History is LZMA's summary of the preceding tokens.
type History struct {
	// State is LZMA's state, from 0 to 11.
	State uint32
	// Distances holds the last four match distances, most recent first.
	Distances [4]uint32
}

// NewHistory returns the history at the start of a block.
func NewHistory() History { return History{Distances: [4]uint32{1, 1, 1, 1}} }

// firstMatchState is the lowest state that follows a token other than a literal.
const firstMatchState = 7

var nextStates = [4][16]uint8{
	KindLiteral:     {0, 0, 0, 0, 1, 2, 3, 4, 5, 6, 4, 5},
	KindShortRepeat: {9, 9, 9, 9, 9, 9, 9, 11, 11, 11, 11, 11},
	KindMatch:       {7, 7, 7, 7, 7, 7, 7, 10, 10, 10, 10, 10},
	KindRepeat:      {8, 8, 8, 8, 8, 8, 8, 11, 11, 11, 11, 11},
}

// Update appends a token to the history.
func (h *History) Update(kind Kind, distance uint32) {
	h.State = uint32(nextStates[min(kind, KindRepeat)][h.State&15])
	switch kind {
	case KindMatch, KindRepeat + 3:
		h.Distances[3] = h.Distances[2]
		fallthrough
	case KindRepeat + 2:
		h.Distances[2] = h.Distances[1]
		fallthrough
	case KindRepeat + 1:
		h.Distances[1] = h.Distances[0]
		h.Distances[0] = distance
	}
}

// probability is the probability of a zero bit in units of 1/2048, minus one half, so that zero is the initial value.
type probability int16

const (
	probabilityBits = 11
	probabilityHalf = 1 << (probabilityBits - 1)
	minRange        = 1 << 24
)

func (p probability) value() uint32 { return uint32(int32(p) + probabilityHalf) }

// adapt returns the probability after the bit that bitMask has in all its bits. It is LZMA's rule without a branch.
func (p probability) adapt(bitMask uint32) probability {
	return probability(int32(p) + (probabilityHalf-int32(bitMask&(2*probabilityHalf-31))-int32(p))>>5)
}

type lengthModel struct {
	isMiddle, isHigh probability
	low, middle      [16][8]probability
	high             [256]probability
}

const (
	firstFooterSlot = 4  // Lower distance slots are the distance itself.
	firstDirectSlot = 14 // From this slot on, only the lowest alignBits of the footer are modeled.
	alignBits       = 4
)

// probabilities uses the names of the LZMA specification.
type probabilities struct {
	isMatch, isRep0Long              [16][16]probability
	isRep, isRepG0, isRepG1, isRepG2 [16]probability
	slots                            [4][64]probability
	footers                          [firstDirectSlot][32]probability
	align                            [1 << alignBits]probability
	matchLength, repeatLength        lengthModel
	literals                         [16][0x400]probability
}

// model is the adaptive state that the encoder and the decoder share.
type model struct {
	probabilities
	history             History
	literalContextBits  uint8
	literalPositionMask int
	positionMask        int
}

func (m *model) startChunk(chunk Chunk) {
	if chunk.Control >= controlSetProperties {
		m.literalContextBits = chunk.Properties % 9
		m.literalPositionMask = 1<<(chunk.Properties/9%5) - 1
		m.positionMask = 1<<(chunk.Properties/45) - 1
	}
	if chunk.ResetsState() {
		m.probabilities = probabilities{}
		m.history = NewHistory()
	}
}

// selectLiteralTree returns the probabilities of a literal at position. After a match, the literal is coded against
// matchByte, and matchMask is 0x100 for as long as their bits agree.
func (m *model) selectLiteralTree(plain []byte, position int, history *History) (
	tree *[0x400]probability, matchByte, matchMask uint32,
) {
	context := (position & m.literalPositionMask) << 8
	if position > 0 {
		context |= int(plain[position-1])
	}
	tree = &m.literals[context<<(m.literalContextBits&7)>>8&15]
	if history.State < firstMatchState {
		return tree, 0, 0
	}
	return tree, uint32(plain[position-int(history.Distances[0])]), 0x100
}

// splitDistance returns the slot of a distance, and the footer that selects the distance within the slot.
func splitDistance(distance uint32) (slot, footer uint32, footerBits int) {
	value := distance - 1
	if value < firstFooterSlot {
		return value, 0, 0
	}
	footerBits = bits.Len32(value) - 2
	return uint32(footerBits)*2 + value>>(footerBits&31), value & (1<<(footerBits&31) - 1), footerBits
}

// CountCommonPrefix returns the number of leading bytes in which a and b agree.
func CountCommonPrefix(a, b []byte) int {
	limit := min(len(a), len(b))
	count := 0
	for ; count+8 <= limit; count += 8 {
		difference := binary.LittleEndian.Uint64(a[count:count+8]) ^ binary.LittleEndian.Uint64(b[count:count+8])
		if difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && a[count] == b[count] {
		count++
	}
	return count
}

// CopyMatch copies length bytes from distance before position to position. It may also overwrite later bytes of plain.
func CopyMatch(plain []byte, position, distance, length int) {
	const shortLength = 16
	if length <= min(shortLength, distance) && position+shortLength <= len(plain) {
		short := [shortLength]byte(plain[position-distance:])
		*(*[shortLength]byte)(plain[position:]) = short
		return
	}
	// A match that overlaps itself doubles the copied prefix in each iteration.
	for source, end := position-distance, position+length; position < end; {
		position += copy(plain[position:end], plain[source:position])
	}
}
