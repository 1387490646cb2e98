//go:build !amd64

package xz

func encodeToken(e *Encoder, kind Kind, length uint16, distance uint32) {
	encodeTokenPortably(e, kind, length, distance)
}

func decodeTokens(d *Decoder, plain []byte, position int, tokens []Token) (end, tokenCount int) {
	return decodeTokensPortably(d, plain, position, tokens)
}
