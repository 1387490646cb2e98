package aptprotocol

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
)

// Any local process can listen on the port of a stopped peer, so the first request of each
// connection has a random ChallengeHeader, which the peer signs in SignatureHeader.
const (
	ChallengeHeader = "Pkgswarm-Challenge"
	SignatureHeader = "Pkgswarm-Signature"
)

// ErrNotThePeer reports a wrong signature of a challenge.
var ErrNotThePeer = errors.New("the process on the gateway's port is not the peer")

// SignChallenge returns the value of [SignatureHeader]. key must have no other use.
func SignChallenge(key ed25519.PrivateKey, challenge string) string {
	return hex.EncodeToString(ed25519.Sign(key, []byte(challenge)))
}

// VerifyChallenge accepts any signature if key is empty, as for a peer of an earlier release.
func VerifyChallenge(key ed25519.PublicKey, challenge, encodedSignature string) error {
	signature, _ := hex.DecodeString(encodedSignature)
	if len(key) == 0 || len(key) == ed25519.PublicKeySize && ed25519.Verify(key, []byte(challenge), signature) {
		return nil
	}
	return ErrNotThePeer
}
