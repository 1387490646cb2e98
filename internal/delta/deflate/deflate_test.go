package deflate

import (
	"bytes"
	"compress/gzip"
	"errors"
	"os/exec"
	"slices"
	"testing"

	"pkgswarm/internal/delta/deltatest"
)

func compressContent(t testing.TB, content []byte, level int, header gzip.Header) []byte {
	t.Helper()
	var compressed bytes.Buffer
	writer, err := gzip.NewWriterLevel(&compressed, level)
	if err != nil {
		t.Fatal(err)
	}
	writer.Header = header
	if _, err := writer.Write(content); errors.Join(err, writer.Close()) != nil {
		t.Fatalf("compress at level %d: %v", level, err)
	}
	return compressed.Bytes()
}

func TestCloseIsTheInverseOfOpen(t *testing.T) {
	content := slices.Concat(deltatest.NewContent(1, 200_000), make([]byte, 5000))
	header := gzip.Header{Name: "name", Comment: "comment", Extra: []byte{1, 0, 2}}
	files := map[string][]byte{
		"empty":        compressContent(t, nil, 9, gzip.Header{}),
		"fixed code":   compressContent(t, []byte("aaaaaaaaaaaaaaaaaaaa\x7f\xff"), 9, header),
		"stored":       compressContent(t, content, gzip.NoCompression, header),
		"only Huffman": compressContent(t, content, gzip.HuffmanOnly, header),
		"two members":  bytes.Repeat(compressContent(t, content, 6, header), 2),
	}
	command := exec.CommandContext(t.Context(), "gzip", "-9n")
	command.Stdin = bytes.NewReader(content)
	if compressed, err := command.Output(); err == nil {
		files["GNU gzip"] = compressed
	}
	for name, expected := range files {
		opened, openErr := Open(nil, expected, 1<<20)
		actual, closeErr := Close(nil, opened, len(expected))
		if err := errors.Join(openErr, closeErr); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("%s: expected %d bytes, actual %d other ones with error %v", name, len(expected), len(actual), err)
		}
		_, openErr = Open(nil, expected, len(opened)-1)
		if _, closeErr = Close(nil, opened, len(expected)-1); openErr == nil || closeErr == nil {
			t.Errorf("%s: expected errors for exceeded limits, actual %v and %v", name, openErr, closeErr)
		}
	}
}

func FuzzConvert(f *testing.F) {
	compressed := compressContent(f, deltatest.NewContent(1, 2000), 9, gzip.Header{Name: "name"})
	opened, _ := Open(nil, compressed, 1<<16)
	f.Add(compressed)
	f.Add(opened)
	f.Fuzz(func(t *testing.T, data []byte) {
		const maxSize = 4096
		for _, convert := range []func([]byte, []byte, int) ([]byte, error){Open, Close} {
			output, err := convert(nil, data, maxSize)
			if len(output) > maxSize || err != nil && !errors.Is(err, ErrInvalid) {
				t.Fatalf("%d bytes for a limit of %d, with error %v", len(output), maxSize, err)
			}
		}
	})
}
