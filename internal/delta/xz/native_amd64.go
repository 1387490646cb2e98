package xz

import "math/bits"

// encodeToken equals encodeTokenPortably followed by drainQueue.
//
//go:noescape
func encodeToken(e *Encoder, kind Kind, length uint16, distance uint32)

// decodeTokens equals decodeTokensPortably.
//
//go:noescape
func decodeTokens(d *Decoder, plain []byte, position int, tokens []Token) (end, tokenCount int)

// reversedFooters maps the lowest bits of a distance to their reversal.
var reversedFooters = func() (table [32]uint8) { //nolint:unused // The assembly uses it.
	for footer := range table {
		table[footer] = bits.Reverse8(uint8(footer))
	}
	return table
}()
