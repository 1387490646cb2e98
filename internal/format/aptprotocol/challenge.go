package aptprotocol

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
)

// Any local process can listen on the port of a stopped peer, or on another address of the gateway's host name. So
// the first request of each connection has a random ChallengeHeader, and the response has the signatures.
const (
	ChallengeHeader = "Pkgswarm-Challenge"
	// KeyHeader has the key that verifies the signatures. A client records it at its first contact.
	KeyHeader = "Pkgswarm-Key"
	// ConnectionSignatureHeader covers the challenge and the address at which the peer has accepted the connection.
	// It omits the client's address, which source NAT changes.
	ConnectionSignatureHeader = "Pkgswarm-Connection-Signature"
	// ForwardedSignatureHeader covers only the challenge, so another process can relay it.
	ForwardedSignatureHeader = "Pkgswarm-Forwarded-Signature"
	// ContentSignatureHeader covers the challenge and the body at [OverridesPath], so no relay can change that.
	ContentSignatureHeader = "Pkgswarm-Content-Signature"
	// SignatureHeader is the only signature of release 0.3.0, and covers only the challenge. A later peer omits it for
	// a challenge with challengePrefix, so no relay can make that peer pass for an earlier one.
	SignatureHeader = "Pkgswarm-Signature"
	challengePrefix = "2."

	// ChallengePath has no content, so the gateway answers it without delay, with any status.
	ChallengePath = "/-/challenge"
	// MaxHeaderSize limits the header of a response of the gateway, in bytes.
	MaxHeaderSize = 1 << 20
)

// ErrNotThePeer reports a wrong signature of a challenge.
var ErrNotThePeer = errors.New("the process on the gateway's port is not the peer")

// The options select Ed25519ctx, so that no challenge makes one kind of signature valid as another.
var (
	connectionSignatureOptions = &ed25519.Options{Context: "pkgswarm gateway connection"}
	forwardedSignatureOptions  = &ed25519.Options{Context: "pkgswarm forwarded gateway"}
	contentSignatureOptions    = &ed25519.Options{Context: "pkgswarm gateway content"}
)

// GatewayIdentity is what a gateway must prove. The zero value, before the first contact, accepts any.
type GatewayIdentity struct {
	GatewayKey ed25519.PublicKey `json:"gateway_key,omitempty"`
	// IsForwarded accepts [ForwardedSignatureHeader], for a gateway behind a port forwarder.
	IsForwarded bool `json:"gateway_is_forwarded,omitempty"`
}

// NewChallenge returns a random value of [ChallengeHeader].
func NewChallenge() string { return challengePrefix + rand.Text() }

// SignChallenge answers challenge, which has arrived at gatewayAddress, in header. key must have no other use.
func SignChallenge(header http.Header, key ed25519.PrivateKey, challenge string, gatewayAddress net.Addr) {
	setSignature := func(name string, message []byte, options *ed25519.Options) {
		signature, _ := key.Sign(nil, message, options) // It fails only for invalid options.
		header.Set(name, hex.EncodeToString(signature))
	}
	if !strings.HasPrefix(challenge, challengePrefix) {
		setSignature(SignatureHeader, []byte(challenge), &ed25519.Options{})
		return
	}
	header.Set(KeyHeader, hex.EncodeToString(key.Public().(ed25519.PublicKey)))
	connectionMessage := formatConnectionMessage(challenge, gatewayAddress)
	setSignature(ConnectionSignatureHeader, connectionMessage, connectionSignatureOptions)
	setSignature(ForwardedSignatureHeader, []byte(challenge), forwardedSignatureOptions)
}

// SignContent signs content, the body of the response to challenge, in header.
func SignContent(header http.Header, key ed25519.PrivateKey, challenge string, content []byte) {
	signature, _ := key.Sign(nil, formatContentMessage(challenge, content), contentSignatureOptions)
	header.Set(ContentSignatureHeader, hex.EncodeToString(signature))
}

func formatContentMessage(challenge string, content []byte) []byte {
	return fmt.Appendf(nil, "%x %s", sha256.Sum256(content), challenge)
}

// verifyContent returns [ErrNotThePeer] unless the key of i has signed content, or header proves a peer of release
// 0.3.0, which signs none. Without a key it accepts any content.
func (i GatewayIdentity) verifyContent(header http.Header, challenge string, content []byte) (isSigned bool, _ error) {
	message := formatContentMessage(challenge, content)
	isSigned = hasSignature(header, i.GatewayKey, ContentSignatureHeader, message, contentSignatureOptions)
	if isSigned || len(i.GatewayKey) == 0 ||
		hasSignature(header, i.GatewayKey, SignatureHeader, []byte(challenge), &ed25519.Options{}) {
		return isSigned, nil
	}
	return false, ErrNotThePeer
}

func hasSignature(
	header http.Header, key ed25519.PublicKey, name string, message []byte, options *ed25519.Options,
) bool {
	signature, _ := hex.DecodeString(header.Get(name))
	return len(key) == ed25519.PublicKeySize && ed25519.VerifyWithOptions(key, message, signature, options) == nil
}

func formatConnectionMessage(challenge string, gatewayAddress net.Addr) []byte {
	address := gatewayAddress.(*net.TCPAddr).AddrPort()
	return fmt.Appendf(nil, "%s %d %s", address.Addr().Unmap().WithZone(""), address.Port(), challenge)
}

// verifyChallenge returns the identity that header proves, or [ErrNotThePeer] if that is less than i requires.
// gatewayAddress is the remote address of the connection.
func (i GatewayIdentity) verifyChallenge(
	header http.Header, challenge string, gatewayAddress net.Addr,
) (GatewayIdentity, error) {
	key := i.GatewayKey
	if len(key) == 0 {
		key, _ = hex.DecodeString(header.Get(KeyHeader))
	}
	connectionMessage := formatConnectionMessage(challenge, gatewayAddress)
	switch {
	case hasSignature(header, key, ConnectionSignatureHeader, connectionMessage, connectionSignatureOptions):
		return GatewayIdentity{key, false}, nil
	case (i.IsForwarded || len(i.GatewayKey) == 0) &&
		hasSignature(header, key, ForwardedSignatureHeader, []byte(challenge), forwardedSignatureOptions):
		return GatewayIdentity{key, true}, nil
	case hasSignature(header, key, SignatureHeader, []byte(challenge), &ed25519.Options{}):
		return GatewayIdentity{key, i.IsForwarded}, nil
	case len(i.GatewayKey) == 0:
		return GatewayIdentity{}, nil
	default:
		return GatewayIdentity{}, ErrNotThePeer
	}
}
