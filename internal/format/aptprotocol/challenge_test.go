package aptprotocol

import (
	"crypto/ed25519"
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
	// A relay chooses the challenge that it sends to the peer.
	chosen := signChallenge(key, string(formatConnectionMessage("a", dialed)), other).Get(SignatureHeader)
	released := http.Header{SignatureHeader: signChallenge(key, "a", dialed)[SignatureHeader]}
	for name, test := range map[string]struct {
		header http.Header
		// isAccepted is for a recorded key with and without SignsConnection.
		isAccepted [2]bool
	}{
		"peer":             {signChallenge(key, "a", dialed), [2]bool{true, true}},
		"relay":            {signChallenge(key, "a", other), [2]bool{false, true}},
		"release 0.3.0":    {released, [2]bool{false, true}},
		"replay":           {signChallenge(key, "b", dialed), [2]bool{}},
		"other key":        {signChallenge(otherKey, "a", dialed), [2]bool{}},
		"chosen challenge": {http.Header{ConnectionSignatureHeader: {chosen}}, [2]bool{}},
		"no signature":     {http.Header{}, [2]bool{}},
	} {
		for identityIndex, recorded := range []GatewayIdentity{{publicKey, true}, {publicKey, false}} {
			proved, err := recorded.verifyChallenge(test.header, "a", dialed)
			if expected := test.isAccepted[identityIndex]; errors.Is(err, ErrNotThePeer) == expected {
				t.Errorf("%s, %+v: expected acceptance %t, actual error %v", name, recorded, expected, err)
			} else if expected && (!publicKey.Equal(proved.GatewayKey) || proved.SignsConnection != (name == "peer")) {
				t.Errorf("%s, %+v: unexpected proved identity %+v", name, recorded, proved)
			}
		}
	}
}
