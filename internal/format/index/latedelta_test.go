package index

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"testing"
)

func TestLateDeltaVerifiesOnlyUnchangedAndUsesNoPieceNumber(t *testing.T) {
	swarm, key := &Swarm{Name: "example"}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	largest := Blob{Size: MaxBlobSize, SHA256: Hash(bytes.Repeat([]byte{0xff}, 32)), PieceRoot: Hash{2}}
	for _, blob := range []Blob{{}, {Size: 1}, largest} {
		if blob.Size > 0 {
			blob.Key = DeriveLateKey(blob.SHA256)
			if !blob.Key.IsNumbered() || blob.Key < 1<<53 {
				t.Errorf("key %d: expected one above all piece numbers and below the unnumbered objects", blob.Key)
			}
		}
		expected := LateDelta{ID: DeriveDeltaID("path"), Segments: DeltaSegments{blob, blob, blob}}
		document := swarm.SignLateDelta(key, expected)
		actual, err := swarm.VerifyLateDelta(DerivePublicKey(key), document)
		decoded, decodeErr := DecodeLateDelta(document)
		if err != nil || decodeErr != nil || actual != expected || decoded != expected {
			t.Errorf("expected %+v, actual %+v and %+v with errors %v, %v", expected, actual, decoded, err, decodeErr)
		}
		for offset := range document {
			corrupt := bytes.Clone(document)
			corrupt[offset] ^= 1
			if _, err := swarm.VerifyLateDelta(DerivePublicKey(key), corrupt); !errors.Is(err, ErrBadSignature) {
				t.Errorf("corruption at offset %d: expected error %v, actual %v", offset, ErrBadSignature, err)
			}
		}
	}
}
