package contentserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

// fakeConnection has an address and no socket.
type fakeConnection struct {
	net.Conn
	lastOctet byte
	isClosed  bool
}

func (c *fakeConnection) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.lastOctet)}
}

func (c *fakeConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestOneAddressCannotOccupyEveryConnection(t *testing.T) {
	table := newConnectionTable(nil)
	openConnection := func(lastOctet byte) *fakeConnection {
		connection := &fakeConnection{lastOctet: lastOctet}
		ctx := table.admitConnection(t.Context(), connection)
		if admitted, isAdmitted := ctx.Value(connectionContextKey{}).(admittedConnection); isAdmitted {
			admitted.slot.AddWork(1)
		}
		return connection
	}
	var last *fakeConnection
	for range maxConnectionsPerSource {
		last = openConnection(1)
	}
	excess, other := openConnection(1), openConnection(2)
	table.handleStateChange(last, http.StateClosed)
	if next := openConnection(1); last.isClosed || !excess.isClosed || other.isClosed || next.isClosed {
		t.Errorf("expected only the excess connection to be closed, actual %+v, %+v, %+v, %+v",
			last, excess, other, next)
	}
}

func TestOnlyRequestsForTheStateOrAHandlerAreControlRequests(t *testing.T) {
	s := New(Config{Handlers: map[string]http.Handler{index.SessionPath: http.NotFoundHandler()}})
	for requestPrefix, expected := range map[string]bool{
		"GET /" + index.SessionPath + " HTTP/1.1\r\n": true, "GET /" + index.StatePath + "?a=1 HTTP/1.1": true,
		"GET /" + index.FormatObjectPath(index.Hash{}): false, "GET /pool/a.deb HTTP/1.1": false, "": false,
	} {
		if actual := s.isControlRequest([]byte(requestPrefix)); actual != expected {
			t.Errorf("%q: expected %t, actual %t", requestPrefix, expected, actual)
		}
	}
}

func TestHalfCloseDoesNotEndTheConfirmationOfWithdrawals(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	var isConfirmed atomic.Bool
	returnFalse := func() bool { return false }
	s := New(Config{
		Logger: slog.New(slog.DiscardHandler), MaxTransfers: 1, IsRecovering: returnFalse, MayLackEntries: returnFalse,
		ReadState:          func() *index.SignedState { return nil },
		ConfirmWithdrawals: func(ctx context.Context) { isConfirmed.Store(notify.WaitForDelay(ctx, time.Second)) },
		IsWithdrawn:        func(index.Hash) bool { return true },
	})
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() { _ = s.Serve(t.Context(), listener) })
	client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	testcheck.RequireNoError(t, err)
	defer client.Close()
	_, err = fmt.Fprintf(client, "GET /%s HTTP/1.1\r\nHost: a\r\n\r\n", index.FormatObjectPath(index.Hash{1}))
	testcheck.RequireNoError(t, errors.Join(err, client.CloseWrite()))
	response, err := io.ReadAll(client)
	if !isConfirmed.Load() || !bytes.HasPrefix(response, []byte("HTTP/1.1 404 ")) {
		t.Errorf("expected 404 after the confirmation, actual %q, error %v, isConfirmed %t",
			response, err, isConfirmed.Load())
	}
}
