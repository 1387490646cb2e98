package transport

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

const testTimeout = 30 * time.Second

func newTestIdentity(t testing.TB) *Identity {
	identity, err := NewIdentity()
	testcheck.RequireNoError(t, err)
	return identity
}

func receiveConn(t testing.TB, conns <-chan *Conn) *Conn {
	t.Helper()
	select {
	case conn := <-conns:
		t.Cleanup(func() { conn.Close() })
		return conn
	case <-time.After(testTimeout):
		t.Fatal("timeout waiting for a connection")
		return nil
	}
}

// runUntilCleanup runs serve with the test's context and checks its result.
func runUntilCleanup(t testing.TB, serve func(context.Context) error) {
	var group errgroup.Group
	group.Go(func() error { return serve(t.Context()) })
	t.Cleanup(func() { testcheck.RequireNoError(t, group.Wait()) })
}

// exchangeGreeting checks that data flows in both directions while the other end does the same.
func exchangeGreeting(conn *Conn) error {
	const greeting = "greeting"
	received := make([]byte, len(greeting))
	_, writeErr := io.WriteString(conn, greeting)
	if _, readErr := io.ReadFull(conn, received); string(received) != greeting {
		return fmt.Errorf("expected %q, actual %q: %w", greeting, received, readErr)
	}
	return writeErr
}

func requireConnectedPair(t *testing.T, first, second *Conn) {
	t.Helper()
	if first.Outbound() == second.Outbound() {
		t.Errorf("Outbound is %t at both ends", first.Outbound())
	}
	var group errgroup.Group
	for _, conn := range []*Conn{first, second} {
		if _, isTCP := conn.NetConn().(*net.TCPConn); !isTCP || conn.Protocol() != SessionProtocol {
			t.Errorf("expected %s on *net.TCPConn, actual %s on %T", SessionProtocol, conn.Protocol(), conn.NetConn())
		}
		group.Go(func() error { return exchangeGreeting(conn) })
	}
	testcheck.RequireNoError(t, group.Wait())
}

type testServer struct {
	*Identity
	address string
	conns   chan *Conn
}

func startServer(t *testing.T, config ServerConfig) testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	server := testServer{newTestIdentity(t), listener.Addr().String(), make(chan *Conn, 16)}
	config.Identity, config.Protocols, config.Handle = server.Identity, []string{
		SessionProtocol,
	}, func(conn *Conn) { server.conns <- conn }
	runUntilCleanup(t, func(ctx context.Context) error { return Serve(ctx, listener, config) })
	return server
}

func (s testServer) dialServer(t *testing.T, client *Identity) (*Conn, error) {
	conn, err := client.Dial(t.Context(), s.address, SessionProtocol, s.PublicKey())
	if err == nil {
		t.Cleanup(func() { conn.Close() })
	}
	return conn, err
}

func TestHandshakeAuthenticatesBothEnds(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), newTestIdentity(t)
	outbound, err := server.dialServer(t, client)
	testcheck.RequireNoError(t, err)
	inbound := receiveConn(t, server.conns)
	requireConnectedPair(t, outbound, inbound)
	if outbound.RemoteID() != server.ID() || inbound.RemoteID() != client.ID() ||
		inbound.RemoteAddrPort().String() != outbound.LocalAddr().String() {
		t.Errorf(
			"expected peers %x and %x, actual %x and %x at %s",
			server.ID(),
			client.ID(),
			outbound.RemoteID(),
			inbound.RemoteID(),
			inbound.RemoteAddrPort(),
		)
	}
	if _, err := client.Dial(t.Context(), server.address, SessionProtocol, client.PublicKey()); !errors.Is(
		err,
		ErrUnexpectedIdentity,
	) {
		t.Errorf("wrong server key: expected %v, actual %v", ErrUnexpectedIdentity, err)
	}
}

func TestServerRefusesInvalidClients(t *testing.T) {
	ecdsaKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	testcheck.RequireNoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	ecdsaCertificate, err := x509.CreateCertificate(rand.Reader, template, template, ecdsaKey.Public(), ecdsaKey)
	testcheck.RequireNoError(t, err)
	server := startServer(t, ServerConfig{})
	for name, modifyConfig := range map[string]func(*tls.Config){
		"no certificate": func(config *tls.Config) { config.Certificates = nil },
		"copied certificate": func(config *tls.Config) {
			config.Certificates[0].Certificate = server.certificate.Certificate
		},
		"ECDSA certificate": func(config *tls.Config) {
			config.Certificates[0] = tls.Certificate{Certificate: [][]byte{ecdsaCertificate}, PrivateKey: ecdsaKey}
		},
		"no protocol":      func(config *tls.Config) { config.NextProtos = nil },
		"unknown protocol": func(config *tls.Config) { config.NextProtos = []string{"pkgswarm/0"} },
		"TLS 1.2": func(config *tls.Config) {
			config.MinVersion, config.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
		},
	} {
		config := newTestIdentity(t).newTLSConfig(SessionProtocol)
		modifyConfig(config)
		socket, err := net.Dial("tcp", server.address)
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
		if _, err := tls.Client(socket, config).Read(make([]byte, 1)); err == nil || len(server.conns) > 0 {
			t.Fatalf("%s: the server accepted the client", name)
		}
		socket.Close()
	}
}

func TestConnectionLimitCountsOpenConnections(t *testing.T) {
	server, client := startServer(t, ServerConfig{MaxConnections: 1}), newTestIdentity(t)
	for range 3 {
		_, err := server.dialServer(t, client)
		testcheck.RequireNoError(t, err)
		inbound := receiveConn(t, server.conns)
		if _, err := server.dialServer(t, client); err == nil {
			t.Fatal("a connection above MaxConnections was accepted")
		}
		inbound.Close()
		inbound.Close()
	}
}

func TestServerRefusesFilteredSource(t *testing.T) {
	server := startServer(t, ServerConfig{IsAllowed: func(source netip.Addr) bool { return !source.IsLoopback() }})
	if _, err := server.dialServer(t, newTestIdentity(t)); err == nil {
		t.Error("a connection from a filtered source was accepted")
	}
}

func TestSourceLimiterGroupsAddressesAndReleasesEntries(t *testing.T) {
	limiter := NewSourceLimiter(6, 1)
	var releases []func()
	for _, testCase := range []struct {
		source   string
		expected bool
	}{
		{"192.0.2.1", true}, {"192.0.2.1", false}, {"192.0.2.2", true},
		{"2001:db8::1", true}, {"2001:db8::2", false}, {"2001:db8:0:1::1", true},
		{"127.0.0.1", true}, {"127.0.0.1", true}, {"127.0.0.1", false},
	} {
		release, err := limiter.AcquireSlot(netip.MustParseAddr(testCase.source))
		if (err == nil) != testCase.expected {
			t.Fatalf("%s: expected admission %t, actual error %v", testCase.source, testCase.expected, err)
		}
		if err == nil {
			releases = append(releases, release)
		}
	}
	for _, release := range releases {
		release()
	}
	if limiter.totalCount != 0 || len(limiter.sourceCounts) != 0 {
		t.Errorf("expected an empty limiter, actual %d slots and %v", limiter.totalCount, limiter.sourceCounts)
	}
}

func TestUpgradeOpensSessionThatOutlivesItsContext(t *testing.T) {
	conns := make(chan *Conn, 1)
	sessionPath := path.Join("/prefix", index.SessionPath)
	mux := http.NewServeMux()
	mux.Handle(sessionPath, UpgradeHandler(newTestIdentity(t), func(conn *Conn) { conns <- conn }))
	server := httptest.NewServer(mux)
	defer server.Close()

	ctx, cancel := context.WithCancel(t.Context())
	outbound, err := DialUpgrade(ctx, newTestIdentity(t), server.URL+"/prefix/")
	cancel()
	testcheck.RequireNoError(t, err)
	defer outbound.Close()
	requireConnectedPair(t, outbound, receiveConn(t, conns))

	if _, err := DialUpgrade(t.Context(), newTestIdentity(t), server.URL); err == nil ||
		!strings.Contains(err.Error(), "404") {
		t.Errorf("wrong URL: expected status 404, actual error %v", err)
	}
	response, err := server.Client().Get(server.URL + sessionPath)
	testcheck.RequireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusUpgradeRequired {
		t.Errorf("plain request: expected status 426, actual %s", response.Status)
	}
}

// scriptedSocket reads fixed input and discards output.
type scriptedSocket struct {
	net.Conn
	input io.Reader
}

func (s scriptedSocket) Read(buffer []byte) (int, error) { return s.input.Read(buffer) }

func (s scriptedSocket) Write(data []byte) (int, error) { return len(data), nil }

func FuzzAcceptedSocket(f *testing.F) {
	f.Add([]byte{serverRoleMarker, serverRoleMarker})
	f.Add([]byte("\x16\x03\x01\x00\x04\x01\x00\x00\x00"))
	identity := newTestIdentity(f)
	f.Fuzz(func(t *testing.T, input []byte) {
		pipeEnd, _ := net.Pipe()
		actual, err := io.ReadAll(&markedSocket{Conn: scriptedSocket{pipeEnd, bytes.NewReader(input)}})
		if expected := bytes.TrimPrefix(input, []byte{serverRoleMarker}); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("expected stream %x, actual %x and error %v", expected, actual, err)
		}
		if _, err := identity.authenticateAcceptedSocket(t.Context(), scriptedSocket{pipeEnd, bytes.NewReader(input)},
			SessionProtocol); err == nil {
			t.Error("fixed input completed a handshake")
		}
	})
}

type countingSocket struct {
	net.Conn
	byteCount *atomic.Int64
}

func (s countingSocket) Write(data []byte) (int, error) {
	s.byteCount.Add(int64(len(data)))
	return s.Conn.Write(data)
}

func BenchmarkHandshake(b *testing.B) {
	for _, variant := range []string{"production", "default-key-exchange"} {
		b.Run(variant, func(b *testing.B) {
			config := newTestIdentity(b).newTLSConfig(SessionProtocol)
			if variant != "production" {
				config.CurvePreferences = nil
			}
			var clientByteCount, serverByteCount atomic.Int64
			for b.Loop() {
				clientEnd, serverEnd := net.Pipe()
				var group errgroup.Group
				group.Go(tls.Client(countingSocket{clientEnd, &clientByteCount}, config).Handshake)
				group.Go(tls.Server(countingSocket{serverEnd, &serverByteCount}, config).Handshake)
				testcheck.RequireNoError(b, group.Wait())
			}
			b.ReportMetric(float64(clientByteCount.Load())/float64(b.N), "client-B/op")
			b.ReportMetric(float64(serverByteCount.Load())/float64(b.N), "server-B/op")
		})
	}
}
