package debian

import (
	"bufio"
	"compress/bzip2"
	"errors"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
	"github.com/mikelolasagasti/xz"
	"github.com/pierrec/lz4/v4"
	"github.com/ulikunitz/xz/lzma"
)

// maxXZDictionarySize is the largest dictionary that xz writes.
const maxXZDictionarySize = 1536 << 20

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
	return openDecoder(indexPath, content, false)
}

func openDecoder(indexPath string, compressed io.Reader, isFirstStreamOnly bool) (io.ReadCloser, error) {
	content := bufio.NewReader(compressed)
	// apt takes an empty file for an empty index in every compression.
	if _, err := content.Peek(1); errors.Is(err, io.EOF) {
		return io.NopCloser(content), nil
	} else if err != nil {
		return nil, err
	}
	switch path.Ext(indexPath) {
	case ".zst":
		decoder, err := zstd.NewReader(content, zstd.WithDecoderConcurrency(1))
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	case ".gz":
		return openGzip(content)
	case ".xz":
		decoder, err := xz.NewReader(content, maxXZDictionarySize)
		if err != nil {
			return nil, err
		}
		decoder.Multistream(!isFirstStreamOnly)
		return io.NopCloser(decoder), nil
	case ".lzma":
		decoder, err := lzma.NewReader(content)
		return io.NopCloser(decoder), err
	case ".lz4":
		if isFirstStreamOnly {
			frame, err := openFirstLZ4Frame(content)
			return io.NopCloser(lz4.NewReader(frame)), err
		}
		return io.NopCloser(lz4.NewReader(content)), nil
	case ".bz2":
		if isFirstStreamOnly {
			return io.NopCloser(bzip2Reader{bzip2.NewReader(&firstBzip2Stream{Reader: content})}), nil
		}
		return io.NopCloser(bzip2Reader{bzip2.NewReader(content)}), nil
	}
	return io.NopCloser(content), nil
}
