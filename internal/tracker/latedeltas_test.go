package tracker

import (
	"reflect"
	"testing"

	"pkgswarm/internal/format/index"
)

func TestLateDeltaTableFollowsReplacedAndObsoleteResults(t *testing.T) {
	table, blob := newLateDeltaTable(), index.Blob{Key: index.DeriveLateKey(index.Hash{1}), Size: 7}
	for _, id := range []index.DeltaID{1, 2} {
		table.addDocument(index.LateDelta{ID: id, Segments: index.DeltaSegments{blob}}, []byte("built"))
	}
	if table.hasSegment(blob.Key, blob.Size+1) || table.hasSegment(blob.Key+1, blob.Size) {
		t.Error("invented key or size: expected no segment, actual one")
	}
	for _, id := range []index.DeltaID{1, 2} {
		if !table.hasSegment(blob.Key, blob.Size) {
			t.Errorf("before the empty result %d: expected the segment, actual none", id)
		}
		table.addDocument(index.LateDelta{ID: id}, []byte("empty"))
	}
	if table.hasSegment(blob.Key, blob.Size) {
		t.Error("after both empty results: expected no segment, actual one")
	}
	table.removeEmptyResults()
	if stored, _ := table.results.Peek(1); stored.document != nil {
		t.Errorf("obsolete result: expected none, actual %q", stored.document)
	}
	expected := [][]byte{[]byte("built")}
	if actual := table.listBuiltDocuments([]uint64{1, 3}); !reflect.DeepEqual(actual, expected) {
		t.Errorf("built results: expected %q, actual %q", expected, actual)
	}
}
