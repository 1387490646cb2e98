package index

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
)

const recordKind = "record"

// SignRecord returns content with a proof that the key of certificate has written it. The proof includes the
// certificate, so it stays valid after a rotation within the epoch.
func (s *Swarm) SignRecord(signingKey ed25519.PrivateKey, certificate *SignedCertificate, content []byte) []byte {
	contentHash := sha256.Sum256(content)
	var output encoder
	output.writeBytes(certificate.document)
	output.writeBytes(s.signDocument(recordKind, signingKey, contentHash[:]))
	return append(output.data, content...)
}

// VerifyRecord returns the content of a result of [Swarm.SignRecord] whose certificate has epoch.
func (s *Swarm) VerifyRecord(epoch Epoch, document []byte) (content []byte, _ error) {
	input := decoder{data: document}
	certificate, err := s.VerifyCertificate(input.readBytes("certificate size", MaxStateSize))
	proof := input.readBytes("signature size", MaxStateSize)
	if err := errors.Join(input.err, err); err != nil {
		return nil, err
	}
	if certificate.Epoch != epoch {
		return nil, fmt.Errorf("%w: epoch of a record: expected %d, actual %d",
			ErrBadSignature, epoch, certificate.Epoch)
	}
	return openDocument(s, recordKind, certificate.SigningKey, proof, func(signedHash []byte) ([]byte, error) {
		if contentHash := sha256.Sum256(input.data); string(signedHash) != string(contentHash[:]) {
			return nil, fmt.Errorf("%w: expected hash %x, actual %x", ErrBadSignature, signedHash, contentHash)
		}
		return input.data, nil
	})
}
