package index

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	lateDeltaKind = "late-delta"
	// MaxLateDeltaSize is the size limit of a signed [LateDelta].
	MaxLateDeltaSize = 320
	// MaxDeltaSegmentCount limits the files of one package delta.
	MaxDeltaSegmentCount = 3
	// lateKeyBit is the highest set bit of the key of a late delta. Piece numbers stay far below it.
	lateKeyBit = 1 << 62
)

// DeltaID identifies a pending package delta in messages.
type DeltaID uint64

// DeriveDeltaID returns the ID of the pending delta at archivePath.
func DeriveDeltaID(archivePath string) DeltaID {
	pathHash := sha256.Sum256([]byte(archivePath))
	return DeltaID(binary.BigEndian.Uint64(pathHash[:]))
}

// DeriveLateKey returns the key of the late delta whose content has contentHash. It uses no piece number, so it
// needs no reservation. Unlike an unnumbered object, the blob has the priority of a file.
func DeriveLateKey(contentHash Hash) BlobKey {
	return BlobKey(binary.BigEndian.Uint64(contentHash[:])>>2 | lateKeyBit)
}

// DeltaSegments holds the files of one package delta. An absent one is zero, and the first is absent only if all are.
type DeltaSegments [MaxDeltaSegmentCount]Blob

// ListBlobs returns the segments that are present.
func (s DeltaSegments) ListBlobs() []Blob {
	return slices.DeleteFunc(s[:], func(blob Blob) bool { return blob.Size == 0 })
}

// SumSizes returns the size of the whole delta.
func (s DeltaSegments) SumSizes() (size int64) {
	for _, blob := range s {
		size += blob.Size
	}
	return size
}

// LateDelta is the result of a package delta that an index lists as pending. One with segments holds
// in every generation, and an empty one until the next.
type LateDelta struct {
	ID DeltaID
	// Segments have the keys of [DeriveLateKey]. It is zero if the origin has no such delta.
	Segments DeltaSegments
}

// SignLateDelta returns the input of [Swarm.VerifyLateDelta].
func (s *Swarm) SignLateDelta(signingKey ed25519.PrivateKey, result LateDelta) []byte {
	payload := encoder{data: binary.BigEndian.AppendUint64(nil, uint64(result.ID))}
	for _, segment := range result.Segments {
		payload.writeBool(segment.Size > 0)
		if segment.Size > 0 {
			writeContent(&payload, &payload, segment)
		}
	}
	return s.signDocument(lateDeltaKind, signingKey, payload.data)
}

// VerifyLateDelta decodes document and checks the signature of signingKey.
func (s *Swarm) VerifyLateDelta(signingKey PublicKey, document []byte) (LateDelta, error) {
	return openDocument(s, lateDeltaKind, signingKey, document, decodeLateDelta)
}

// DecodeLateDelta is like [Swarm.VerifyLateDelta], but does not check the signature.
func DecodeLateDelta(document []byte) (LateDelta, error) {
	if len(document) <= ed25519.SignatureSize || len(document) > MaxLateDeltaSize {
		return LateDelta{}, fmt.Errorf("%w: size of a late delta: expected %d to %d, actual %d",
			ErrMalformed, ed25519.SignatureSize+1, MaxLateDeltaSize, len(document))
	}
	return decodeLateDelta(document[:len(document)-ed25519.SignatureSize])
}

func decodeLateDelta(payload []byte) (LateDelta, error) {
	input := decoder{data: payload}
	var id [8]byte
	input.readFixed("delta ID", id[:])
	result := LateDelta{ID: DeltaID(binary.BigEndian.Uint64(id[:]))}
	for segmentIndex := range result.Segments {
		if segment := &result.Segments[segmentIndex]; input.readBool("segment flag") {
			*segment = readContent(&input, &input)
			segment.Key = DeriveLateKey(segment.SHA256)
		}
	}
	return result, input.checkEnd()
}
