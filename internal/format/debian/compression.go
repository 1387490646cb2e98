package debian

import (
	"bufio"
	"compress/bzip2"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/ulikunitz/xz"
	"github.com/ulikunitz/xz/lzma"
)

// CompressionExtensions lists the extensions that [Decompress] supports, fastest to decompress first.
var CompressionExtensions = []string{".lz4", ".zst", ".gz", ".xz", ".lzma", ".bz2"}

// TrimCompression returns indexPath without its compression extension, if it has one that apt knows.
func TrimCompression(indexPath string) string {
	if extension := path.Ext(indexPath); slices.Contains(CompressionExtensions, extension) {
		return strings.TrimSuffix(indexPath, extension)
	}
	return indexPath
}

// Decompress decodes content according to the extension of indexPath. For an
// extension outside [CompressionExtensions] it returns content unchanged.
// The caller limits how much it reads. Closing the result does not close content.
func Decompress(indexPath string, content io.Reader) (io.ReadCloser, error) {
	switch path.Ext(indexPath) {
	case ".zst":
		decoder, err := zstd.NewReader(content, zstd.WithDecoderConcurrency(1))
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	case ".gz":
		return gzip.NewReader(content)
	case ".xz":
		decoder, err := xz.NewReader(bufio.NewReader(content))
		return io.NopCloser(decoder), err
	case ".lzma":
		decoder, err := lzma.NewReader(bufio.NewReader(content))
		return io.NopCloser(decoder), err
	case ".lz4":
		return io.NopCloser(lz4.NewReader(content)), nil
	case ".bz2":
		return io.NopCloser(bzip2.NewReader(content)), nil
	}
	return io.NopCloser(content), nil
}
