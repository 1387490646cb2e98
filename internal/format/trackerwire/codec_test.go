package trackerwire

import (
	"errors"
	"net/netip"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/trackerpb"
)

func marshalMessage(t testing.TB, message proto.Message) []byte {
	t.Helper()
	encoded, err := proto.Marshal(message)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestLargestAnnounceIsSplitWithinTheLimits(t *testing.T) {
	expected := discovery.Announce{UploadRate: 1 << 40, Neighbors: make([]discovery.PeerID, MaxPeerCount)}
	for keyIndex := range index.BlobKey(2*MaxKeyCount + 1) {
		key := keyIndex << 50
		expected.Completed, expected.Removed = append(expected.Completed, key+1), append(expected.Removed, key+2)
		expected.Requests = append(expected.Requests, discovery.FileRequest{
			Key: key, Size: index.MaxBlobSize, SourceCount: 32, MirrorMiss: keyIndex&1 != 0, Slow: keyIndex&2 != 0,
			Relay: keyIndex&4 != 0,
		})
	}
	var actual discovery.Announce
	for _, message := range EncodeAnnounce(expected) {
		part, err := DecodeAnnounce(message)
		if size := proto.Size(message); err != nil || size > MaxClientMessageSize {
			t.Fatalf("message of %d bytes: %v", size, err)
		}
		actual = discovery.Announce{
			Requests: append(actual.Requests, part.Requests...), Completed: append(actual.Completed, part.Completed...),
			Removed: append(actual.Removed, part.Removed...), Neighbors: part.Neighbors,
			UploadRate: actual.UploadRate + part.UploadRate,
		}
	}
	if !reflect.DeepEqual(expected, actual) {
		t.Error("the decoded announce differs from the encoded one")
	}
}

func TestMalformedAnnouncesAreRefused(t *testing.T) {
	for name, message := range map[string]*trackerpb.ClientMessage{
		"too many keys":      {CompletedKeys: make([]uint64, MaxKeyCount+1)},
		"too many neighbors": {Neighbors: make([]uint64, MaxPeerCount+1)},
		"too many targets":   {ConnectTargets: make([]uint64, MaxPeerCount+1)},
		"unequal lists":      {Requests: &trackerpb.Requests{Keys: []uint64{1}}},
		"negative size":      {Requests: EncodeRequests([]discovery.FileRequest{{Size: -1}})},
	} {
		if _, err := DecodeAnnounce(message); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: expected %v, actual %v", name, ErrMalformed, err)
		}
	}
}

func FuzzDecodeAnnounce(f *testing.F) {
	f.Add(marshalMessage(f,
		EncodeAnnounce(discovery.Announce{
			Requests: []discovery.FileRequest{{Key: 5, Size: 9}}, Neighbors: []discovery.PeerID{1},
		})[0]))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var message trackerpb.ClientMessage
		if proto.Unmarshal(encoded, &message) != nil {
			return
		}
		announce, _ := DecodeAnnounce(&message)
		for _, request := range announce.Requests {
			if request.Size < 0 || request.Size > index.MaxBlobSize || request.SourceCount < 0 {
				t.Errorf("accepted request %+v", request)
			}
		}
	})
}

var sampleReply = discovery.Reply{
	Contacts: []discovery.Contact{
		{ID: 1, Address: netip.MustParseAddrPort("192.0.2.1:7000"), Reachable: true},
		{ID: 1 << 63, Address: netip.MustParseAddrPort("[2001:db8::1]:7001"), Local: true},
	},
	Files: []discovery.FileReply{
		{Key: 3, HolderCount: 64, DownloaderCount: 2, OriginAccess: true},
		{Key: 1 << 63, LeaseBytes: 99, BlockedCount: 5},
	},
}

func TestReplySurvivesEncoding(t *testing.T) {
	actual, err := DecodeReply(new(ReplyEncoder).EncodeReply(sampleReply))
	if err != nil || !reflect.DeepEqual(sampleReply, actual) {
		t.Errorf("expected %v, actual %v, error %v", sampleReply, actual, err)
	}
}

func FuzzDecodeReply(f *testing.F) {
	f.Add(marshalMessage(f, new(ReplyEncoder).EncodeReply(sampleReply)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var message trackerpb.ServerMessage
		if proto.Unmarshal(encoded, &message) != nil {
			return
		}
		if reply, err := DecodeReply(&message); err == nil {
			again, err := DecodeReply(new(ReplyEncoder).EncodeReply(reply))
			if err != nil || !reflect.DeepEqual(reply.Contacts, again.Contacts) ||
				len(reply.Files) != len(again.Files) {
				t.Errorf("expected %v, actual %v, error %v", reply, again, err)
			}
		}
	})
}

func TestReplyEncoderKeepsNothingOfItsPreviousReply(t *testing.T) {
	var encoder ReplyEncoder
	for _, expected := range []discovery.Reply{
		sampleReply, {Spare: &discovery.SpareGrant{IsStanding: true}}, {Files: []discovery.FileReply{{Key: 1}}},
		sampleReply,
	} {
		actual, err := DecodeReply(encoder.EncodeReply(expected))
		if err != nil || !reflect.DeepEqual(expected, actual) {
			t.Errorf("expected %+v, actual %+v, error %v", expected, actual, err)
		}
	}
}
