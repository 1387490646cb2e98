package store

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

func TestEvictionMatchesLeastRecentlyUsedModel(t *testing.T) {
	const capacity = 3
	blobs := generateBlobs(6, blockSize)
	var protectedMask uint8
	isProtected := func(blobIndex int) bool { return protectedMask>>blobIndex&1 == 1 }
	s := openStore(t, t.TempDir(), Options{
		MaxSize: capacity * blockSize, IsProtected: func(contentHash index.Hash) bool {
			return isProtected(slices.IndexFunc(blobs, func(blob testBlob) bool { return blob.SHA256 == contentHash }))
		},
	})
	rapid.Check(t, func(r *rapid.T) {
		protectedMask = 0
		_, err := s.Collect(t.Context())
		testcheck.RequireNoError(t, err)
		protectedMask = rapid.Uint8().Draw(r, "protectedMask")
		var stored []int // least recently used first
		for _, blobIndex := range rapid.SliceOfN(rapid.IntRange(0, len(blobs)-1), 8, 8).Draw(r, "requests") {
			stored = slices.DeleteFunc(stored, func(other int) bool { return other == blobIndex })
			evictedIndex := slices.IndexFunc(stored, func(other int) bool { return !isProtected(other) })
			if len(stored) == capacity && evictedIndex >= 0 {
				stored = slices.Delete(stored, evictedIndex, evictedIndex+1)
			}
			expectedErr := ErrNoSpace
			if len(stored) < capacity {
				stored, expectedErr = append(stored, blobIndex), nil
			}
			testcheck.RequireError(t, downloadBlob(s, blobs[blobIndex]), expectedErr)
			for other, blob := range blobs {
				if isComplete := s.IsComplete(blob.SHA256); isComplete != slices.Contains(stored, other) {
					r.Fatalf("expected blobs %v, actual IsComplete of blob %d is %t", stored, other, isComplete)
				}
			}
		}
	})
}

func TestEvictionTakesPartialFilesFirstAndNeverAnAcquiredBlob(t *testing.T) {
	blobs := generateBlobs(5, 2*index.MinPieceSize)
	removedBlobs := make(chan index.Blob, len(blobs))
	s := openStore(t, t.TempDir(), Options{
		MaxSize: 2 * blobs[0].Size, IsProtected: protectNothing,
		OnRemove: func(blob index.Blob) { removedBlobs <- blob },
	})
	testcheck.RequireNoError(t, downloadBlob(s, blobs[0]))
	partial := acquireFile(t, s, blobs[1])
	testcheck.RequireNoError(t, writePieces(partial, blobs[1], 1))
	partial.Release()
	testcheck.RequireError(t, downloadBlob(s, generateBlob(9, 5*index.MinPieceSize)), ErrNoSpace)
	acquireFile(t, s, blobs[2])
	testcheck.RequireNoError(t, downloadBlob(s, blobs[2]))
	requireStored(t, s, blobs[0])

	acquireFile(t, s, blobs[3])
	requireEqual(t, "evicted blob", <-removedBlobs, blobs[0].Blob)
	testcheck.RequireError(t, downloadBlob(s, blobs[4]), ErrNoSpace)
	testcheck.RequireError(t, importBlob(s, blobs[4]), ErrNoSpace)
	testcheck.RequireError(t, s.Remove(blobs[2].SHA256), ErrAcquired)
	result, err := s.Collect(t.Context())
	testcheck.RequireNoError(t, err)
	requireEqual(t, "collected", result, CollectResult{HasAcquiredGarbage: true})
	requireStored(t, s, blobs[2])
}

func TestFreeSpaceReserveRefusesNewBlobsAndKeepsProtectedOnes(t *testing.T) {
	directory, blobs := t.TempDir(), generateBlobs(3, 100)
	s := openStore(t, directory, Options{})
	testcheck.RequireNoError(t, downloadBlob(s, blobs[0]))
	testcheck.RequireNoError(t, downloadBlob(s, blobs[1]))
	testcheck.RequireNoError(t, s.Close())
	s = openStore(t, directory, Options{
		MinFreeSpace: 1 << 60, IsProtected: func(contentHash index.Hash) bool { return contentHash == blobs[0].SHA256 },
	})
	testcheck.RequireError(t, s.Trim(), ErrNoSpace)
	requireEqual(t, "unprotected blob is complete", s.IsComplete(blobs[1].SHA256), false)
	testcheck.RequireError(t, downloadBlob(s, blobs[2]), ErrNoSpace)
	requireStored(t, s, blobs[0])
}

func TestFullStoreStillAcceptsMetadata(t *testing.T) {
	s, blobs := openStore(t, t.TempDir(), Options{MaxSize: 7 * blockSize}), generateBlobs(2, blockSize)
	testcheck.RequireNoError(t, downloadBlob(s, generateBlob(3, 7*blockSize)))
	testcheck.RequireError(t, downloadBlob(s, blobs[0]), ErrNoSpace)
	for blobIndex, expectedErr := range []error{nil, ErrNoSpace} {
		_, err := s.AcquireMetadata(blobs[blobIndex].Blob)
		testcheck.RequireError(t, err, expectedErr)
	}
	requireEqual(t, "used bytes", s.UsedBytes(), s.options.MaxSize)
	testcheck.RequireNoError(t, s.Trim())
}

func TestImportKeepsSparseContentSparse(t *testing.T) {
	content := make([]byte, 8<<20+3)
	content[0], content[5<<20+1] = 1, 1
	imported, _, err := index.HashBlob(bytes.NewReader(content), int64(len(content)))
	testcheck.RequireNoError(t, err)
	s, blob := openStore(t, t.TempDir(), Options{}), testBlob{Blob: replaceKey(imported, 1), Content: content}
	testcheck.RequireNoError(t, importBlob(s, blob))
	requireStored(t, s, blob)
	var status unix.Stat_t
	testcheck.RequireNoError(t, unix.Stat(s.disk.formatBlobPath(blob.SHA256), &status))
	requireEqual(t, "file is sparse", status.Blocks*statBlockSize < blob.Size/2, true)
}

func TestMetadataStaysFlatUnderChurn(t *testing.T) {
	s := openStore(t, t.TempDir(), Options{IsProtected: protectNothing})
	var databaseSizes []int64
	for round := range index.BlobKey(40) {
		batch := s.NewBatch()
		var keyedBlobs []index.Blob
		for offset := range index.BlobKey(30) {
			blob := generateBlob(round<<32+offset+1, index.MinPieceSize+1)
			_, err := batch.Import(bytes.NewReader(blob.Content), blob.Size)
			testcheck.RequireNoError(t, err)
			keyedBlobs = append(keyedBlobs, blob.Blob)
		}
		testcheck.RequireNoError(t, batch.Commit(keyedBlobs...))
		batch.Release()
		_, err := s.Collect(t.Context())
		testcheck.RequireNoError(t, err)
		info, err := os.Stat(s.database.path)
		testcheck.RequireNoError(t, err)
		databaseSizes = append(databaseSizes, info.Size())
	}
	requireEmpty(t, s)
	requireEqual(t, "database size", databaseSizes[39], databaseSizes[4])
	requireEqual(t, "entries in memory", len(s.entries)+len(s.entriesByKey)+len(s.hashLocks)+len(s.idlePartials), 0)
}
