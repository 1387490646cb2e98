// Package transport opens the authenticated connections between nodes: mutual
// TLS 1.3 over TCP, identified by Ed25519 keys. It also accepts connections
// within limits, traverses NATs and decides which addresses a peer may dial.
package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/concurrency/syncmap"
	"pkgswarm/internal/format/discovery"
)

// ALPN protocol names. The number is the version of the wire format.
const (
	// SessionProtocol carries pieces between peers, and from the origin.
	SessionProtocol = "pkgswarm/1"
	// ProbeProtocol ends after the handshake. It tests whether an [Endpoint] is reachable.
	ProbeProtocol = "pkgswarm-probe/1"
)

// handshakeTimeout bounds every TLS handshake and HTTP upgrade.
const handshakeTimeout = 15 * time.Second

// ErrUnexpectedIdentity reports a remote end that proved a key other than the expected one.
var ErrUnexpectedIdentity = errors.New("unexpected remote identity")

// Identity is the key with which a process authenticates its connections.
type Identity struct {
	publicKey   ed25519.PublicKey
	id          discovery.PeerID
	certificate tls.Certificate
	// tlsConfigs maps joined protocol lists. Every connection keeps its configuration, which has 650 bytes.
	tlsConfigs syncmap.Map[string, tls.Config]
}

// NewIdentity returns an identity with a new random key.
func NewIdentity() (*Identity, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, fmt.Errorf("generate TLS key: %w", err)
	}
	return NewIdentityFromKey(key)
}

// NewIdentityFromKey returns the identity of key.
func NewIdentityFromKey(key ed25519.PrivateKey) (*Identity, error) {
	if len(key) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("private key has %d bytes, expected %d", len(key), ed25519.PrivateKeySize)
	}
	publicKey := key.Public().(ed25519.PublicKey)
	// The certificate only transports the key: nothing checks its names or validity period.
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotBefore: time.Unix(0, 0), NotAfter: time.Unix(0, 0)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	return &Identity{
		publicKey:   publicKey,
		id:          DeriveID(publicKey),
		certificate: tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key},
	}, nil
}

// DeriveID returns the first 64 bits of the SHA-256 hash of key.
func DeriveID(key ed25519.PublicKey) discovery.PeerID {
	hash := sha256.Sum256(key)
	return discovery.PeerID(binary.BigEndian.Uint64(hash[:]))
}

// ID returns the identifier that remote ends derive from this identity.
func (i *Identity) ID() discovery.PeerID { return i.id }

// PublicKey returns the key that remote ends see as [Conn.RemoteKey].
func (i *Identity) PublicKey() ed25519.PublicKey { return i.publicKey }

// Client performs the client side of the handshake on socket. It accepts any
// remote key, which the caller must check. On failure it closes socket.
// hints are constants such as [HintBackground].
func (i *Identity) Client(ctx context.Context, socket net.Conn, protocol string, hints ...string) (*Conn, error) {
	config := i.ensureTLSConfig(append([]string{protocol}, hints...)...)
	return completeHandshake(ctx, tls.Client(newRecordSocket(socket), config), true)
}

// Server performs the server side of the handshake on socket, for one of
// protocols. It accepts any remote key. On failure it closes socket.
func (i *Identity) Server(ctx context.Context, socket net.Conn, protocols ...string) (*Conn, error) {
	return completeHandshake(ctx, tls.Server(newRecordSocket(socket), i.ensureTLSConfig(protocols...)), false)
}

// Dial connects to address (HOST:PORT) and requires the remote end to prove expectedKey.
func (i *Identity) Dial(
	ctx context.Context, address, protocol string, expectedKey ed25519.PublicKey, hints ...string,
) (*Conn, error) {
	conn, err := i.dialAddress(ctx, address, protocol, hints...)
	if err != nil {
		return nil, err
	}
	if !expectedKey.Equal(conn.remoteKey) {
		conn.Close()
		return nil, fmt.Errorf(
			"%s: %w: expected key %x, actual %x",
			address,
			ErrUnexpectedIdentity,
			expectedKey,
			conn.remoteKey,
		)
	}
	return conn, nil
}

// ProbeEndpoint returns nil if the [Endpoint] with expectedID accepts connections at address.
func (i *Identity) ProbeEndpoint(ctx context.Context, address netip.AddrPort, expectedID discovery.PeerID) error {
	conn, err := i.dialAddress(ctx, address.String(), ProbeProtocol)
	if err != nil {
		return err
	}
	defer conn.Close()
	return conn.verifyRemoteID(expectedID)
}

func (i *Identity) dialAddress(ctx context.Context, address, protocol string, hints ...string) (*Conn, error) {
	socket, err := NewHostDialFunc(newDialer())(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return i.Client(ctx, socket, protocol, hints...)
}

func (i *Identity) ensureTLSConfig(protocols ...string) *tls.Config {
	key := strings.Join(protocols, " ")
	config := i.tlsConfigs.Load(key)
	if config == nil {
		config = i.newTLSConfig(slices.Clone(protocols)...)
		i.tlsConfigs.Swap(key, config)
	}
	return config
}

func (i *Identity) newTLSConfig(protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{i.certificate},
		NextProtos:   protocols,
		// The default hybrid key exchange would add over 1 kB in each direction.
		CurvePreferences:       []tls.CurveID{tls.X25519},
		SessionTicketsDisabled: true,
		// A piece is useless until it is complete, so small first records only add overhead.
		DynamicRecordSizingDisabled: true,
		// No certificate authority exists. TLS still verifies that each end owns its certificate's key.
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true,
		GetConfigForClient: admitClientHello,
	}
}
