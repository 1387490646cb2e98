package exchange

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"pkgswarm/internal/format/wire/sessionpb"
	"pkgswarm/internal/transfer/scheduler"
)

const (
	// maxDecodedSize limits the memory of one decoded message. The frame size alone
	// does not: an empty nested message takes 2 bytes to send and about 100 to store.
	maxDecodedSize     = 1 << 20
	decodedMessageSize = 96
	decodedNumberSize  = 8
)

// decodeMessage returns an error wrapping [scheduler.ErrProtocol] if body is malformed or too large.
func decodeMessage(body []byte) (*sessionpb.Message, error) {
	message := &sessionpb.Message{}
	if len(body) >= maxDecodedSize/decodedMessageSize {
		if size := estimateDecodedSize(body, message.ProtoReflect().Descriptor()); size > maxDecodedSize {
			return nil, fmt.Errorf(
				"%w: decoded message of %d bytes exceeds the limit of %d",
				scheduler.ErrProtocol,
				size,
				maxDecodedSize,
			)
		}
	}
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(body, message); err != nil {
		return nil, fmt.Errorf("%w: %w", scheduler.ErrProtocol, err)
	}
	return message, nil
}

// estimateDecodedSize stops at the first malformed field, as decoding does.
func estimateDecodedSize(body []byte, descriptor protoreflect.MessageDescriptor) int {
	for size := decodedMessageSize; ; {
		number, wireType, fieldLength := protowire.ConsumeField(body)
		if fieldLength < 0 {
			return size
		}
		_, _, tagLength := protowire.ConsumeTag(body)
		value, _ := protowire.ConsumeBytes(body[tagLength:])
		switch field := descriptor.Fields().ByNumber(number); {
		case field == nil:
		case wireType != protowire.BytesType:
			size += decodedNumberSize
		case field.Message() != nil:
			size += estimateDecodedSize(value, field.Message())
		case field.IsList():
			size += decodedNumberSize * len(value)
		default:
			size += len(value)
		}
		body = body[fieldLength:]
	}
}
