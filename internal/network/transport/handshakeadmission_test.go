package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/testing/testcheck"
)

// newTestAdmission reserves two connections for clients without a hint, of which it trusts only trusted.
func newTestAdmission(trusted *Identity) *HandshakeAdmission {
	return &HandshakeAdmission{
		ReservedCount: 2,
		IsReserved:    func(protocols []string) bool { return len(protocols) == 1 },
		IsTrusted:     func(conn *Conn) bool { return conn.RemoteID() == trusted.ID() },
		AcquireSlot:   func(context.Context, []string) (func(), error) { return func() {}, nil },
	}
}

func TestReservedConnectionsAreAdmittedAtTheLimitAndEvictOnlyUntrustedOnes(t *testing.T) {
	t.Parallel()
	trusted, stranger := newTestIdentity(t), newTestIdentity(t)
	server := startServer(t, ServerConfig{MaxConnections: 1, Admission: newTestAdmission(trusted)})
	var conns [3]*Conn
	for connIndex, client := range []*Identity{stranger, trusted, stranger} {
		var err error
		conns[connIndex], err = server.dialServer(t, client)
		testcheck.RequireNoError(t, err)
		receiveConn(t, server.conns)
		if _, err := client.Dial(t.Context(), server.address, SessionProtocol, server.PublicKey(),
			HintAnonymous); err == nil {
			t.Fatal("a connection with a hint was admitted above MaxConnections")
		}
	}
	time.Sleep(minUnauthenticatedTime)
	_, err := server.dialServer(t, trusted)
	testcheck.RequireNoError(t, err)
	receiveConn(t, server.conns)
	testcheck.RequireNoError(t, conns[2].SetReadDeadline(time.Now().Add(testTimeout)))
	_, err = conns[2].Read(make([]byte, 1))
	testcheck.RequireError(t, err, io.EOF)
	time.Sleep(minUnauthenticatedTime)
	if _, err := server.dialServer(t, stranger); err == nil {
		t.Error("a connection evicted a trusted one")
	}
}

func TestSocketWithoutClientHelloIsEvictedAtTheLimit(t *testing.T) {
	t.Parallel()
	client := newTestIdentity(t)
	server := startServer(t, ServerConfig{MaxConnections: 1, MaxHandshakes: 1, Admission: newTestAdmission(client)})
	// Without eviction, each socket after the first would delay the dial by handshakeTimeout.
	for range 3 {
		silent, err := net.Dial("tcp", server.address)
		testcheck.RequireNoError(t, err)
		defer silent.Close()
	}
	_, err := server.dialServer(t, client)
	testcheck.RequireNoError(t, err)
	receiveConn(t, server.conns)
}

func TestSocketsWithoutClientHelloDelayNobodyBelowTheConnectionLimit(t *testing.T) {
	t.Parallel()
	client := newTestIdentity(t)
	server := startServer(t, ServerConfig{MaxHandshakes: 1, Admission: newTestAdmission(client)})
	// Their evictions would take far longer than handshakeTimeout.
	for range 100 {
		silent, err := net.Dial("tcp", server.address)
		testcheck.RequireNoError(t, err)
		defer silent.Close()
	}
	_, err := server.dialServer(t, client)
	testcheck.RequireNoError(t, err)
	receiveConn(t, server.conns)
}

// unreadSocket ends a client's handshake after its ClientHello, and stays open.
type unreadSocket struct{ net.Conn }

func (unreadSocket) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }
func (unreadSocket) Close() error             { return nil }

func TestHandshakeSlotIsReleasedWhileTheServerWaitsForTheClient(t *testing.T) {
	t.Parallel()
	client, slots := newTestIdentity(t), make(chan struct{}, 1)
	var hintCount atomic.Int64
	admission := newTestAdmission(client)
	admission.AcquireSlot = func(_ context.Context, protocols []string) (func(), error) {
		if slices.Contains(protocols, HintBackground) {
			hintCount.Add(1)
		}
		select {
		case slots <- struct{}{}:
			return func() { <-slots }, nil
		default:
			return nil, errConnectionLimit
		}
	}
	server := startServer(t, ServerConfig{Admission: admission})
	const clientCount = 3
	for range clientCount {
		socket, err := net.Dial("tcp", server.address)
		testcheck.RequireNoError(t, err)
		defer socket.Close()
		_, err = client.Client(t.Context(), unreadSocket{socket}, SessionProtocol, HintBackground)
		testcheck.RequireError(t, err, errors.ErrUnsupported)
		var firstByte [1]byte
		if _, err := socket.Read(firstByte[:]); firstByte[0] != tlsHandshakeRecordType {
			t.Fatalf("expected a ServerHello, actual record type %#x, error %v", firstByte[0], err)
		}
	}
	if actual := hintCount.Load(); actual != clientCount {
		t.Errorf("admissions with the hint: expected %d, actual %d", clientCount, actual)
	}
}
