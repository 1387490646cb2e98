package exchange

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"google.golang.org/protobuf/proto"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/transfer/scheduler"
)

func TestDecodedSizeOfEveryKindOfListIsLimited(t *testing.T) {
	const elementCount = 200_000
	largestProgress := &sessionpb.Progress{
		Key:      1 << 63,
		Scarcity: 600,
		Excluded: &sessionpb.PieceSet{ByteOffset: 1, Bitmap: make([]byte, 256)},
	}
	for name, test := range map[string]struct {
		message       *sessionpb.Message
		expectedError error
	}{
		"messages": {
			&sessionpb.Message{Progress: make([]*sessionpb.Progress, elementCount)}, scheduler.ErrProtocol,
		},
		"nested messages": {
			&sessionpb.Message{Offers: []*sessionpb.Offer{{Blobs: make([]*sessionpb.OfferedBlob, elementCount)}}},
			scheduler.ErrProtocol,
		},
		"numbers": {&sessionpb.Message{RelayKeys: make([]uint64, elementCount)}, scheduler.ErrProtocol},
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

// readAllFrames returns the frames of source, and the error that ended them.
func readAllFrames(source io.Reader, pieceHashesSize int) (frames []inboundFrame, err error) {
	reader := newFrameReader(source, func(index.BlobKey) int { return pieceHashesSize })
	for {
		frame, err := reader.readFrame()
		if err != nil {
			return frames, err
		}
		frame.body = bytes.Clone(frame.body)
		frames = append(frames, frame)
	}
}

func TestFramesSurviveASplitAtEveryByte(t *testing.T) {
	piece, data := pieceID{1 << 40, 300}, bytes.Repeat([]byte("data"), 100)
	stream, err := appendMessageFrame(appendPieceFrame(nil, piece, data), &sessionpb.Message{})
	testcheck.RequireNoError(t, err)
	frames, err := readAllFrames(iotest.OneByteReader(bytes.NewReader(stream)), 0)
	if !errors.Is(err, io.EOF) || len(frames) != 2 || frames[0].piece != piece || !bytes.Equal(frames[0].body, data) ||
		!frames[1].isMessage {
		t.Errorf("expected piece %v and an empty message, actual %v and error %v", piece, frames, err)
	}
}

func TestLargePieceHashListIsBufferedOnlyForItsDownload(t *testing.T) {
	stream := appendPieceFrame(nil, pieceID{1, scheduler.PieceHashesIndex}, make([]byte, index.MaxPieceHashesSize))
	stream = appendPieceFrame(stream, pieceID{1, 0}, []byte("data"))
	for _, expectedSize := range []int{0, index.MaxPieceHashesSize} {
		frames, err := readAllFrames(bytes.NewReader(stream), expectedSize)
		if len(frames) != 2 {
			t.Fatalf("expected 2 frames, actual %d and error %v", len(frames), err)
		}
		if len(frames[0].body) != expectedSize || string(frames[1].body) != "data" {
			t.Errorf(
				"expected %d buffered bytes and then a piece, actual %d and %q",
				expectedSize,
				len(frames[0].body),
				frames[1].body,
			)
		}
	}
}
