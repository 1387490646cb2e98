package exchange

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"pkgswarm/internal/format/wire/sessionpb"
)

func createTradeMessage(progressKey, acceptedKey, offeredKey uint64) *sessionpb.Message {
	return &sessionpb.Message{
		Progress: []*sessionpb.Progress{{Key: progressKey}},
		Answers:  []*sessionpb.Answer{{Accepted: []*sessionpb.PieceList{{Key: acceptedKey}}}},
		Offers:   []*sessionpb.Offer{{Blobs: []*sessionpb.OfferedBlob{{Key: offeredKey}}}},
	}
}

func TestEveryKeySurvivesEncodingWithAndWithoutKeyBlocks(t *testing.T) {
	keys := rapid.OneOf(rapid.Uint64(), rapid.Uint64Range(0, 4<<keyBlockBits), rapid.Uint64Range(1<<keyBlockBits, 2<<keyBlockBits))
	rapid.Check(t, func(r *rapid.T) {
		var sender, receiver keyCodec
		acceptsKeyBlock := rapid.Bool().Draw(r, "acceptsKeyBlock")
		if acceptsKeyBlock {
			sender.decodeKeys(receiver.encodeKeys(&sessionpb.Message{}))
		}
		for range 10 {
			message := createTradeMessage(keys.Draw(r, "progress"), keys.Draw(r, "accepted"), keys.Draw(r, "offered"))
			expected := proto.CloneOf(message)
			actual := proto.CloneOf(sender.encodeKeys(message))
			if acceptsKeyBlock {
				receiver.decodeKeys(actual)
			}
			if actual.AcceptsKeyBlock, actual.KeyBlock = false, 0; !proto.Equal(actual, expected) || !proto.Equal(message, expected) {
				r.Fatalf("expected %v, actual %v received and %v at the sender", expected, actual, message)
			}
		}
	})
}

func TestMessageSizeIsIndependentOfTheMagnitudeOfKeys(t *testing.T) {
	const youngKey = 2_400_000
	expectedSize := proto.Size(createTradeMessage(youngKey, youngKey, youngKey))
	var sender keyCodec
	sender.decodeKeys(&sessionpb.Message{AcceptsKeyBlock: true})
	for _, key := range []uint64{120e6, 1 << 32, 1e12, 1<<63 - 1} {
		message := createTradeMessage(key, key, youngKey)
		sender.encodeKeys(message)
		if size := proto.Size(sender.encodeKeys(message)); size != expectedSize {
			t.Errorf("key %d: expected %d bytes, actual %d", key, expectedSize, size)
		}
	}
}
