package exchange

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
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
	// readChunkSize is the free space that a read needs: the content of one TLS record.
	readChunkSize = 16 << 10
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

// errIncompleteFrame reports that the next frame has not arrived completely.
var errIncompleteFrame = errors.New("incomplete frame")

// inboundFrame is a received frame. Its body is valid until the next call of its [frameReader].
type inboundFrame struct {
	isMessage bool
	piece     pieceID
	body      []byte
	// encodedSize includes the header, and a body that is discarded.
	encodedSize int
}

// frameReader splits a stream into frames. It holds a buffer only while a frame is incomplete.
type frameReader struct {
	buffer *[]byte
	// offset is where the next frame starts. It exceeds the buffer while a body is being discarded.
	offset int
}

// readInput reads from source once.
func (r *frameReader) readInput(source io.Reader) (int, error) {
	if r.buffer == nil {
		r.buffer = bufferPool.Get().(*[]byte)
		*r.buffer = (*r.buffer)[:0]
	}
	data := *r.buffer
	if consumedCount := min(r.offset, len(data)); consumedCount > 0 {
		data = data[:copy(data, data[consumedCount:])]
		r.offset -= consumedCount
	}
	data = slices.Grow(data, readChunkSize)
	readCount, err := source.Read(data[len(data):cap(data)])
	if *r.buffer = data[:len(data)+readCount]; len(*r.buffer) == 0 {
		bufferPool.Put(r.buffer)
		r.buffer = nil
	}
	if readCount > 0 {
		return readCount, nil // The next read repeats the error.
	}
	return 0, err
}

// peekFrame returns the next frame without consuming it, or errIncompleteFrame.
func (r *frameReader) peekFrame(getPieceHashesSize func(index.BlobKey) int) (frame inboundFrame, err error) {
	if r.buffer == nil || r.offset >= len(*r.buffer) {
		return frame, errIncompleteFrame
	}
	data := (*r.buffer)[r.offset:]
	frame.isMessage = data[0]%2 == 0
	var fields [3]uint64
	for fieldIndex := range fields {
		value, length := binary.Uvarint(data)
		if length == 0 {
			return frame, errIncompleteFrame
		} else if length < 0 {
			return frame, fmt.Errorf("%w: field %d of a frame header exceeds 64 bits", scheduler.ErrProtocol, fieldIndex)
		}
		fields[fieldIndex], data = value, data[length:]
		if frame.encodedSize += length; frame.isMessage {
			break
		}
	}
	size, key, encodedIndex := fields[0]/2, index.BlobKey(fields[1]), fields[2]
	if encodedIndex > maxPieceIndex {
		return frame, fmt.Errorf("%w: piece index %d exceeds the limit of %d", scheduler.ErrProtocol, encodedIndex-1, maxPieceIndex-1)
	}
	frame.piece = pieceID{key, int(encodedIndex) - 1}
	sizeLimit := uint64(index.MaxPieceSize)
	if frame.isMessage {
		sizeLimit = maxMessageSize
	} else if frame.piece.index == scheduler.PieceHashesIndex {
		sizeLimit = index.MaxPieceHashesSize
	}
	if size > sizeLimit {
		return frame, fmt.Errorf("%w: frame of %d bytes exceeds the limit of %d", scheduler.ErrProtocol, size, sizeLimit)
	}
	frame.encodedSize += int(size)
	// A large list that no download needs is not buffered, and counts as a rejection.
	if !frame.isMessage && size > index.MaxPieceSize && int(size) > getPieceHashesSize(key) {
		return frame, nil
	}
	if int(size) > len(data) {
		return frame, errIncompleteFrame
	}
	frame.body = data[:size]
	return frame, nil
}

// consumeFrame advances past the frame that peekFrame returned.
func (r *frameReader) consumeFrame(frame inboundFrame) { r.offset += frame.encodedSize }
