package store

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

func TestPieceChecksumsDoNotDependOnTheLengthsOfWrites(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, size := range []int{0, 1, index.MinPieceSize, index.MinPieceSize + 1, 5*index.MinPieceSize - 1} {
		content := generateBlob(1, size+7).Content
		var expected []uint64
		for piece := range slices.Chunk(content[:size], index.MinPieceSize) {
			expected = append(expected, computeChecksum(piece))
		}
		for _, maxLength := range []int{1, 200, 3 * index.MinPieceSize} {
			checksummer := newPieceChecksummer(int64(size))
			for rest := content; len(rest) > 0; {
				length, err := checksummer.Write(rest[:min(len(rest), 1+random.IntN(maxLength))])
				testcheck.RequireNoError(t, err)
				rest = rest[length:]
			}
			if actual := checksummer.checksums; !slices.Equal(actual, expected) {
				t.Errorf("size %d, writes of up to %d bytes: expected %x, actual %x", size, maxLength, expected, actual)
			}
		}
	}
}

func TestImportThatExpectsReadsIsVerifiedByChecksums(t *testing.T) {
	for _, size := range []int{1, 100_000, maxRehashSize + 100_000} {
		for _, corruptOffset := range []int{0, size / 2, size - 1} {
			s, blob := openStore(t, t.TempDir(), Options{}), generateBlob(1, size)
			batch := s.NewBatch()
			batch.ExpectsReads = true
			_, err := batch.Import(bytes.NewReader(blob.Content), blob.Size)
			testcheck.RequireNoError(t, err)
			testcheck.RequireNoError(t, batch.Commit())
			file, actual := acquireFile(t, s, blob), make([]byte, size)
			if list := file.entry.readCachedPieceHashes(); !bytes.Equal(list, blob.PieceHashes) {
				t.Errorf("size %d: expected the piece hash list %x, actual %x", size, blob.PieceHashes, list)
			}
			clear(file.PieceHashes()) // A comparison with a SHA-256 hash of the list would now fail.
			if _, err = io.ReadFull(file.NewReader(), actual); err != nil || !bytes.Equal(actual, blob.Content) {
				t.Errorf("size %d: expected the content, actual other bytes, error %v", size, err)
			}
			copy(file.PieceHashes(), blob.PieceHashes)
			testcheck.RequireNoError(t, flipBit(file.Path(), corruptOffset))
			_, err = io.ReadFull(file.NewReader(), actual)
			testcheck.RequireError(t, err, ErrCorrupt)
			if s.IsComplete(blob.SHA256) {
				t.Errorf("size %d, corruption at offset %d: expected a deletion, actual none", size, corruptOffset)
			}
			batch.Release()
		}
	}
}
