package xz

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"testing"
)

func compressWithXZ(t testing.TB, plain []byte, flags ...string) []byte {
	t.Helper()
	command := exec.CommandContext(t.Context(), "xz", flags...)
	command.Stdin = bytes.NewReader(plain)
	stream, err := command.Output()
	if errors.Is(err, exec.ErrNotFound) {
		t.Skip(err)
	} else if err != nil {
		t.Fatalf("xz %v: %v", flags, err)
	}
	return stream
}

func readText(t testing.TB) []byte {
	t.Helper()
	text, err := os.ReadFile("decoder.go")
	if err != nil {
		t.Fatal(err)
	}
	return text
}

// transcodeStream decodes stream, requires that its tokens reproduce each block, and returns its content.
func transcodeStream(t *testing.T, stream []byte) ([]byte, error) {
	t.Helper()
	blocks, err := ListBlocks(io.NewSectionReader(bytes.NewReader(stream), 0, int64(len(stream))), 4<<20)
	var content []byte
	for _, block := range blocks {
		plain, chunks := make([]byte, block.PlainSize), stream[block.Offset:][:block.Size]
		tokens, err := new(Decoder).AppendTokens(nil, plain, chunks)
		if err != nil {
			return nil, err
		}
		content = append(content, plain...)
		var output bytes.Buffer
		var encoder Encoder
		encoder.StartBlock(plain)
		for _, chunk := range block.Chunks {
			encoder.StartChunk(chunk)
			for size := 0; size < chunk.PlainSize; tokens = tokens[1:] {
				size += int(tokens[0].Length)
				if !chunk.IsStored() {
					encoder.Encode(tokens[0])
				}
			}
			if err := encoder.FinishChunk(&output); err != nil {
				t.Fatal(err)
			}
		}
		if !bytes.Equal(output.Bytes(), chunks) {
			t.Fatalf("the tokens of the block at offset %d do not reproduce it", block.Offset)
		}
	}
	return content, err
}

func TestTokensReproduceStreamsOfEveryEncoderSetting(t *testing.T) {
	random := make([]byte, 140_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	plain := slices.Concat(readText(t), random, make([]byte, maxChunkPlainSize), readText(t))
	for _, flags := range [][]string{
		{"-0", "--check=none"},
		{"-6", "--block-size=100000", "--threads=2"},
		{"--lzma2=lc=0,lp=4,pb=4", "--check=sha256"},
		{"--lzma2=lc=4,pb=0,dict=4KiB", "--check=crc32"},
	} {
		content, err := transcodeStream(t, compressWithXZ(t, plain, flags...))
		if err != nil || !bytes.Equal(content, plain) {
			t.Errorf("xz %v: decoded %d bytes that differ from the %d expected: %v",
				flags, len(content), len(plain), err)
		}
	}
}

func TestStreamWithAnotherFilterIsRefused(t *testing.T) {
	if _, err := transcodeStream(t, compressWithXZ(t, readText(t), "--x86", "--lzma2")); !errors.Is(err, ErrInvalid) {
		t.Errorf("expected error %v, actual %v", ErrInvalid, err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(compressWithXZ(f, readText(f)[:2000], "--block-size=1000"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		if _, err := transcodeStream(t, stream); err != nil && !errors.Is(err, ErrInvalid) {
			t.Errorf("expected error %v, actual %v", ErrInvalid, err)
		}
	})
}
