package aptprotocol

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"net"
	"net/http"
	"testing"
)

func TestGatewayMustProveItsRecordedIdentity(t *testing.T) {
	publicKey, key, _ := ed25519.GenerateKey(nil)
	_, otherKey, _ := ed25519.GenerateKey(nil)
	dialed, other := &net.TCPAddr{IP: net.IPv6loopback, Port: 1}, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1}
	signChallenge := func(key ed25519.PrivateKey, challenge string, address net.Addr) http.Header {
		header := http.Header{}
		SignChallenge(header, key, challenge, address)
		return header
	}
	challenge := NewChallenge()
	// A relay chooses the challenge that it sends to the peer.
	chosen := signChallenge(key, string(formatConnectionMessage(challenge, dialed)), other).Get(SignatureHeader)
	released := http.Header{SignatureHeader: {hex.EncodeToString(ed25519.Sign(key, []byte(challenge)))}}
	relayed := signChallenge(key, challenge, other)
	renamed := http.Header{SignatureHeader: relayed[ForwardedSignatureHeader]}
	for name, test := range map[string]struct {
		header http.Header
		// isAccepted is for a recorded key without and with IsForwarded.
		isAccepted [2]bool
	}{
		"peer":              {signChallenge(key, challenge, dialed), [2]bool{true, true}},
		"relay":             {relayed, [2]bool{false, true}},
		"release 0.3.0":     {released, [2]bool{true, true}},
		"renamed signature": {renamed, [2]bool{}},
		"omitted prefix":    {signChallenge(key, challenge[len(challengePrefix):], other), [2]bool{}},
		"replay":            {signChallenge(key, NewChallenge(), dialed), [2]bool{}},
		"other key":         {signChallenge(otherKey, challenge, dialed), [2]bool{}},
		"chosen challenge":  {http.Header{ConnectionSignatureHeader: {chosen}}, [2]bool{}},
		"no signature":      {http.Header{}, [2]bool{}},
	} {
		for identityIndex, recorded := range []GatewayIdentity{{publicKey, false}, {publicKey, true}} {
			proved, err := recorded.verifyChallenge(test.header, challenge, dialed)
			isForwarded := recorded.IsForwarded && name != "peer"
			if expected := test.isAccepted[identityIndex]; errors.Is(err, ErrNotThePeer) == expected {
				t.Errorf("%s, %+v: expected acceptance %t, actual error %v", name, recorded, expected, err)
			} else if expected && (!publicKey.Equal(proved.GatewayKey) || proved.IsForwarded != isForwarded) {
				t.Errorf("%s, %+v: unexpected proved identity %+v", name, recorded, proved)
			}
		}
	}
}
