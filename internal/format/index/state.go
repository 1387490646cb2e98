package index

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
)

// MaxStateSize is the size limit of an encoded state. Every valid state fits.
const MaxStateSize = 256 << 10

// SignedState is the unit that trackers push, peers gossip and mirrors hold. The
// key in Certificate signed both Roster and Head. A state is immutable. A nil
// *SignedState is the state of a node that has received none.
type SignedState struct {
	Certificate *SignedCertificate
	Roster      *SignedRoster
	// Head is nil until the certified key has signed one.
	Head *SignedHead
}

// StateVersion summarizes a state. The zero value is the version of a nil state.
type StateVersion struct {
	CertificateSerial uint64
	RosterSequence    uint64
	// Generation is zero for a state without a head.
	Generation uint64
}

// HasNewerPart reports whether a node at version other would change its state on
// receiving a state at version v. It can hold in both directions.
func (v StateVersion) HasNewerPart(other StateVersion) bool {
	if v.CertificateSerial != other.CertificateSerial {
		return v.CertificateSerial > other.CertificateSerial
	}
	return v.RosterSequence > other.RosterSequence || v.Generation > other.Generation
}

// Encode returns the version as three varints.
func (v StateVersion) Encode() []byte {
	var output encoder
	output.writeUint(v.CertificateSerial)
	output.writeUint(v.RosterSequence)
	output.writeUint(v.Generation)
	return output.data
}

// DecodeStateVersion is the inverse of [StateVersion.Encode].
func DecodeStateVersion(encoded []byte) (StateVersion, error) {
	input := decoder{data: encoded}
	version := StateVersion{
		CertificateSerial: input.readCounter("certificate serial"),
		RosterSequence:    input.readCounter("roster sequence"),
		Generation:        input.readCounter("generation"),
	}
	return version, input.checkEnd()
}

// Version returns the version of s, which may be nil.
func (s *SignedState) Version() StateVersion {
	if s == nil {
		return StateVersion{}
	}
	version := StateVersion{CertificateSerial: s.Certificate.Serial, RosterSequence: s.Roster.Sequence}
	if s.Head != nil {
		version.Generation = s.Head.Generation
	}
	return version
}

// Encode returns the complete state, the input of [Swarm.VerifyState], or nil if s is nil.
func (s *SignedState) Encode() []byte { return s.EncodeNewer(StateVersion{}) }

// EncodeNewer returns the parts of s that a node at version remote lacks, or nil
// if it lacks none. The receiver passes them to [Swarm.VerifyUpdate].
func (s *SignedState) EncodeNewer(remote StateVersion) []byte {
	local := s.Version()
	if !local.HasNewerPart(remote) {
		return nil
	}
	parts := stateParts{serial: local.CertificateSerial}
	isNewKey := local.CertificateSerial > remote.CertificateSerial
	if isNewKey {
		parts.certificate = s.Certificate.document
	}
	if isNewKey || local.RosterSequence > remote.RosterSequence {
		parts.roster = s.Roster.document
	}
	if s.Head != nil && (isNewKey || local.Generation > remote.Generation) {
		parts.head = s.Head.document
	}
	return parts.encode()
}

// MergeStates returns the newest of each part. Either state may be nil. It
// returns current itself unless other has a newer part.
//
// A higher certificate serial wins as a whole, even if its state has a lower
// generation or no head: nothing that a revoked key signed is kept. A node that
// needs the last head across a key rotation stores that state separately.
func MergeStates(current, other *SignedState) *SignedState {
	currentVersion, otherVersion := current.Version(), other.Version()
	switch {
	case !otherVersion.HasNewerPart(currentVersion):
		return current
	case otherVersion.CertificateSerial > currentVersion.CertificateSerial:
		return other
	case other.Certificate.SigningKey != current.Certificate.SigningKey:
		// The root key issued one serial twice. Parts signed by two keys cannot be combined.
		return current
	}
	merged := *current
	if otherVersion.RosterSequence > currentVersion.RosterSequence {
		merged.Roster = other.Roster
	}
	if otherVersion.Generation > currentVersion.Generation {
		merged.Head = other.Head
	}
	return &merged
}

// SignState signs roster and head, which may be nil, with signingKey, the key that
// certificate names. Signing is deterministic. To change one part of a state, or
// to rotate the key, call it with the other parts unchanged.
func (s *Swarm) SignState(
	signingKey ed25519.PrivateKey, certificate *SignedCertificate, roster Roster, head *Head,
) (*SignedState, error) {
	if publicKey := DerivePublicKey(signingKey); publicKey != certificate.SigningKey {
		return nil, fmt.Errorf("signing key %s differs from key %s in certificate %d",
			publicKey, certificate.SigningKey, certificate.Serial)
	}
	if err := roster.Validate(); err != nil {
		return nil, err
	}
	parts := stateParts{
		serial:      certificate.Serial,
		certificate: certificate.document,
		roster:      s.signDocument(rosterKind, signingKey, roster.encode()),
	}
	if head != nil {
		parts.head = s.signDocument(headKind, signingKey, EncodeHead(*head))
	}
	return s.VerifyState(parts.encode())
}

// VerifyState decodes a complete state and checks every signature.
func (s *Swarm) VerifyState(encoded []byte) (*SignedState, error) {
	return s.VerifyUpdate(nil, encoded)
}

// IsForeignState distinguishes a state of another swarm from a damaged state of s. It reports whether encoded is
// well-formed, and neither its certificate nor its roster is signed for s. known is a state of s, or nil.
func (s *Swarm) IsForeignState(encoded []byte, known *SignedState) bool {
	parts, err := decodeStateParts(encoded)
	if err != nil || len(parts.certificate) < ed25519.SignatureSize {
		return false
	}
	claimed, err := decodeCertificate(parts.certificate[:len(parts.certificate)-ed25519.SignatureSize])
	if _, verifyErr := s.VerifyCertificate(parts.certificate); err != nil || verifyErr == nil {
		return false
	}
	hasSignedRoster := func(key PublicKey) bool {
		_, err := openDocument(s, rosterKind, key, parts.roster, decodeRoster)
		return err == nil
	}
	return !hasSignedRoster(claimed.SigningKey) && (known == nil || !hasSignedRoster(known.Certificate.SigningKey))
}

// VerifyUpdate verifies a complete or partial state and merges it into current,
// which may be nil. It returns current itself if encoded has nothing newer, and
// does so without verification if encoded is under a revoked certificate.
func (s *Swarm) VerifyUpdate(current *SignedState, encoded []byte) (*SignedState, error) {
	update, err := s.completeUpdate(current, encoded)
	if err != nil {
		return nil, err
	}
	return MergeStates(current, update), nil
}

// completeUpdate verifies encoded, and takes the documents that it omits from current.
func (s *Swarm) completeUpdate(current *SignedState, encoded []byte) (*SignedState, error) {
	parts, err := decodeStateParts(encoded)
	if err != nil {
		return nil, fmt.Errorf("signed state: %w", err)
	}
	var update SignedState
	if current != nil && parts.serial < current.Certificate.Serial {
		return current, nil
	}
	if current != nil && parts.serial == current.Certificate.Serial {
		update = *current
	}
	// A document that equals the current one is not verified again: every neighbor sends each head.
	if len(parts.certificate) > 0 &&
		(update.Certificate == nil || !bytes.Equal(parts.certificate, update.Certificate.document)) {
		certificate, err := s.VerifyCertificate(parts.certificate)
		if err != nil {
			return nil, err
		}
		update = SignedState{Certificate: certificate}
	}
	if update.Certificate == nil || update.Certificate.Serial != parts.serial {
		return nil, fmt.Errorf("%w: signed state lacks certificate %d", ErrMalformed, parts.serial)
	}
	signingKey := update.Certificate.SigningKey
	if update.Roster == nil || (len(parts.roster) > 0 && !bytes.Equal(parts.roster, update.Roster.document)) {
		roster, err := openDocument(s, rosterKind, signingKey, parts.roster, decodeRoster)
		if err != nil {
			return nil, err
		}
		update.Roster = &SignedRoster{roster, bytes.Clone(parts.roster)}
	}
	if len(parts.head) > 0 && (update.Head == nil || !bytes.Equal(parts.head, update.Head.document)) {
		head, err := openDocument(s, headKind, signingKey, parts.head, DecodeHead)
		if err == nil {
			err = update.Certificate.Epoch.checkHead(head)
		}
		if err != nil {
			return nil, err
		}
		update.Head = &SignedHead{head, bytes.Clone(parts.head)}
	}
	return &update, nil
}

// stateParts holds the unverified documents of a state. An omitted document is empty.
type stateParts struct {
	serial                    uint64
	certificate, roster, head []byte
}

func (p stateParts) encode() []byte {
	var output encoder
	output.writeUint(FormatVersion)
	output.writeUint(p.serial)
	output.writeBytes(p.certificate)
	output.writeBytes(p.roster)
	output.writeBytes(p.head)
	return output.data
}

func decodeStateParts(encoded []byte) (stateParts, error) {
	input := decoder{data: encoded}
	if len(encoded) > MaxStateSize {
		input.setError("size %d exceeds the limit %d", len(encoded), MaxStateSize)
	}
	input.readVersion()
	parts := stateParts{
		serial:      input.readCounter("certificate serial"),
		certificate: input.readBytes("certificate size", MaxStateSize),
		roster:      input.readBytes("roster size", MaxStateSize),
		head:        input.readBytes("head size", MaxStateSize),
	}
	return parts, input.checkEnd()
}
