package aptprotocol

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/http"
)

// Any local process can listen on the port of a stopped peer, or on another address of the gateway's host name. So
// the first request of each connection has a random ChallengeHeader, and the response has the other three.
const (
	ChallengeHeader = "Pkgswarm-Challenge"
	// KeyHeader has the key that verifies the signatures. A client records it at its first contact.
	KeyHeader = "Pkgswarm-Key"
	// ConnectionSignatureHeader covers the challenge and the address at which the peer has accepted the connection.
	// It omits the client's address, which source NAT changes.
	ConnectionSignatureHeader = "Pkgswarm-Connection-Signature"
	// SignatureHeader covers only the challenge, so another process can relay it. Release 0.3.0 has only this one.
	SignatureHeader = "Pkgswarm-Signature"

	// ChallengePath has no content, so the gateway answers it without delay, with any status.
	ChallengePath = "/-/challenge"
	// MaxHeaderSize limits the header of a response of the gateway, in bytes.
	MaxHeaderSize = 1 << 20
)

// ErrNotThePeer reports a wrong signature of a challenge.
var ErrNotThePeer = errors.New("the process on the gateway's port is not the peer")

// connectionSignatureOptions selects Ed25519ctx, so that no challenge makes SignatureHeader a connection's signature.
var connectionSignatureOptions = &ed25519.Options{Context: "pkgswarm gateway connection"}

// GatewayIdentity is what a gateway must prove. The zero value, before the first contact, accepts any.
type GatewayIdentity struct {
	GatewayKey ed25519.PublicKey `json:"gateway_key,omitempty"`
	// SignsConnection requires [ConnectionSignatureHeader]. It is false for a peer of release 0.3.0, and for a
	// gateway behind a port forwarder.
	SignsConnection bool `json:"gateway_signs_connection,omitempty"`
}

// SignChallenge answers challenge, which has arrived at gatewayAddress, in header. key must have no other use.
func SignChallenge(header http.Header, key ed25519.PrivateKey, challenge string, gatewayAddress net.Addr) {
	// Sign fails only for invalid options.
	signature, _ := key.Sign(nil, formatConnectionMessage(challenge, gatewayAddress), connectionSignatureOptions)
	header.Set(KeyHeader, hex.EncodeToString(key.Public().(ed25519.PublicKey)))
	header.Set(ConnectionSignatureHeader, hex.EncodeToString(signature))
	header.Set(SignatureHeader, hex.EncodeToString(ed25519.Sign(key, []byte(challenge))))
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
	decodeHeader := func(name string) []byte {
		value, _ := hex.DecodeString(header.Get(name))
		return value
	}
	key := i.GatewayKey
	if len(key) == 0 {
		key = decodeHeader(KeyHeader)
	}
	switch isKeyValid := len(key) == ed25519.PublicKeySize; {
	case isKeyValid && ed25519.VerifyWithOptions(key, formatConnectionMessage(challenge, gatewayAddress),
		decodeHeader(ConnectionSignatureHeader), connectionSignatureOptions) == nil:
		return GatewayIdentity{key, true}, nil
	case isKeyValid && !i.SignsConnection && ed25519.Verify(key, []byte(challenge), decodeHeader(SignatureHeader)):
		return GatewayIdentity{key, false}, nil
	case len(i.GatewayKey) == 0:
		return GatewayIdentity{}, nil
	default:
		return GatewayIdentity{}, ErrNotThePeer
	}
}
