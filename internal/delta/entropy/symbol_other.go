//go:build !amd64 && !arm64

package entropy

func codeSymbol(c *RangeCoder, learningRate, symbol int, r0, r1, r2, r3 *Row) int {
	return codeSymbolPortably(c, learningRate, symbol, r0, r1, r2, r3)
}
