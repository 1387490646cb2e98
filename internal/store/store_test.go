package store

import (
	"bytes"
	"slices"
	"testing"

	"pkgswarm/internal/index"
)

var boundarySizes = []int{0, 1, index.MinPieceSize, index.MinPieceSize + 1, maxRehashSize, maxRehashSize + 1, 2*writebackInterval + 5}

func TestEveryWriteMethodSurvivesRestart(t *testing.T) {
	methods := map[string]func(*Store, testBlob) error{
		"WritePiece": downloadBlob,
		"WriteAll": func(s *Store, blob testBlob) error {
			file := acquireFile(t, s, blob)
			defer file.Release()
			requireNoError(t, file.WriteAll(bytes.NewReader(blob.Content)))
			requireEqual(t, "piece hashes match", bytes.Equal(file.PieceHashes(), blob.PieceHashes), true)
			return file.Commit()
		},
		"Import": func(s *Store, blob testBlob) error {
			batch := s.NewBatch()
			defer batch.Release()
			imported, err := batch.Import(bytes.NewReader(blob.Content), blob.Size)
			requireNoError(t, err)
			return batch.Commit(replaceKey(imported, blob.Key))
		},
	}
	for name, writeBlob := range methods {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			s := openStore(t, directory, Options{})
			var blobs []testBlob
			var expectedBytes int64
			for sizeIndex, size := range boundarySizes {
				blob := generateBlob(index.BlobKey(1<<40+sizeIndex), size)
				requireNoError(t, writeBlob(s, blob))
				blobs = append(blobs, blob)
				expectedBytes += computeDiskUsage(blob.Size)
			}
			requireEqual(t, "used bytes", s.UsedBytes(), expectedBytes)
			requireEqual(t, "unwritten bytes", s.unwrittenBytes.Load(), 0)
			requireNoError(t, s.Close())

			s = openStore(t, directory, Options{})
			for _, blob := range blobs {
				requireStored(t, s, blob)
				pieceHashes, _ := s.LookupPieceHashes(blob.PieceRoot)
				requireEqual(t, "piece hashes match", bytes.Equal(pieceHashes, blob.PieceHashes), true)
			}
			requireEqual(t, "blob count", len(slices.Collect(s.Blobs())), len(blobs))
			requireEqual(t, "used bytes after restart", s.UsedBytes(), expectedBytes)
		})
	}
}
