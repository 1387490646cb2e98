package store

import (
	"bytes"
	"context"
	"runtime"
	"slices"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/format/index"
)

// Snapshot lists the blobs that the database recorded at one time. It makes many lookups cheaper than
// [Store.LookupHash], but does not notice a file that was deleted outside the store.
type Snapshot struct {
	// blobs is sorted by hash. Each has its newest key.
	blobs []index.Blob
}

// TakeSnapshot omits withdrawn and relayed blobs, and those that are known to be corrupt.
func (s *Store) TakeSnapshot() *Snapshot {
	snapshot := &Snapshot{}
	for stored := range s.database.iterateRecords() {
		contentHash := stored.blob.SHA256
		_, isCorrupt := s.undeletedHashes.Load(contentHash)
		if !isCorrupt && !s.IsWithdrawn(contentHash) && !s.isRelayed(contentHash) {
			snapshot.blobs = append(snapshot.blobs, stored.selectNewestBlob())
		}
	}
	return snapshot
}

func (r record) selectNewestBlob() index.Blob {
	blobs := r.listBlobs()
	return blobs[len(blobs)-1]
}

// TakeCheckedSnapshot is [Store.TakeSnapshot] without the blobs that are not complete. It costs less than half as much
// as [Store.IsComplete] for each blob. It calls onProgress concurrently, after each part of the files.
func (s *Store) TakeCheckedSnapshot(ctx context.Context, onProgress func()) (*Snapshot, error) {
	snapshot := s.TakeSnapshot()
	pages := slices.Collect(slices.Chunk(snapshot.blobs, pageLength))
	err := parallel.ForEachLimited(ctx, runtime.GOMAXPROCS(0), pages,
		func(_ context.Context, pageIndex int, page []index.Blob) error {
			page = slices.DeleteFunc(page, func(blob index.Blob) bool { return !s.disk.hasCompleteFile(blob) })
			onProgress()
			// The entries are read last: during a commit the file is visible before it is durable.
			s.mutex.Lock()
			defer s.mutex.Unlock()
			pages[pageIndex] = slices.DeleteFunc(page, func(blob index.Blob) bool {
				acquired := s.entries[blob.SHA256]
				return acquired != nil && !acquired.isComplete.Load()
			})
			return nil
		})
	return &Snapshot{blobs: slices.Concat(pages...)}, err
}

// LookupHash returns the blob that has contentHash, with key zero.
func (s *Snapshot) LookupHash(contentHash index.Hash) (index.Blob, bool) {
	blob, isFound := s.lookupKeyed(contentHash)
	return replaceKey(blob, 0), isFound
}

// HasBlob reports whether the snapshot has the content of blob, and its newest key is that of blob.
func (s *Snapshot) HasBlob(blob index.Blob) bool {
	stored, isFound := s.lookupKeyed(blob.SHA256)
	return isFound && stored.Key == blob.Key
}

func (s *Snapshot) lookupKeyed(contentHash index.Hash) (index.Blob, bool) {
	blobIndex, isFound := slices.BinarySearchFunc(s.blobs, contentHash, func(blob index.Blob, target index.Hash) int {
		return bytes.Compare(blob.SHA256[:], target[:])
	})
	if !isFound {
		return index.Blob{}, false
	}
	return s.blobs[blobIndex], true
}
