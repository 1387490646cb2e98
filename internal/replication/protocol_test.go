package replication

import (
	"bytes"
	"testing"

	"pkgswarm/internal/format/index"
)

func FuzzReadBlobs(f *testing.F) {
	encoded := encodeBlobs([]index.Blob{{Key: 1, Size: 2, SHA256: index.Hash{3}, PieceRoot: index.Hash{4}}, {}})
	f.Add(encoded)
	f.Add(encoded[:encodedBlobSize+1])
	f.Add(bytes.Repeat([]byte{0xff}, encodedBlobSize))
	f.Fuzz(func(t *testing.T, input []byte) {
		blobs, err := readBlobs(bytes.NewReader(input))
		if actual := encodeBlobs(blobs); err == nil && !bytes.Equal(actual, input) {
			t.Errorf("expected the encoding %x, actual %x", input, actual)
		}
		for _, blob := range blobs {
			if blob.Size < 0 || blob.Size > index.MaxBlobSize {
				t.Errorf("expected a size within the limit, actual %d", blob.Size)
			}
		}
	})
}
