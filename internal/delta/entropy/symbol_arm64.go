package entropy

// predictAndLearnNatively is predictAndLearn with NEON.
//
//go:noescape
func predictAndLearnNatively(r0, r1, r2, r3 *Row, learningRate, dither, query int) (symbol int, end, frequency uint64)

func codeSymbol(c *RangeCoder, learningRate, symbol int, r0, r1, r2, r3 *Row) int {
	dither, query := c.startSymbol(symbol)
	return c.narrowRange(predictAndLearnNatively(r0, r1, r2, r3, learningRate, dither, query))
}
