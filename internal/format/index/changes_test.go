package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pkgswarm/internal/testing/testcheck"

	"github.com/klauspost/compress/zstd"
)

var sampleChanges = []Change{
	{Entry: sampleEntry}, {Entry: Entry{Path: "pool/a.deb2", Section: sampleEntry.Section}, Removed: true},
}

func encodeChanges(changes []Change) ([]byte, error) {
	var output bytes.Buffer
	err := WriteChanges(&output, func(yield func(Change, error) bool) {
		slices.Values(changes)(func(change Change) bool { return yield(change, nil) })
	})
	return output.Bytes(), err
}

func decodeChanges(encoded []byte) ([]Change, error) {
	var changes []Change
	for change, err := range ReadChanges(bytes.NewReader(encoded), sampleEntry.Section) {
		if err != nil {
			return nil, err
		}
		changes = append(changes, change)
	}
	return changes, nil
}

func requireRoundTrip(t testing.TB, changes []Change) []byte {
	t.Helper()
	encoded, err := encodeChanges(changes)
	testcheck.RequireNoError(t, err)
	decoded, err := decodeChanges(encoded)
	testcheck.RequireNoError(t, err)
	if !slices.EqualFunc(decoded, changes, func(a, b Change) bool {
		return a.Removed == b.Removed && a.Equal(b.Entry)
	}) {
		t.Fatalf("expected %d changes, actual %d, or their fields differ", len(changes), len(decoded))
	}
	return encoded
}

func TestChangesRoundTripDeterministicallyAcrossBlocks(t *testing.T) {
	requireRoundTrip(t, nil)
	var changes []Change
	for changeIndex := range 40 {
		largest := sampleEntry
		largest.Path = fmt.Sprintf("%02d", changeIndex) + strings.Repeat("x", MaxPathLength-2)
		largest.Patches = slices.Repeat(sampleEntry.Patches, MaxPatchCount)
		changes = append(changes, Change{Entry: largest})
	}
	if first, second := requireRoundTrip(t, changes), requireRoundTrip(t, changes); !bytes.Equal(first, second) {
		t.Error("two encodings of the same changes differ")
	}
}

func TestWriteChangesRefusesInvalidPaths(t *testing.T) {
	for _, path := range []string{
		"", "a", sampleEntry.Path, "z/../x", "z//x", "z/", "z\x00", "z\xff", strings.Repeat("z", MaxPathLength+1),
	} {
		if _, err := encodeChanges([]Change{{Entry: sampleEntry}, {Entry: Entry{Path: path}}}); err == nil {
			t.Errorf("path %q: expected an error", path)
		}
	}
}

func TestReadChangesRejectsTruncatedAndOversizedInput(t *testing.T) {
	encoded := requireRoundTrip(t, sampleChanges)
	for size := range encoded {
		if _, err := decodeChanges(encoded[:size]); err == nil {
			t.Errorf("%d of %d bytes: expected an error", size, len(encoded))
		}
	}
	var block encoder
	block.writeBytes(zstd.EncodeTo(nil, make([]byte, 100*maxBlockSize)))
	for expectedMessage, input := range map[string][]byte{
		"data follows": append(encoded, 0),
		"block size":   binary.BigEndian.AppendUint32([]byte(changeListMagic), maxBlockSize+1),
		"decompress": append(binary.BigEndian.AppendUint32([]byte(changeListMagic), uint32(len(block.data))),
			block.data...),
	} {
		_, err := decodeChanges(input)
		if !errors.Is(err, ErrMalformed) || !strings.Contains(err.Error(), expectedMessage) {
			t.Errorf("expected %v with %q, actual %v", ErrMalformed, expectedMessage, err)
		}
	}
}

func FuzzReadChanges(f *testing.F) {
	f.Add(requireRoundTrip(f, sampleChanges))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if changes, err := decodeChanges(encoded); err == nil {
			requireRoundTrip(t, changes)
		}
	})
}
