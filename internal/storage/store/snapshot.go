package store

import (
	"bytes"
	"slices"

	"pkgswarm/internal/format/index"
)

// Snapshot lists the blobs that the database recorded at one time. It makes many lookups cheaper than
// [Store.LookupHash], but does not notice a file that was deleted outside the store.
type Snapshot struct {
	// blobs is sorted by hash.
	blobs []index.Blob
}

// TakeSnapshot omits withdrawn and relayed blobs, and those that are known to be corrupt.
func (s *Store) TakeSnapshot() *Snapshot {
	snapshot := &Snapshot{}
	for stored := range s.database.iterateRecords() {
		contentHash := stored.blob.SHA256
		_, isCorrupt := s.undeletedHashes.Load(contentHash)
		if !isCorrupt && !s.IsWithdrawn(contentHash) && !s.isRelayed(contentHash) {
			snapshot.blobs = append(snapshot.blobs, replaceKey(stored.blob, 0))
		}
	}
	return snapshot
}

// LookupHash returns the blob that has contentHash, with key zero.
func (s *Snapshot) LookupHash(contentHash index.Hash) (index.Blob, bool) {
	blobIndex, isFound := slices.BinarySearchFunc(s.blobs, contentHash, func(blob index.Blob, target index.Hash) int {
		return bytes.Compare(blob.SHA256[:], target[:])
	})
	if !isFound {
		return index.Blob{}, false
	}
	return s.blobs[blobIndex], true
}
