package xz

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// newRandomTokens returns tokens of every kind, length and distance slot, and the content that they yield.
func newRandomTokens(random *rand.Rand, plainSize int) (tokens []Token, plain []byte) {
	history := NewHistory()
	for len(plain) < plainSize {
		token := Token{Kind: Kind(random.IntN(int(KindRepeat) + 4)), Length: 1}
		if len(plain) == 0 || token.Kind == KindLiteral {
			token.Kind, plain = KindLiteral, append(plain, byte(random.Uint32()>>random.IntN(32)))
		} else {
			token.Distance = history.Distances[max(token.Kind, KindRepeat)-KindRepeat]
			if token.Kind == KindMatch {
				token.Distance = uint32(1 + random.IntN(len(plain))>>random.IntN(18))
			}
			if token.Kind != KindShortRepeat {
				token.Length = uint16(MinMatchLength + random.IntN(MaxMatchLength-MinMatchLength+1)>>random.IntN(7))
			}
			for range token.Length {
				plain = append(plain, plain[len(plain)-int(token.Distance)])
			}
		}
		history.Update(token.Kind, token.Distance)
		tokens = append(tokens, token)
	}
	return tokens, plain
}

func TestNativeCodersEqualTheSpecification(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for iteration := range 60 {
		tokens, plain := newRandomTokens(random, 1<<(5+iteration%14))
		literalContextBits := random.IntN(5)
		properties := byte(literalContextBits + 9*random.IntN(5-literalContextBits) + 45*random.IntN(5))
		chunk := Chunk{Control: controlResetDictionary, Properties: properties, PlainSize: len(plain)}
		var encoded [2]bytes.Buffer
		for index, encode := range []func(*Encoder, Kind, uint16, uint32){encodeTokenPortably, encodeToken} {
			e := &Encoder{}
			e.StartBlock(plain)
			e.StartChunk(chunk)
			for _, token := range tokens {
				encode(e, token.Kind, token.Length, token.Distance)
				e.history.Update(token.Kind, token.Distance)
				e.position += int(token.Length)
			}
			if err := e.FinishChunk(&encoded[index]); err != nil {
				t.Fatal(err)
			}
		}
		if !bytes.Equal(encoded[0].Bytes(), encoded[1].Bytes()) {
			t.Fatalf("iteration %d: the encoded chunks differ", iteration)
		}
		payload := encoded[0].Bytes()[chunk.headerSize():]
		if actual := compareDecoders(t, chunk, payload); !bytes.Equal(actual, plain) {
			t.Fatalf("iteration %d: expected %d bytes, actual %d other ones", iteration, len(plain), len(actual))
		}
		payload[random.IntN(len(payload))] ^= 1 << random.IntN(8)
		compareDecoders(t, chunk, payload)
	}
}

// compareDecoders requires that both implementations decode the same valid prefix of payload, and returns it.
func compareDecoders(t *testing.T, chunk Chunk, payload []byte) []byte {
	t.Helper()
	const guardSize = 32
	var plains [2][]byte
	var tokens [2][]Token
	for index, decode := range []func(*Decoder, []byte, int, []Token) (int, int){decodeTokensPortably, decodeTokens} {
		d := &Decoder{width: math.MaxUint32, inputOffset: 5}
		d.startChunk(chunk)
		copy(d.input[:], payload)
		for _, value := range d.input[1:5] {
			d.code = d.code<<8 | uint32(value)
		}
		plain, decoded := make([]byte, chunk.PlainSize+guardSize), make([]Token, chunk.PlainSize)
		end, tokenCount := decode(d, plain[:chunk.PlainSize], 0, decoded)
		if guard := plain[chunk.PlainSize:]; !bytes.Equal(guard, make([]byte, guardSize)) {
			t.Fatalf("implementation %d wrote %x after its output", index, guard)
		}
		plains[index], tokens[index] = plain[:end], decoded[:tokenCount]
	}
	if !bytes.Equal(plains[0], plains[1]) || !slices.Equal(tokens[0], tokens[1]) {
		t.Fatalf("chunk %+v: expected %d bytes and %d tokens, actual %d and %d or other values",
			chunk, len(plains[0]), len(tokens[0]), len(plains[1]), len(tokens[1]))
	}
	return plains[0]
}

func FuzzNativeDecoder(f *testing.F) {
	text := readText(f)[:2000]
	// The headers of the stream, the block and the chunk precede the payload.
	f.Add(byte(0x5d), uint16(len(text)), compressWithXZ(f, text, "--threads=1")[streamHeaderSize+12+6:])
	f.Fuzz(func(t *testing.T, properties byte, plainSize uint16, payload []byte) {
		chunk := Chunk{Control: controlResetDictionary, Properties: properties, PlainSize: int(plainSize)}
		if chunk.Validate() == nil {
			compareDecoders(t, chunk, payload)
		}
	})
}
