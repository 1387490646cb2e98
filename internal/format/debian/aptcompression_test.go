package debian

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/pierrec/lz4/v4"
	"github.com/ulikunitz/xz"
)

func TestOnlyTheFirstStreamIsDecompressedAsApt(t *testing.T) {
	text := strings.Repeat("Package: p\n\n", 20_000)
	newLZ4Writer := func(options ...lz4.Option) func(io.Writer) (io.WriteCloser, error) {
		return func(output io.Writer) (io.WriteCloser, error) {
			writer := lz4.NewWriter(output)
			return writer, writer.Apply(options...)
		}
	}
	for name, newWriter := range map[string]func(io.Writer) (io.WriteCloser, error){
		"Packages.xz": func(output io.Writer) (io.WriteCloser, error) { return xz.NewWriter(output) },
		"minimal.lz4": newLZ4Writer(lz4.ChecksumOption(false)),
		"optional.lz4": newLZ4Writer(lz4.BlockSizeOption(lz4.Block64Kb), lz4.BlockChecksumOption(true),
			lz4.SizeOption(uint64(len(text)))),
	} {
		t.Run(name, func(t *testing.T) {
			var stream bytes.Buffer
			writer, err := newWriter(&stream)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := io.WriteString(writer, text); err != nil || writer.Close() != nil {
				t.Fatal("compression failed:", err)
			}
			for streamCount, decompress := range map[int]func(string, io.Reader) (io.ReadCloser, error){
				1: DecompressAsApt, 2: Decompress,
			} {
				content, err := decompress(name, bytes.NewReader(bytes.Repeat(stream.Bytes(), 2)))
				if err != nil {
					t.Fatal(err)
				}
				actual, err := io.ReadAll(content)
				if err != nil || string(actual) != strings.Repeat(text, streamCount) {
					t.Errorf("expected %d bytes, actual %d with error %v", streamCount*len(text), len(actual), err)
				}
			}
		})
	}
}
