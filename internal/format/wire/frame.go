// Package wire frames Protocol Buffers messages on a stream. A frame is the
// message length as a varint followed by the message. Each protocol's messages
// are in a subpackage, and TLS ALPN selects the protocol. [ProtocolVersion] states a node's features.
package wire

import (
	"bufio"
	"io"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// AppendMessage appends the frame of message to buffer.
func AppendMessage(buffer []byte, message proto.Message) ([]byte, error) {
	buffer = protowire.AppendVarint(buffer, uint64(proto.Size(message)))
	return proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(buffer, message)
}

// WriteMessage writes the frame of message in one call to writer, so that a
// small message occupies one TLS record.
func WriteMessage(writer io.Writer, message proto.Message) error {
	frame, err := AppendMessage(nil, message)
	if err != nil {
		return err
	}
	_, err = writer.Write(frame)
	return err
}

// ReadMessage reads one frame into message. It refuses a frame longer than
// sizeLimit bytes before allocating memory for it.
func ReadMessage(reader *bufio.Reader, message proto.Message, sizeLimit int) error {
	return protodelim.UnmarshalOptions{
		MaxSize:          int64(sizeLimit),
		UnmarshalOptions: proto.UnmarshalOptions{DiscardUnknown: true},
	}.UnmarshalFrom(reader, message)
}
