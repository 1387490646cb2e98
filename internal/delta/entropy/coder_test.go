package entropy

import (
	"testing"

	"pgregory.net/rapid"
)

func TestDecoderReturnsEncodedValues(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values := rapid.SliceOfN(rapid.Int32(), 0, 300).Draw(t, "values")
		codeValues := func(c *Coder) {
			for index, value := range values {
				number := int(value & (1<<31 - 1))
				c.SelectContexts(Field{ID: 1, LearningRate: 500}, 0, 0, 0, 0, 0, index%3)
				expected := [...]int{int(value), number, number, number & 15, number & (1<<30 - 1)}
				if c.IsDecoder() {
					value, number = 0, 0
				}
				actual := [...]int{
					int(c.CodeSigned(value)), c.CodeNumber(number), c.CodeSmallNumber(number),
					c.CodeTree(EndNumberNode, number, 4), c.CodeUniform(number, 30),
				}
				if actual != expected {
					t.Fatalf("value %d: expected %v, actual %v", index, expected, actual)
				}
			}
		}
		encoder := NewEncoder()
		codeValues(encoder)
		codeValues(NewDecoder(encoder.Finish()))
	})
}
