package trackerclient

import (
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/testing/testcheck"
)

func TestFirstMessageMayTakeLongerThanTheDialTimeout(t *testing.T) {
	const chunkSize, chunkInterval, chunkCount = 2000, 100 * time.Millisecond, 60
	identity, err := transport.NewIdentity()
	testcheck.RequireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	self := discovery.Contact{ID: identity.ID(), Address: netip.MustParseAddrPort("127.0.0.1:9978")}
	message, err := wire.AppendMessage(nil, &trackerpb.ServerMessage{
		Self: trackerwire.EncodeContact(self), State: make([]byte, chunkSize*chunkCount),
	})
	testcheck.RequireNoError(t, err)
	logger := slog.New(slog.DiscardHandler)
	sendSlowly := func(conn *transport.Conn) {
		defer conn.Close()
		for chunk := range slices.Chunk(message, chunkSize) {
			if _, err := conn.Write(chunk); err != nil || !notify.WaitForDelay(t.Context(), chunkInterval) {
				return
			}
		}
		_, _ = io.Copy(io.Discard, conn)
	}
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() {
		_ = transport.Serve(t.Context(), listener, transport.ServerConfig{
			Identity: identity, Protocols: []string{trackerwire.ClientProtocol}, Logger: logger, Handle: sendSlowly,
		})
	})
	client := New(Config{
		Identity: identity, Logger: logger, DialContext: new(net.Dialer).DialContext,
		StateVersion: func() index.StateVersion { return index.StateVersion{} },
		Generation:   func() uint64 { return 0 },
	})
	tracker := index.Tracker{Address: listener.Addr().String()}
	copy(tracker.PublicKey[:], identity.PublicKey())
	conn, err := client.openConnection(t.Context(), tracker)
	testcheck.RequireNoError(t, err)
	conn.stream.Close()
}

func TestTrackerAddressIsReportedOnlyAfterTheTrackerProvesItsKey(t *testing.T) {
	trackerIdentity, err := transport.NewIdentity()
	testcheck.RequireNoError(t, err)
	clientIdentity, err := transport.NewIdentity()
	testcheck.RequireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() {
		_ = transport.Serve(t.Context(), listener, transport.ServerConfig{
			Identity: trackerIdentity, Protocols: []string{trackerwire.ClientProtocol},
			Logger: slog.New(slog.DiscardHandler), Handle: func(conn *transport.Conn) { conn.Close() },
		})
	})
	var actual []netip.Addr
	client := New(Config{
		Identity: clientIdentity, OnAuthenticated: func(address netip.Addr) { actual = append(actual, address) },
	})

	tracker := index.Tracker{Address: listener.Addr().String()}
	copy(tracker.PublicKey[:], clientIdentity.PublicKey())
	_, err = client.dialTracker(t.Context(), tracker)
	testcheck.RequireError(t, err, transport.ErrUnexpectedIdentity)
	if len(actual) > 0 {
		t.Fatalf("listener with another key: expected no reported address, actual %v", actual)
	}
	copy(tracker.PublicKey[:], trackerIdentity.PublicKey())
	conn, err := client.dialTracker(t.Context(), tracker)
	testcheck.RequireNoError(t, err)
	conn.Close()
	if expected := []netip.Addr{netip.MustParseAddr("127.0.0.1")}; !slices.Equal(actual, expected) {
		t.Errorf("listener with the roster's key: expected addresses %v, actual %v", expected, actual)
	}
}
