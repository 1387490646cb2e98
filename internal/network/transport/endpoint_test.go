package transport

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/testing/testcheck"
)

type testEndpoint struct {
	*Endpoint
	contact  discovery.Contact
	sessions chan *Conn
	// requests receives the targets of connect requests.
	requests chan discovery.Contact
}

func startEndpoint(t *testing.T, reachable bool) testEndpoint {
	identity := newTestIdentity(t)
	sessions, requests := make(chan *Conn, 16), make(chan discovery.Contact, 16)
	endpoint, err := Listen(EndpointConfig{
		Identity: identity, Address: "127.0.0.1:0",
		OnSession:          func(conn *Conn) { sessions <- conn },
		SendConnectRequest: func(target discovery.Contact) { requests <- target },
	})
	testcheck.RequireNoError(t, err)
	runUntilCleanup(t, endpoint.Run)
	contact := discovery.Contact{ID: identity.ID(), Address: endpoint.Address(), Reachable: reachable}
	endpoint.SetSelf(contact)
	return testEndpoint{endpoint, contact, sessions, requests}
}

func requireSession(t *testing.T, client, server testEndpoint) {
	t.Helper()
	clientConn, serverConn := receiveConn(t, client.sessions), receiveConn(t, server.sessions)
	requireConnectedPair(t, clientConn, serverConn)
	if !clientConn.Outbound() || clientConn.RemoteID() != server.contact.ID ||
		serverConn.RemoteID() != client.contact.ID {
		t.Errorf("expected TLS client %x and server %x, actual %x and %x with Outbound %t",
			client.contact.ID, server.contact.ID, serverConn.RemoteID(), clientConn.RemoteID(), clientConn.Outbound())
	}
	clientConn.Close()
	serverConn.Close()
	client.workers.Wait()
	server.workers.Wait()
	entryCount := len(client.attempts) + len(client.openTimes) + len(server.attempts) + len(server.openTimes)
	if entryCount != 0 {
		t.Errorf("%d table entries remain after the session closed", entryCount)
	}
}

func TestConnectDialsReachableContactWithoutTracker(t *testing.T) {
	initiator, target := startEndpoint(t, false), startEndpoint(t, true)
	initiator.Connect(target.contact)
	requireSession(t, initiator, target)
	if len(initiator.requests) != 0 {
		t.Error("a connect request was sent for a reachable contact")
	}
}

func TestUnreachableContactConnectsBack(t *testing.T) {
	initiator, target := startEndpoint(t, true), startEndpoint(t, false)
	for range 2 {
		initiator.Connect(target.contact)
		if actual := <-initiator.requests; actual != target.contact {
			t.Fatalf("expected a connect request for %v, actual %v", target.contact, actual)
		}
		target.HandleConnectRequest(initiator.contact)
		requireSession(t, target, initiator)
	}
}

func TestHolePunchThatReachesTheListenerAssignsRolesByID(t *testing.T) {
	for _, initiatorHasLowerID := range []bool{true, false} {
		lower, higher := startEndpoint(t, false), startEndpoint(t, false)
		if lower.contact.ID > higher.contact.ID {
			lower, higher = higher, lower
		}
		if initiatorHasLowerID {
			lower.Connect(higher.contact)
		} else {
			higher.Connect(lower.contact)
		}
		requireSession(t, lower, higher)
	}
}

func TestConnectRefusesAnotherPeerAtTheAddress(t *testing.T) {
	initiator, target := startEndpoint(t, true), startEndpoint(t, true)
	target.contact.ID++
	initiator.Connect(target.contact)
	initiator.Connect(initiator.contact)
	initiator.workers.Wait()
	if len(initiator.sessions) != 0 {
		t.Error("a session with an unexpected peer was delivered")
	}
}

func TestPeerOnTheInternetDoesNotDialLoopback(t *testing.T) {
	initiator, target := startEndpoint(t, false), startEndpoint(t, true)
	initiator.SetTrackerAddress(netip.MustParseAddr("203.0.113.1"))
	// A listener on loopback that accepts the TCP connection has proved no tracker key.
	socket, err := initiator.DialContext(t.Context(), "tcp", startServer(t, ServerConfig{}).address)
	testcheck.RequireNoError(t, err)
	defer socket.Close()
	for _, target.contact.Reachable = range []bool{true, false} {
		initiator.Connect(target.contact)
		initiator.workers.Wait()
		initiator.HandleConnectRequest(target.contact)
		initiator.workers.Wait()
	}
	if len(initiator.sessions) != 0 {
		t.Errorf("%s was dialed", target.contact.Address)
	}
}

func TestProbeChecksTheIDAndOpensNoSession(t *testing.T) {
	prober, target := newTestIdentity(t), startEndpoint(t, true)
	testcheck.RequireNoError(t, prober.ProbeEndpoint(t.Context(), target.Address(), target.contact.ID))
	if err := prober.ProbeEndpoint(t.Context(), target.Address(), target.contact.ID+1); !errors.Is(
		err,
		ErrUnexpectedIdentity,
	) {
		t.Errorf("expected %v, actual %v", ErrUnexpectedIdentity, err)
	}
	initiator := startEndpoint(t, true)
	initiator.Connect(target.contact)
	requireSession(t, initiator, target)
}

func TestListeningPortIsSharedWithDialsButNotWithListeners(t *testing.T) {
	endpoint, tracker := startEndpoint(t, false), startServer(t, ServerConfig{})
	var sources []netip.AddrPort
	for range 2 {
		socket, err := endpoint.DialContext(t.Context(), "tcp", tracker.address)
		testcheck.RequireNoError(t, err)
		defer socket.Close()
		sources = append(sources, socket.LocalAddr().(*net.TCPAddr).AddrPort())
	}
	if sources[0].Port() != endpoint.Port() || sources[1].Port() == endpoint.Port() {
		t.Errorf("expected only the first connection from port %d, actual sources %v", endpoint.Port(), sources)
	}
	if _, err := Listen(EndpointConfig{Address: endpoint.Address().String()}); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("second listener: expected %v, actual %v", syscall.EADDRINUSE, err)
	}
}

func TestRestartedEndpointListensWhileItsTrackerConnectionLingers(t *testing.T) {
	endpoint, err := Listen(EndpointConfig{Address: "127.0.0.2:0"})
	testcheck.RequireNoError(t, err)
	socket, err := endpoint.DialContext(t.Context(), "tcp", startServer(t, ServerConfig{}).address)
	testcheck.RequireNoError(t, err)
	defer socket.Close()
	endpoint.Close()
	restarted, err := Listen(EndpointConfig{Address: endpoint.Address().String()})
	testcheck.RequireNoError(t, err)
	restarted.Close()
}
