package gateway

import (
	"context"
	"net"
	"net/netip"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/plainlist"
)

// addressListener gives each connection the remote address client.
type addressListener struct {
	net.Listener
	client net.Addr
}

type addressConn struct {
	net.Conn
	client net.Addr
}

func (l addressListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return addressConn{connection, l.client}, err
}

func (c addressConn) RemoteAddr() net.Addr { return c.client }

func TestOnlyALoopbackClientMayGetAPlainPackage(t *testing.T) {
	for client, expectedSize := range map[string]int64{"127.0.0.1:1": 7, "192.0.2.1:1": 0} {
		archive, listener := &fakeArchive{contents: map[string][]byte{"a.deb": {1}}}, listenLoopback(t)
		serveArchive(t, addressListener{listener, net.TCPAddrFromAddrPort(netip.MustParseAddrPort(client))}, archive,
			Config{AllowedNetworks: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}})
		connection := dialGateway(t, listener.Addr().String())
		request := aptprotocol.Request{Path: "a.deb", Plain: plainlist.Form{Size: 7}}
		connection.sendRequest("GET " + request.FormatTarget())
		connection.expectResponse(200, []byte{1})
		if actualSize := archive.plainSize.Load(); actualSize != expectedSize {
			t.Errorf("client %s: expected the plain size %d, actual %d", client, expectedSize, actualSize)
		}
	}
}

func TestRebuildProgressPrecedesTheResponse(t *testing.T) {
	isRebuilt := make(chan struct{})
	archive := &fakeArchive{
		contents: map[string][]byte{"a.deb": {1}},
		onOpen:   func(ctx context.Context, _ string) error { return waitForSignal(ctx, isRebuilt) },
	}
	var pollCount atomic.Int64
	client := dialGateway(t, startGateway(t, archive, Config{
		StallTimeout: time.Hour,
		PollRebuild:  func(index.Hash) RebuildProgress { return RebuildProgress{DoneBytes: min(pollCount.Add(1), 2)} },
	}))
	request := aptprotocol.Request{Path: "a.deb", SHA256: index.Hash{1}.String(), AcceptsProgress: true}
	client.sendRequest("GET " + request.FormatTarget())
	for expected := 1; expected <= 2; expected++ {
		actual := client.expectResponse(102, nil).Header.Get(aptprotocol.ProgressHeader)
		if actual != strconv.Itoa(expected) {
			t.Errorf("progress: expected %d, actual %q", expected, actual)
		}
	}
	close(isRebuilt)
	client.expectResponse(200, []byte{1})
}
