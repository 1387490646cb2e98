package store

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"go.uber.org/goleak"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store/storetest"
	"pkgswarm/internal/testing/testcheck"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type testBlob = storetest.Blob

var generateBlob = storetest.GenerateBlob

// writePieces writes the first pieceCount pieces.
func writePieces(file *File, blob testBlob, pieceCount int) error {
	err := file.SetPieceHashes(blob.PieceHashes)
	for pieceIndex := 0; pieceIndex < pieceCount && err == nil; pieceIndex++ {
		err = file.WritePiece(pieceIndex, blob.Piece(pieceIndex))
	}
	return err
}

// downloadBlob stores blob as a peer does.
func downloadBlob(s *Store, blob testBlob) error {
	file, err := s.Acquire(blob.Blob)
	if err != nil {
		return err
	}
	defer file.Release()
	if err := writePieces(file, blob, blob.PieceCount()); err != nil {
		return err
	}
	return file.Commit()
}

func requireEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s: expected %v, actual %v", name, expected, actual)
	}
}

// openStore adds the metadata headroom to options.MaxSize, so that Acquire can use exactly MaxSize.
func openStore(t testing.TB, directory string, options Options) *Store {
	t.Helper()
	options.MaxSize += options.MaxSize / (headroomDivisor - 1)
	options.Logger = slog.New(slog.DiscardHandler)
	s, err := Open(directory, options)
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func acquireFile(t testing.TB, s *Store, blob testBlob) *File {
	t.Helper()
	file, err := s.Acquire(blob.Blob)
	testcheck.RequireNoError(t, err)
	return file
}

// requireStored checks that blob is complete under its key and has the right content.
func requireStored(t testing.TB, s *Store, blob testBlob) {
	t.Helper()
	actualBlob, isComplete := s.LookupComplete(blob.Key)
	file, isAcquired := s.AcquireKey(blob.Key)
	if !isComplete || !isAcquired || actualBlob != blob.Blob || !s.IsComplete(blob.SHA256) {
		t.Fatalf("key %d: expected complete blob %v, actual %v, complete %t, acquired %t",
			blob.Key, blob.Blob, actualBlob, isComplete, isAcquired)
	}
	defer file.Release()
	content, err := io.ReadAll(file.NewReader())
	testcheck.RequireNoError(t, err)
	requireEqual(t, "content matches", bytes.Equal(content, blob.Content), true)
}

// generateBlobs returns blobs with the keys 1 to count.
func generateBlobs(count, size int) (blobs []testBlob) {
	for key := range index.BlobKey(count) {
		blobs = append(blobs, generateBlob(key+1, size))
	}
	return blobs
}

// importBlob stores blob as the origin does.
func importBlob(s *Store, blob testBlob) error {
	batch := s.NewBatch()
	defer batch.Release()
	imported, err := batch.Import(bytes.NewReader(blob.Content), blob.Size)
	if err != nil {
		return err
	}
	return batch.Commit(replaceKey(imported, blob.Key))
}

func listFiles(t testing.TB, directory string) []string {
	paths, err := filepath.Glob(directory + "/*")
	testcheck.RequireNoError(t, err)
	return paths
}

func requireEmpty(t testing.TB, s *Store) {
	t.Helper()
	requireEqual(t, "files", fmt.Sprint(listFiles(t, s.disk.blobDirectory), listFiles(t, s.disk.partialDirectory)),
		"[] []")
	requireEqual(t, "used bytes", s.UsedBytes(), 0)
	requireEqual(t, "unwritten bytes", s.unwrittenBytes.Load(), 0)
}

func flipBit(path string, offset int) error {
	// A rewrite would truncate the file under a concurrent write of the store.
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	var content [1]byte
	if _, err := file.ReadAt(content[:], int64(offset)); err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{content[0] ^ 1}, int64(offset))
	return err
}
