package debian

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/bzip2"
	"errors"
	"io"
	"regexp"

	"github.com/klauspost/compress/gzip"
)

var (
	gzipMagic = []byte{0x1f, 0x8b}
	// bzip2StreamPattern matches the header of a stream and of its first block.
	bzip2StreamPattern = regexp.MustCompile(`^BZh[1-9]1AY&SY`)
)

const (
	bzip2StreamHeaderSize = 10
	// errBzip2TrailingData is the decoder's error for data after a complete stream.
	errBzip2TrailingData = bzip2.StructuralError("bad magic value in continuation file")
)

// DecompressAsApt is like [Decompress], but yields only what apt does: the first stream of an xz, bzip2 or lz4 file.
func DecompressAsApt(indexPath string, content io.Reader) (io.ReadCloser, error) {
	return openDecoder(indexPath, content, true)
}

// gzipReader reads as zlib does: it ignores data after the last member.
type gzipReader struct {
	decoder    *gzip.Reader
	compressed *bufio.Reader
}

// openGzip returns compressed itself if it has no gzip header, as zlib does.
func openGzip(compressed *bufio.Reader) (io.ReadCloser, error) {
	if magic, _ := compressed.Peek(len(gzipMagic)); !bytes.Equal(magic, gzipMagic) {
		return io.NopCloser(compressed), nil
	}
	decoder, err := gzip.NewReader(compressed)
	if err != nil {
		return nil, err
	}
	decoder.Multistream(false)
	return io.NopCloser(gzipReader{decoder, compressed}), nil
}

func (r gzipReader) Read(buffer []byte) (int, error) {
	for {
		length, err := r.decoder.Read(buffer)
		if !errors.Is(err, io.EOF) {
			return length, err
		}
		if magic, err := r.compressed.Peek(len(gzipMagic)); !bytes.Equal(magic, gzipMagic) {
			return length, cmp.Or(err, io.EOF)
		}
		err = r.decoder.Reset(r.compressed)
		r.decoder.Multistream(false)
		if length > 0 || err != nil {
			return length, err
		}
	}
}

// bzip2Reader ignores data after the last stream.
type bzip2Reader struct{ decoder io.Reader }

func (r bzip2Reader) Read(buffer []byte) (int, error) {
	length, err := r.decoder.Read(buffer)
	if errors.Is(err, errBzip2TrailingData) {
		err = io.EOF
	}
	return length, err
}

// firstBzip2Stream ends where a second stream starts. The decoder calls only ReadByte.
type firstBzip2Stream struct {
	*bufio.Reader
	hasStarted bool
}

func (s *firstBzip2Stream) ReadByte() (byte, error) {
	header, _ := s.Peek(bzip2StreamHeaderSize)
	if s.hasStarted && bytes.HasPrefix(header, []byte("BZh")) && bzip2StreamPattern.Match(header) {
		return 0, io.EOF
	}
	s.hasStarted = true
	return s.Reader.ReadByte()
}
