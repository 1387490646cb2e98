package entropy

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestSymbolsOfArbitraryRowsAreDecoded(t *testing.T) {
	codeSymbols := func(c *RangeCoder) {
		random := rand.New(rand.NewPCG(1, 1))
		for iteration := range 100_000 {
			// Extreme weights make consecutive decisions as improbable as they can be.
			var rows [6]Row
			for rowIndex := range rows {
				for index := range rows[rowIndex] {
					rows[rowIndex][index] = random.Uint64()
				}
			}
			r0, r1, r2, r3 := &rows[random.IntN(2)], &rows[random.IntN(3)], &rows[3], &rows[random.IntN(6)]
			expected, likely := random.IntN(SymbolCount), random.IntN(SymbolCount)
			input := expected * ToBit(!c.IsDecoder())
			first := c.CodeSymbol(200, input, r0, r1, r2, r3)
			second := c.CodeLikelySymbol(200, input, likely, r0, r1, r2, r3)
			if first != expected || second != expected {
				t.Fatalf("iteration %d: expected symbol %d, actual %d and %d", iteration, expected, first, second)
			}
		}
	}
	encoder := NewRangeEncoder()
	codeSymbols(&encoder)
	decoder := NewRangeDecoder(encoder.Finish())
	codeSymbols(&decoder)
}

func TestNumbersOfEveryMagnitudeAreDecoded(t *testing.T) {
	codeValues := func(c *RangeCoder, expect func(expected, actual int)) {
		random := rand.New(rand.NewPCG(2, 2))
		var n [4]NumberRows
		var b [4]ByteRows
		for range 20_000 {
			value, isEncoder := random.Uint32()>>random.IntN(33), uint32(ToBit(!c.IsDecoder()))
			signed := int32(value) ^ -random.Int32N(2)
			expect(int(value), int(c.CodeUnsigned(100, value*isEncoder, &n[0], &n[1], &n[2], &n[3])))
			expect(int(signed), int(c.CodeDifference(100, signed*int32(isEncoder), &n[0], &n[1], &n[2], &n[3])))
			expect(int(byte(value)), c.CodeByte(100, int(value*isEncoder), &b[0], &b[1], &b[2], &b[3]))
		}
	}
	expect := func(expected, actual int) {
		if expected != actual {
			t.Fatalf("expected %d, actual %d", expected, actual)
		}
	}
	encoder := NewRangeEncoder()
	codeValues(&encoder, expect)
	decoder := NewRangeDecoder(encoder.Finish())
	codeValues(&decoder, expect)
}

// Rounding must not make the logits drift until they overflow.
func TestLongSkewedStreamStaysNearItsEntropy(t *testing.T) {
	const symbolCount, rareProbability = 3_000_000, 1.0 / 64
	encoder := NewRangeEncoder()
	var rows [4]Row
	random := rand.New(rand.NewPCG(3, 3))
	for range symbolCount {
		encoder.CodeSymbol(50, ToBit(random.Float64() < rareProbability), &rows[0], &rows[1], &rows[2], &rows[3])
	}
	entropy := -rareProbability*math.Log2(rareProbability) - (1-rareProbability)*math.Log2(1-rareProbability)
	if actual := float64(8*len(encoder.Finish())) / symbolCount; actual > 1.05*entropy {
		t.Errorf("expected about %.4f bits per symbol, actual %.4f", entropy, actual)
	}
	if logit := int16(rows[0][0]); max(logit, -logit) > math.MaxInt16/8 {
		t.Errorf("the logit of the frequent symbol has drifted to %d", logit)
	}
}
