package index

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/testing/testcheck"
)

var (
	sampleObject = Blob{Key: DeriveUnnumberedKey(Hash{1}), Size: MaxBlobSize, SHA256: Hash{1}, PieceRoot: Hash{2}}
	sampleDelta  = Delta{Base: 3, BaseGeneration: math.MaxInt64, Blob: sampleObject}
	sampleEntry  = Entry{
		Path: "pool/a.deb", Blob: Blob{Key: 1 << 40, Size: 5, SHA256: Hash{3}}, Generation: 4,
		ModTime: time.Unix(1e9, 0),
		Section: "amd64", Patches: []Patch{{Base: Hash{4}, Target: Hash{3}, TargetSize: 5, Blob: sampleObject}},
	}
)

// fuzzCanonicalCodec checks that sample decodes, and that all accepted input is the encoding of its value.
func fuzzCanonicalCodec[T any](f *testing.F, sample T, encode func(T) []byte, decode func([]byte) (T, error)) {
	_, err := decode(encode(sample))
	testcheck.RequireNoError(f, err)
	f.Add(encode(sample))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if value, err := decode(encoded); err == nil && !bytes.Equal(encode(value), encoded) {
			t.Errorf("%+v: expected encoding %x, actual %x", value, encoded, encode(value))
		}
	})
}

func FuzzDecodeHead(f *testing.F) {
	sections := []Section{
		{Snapshot: sampleObject}, {Name: "amd64", Snapshot: sampleObject, Delta: sampleDelta, History: sampleObject},
	}
	fuzzCanonicalCodec(f, Head{Generation: 9, Time: sampleEntry.ModTime, Sections: sections}, EncodeHead, DecodeHead)
}

func FuzzDecodeRoster(f *testing.F) {
	trackers := []Tracker{{Address: "localhost:1", PublicKey: PublicKey{1}}}
	roster := Roster{
		OriginURL: "http://localhost", Mirrors: []string{"https://localhost"}, Withdrawn: []Hash{{1}},
		Trackers: trackers,
	}
	fuzzCanonicalCodec(f, roster, Roster.encode, decodeRoster)
}

func FuzzDecodeRosterExtension(f *testing.F) {
	f.Add(newExtendedRoster().encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if roster, err := decodeRoster(encoded); err == nil {
			testcheck.RequireNoError(t, roster.Validate())
		}
	})
}

func FuzzDecodeEntry(f *testing.F) {
	fuzzCanonicalCodec(f, sampleEntry, func(entry Entry) []byte { return AppendEntry(nil, entry) }, DecodeEntry)
}

func FuzzDecodeHistory(f *testing.F) {
	fuzzCanonicalCodec(f, []Delta{sampleDelta}, EncodeHistory, DecodeHistory)
}

func FuzzDecodeStateVersion(f *testing.F) {
	fuzzCanonicalCodec(f, StateVersion{1, 2, 300}, StateVersion.Encode, DecodeStateVersion)
}

func TestLongestHistoryFitsSizeLimit(t *testing.T) {
	if size := len(EncodeHistory(slices.Repeat([]Delta{sampleDelta}, MaxHistoryLength))); size >= MaxHistorySize {
		t.Errorf("expected fewer than %d bytes, actual %d", MaxHistorySize, size)
	}
}
