package exchange

import (
	"bufio"
	"bytes"
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"pkgswarm/internal/index"
	"pkgswarm/internal/scheduler"
	"pkgswarm/internal/testcheck"
	"pkgswarm/internal/wire/sessionpb"
)

func TestDecodedSizeOfEveryKindOfListIsLimited(t *testing.T) {
	const elementCount = 200_000
	largestProgress := &sessionpb.Progress{Key: 1 << 63, Urgency: 600, Excluded: &sessionpb.PieceSet{ByteOffset: 1, Bitmap: make([]byte, 256)}}
	for name, test := range map[string]struct {
		message       *sessionpb.Message
		expectedError error
	}{
		"messages":        {&sessionpb.Message{Progress: make([]*sessionpb.Progress, elementCount)}, scheduler.ErrProtocol},
		"nested messages": {&sessionpb.Message{Offers: []*sessionpb.Offer{{Blobs: make([]*sessionpb.OfferedBlob, elementCount)}}}, scheduler.ErrProtocol},
		"numbers":         {&sessionpb.Message{RelayKeys: make([]uint64, elementCount)}, scheduler.ErrProtocol},
		"every download": {&sessionpb.Message{
			SubscribedKeys: slices.Repeat([]uint64{1 << 50}, scheduler.MaxDownloads),
			Progress:       slices.Repeat([]*sessionpb.Progress{largestProgress}, scheduler.MaxDownloads),
		}, nil},
	} {
		body, err := proto.Marshal(test.message)
		testcheck.RequireNoError(t, err)
		if _, err := decodeMessage(body); !errors.Is(err, test.expectedError) {
			t.Errorf("%s: expected error %v, actual %v", name, test.expectedError, err)
		}
	}
}

func TestLargePieceHashListIsBufferedOnlyForItsDownload(t *testing.T) {
	frame := appendPieceFrame(nil, pieceID{1, scheduler.PieceHashesIndex}, make([]byte, index.MaxPieceHashesSize))
	for _, expectedSize := range []int{0, index.MaxPieceHashesSize} {
		reader, actualSize := bufio.NewReader(bytes.NewReader(frame)), -1
		testcheck.RequireNoError(t, readFrame(reader, func(index.BlobKey) int { return expectedSize }, nil, func(_ pieceID, data []byte) error {
			actualSize = len(data)
			return nil
		}))
		if _, err := reader.ReadByte(); err == nil || actualSize != expectedSize {
			t.Errorf("expected %d buffered bytes and the end of the frame, actual %d and error %v", expectedSize, actualSize, err)
		}
	}
}
