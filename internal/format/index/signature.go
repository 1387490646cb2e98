package index

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
)

// ErrBadSignature reports a document that is corrupt, or signed by another key or for another swarm.
var ErrBadSignature = errors.New("invalid signature")

// Document kinds. The signature covers the kind, so one kind never verifies as another.
const (
	certificateKind = "certificate"
	rosterKind      = "roster"
	headKind        = "head"
)

// KeyCertificate names the key that signs rosters and heads. The root key signs it.
type KeyCertificate struct {
	// Serial is at least 1. A certificate revokes all those with a lower serial.
	Serial     uint64
	SigningKey PublicKey
	// Epoch is the highest epoch in which SigningKey may sign heads.
	Epoch Epoch
}

// SignedCertificate is an immutable certificate with a valid signature.
type SignedCertificate struct {
	KeyCertificate
	document []byte
}

// SignedRoster is an immutable roster with a valid signature.
type SignedRoster struct {
	Roster
	document []byte
}

// SignedHead is an immutable head with a valid signature.
type SignedHead struct {
	Head
	document []byte
}

// SignCertificate signs certificate with rootKey, which must be the swarm's root key.
func (s *Swarm) SignCertificate(rootKey ed25519.PrivateKey, certificate KeyCertificate) (*SignedCertificate, error) {
	if publicKey := DerivePublicKey(rootKey); publicKey != s.RootKey {
		return nil, fmt.Errorf("key %s is not the root key %s of swarm %q", publicKey, s.RootKey, s.Name)
	}
	var payload encoder
	payload.writeUint(certificate.Serial)
	payload.writeFixed(certificate.SigningKey[:])
	payload.writeUint(uint64(certificate.Epoch))
	return s.VerifyCertificate(s.signDocument(certificateKind, rootKey, payload.data))
}

// Encode returns the input of [Swarm.VerifyCertificate].
func (c *SignedCertificate) Encode() []byte { return bytes.Clone(c.document) }

// VerifyCertificate decodes a certificate and checks the root key's signature.
func (s *Swarm) VerifyCertificate(document []byte) (*SignedCertificate, error) {
	certificate, err := openDocument(s, certificateKind, s.RootKey, document, decodeCertificate)
	if err != nil {
		return nil, err
	}
	return &SignedCertificate{certificate, bytes.Clone(document)}, nil
}

func decodeCertificate(payload []byte) (KeyCertificate, error) {
	input := decoder{data: payload}
	certificate := KeyCertificate{Serial: input.readCounter("certificate serial")}
	if certificate.Serial == 0 {
		input.setError("certificate serial is 0")
	}
	input.readFixed("signing key", certificate.SigningKey[:])
	certificate.Epoch = Epoch(input.readUint("epoch", maxEpoch))
	return certificate, input.checkEnd()
}

// formatNoteText returns the message that a signature covers. It is the text of
// a signed note (golang.org/x/mod/sumdb/note). Only payload and the signature
// are transmitted, because the receiver knows the rest.
func (s *Swarm) formatNoteText(kind string, payload []byte) []byte {
	return fmt.Appendf(nil, "pkgswarm %s v%d\n%s\n%s\n",
		kind, FormatVersion, s.ID(), base64.StdEncoding.EncodeToString(payload))
}

// signDocument returns payload followed by its signature.
func (s *Swarm) signDocument(kind string, key ed25519.PrivateKey, payload []byte) []byte {
	return append(payload, ed25519.Sign(key, s.formatNoteText(kind, payload))...)
}

// openDocument verifies the signature of document and then decodes its payload.
func openDocument[T any](
	swarm *Swarm, kind string, key PublicKey, document []byte, decode func([]byte) (T, error),
) (T, error) {
	var zero T
	payloadSize := len(document) - ed25519.SignatureSize
	if payloadSize < 0 ||
		!ed25519.Verify(key[:], swarm.formatNoteText(kind, document[:payloadSize]), document[payloadSize:]) {
		return zero, fmt.Errorf("%w: %s is not signed by key %s for swarm %q", ErrBadSignature, kind, key, swarm.Name)
	}
	value, err := decode(document[:payloadSize])
	if err != nil {
		return zero, fmt.Errorf("%s: %w", kind, err)
	}
	return value, nil
}
