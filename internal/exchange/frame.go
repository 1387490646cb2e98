package exchange

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"pkgswarm/internal/index"
	"pkgswarm/internal/scheduler"
	"pkgswarm/internal/wire/sessionpb"
)

// A session carries two kinds of frame. All integers are varints.
//
//	message: 2*length,   sessionpb.Message
//	piece:   2*length+1, blob key, piece index + 1, data
//
// Pieces bypass Protocol Buffers so that their data is never copied or allocated.
const (
	maxMessageSize = index.MaxStateSize + 512<<10
	maxPieceIndex  = index.MaxBlobSize / index.MaxPieceSize
	// readChunkSize is the most that a frame's buffer grows ahead of the bytes received.
	readChunkSize = index.MaxPieceSize
)

// pieceID names a piece or a piece hash list.
type pieceID struct {
	key   index.BlobKey
	index int
}

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

func appendMessageFrame(buffer []byte, message *sessionpb.Message) ([]byte, error) {
	buffer = binary.AppendUvarint(buffer, 2*uint64(proto.Size(message)))
	return proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(buffer, message)
}

func appendPieceFrame(buffer []byte, piece pieceID, data []byte) []byte {
	buffer = binary.AppendUvarint(buffer, 2*uint64(len(data))+1)
	buffer = binary.AppendUvarint(buffer, uint64(piece.key))
	buffer = binary.AppendUvarint(buffer, uint64(piece.index+1))
	return append(buffer, data...)
}

// readFrame reads one frame and passes its body to onMessage or onPiece, which must not retain it.
func readFrame(reader *bufio.Reader, getPieceHashesSize func(index.BlobKey) int, onMessage func(body []byte) error, onPiece func(piece pieceID, data []byte) error) error {
	header, err := binary.ReadUvarint(reader)
	if err != nil {
		return err
	}
	if header%2 == 0 {
		return readBody(reader, header/2, maxMessageSize, onMessage)
	}
	key, err := binary.ReadUvarint(reader)
	if err != nil {
		return err
	}
	encodedIndex, err := binary.ReadUvarint(reader)
	if err != nil {
		return err
	}
	if encodedIndex > maxPieceIndex {
		return fmt.Errorf("%w: piece index %d exceeds the limit of %d", scheduler.ErrProtocol, encodedIndex-1, maxPieceIndex-1)
	}
	piece := pieceID{index.BlobKey(key), int(encodedIndex) - 1}
	sizeLimit := uint64(index.MaxPieceSize)
	if piece.index == scheduler.PieceHashesIndex {
		sizeLimit = index.MaxPieceHashesSize
		// A large list that no download needs is not buffered, and counts as a rejection.
		if size := header / 2; size <= sizeLimit && int(size) > max(index.MaxPieceSize, getPieceHashesSize(piece.key)) {
			if _, err := reader.Discard(int(size)); err != nil {
				return err
			}
			return onPiece(piece, nil)
		}
	}
	return readBody(reader, header/2, sizeLimit, func(data []byte) error { return onPiece(piece, data) })
}

// hasBufferedMessage reports whether the next frame is a message that reader holds completely.
func hasBufferedMessage(reader *bufio.Reader) bool {
	buffered, _ := reader.Peek(reader.Buffered())
	header, headerLength := binary.Uvarint(buffered)
	return headerLength > 0 && header%2 == 0 && header/2 <= uint64(len(buffered)-headerLength)
}

func readBody(reader io.Reader, size, sizeLimit uint64, use func([]byte) error) error {
	if size > sizeLimit {
		return fmt.Errorf("%w: frame of %d bytes exceeds the limit of %d", scheduler.ErrProtocol, size, sizeLimit)
	}
	pooled := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(pooled)
	body := (*pooled)[:0]
	for len(body) < int(size) {
		chunkSize := min(int(size)-len(body), readChunkSize)
		body = slices.Grow(body, chunkSize)[:len(body)+chunkSize]
		if _, err := io.ReadFull(reader, body[len(body)-chunkSize:]); err != nil {
			return err
		}
	}
	*pooled = body
	return use(body)
}
