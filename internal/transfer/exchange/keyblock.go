package exchange

import (
	"iter"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

const (
	// keyBlockBits gives a block 134 million piece numbers, which is over ten years of publishes.
	keyBlockBits = 27
	// shortKeyBlock is the highest block whose keys are varints of 4 bytes.
	shortKeyBlock = 1
)

// keyCodec keeps the size of a session's messages independent of the magnitude of piece
// numbers. In each direction it exchanges the highest block in use with shortKeyBlock.
type keyCodec struct {
	isAcceptedByNeighbor atomic.Bool

	// Owned by the session's writer.
	hasSentMessage bool
	sentBlock      uint64

	// receivedBlock is owned by the session's reader.
	receivedBlock uint64
}

// encodeKeys returns the message to send in place of message, which it does not modify.
func (c *keyCodec) encodeKeys(message *sessionpb.Message) *sessionpb.Message {
	block := c.sentBlock
	if c.isAcceptedByNeighbor.Load() {
		for key := range iterateKeys(message) {
			if *key>>keyBlockBits > shortKeyBlock && index.BlobKey(*key).IsNumbered() {
				block = max(block, *key>>keyBlockBits)
			}
		}
	}
	if block == 0 && c.hasSentMessage {
		return message
	}
	encoded := proto.CloneOf(message)
	encoded.AcceptsKeyBlock, c.hasSentMessage = !c.hasSentMessage, true
	if block != c.sentBlock {
		encoded.KeyBlock, c.sentBlock = block, block
	}
	swapKeyBlocks(encoded, block)
	return encoded
}

// decodeKeys restores the keys of a received message.
func (c *keyCodec) decodeKeys(message *sessionpb.Message) {
	if message.AcceptsKeyBlock {
		c.isAcceptedByNeighbor.Store(true)
	}
	if message.KeyBlock != 0 {
		c.receivedBlock = message.KeyBlock
	}
	swapKeyBlocks(message, c.receivedBlock)
}

// swapKeyBlocks is its own inverse. It does nothing if block is zero.
func swapKeyBlocks(message *sessionpb.Message, block uint64) {
	if block == 0 {
		return
	}
	for key := range iterateKeys(message) {
		if keyBlock := *key >> keyBlockBits; keyBlock == block || keyBlock == shortKeyBlock {
			*key ^= (block ^ shortKeyBlock) << keyBlockBits
		}
	}
}

// iterateKeys yields the keys that recur throughout a download.
func iterateKeys(message *sessionpb.Message) iter.Seq[*uint64] {
	return func(yield func(*uint64) bool) {
		for _, progress := range message.Progress {
			if !yield(&progress.Key) {
				return
			}
		}
		for _, answer := range message.Answers {
			for _, accepted := range answer.Accepted {
				if !yield(&accepted.Key) {
					return
				}
			}
		}
		for _, offer := range message.Offers {
			for _, blob := range offer.Blobs {
				if !yield(&blob.Key) {
					return
				}
			}
		}
	}
}
