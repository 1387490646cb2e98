package transport

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/testing/testcheck"
)

const testResponse = "HTTP/1.1 204 No Content\r\n\r\n"

// sendLateRequests returns a listener in whose backlog a request for each of paths has waited too long.
func sendLateRequests(t *testing.T, paths ...string) (listener net.Listener, clients []*net.TCPConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	for _, path := range paths {
		client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		testcheck.RequireNoError(t, err)
		t.Cleanup(func() { client.Close() })
		testcheck.RequireNoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
		_, err = fmt.Fprintf(client, "GET %s HTTP/1.1\r\n\r\n", path)
		testcheck.RequireNoError(t, err)
		testcheck.WaitUntil(t, "the request's arrival", func() bool { return readTCPInfo(client).Unacked == 0 })
		clients = append(clients, client)
	}
	time.Sleep(2 * maxBacklogDelay)
	return listener, clients
}

// newIdleDeferringListener returns a listener that delivers no deferred connection.
func newIdleDeferringListener(t *testing.T, listener net.Listener, socketCount, maxCount int) *deferringListener {
	l := &deferringListener{
		routedListener:   routedListener{connections: make(chan net.Conn, socketCount)},
		maxDeferredCount: maxCount,
		isUrgent:         func(prefix []byte) bool { return bytes.HasPrefix(prefix, []byte("GET /urgent ")) },
	}
	for range socketCount {
		socket, err := listener.Accept()
		testcheck.RequireNoError(t, err)
		t.Cleanup(func() { socket.Close() })
		l.admitSocket(socket)
	}
	return l
}

func requireRequestPath(t *testing.T, socket net.Conn, expected string) {
	t.Helper()
	request := string(receiveAvailable(socket, make([]byte, 64), 0))
	if !strings.HasPrefix(request, "GET "+expected+" ") {
		t.Errorf("expected the request for %s, actual %q", expected, request)
	}
}

func requireResponse(t *testing.T, client net.Conn, expectedPrefix string) {
	t.Helper()
	if actual, err := io.ReadAll(client); err != nil || !bytes.HasPrefix(actual, []byte(expectedPrefix)) {
		t.Errorf("expected the response %q, actual %q, error %v", expectedPrefix, actual, err)
	}
}

func TestUrgentRequestPrecedesLateOnesOfWhichTheOldestIsRefusedAtTheLimit(t *testing.T) {
	t.Parallel()
	listener, clients := sendLateRequests(t, "/first", "/second", "/third", "/urgent")
	l := newIdleDeferringListener(t, listener, len(clients), 2)
	if len(l.connections) != 1 || len(l.deferred) != 2 {
		t.Fatalf("expected 1 delivered and 2 deferred connections, actual %d and %d",
			len(l.connections), len(l.deferred))
	}
	requireRequestPath(t, <-l.connections, "/urgent")
	requireRequestPath(t, l.popSocket(0), "/second")
	requireResponse(t, clients[0], "HTTP/1.1 503 Service Unavailable\r\nRetry-After: 1\r\n")
}

func TestDeferredClientIsDroppedIfItHasLeftButNotIfItHasHalfClosed(t *testing.T) {
	t.Parallel()
	listener, clients := sendLateRequests(t, "/departed", "/half-closed")
	l := newIdleDeferringListener(t, listener, len(clients), len(clients))
	departed, halfClosed := l.popSocket(0), l.popSocket(0)
	testcheck.RequireNoError(t, clients[0].Close())
	testcheck.RequireNoError(t, clients[1].CloseWrite())
	testcheck.WaitUntil(t, "the departure", departed.closeIfDeparted)
	testcheck.WaitUntil(t, "the FIN", func() bool { return readTCPInfo(halfClosed).State == unix.BPF_TCP_CLOSE_WAIT })
	if halfClosed.closeIfDeparted() || !halfClosed.hasSentPrefix || halfClosed.closeIfDeparted() {
		t.Fatal("expected the half-closed client to get the prefix, and to stay")
	}
	requireRequestPath(t, halfClosed, "/half-closed")
	if length, err := io.WriteString(halfClosed, testResponse); length != len(testResponse) {
		t.Errorf("written bytes: expected %d, actual %d, error %v", len(testResponse), length, err)
	}
	halfClosed.Close()
	requireResponse(t, clients[1], testResponse)
}

func TestEveryLateConnectionIsAcceptedOnceTheServerHasTime(t *testing.T) {
	t.Parallel()
	paths := []string{"/first", "/second", "/third"}
	listener, _ := sendLateRequests(t, paths...)
	listener = DeferLateConnections(listener, slog.New(slog.DiscardHandler), nil)
	defer time.AfterFunc(testTimeout, func() { listener.Close() }).Stop()
	for _, path := range paths {
		socket, err := listener.Accept()
		testcheck.RequireNoError(t, err)
		requireRequestPath(t, socket, path)
		socket.Close()
	}
	testcheck.RequireNoError(t, listener.Close())
	_, err := listener.Accept()
	testcheck.RequireError(t, err, net.ErrClosed)
}
