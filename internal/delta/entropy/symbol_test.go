package entropy

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestVectorImplementationEqualsTheSpecification(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	input := make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(input)
	expectedCoders := [2]RangeCoder{NewRangeEncoder(), NewRangeDecoder(input)}
	actualCoders := expectedCoders
	for iteration := range 100_000 {
		expectedRows, logitBits := make([]Row, 6), random.IntN(16)
		for rowIndex := range expectedRows {
			for index := range SymbolCount {
				expectedRows[rowIndex][index] = int16(random.Uint32()) >> logitBits
			}
		}
		actualRows := slices.Clone(expectedRows)
		i0, i1, i2, i3 := random.IntN(6), random.IntN(6), random.IntN(6), random.IntN(6)
		rate, symbol := random.IntN(1<<14), random.IntN(256)
		expected, actual := &expectedCoders[iteration%2], &actualCoders[iteration%2]
		if iteration%101 == 0 {
			// A decoder of random bytes soon has a value beyond its width.
			expectedCoders[1], actualCoders[1] = NewRangeDecoder(input[iteration:]), NewRangeDecoder(input[iteration:])
		}
		expectedSymbol := codeSymbolPortably(expected, rate, symbol,
			&expectedRows[i0], &expectedRows[i1], &expectedRows[i2], &expectedRows[i3])
		symbol = actual.CodeSymbol(rate, symbol, &actualRows[i0], &actualRows[i1], &actualRows[i2], &actualRows[i3])
		if symbol != expectedSymbol || actual.value != expected.value || actual.width != expected.width ||
			!slices.Equal(expectedRows, actualRows) {
			t.Fatalf("iteration %d: expected symbol %d, width %d and rows %v, actual %d, %d and %v",
				iteration, expectedSymbol, expected.width, expectedRows, symbol, actual.width, actualRows)
		}
	}
	if !slices.Equal(expectedCoders[0].Finish(), actualCoders[0].Finish()) {
		t.Error("the encoded streams differ")
	}
}

func TestNumbersOfEveryMagnitudeAreDecoded(t *testing.T) {
	codeValues := func(c *RangeCoder, expect func(expected, actual int)) {
		random := rand.New(rand.NewPCG(2, 2))
		var n [4]NumberRows
		var b [4]ByteRows
		for range 20_000 {
			value, isEncoder := random.Uint32()>>random.IntN(33), uint32(ToBit(!c.IsDecoder()))
			signed := int32(value) ^ -random.Int32N(2)
			expect(int(value), int(c.CodeUnsigned(2000, value*isEncoder, &n[0], &n[1], &n[2], &n[3])))
			expect(int(signed), int(c.CodeDifference(2000, signed*int32(isEncoder), &n[0], &n[1], &n[2], &n[3])))
			expect(int(byte(value)), c.CodeByte(2000, int(value*isEncoder), &b[0], &b[1], &b[2], &b[3]))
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
		encoder.CodeSymbol(1000, ToBit(random.Float64() < rareProbability), &rows[0], &rows[1], &rows[2], &rows[3])
	}
	entropy := -rareProbability*math.Log2(rareProbability) - (1-rareProbability)*math.Log2(1-rareProbability)
	if actual := float64(8*len(encoder.Finish())) / symbolCount; actual > 1.05*entropy {
		t.Errorf("expected about %.4f bits per symbol, actual %.4f", entropy, actual)
	}
	if logit := rows[0][0]; logit > math.MaxInt16/8 {
		t.Errorf("the logit of the frequent symbol has drifted to %d", logit)
	}
}
