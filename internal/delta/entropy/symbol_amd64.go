package entropy

import "golang.org/x/sys/cpu"

var hasAVX2 = cpu.X86.HasAVX2 //nolint:unused // The assembly uses it.

// codeSymbol equals codeSymbolPortably, to which it jumps without AVX2.
//
//go:noescape
func codeSymbol(c *RangeCoder, learningRate, symbol int, r0, r1, r2, r3 *Row) int

// finishSymbol does the rare steps of codeSymbol, which jumps here with its own arguments.
func finishSymbol(c *RangeCoder, carry, symbol int, _, _, _, _ *Row) int { //nolint:unused // The assembly uses it.
	c.propagateCarry(carry != 0)
	c.setWidth(c.width)
	return symbol
}
