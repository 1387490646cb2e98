package store

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/bbolt"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

var fileDamages = map[string]func(path string) error{
	"bit rot":   func(path string) error { return flipBit(path, 20) },
	"truncated": func(path string) error { return os.Truncate(path, 10) },
	"emptied":   func(path string) error { return os.Truncate(path, 0) },
	"deleted":   os.Remove,
}

func TestDamagedBlobIsNeverReadOrKept(t *testing.T) {
	for name, damageFile := range fileDamages {
		for _, size := range []int{100, 100_000, 2 * maxRehashSize} {
			t.Run(name, func(t *testing.T) {
				removedCount, blob := 0, generateBlob(1, size)
				s := openStore(t, t.TempDir(), Options{OnRemove: func(index.Blob) { removedCount++ }})
				testcheck.RequireNoError(t, downloadBlob(s, blob))
				file := acquireFile(t, s, blob)
				testcheck.RequireNoError(t, damageFile(file.Path()))
				_, err := io.ReadAll(file.NewReader())
				testcheck.RequireError(t, err, ErrCorrupt)
				requireEqual(t, "blob is reported", file.HasPiece(0) || s.IsComplete(blob.SHA256), false)
				requireEqual(t, "kept files", len(listFiles(t, s.disk.blobDirectory)), 0)
				testcheck.RequireNoError(t, downloadBlob(s, blob))
				file.Release()
				requireStored(t, s, blob)

				testcheck.RequireNoError(t, damageFile(file.Path()))
				result, err := s.Verify(t.Context(), nil)
				testcheck.RequireNoError(t, err)
				requireEqual(t, "Verify lists the blob", slices.Equal(result.Corrupt, []index.Blob{blob.Blob}), true)
				requireEqual(t, "OnRemove calls", removedCount, 2)
				requireEmpty(t, s)
			})
		}
	}
}

func TestDamagedPartialFileIsNeverCommitted(t *testing.T) {
	for name, damageFile := range fileDamages {
		t.Run(name, func(t *testing.T) {
			s, blob := openStore(t, t.TempDir(), Options{}), generateBlob(1, 100_000)
			testcheck.RequireNoError(t, writePieces(acquireFile(t, s, blob), blob, 3))
			testcheck.RequireNoError(t, damageFile(s.disk.formatPartialPath(blob.SHA256)))
			err := downloadBlob(s, blob)
			testcheck.RequireError(t, err, ErrCorrupt)
			requireEqual(t, "error blames the sender", errors.Is(err, index.ErrHashMismatch), false)
			testcheck.RequireNoError(t, downloadBlob(s, blob))
			requireStored(t, s, blob)
		})
	}
}

func TestDamagedPieceHashListIsRecomputed(t *testing.T) {
	s, blob := openStore(t, t.TempDir(), Options{}), generateBlob(1, 2*maxRehashSize)
	testcheck.RequireNoError(t, downloadBlob(s, blob))
	path := s.disk.formatBlobPath(blob.SHA256) + pieceHashesSuffix
	for name, damageFile := range fileDamages {
		testcheck.RequireNoError(t, damageFile(path))
		requireStored(t, s, blob)
		pieceHashes, _ := os.ReadFile(path)
		requireEqual(t, name+" list is repaired", bytes.Equal(pieceHashes, blob.PieceHashes), true)
	}
}

// requireRecovery checks that blobs are complete without a download.
func requireRecovery(t *testing.T, s *Store, blobs []testBlob) {
	t.Helper()
	for _, blob := range blobs {
		if actual, isFound := s.LookupComplete(blob.Key); isFound {
			requireEqual(t, "blob of a key", actual, blob.Blob)
		}
		file := acquireFile(t, s, blob)
		requireStored(t, s, blob)
		file.Release()
	}
}

func TestLostDatabaseIsRebuiltFromFiles(t *testing.T) {
	blobs := generateBlobs(20, 20_000)
	for _, remainingSize := range []int64{-1, 0, 10, 2 * blockSize, 4 * blockSize} {
		for _, isOpen := range []bool{false, true} {
			directory := t.TempDir()
			s := openStore(t, directory, Options{})
			for _, blob := range blobs {
				testcheck.RequireNoError(t, downloadBlob(s, blob))
			}
			s.waitGroup.Wait()
			expectedBytes := s.UsedBytes()
			if remainingSize < 0 {
				testcheck.RequireNoError(t, os.Remove(s.database.path))
			} else {
				testcheck.RequireNoError(t, os.Truncate(s.database.path, remainingSize))
			}
			if !isOpen {
				testcheck.RequireNoError(t, s.Close())
				s = openStore(t, directory, Options{})
			}
			requireRecovery(t, s, blobs[:5])
			testcheck.WaitUntil(t, "every file has a record", func() bool {
				return len(slices.Collect(s.Blobs())) == len(blobs) && s.UsedBytes() == expectedBytes
			})
			requireRecovery(t, s, blobs)
		}
	}
}

func TestBitRotInDatabaseLosesNoBlob(t *testing.T) {
	directory, blobs := t.TempDir(), generateBlobs(50, 10)
	s := openStore(t, directory, Options{})
	for _, blob := range blobs {
		testcheck.RequireNoError(t, downloadBlob(s, blob))
	}
	testcheck.RequireNoError(t, s.Close())
	intact, err := os.ReadFile(s.database.path)
	testcheck.RequireNoError(t, err)
	random, pageCount := rand.New(rand.NewPCG(1, 2)), int(s.database.file.Size()/blockSize)
	var offsets []int
	for pageID := range pageCount {
		// High bytes of the overflow count and of the first key and value sizes, then random bytes.
		for _, offset := range []int{14, 26, 30, random.IntN(16), random.IntN(256), random.IntN(blockSize)} {
			offsets = append(offsets, pageID*blockSize+offset)
		}
	}
	for _, offset := range offsets {
		damaged := bytes.Clone(intact)
		damaged[offset] ^= 1 << random.IntN(8)
		testcheck.RequireNoError(t,
			errors.Join(os.Remove(s.database.path), os.WriteFile(s.database.path, damaged, 0o600)))
		s = openStore(t, directory, Options{})
		requireRecovery(t, s, blobs)
		s.waitGroup.Wait() // A rebuild keeps its blobs acquired.
		testcheck.RequireNoError(t, errors.Join(s.Remove(blobs[0].SHA256), downloadBlob(s, blobs[0]), s.Close()))
	}
}

func TestStoreWorksAfterItsDirectoryIsDeleted(t *testing.T) {
	directory, blob := filepath.Join(t.TempDir(), "store"), generateBlob(1, 100_000)
	s := openStore(t, directory, Options{MaxSize: computeDiskUsage(blob.Size)})
	testcheck.RequireNoError(t, downloadBlob(s, blob))
	s.waitGroup.Wait()
	testcheck.RequireNoError(t, os.RemoveAll(directory))
	requireEqual(t, "deleted blob is complete", s.IsComplete(blob.SHA256), false)
	testcheck.RequireNoError(t, downloadBlob(s, blob))
	requireStored(t, s, blob)
}

func TestOpenRefusesAnotherFormatVersion(t *testing.T) {
	directory := t.TempDir()
	s := openStore(t, directory, Options{})
	testcheck.RequireNoError(t, s.database.runWriteTransaction(func(tx *bbolt.Tx) error {
		return writeCounter(tx, versionCounter, formatVersion+1)
	}))
	testcheck.RequireNoError(t, s.Close())
	_, err := Open(directory, Options{})
	testcheck.RequireError(t, err, errUnsupportedVersion)
}
