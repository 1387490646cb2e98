package debian

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"path"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/mikelolasagasti/xz"
	"github.com/ulikunitz/xz/lzma"
)

const (
	// maxZstdWindowSize is the default limit of libzstd, which dpkg keeps.
	maxZstdWindowSize = 128 << 20
	// maxLZMALiteralBits is liblzma's limit for the sum of lc and lp.
	maxLZMALiteralBits = 4
	gzipReservedFlags  = 0xe0
	xzFooterMagic      = "YZ"
)

var errTrailingData = fmt.Errorf("%w: data follows the first compressed stream", ErrMalformed)

// DecompressSingleStream writes up to maxSize uncompressed bytes of a package's member to output, and returns their
// number. Unless it stops at maxSize, it fails if the member is anything but one stream: dpkg ignores what follows
// the first stream in most formats, and the libraries decode it. It knows gzip, lzma, xz and zstd.
func DecompressSingleStream(output io.Writer, member Member, maxSize int64) (size int64, err error) {
	compressed := bufio.NewReader(io.NewSectionReader(member.Content, 0, member.Content.Size()))
	var decoder io.Reader = compressed
	// readNext returns io.EOF if the decoder has consumed the whole member.
	readNext := func() error { _, err := compressed.ReadByte(); return err }
	switch path.Ext(member.Name) {
	case ".gz":
		decoder, err = openGzipMember(compressed)
	case ".lzma":
		decoder, err = openLZMAStream(compressed)
	case ".xz":
		var xzDecoder *xz.Reader
		if xzDecoder, err = openXZStream(member.Content, compressed); err == nil {
			decoder, readNext = xzDecoder, func() error { return xzDecoder.Reset(nil) }
		}
	case ".zst":
		var zstdDecoder *zstd.Decoder
		if zstdDecoder, err = openZstdFrame(member.Content, compressed); err == nil {
			defer zstdDecoder.Close()
			decoder = zstdDecoder
		}
	}
	if err != nil {
		return 0, err
	}
	if size, err = io.Copy(output, io.LimitReader(decoder, maxSize)); err != nil || size == maxSize {
		return size, err
	}
	if err := readNext(); !errors.Is(err, io.EOF) {
		return size, errors.Join(errTrailingData, err)
	}
	return size, nil
}

func openGzipMember(compressed *bufio.Reader) (io.Reader, error) {
	if header, _ := compressed.Peek(4); len(header) == 4 && header[3]&gzipReservedFlags != 0 {
		return nil, fmt.Errorf("%w: gzip header with the flags %#x", ErrMalformed, header[3])
	}
	decoder, err := gzip.NewReader(compressed)
	if err == nil {
		decoder.Multistream(false)
	}
	return decoder, err
}

// openLZMAStream accepts only a stream with an end marker and without a size, as xz and dpkg-deb write it. Versions
// of liblzma disagree about a stream that has both.
func openLZMAStream(compressed *bufio.Reader) (io.Reader, error) {
	decoder, err := lzma.NewReader(compressed)
	if err != nil {
		return nil, err
	}
	header, _ := decoder.Header()
	if header.Size >= 0 || header.Properties.LC+header.Properties.LP > maxLZMALiteralBits {
		return nil, fmt.Errorf("%w: lzma header %+v", ErrMalformed, header)
	}
	return decoder, nil
}

func openXZStream(content *io.SectionReader, compressed io.Reader) (*xz.Reader, error) {
	// The decoder skips padding after the stream.
	magic := make([]byte, len(xzFooterMagic))
	if _, err := content.ReadAt(magic, content.Size()-int64(len(magic))); string(magic) != xzFooterMagic {
		return nil, errors.Join(fmt.Errorf("%w: the member does not end with an xz footer", ErrMalformed), err)
	}
	decoder, err := xz.NewReader(compressed, maxXZDictionarySize)
	if err == nil {
		decoder.Multistream(false)
	}
	return decoder, err
}

// openZstdFrame follows the block headers (RFC 8878, section 3.1.1), because the decoder cannot stop after a frame.
func openZstdFrame(content *io.SectionReader, compressed *bufio.Reader) (*zstd.Decoder, error) {
	const blockHeaderSize, checksumSize, runLengthBlock = 3, 4, 1
	var header zstd.Header
	start, _ := compressed.Peek(zstd.HeaderMaxSize)
	if err := header.Decode(start); err != nil {
		return nil, err
	}
	if header.Skippable {
		return nil, fmt.Errorf("%w: skippable zstd frame", ErrMalformed)
	}
	offset := int64(header.HeaderSize)
	for isLast := false; !isLast; {
		var block [blockHeaderSize]byte
		if _, err := content.ReadAt(block[:], offset); err != nil {
			return nil, fmt.Errorf("read the zstd block at offset %d: %w", offset, err)
		}
		fields := int64(block[0]) | int64(block[1])<<8 | int64(block[2])<<16
		blockSize := fields >> 3
		if fields>>1&3 == runLengthBlock {
			blockSize = 1
		}
		offset, isLast = offset+blockHeaderSize+blockSize, fields&1 == 1
	}
	if header.HasCheckSum {
		offset += checksumSize
	}
	if offset != content.Size() {
		return nil, fmt.Errorf("%w: size of the first zstd frame: expected %d, actual %d",
			ErrMalformed, content.Size(), offset)
	}
	return zstd.NewReader(compressed, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindowSize))
}
