package hints

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"slices"
	"testing"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/deltatest"
	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/patch"
	"pkgswarm/internal/delta/xz"
)

// compressedTarget is content with the decisions of xz.
type compressedTarget struct {
	plain  []byte
	blocks []xz.Block
	tokens []xz.Token
	chunks []byte
}

func compressTarget(t testing.TB, plain []byte) compressedTarget {
	t.Helper()
	blockFlag := fmt.Sprint("--block-size=", 1+len(plain)*2/5)
	command := exec.CommandContext(t.Context(), "xz", blockFlag, "--lzma2=dict=64KiB")
	command.Stdin = bytes.NewReader(plain)
	stream, err := command.Output()
	if err != nil {
		t.Fatal(err)
	}
	target := compressedTarget{plain: plain}
	target.blocks, err = xz.ListBlocks(io.NewSectionReader(bytes.NewReader(stream), 0, int64(len(stream))), len(plain))
	if err != nil {
		t.Fatal(err)
	}
	for _, block := range target.blocks {
		chunks := stream[block.Offset:][:block.Size]
		target.chunks = append(target.chunks, chunks...)
		target.tokens, err = new(xz.Decoder).AppendTokens(target.tokens, make([]byte, block.PlainSize), chunks)
		if err != nil {
			t.Fatal(err)
		}
	}
	return target
}

// codeTarget returns the chunks that a predicting coder yields for target.
func codeTarget(t testing.TB, coder *entropy.Coder, target compressedTarget, reference Reference) ([]byte, error) {
	var memory arena.Arena
	defer memory.Free()
	c := NewPredictingCoder(&memory, coder, len(target.plain))
	if coder.IsDecoder() {
		target.tokens = nil
	}
	c.StartTarget(nil, target.tokens, reference)
	var output bytes.Buffer
	for _, block := range target.blocks {
		if err := c.CodeBlock(t.Context(), &output, block, target.plain[:block.PlainSize]); err != nil {
			return nil, err
		}
		target.plain = target.plain[block.PlainSize:]
	}
	return output.Bytes(), nil
}

func TestReferenceOnlyChangesTheSizeOfHints(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	oldPlain := deltatest.NewContent(1, 250_000)
	const insertedAt, insertedSize = 120_000, 1000
	newPlain := slices.Concat(oldPlain[:insertedAt], deltatest.NewContent(2, insertedSize), oldPlain[insertedAt:])
	for range 200 {
		newPlain[random.IntN(len(newPlain))]++
	}
	old, target := compressTarget(t, oldPlain), compressTarget(t, newPlain)
	unrelated := compressTarget(t, deltatest.NewContent(3, 5000))
	copies := []patch.Copy{
		{Length: insertedAt},
		{Position: insertedAt + insertedSize, Source: insertedAt, Length: int32(len(oldPlain) - insertedAt)},
	}
	var sizes []int
	references := []Reference{{old.plain, old.tokens, copies}, {unrelated.plain, unrelated.tokens, nil}}
	for index, reference := range references {
		encoder := entropy.NewEncoder()
		if _, err := codeTarget(t, encoder, target, reference); err != nil {
			t.Fatal(err)
		}
		encoded := encoder.Finish()
		actual, err := codeTarget(t, entropy.NewDecoder(encoded), target, reference)
		if err != nil || !bytes.Equal(actual, target.chunks) {
			t.Fatalf("reference %d: the chunks differ from those of xz, with error %v", index, err)
		}
		sizes = append(sizes, len(encoded))
	}
	if sizes[0] > sizes[1]/3 {
		t.Errorf("expected under a third of %d bytes of hints with the older version, actual %d", sizes[1], sizes[0])
	}
}

func TestChainFinderYieldsOnlyMatchesOfItsBlock(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	var memory arena.Arena
	defer memory.Free()
	var f chainFinder
	f.allocate(&memory, 1<<minWindowBits)
	for range 200 {
		// Zeros also follow the end of a block, and the longer blocks exceed the window.
		plain := make([]byte, 1+random.IntN(10_000)>>random.IntN(10))
		for range len(plain) / 8 {
			plain[random.IntN(len(plain))] = 1
		}
		f.startBlock(plain, 1<<20)
		for position := 0; position < len(plain); position += 1 + random.IntN(50) {
			for length, distance := range f.iterateMatches(position, len(plain)) {
				if distance-1 >= uint32(position) ||
					xz.CountCommonPrefix(plain[position-int(distance):], plain[position:]) < length {
					t.Fatalf("invalid match of length %d and distance %d at %d", length, distance, position)
				}
			}
		}
	}
}

func FuzzPredictedHints(f *testing.F) {
	oldPlain := deltatest.NewContent(1, 4000)
	old, target := compressTarget(f, oldPlain), compressTarget(f, slices.Concat(oldPlain[500:], oldPlain[:900]))
	encoder := entropy.NewEncoder()
	reference := Reference{old.plain, old.tokens, []patch.Copy{{Source: 500, Length: 3500}}}
	if _, err := codeTarget(f, encoder, target, reference); err != nil {
		f.Fatal(err)
	}
	f.Add(encoder.Finish(), uint16(0), uint16(500))
	f.Fuzz(func(t *testing.T, encoded []byte, position, source uint16) {
		first := patch.Copy{Position: int32(position), Source: int32(source) % int32(len(oldPlain))}
		first.Length = int32(len(oldPlain)) - first.Source
		reference := Reference{old.plain, old.tokens, []patch.Copy{first}}
		_, err := codeTarget(t, entropy.NewDecoder(encoded), target, reference)
		if err != nil && !errors.Is(err, ErrInvalid) {
			t.Errorf("expected error %v, actual %v", ErrInvalid, err)
		}
	})
}
