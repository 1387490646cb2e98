package aptmethod

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// Any local process can listen on the port of a stopped peer, so the first request of each
// connection has a random ChallengeHeader, which the peer signs in SignatureHeader.
const (
	ChallengeHeader = "Pkgswarm-Challenge"
	SignatureHeader = "Pkgswarm-Signature"
)

var errNotThePeer = errors.New("the process on the gateway's port is not the peer")

// SignChallenge returns the value of [SignatureHeader]. key must have no other use.
func SignChallenge(key ed25519.PrivateKey, challenge string) string {
	return hex.EncodeToString(ed25519.Sign(key, []byte(challenge)))
}

// verifyChallenge accepts any signature if key is empty, as for a peer of an earlier release.
func verifyChallenge(key ed25519.PublicKey, challenge, encodedSignature string) error {
	signature, _ := hex.DecodeString(encodedSignature)
	if len(key) == 0 || len(key) == ed25519.PublicKeySize && ed25519.Verify(key, []byte(challenge), signature) {
		return nil
	}
	return errNotThePeer
}

func formatMarkerAddress() string { return fmt.Sprint("@pkgswarm-unusable-", os.Getppid()) }

// createUnusableMarker tells apt's other methods, one for each host, not to wait for the peer again.
func createUnusableMarker() (io.Closer, error) { return net.Listen("unix", formatMarkerAddress()) }

// hasUnusableMarker reports whether a method of the same apt has created the marker.
func hasUnusableMarker() bool {
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(socket)
	return unix.Connect(socket, &unix.SockaddrUnix{Name: formatMarkerAddress()}) == nil && isSiblingSocket(socket)
}
