package exchange

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"
	"sync"

	"google.golang.org/protobuf/proto"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
	"pkgswarm/internal/transfer/scheduler"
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
	// readBufferSize holds several messages. Longer bodies bypass the buffer.
	readBufferSize = 512
)

// pieceID names a piece or a piece hash list.
type pieceID struct {
	key   index.BlobKey
	index int
}

// bufferPools[i] holds buffers of 1<<i bytes, so that a session that waits for a small piece holds no large buffer.
var bufferPools [bits.UintSize]sync.Pool

// acquireBuffer returns a buffer of at least size bytes, for [releaseBuffer].
func acquireBuffer(size int) *[]byte {
	sizeClass := bits.Len(uint(max(size, readBufferSize) - 1))
	if buffer, isPooled := bufferPools[sizeClass].Get().(*[]byte); isPooled {
		return buffer
	}
	return new(make([]byte, 1<<sizeClass))
}

func releaseBuffer(buffer *[]byte) { bufferPools[bits.Len(uint(len(*buffer)-1))].Put(buffer) }

func appendMessageFrame(buffer []byte, message *sessionpb.Message) ([]byte, error) {
	buffer = binary.AppendUvarint(buffer, 2*uint64(proto.Size(message)))
	return proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(buffer, message)
}

func appendPieceFrame(buffer []byte, piece pieceID, data []byte) []byte {
	return append(appendPieceHeader(buffer, piece, len(data)), data...)
}

func appendPieceHeader(buffer []byte, piece pieceID, length int) []byte {
	buffer = binary.AppendUvarint(buffer, 2*uint64(length)+1)
	buffer = binary.AppendUvarint(buffer, uint64(piece.key))
	return binary.AppendUvarint(buffer, uint64(piece.index+1))
}

// inboundFrame is a received frame. Its body is valid until the next call of its [frameReader].
type inboundFrame struct {
	isMessage bool
	piece     pieceID
	body      []byte
}

// frameReader splits a stream into frames. It holds no pooled buffer while it waits for a header.
type frameReader struct {
	source *bufio.Reader
	// lookUpPieceHashesSize returns the size of the piece hash list that a download needs, or zero.
	lookUpPieceHashesSize func(index.BlobKey) int
	body                  *[]byte
}

func newFrameReader(source io.Reader, lookUpPieceHashesSize func(index.BlobKey) int) *frameReader {
	return &frameReader{
		source: bufio.NewReaderSize(source, readBufferSize), lookUpPieceHashesSize: lookUpPieceHashesSize,
	}
}

// readFrame returns the next frame. The error wraps [scheduler.ErrProtocol] if that is malformed.
func (r *frameReader) readFrame() (inboundFrame, error) {
	if r.body != nil {
		releaseBuffer(r.body)
		r.body = nil
	}
	frame, size, err := r.readHeader()
	if err != nil {
		return frame, err
	}
	// A large list that no download needs is not buffered, and counts as a rejection.
	if !frame.isMessage && size > index.MaxPieceSize && size > r.lookUpPieceHashesSize(frame.piece.key) {
		_, err = r.source.Discard(size)
		return frame, err
	}
	if size > index.MaxPieceSize {
		// The buffer grows with the data that arrives, not with the size that the neighbor claims.
		var body bytes.Buffer
		_, err = io.CopyN(&body, r.source, int64(size))
		frame.body = body.Bytes()
		return frame, err
	}
	r.body = acquireBuffer(size)
	frame.body = (*r.body)[:size]
	_, err = io.ReadFull(r.source, frame.body)
	return frame, err
}

// takeBody keeps the last frame's body, of at most [index.MaxPieceSize] bytes, valid until [releaseBuffer].
func (r *frameReader) takeBody() *[]byte {
	body := r.body
	r.body = nil
	return body
}

func (r *frameReader) readHeader() (frame inboundFrame, size int, err error) {
	var fields [3]uint64
	for fieldIndex := 0; fieldIndex < len(fields) && !frame.isMessage; fieldIndex++ {
		fields[fieldIndex], err = r.readVarint()
		if err != nil {
			return frame, 0, err
		}
		frame.isMessage = fields[0]%2 == 0
	}
	length, key, encodedIndex := fields[0]/2, index.BlobKey(fields[1]), fields[2]
	if encodedIndex > maxPieceIndex {
		return frame, 0, fmt.Errorf("%w: piece index %d exceeds the limit of %d",
			scheduler.ErrProtocol, encodedIndex-1, maxPieceIndex-1)
	}
	frame.piece = pieceID{key, int(encodedIndex) - 1}
	limit := uint64(index.MaxPieceSize)
	if frame.isMessage {
		limit = maxMessageSize
	} else if frame.piece.index == scheduler.PieceHashesIndex {
		limit = index.MaxPieceHashesSize
	}
	if length > limit {
		return frame, 0, fmt.Errorf("%w: frame of %d bytes exceeds the limit of %d",
			scheduler.ErrProtocol, length, limit)
	}
	return frame, int(length), nil
}

// readVarint differs from [binary.ReadUvarint] in that it tells an overflow from a read error.
func (r *frameReader) readVarint() (uint64, error) {
	for encoded := make([]byte, 0, binary.MaxVarintLen64+1); ; {
		nextByte, err := r.source.ReadByte()
		if err != nil {
			return 0, err
		}
		encoded = append(encoded, nextByte)
		if value, length := binary.Uvarint(encoded); length > 0 {
			return value, nil
		} else if length < 0 {
			return 0, fmt.Errorf("%w: a field of a frame header exceeds 64 bits", scheduler.ErrProtocol)
		}
	}
}
