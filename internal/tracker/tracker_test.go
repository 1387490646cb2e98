package tracker

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/transfer/trackerclient"
)

func TestPeerReceivesOnlyTheStatePartsThatItLacks(t *testing.T) {
	t.Parallel()
	swarm, trackers := startTrackers(t, 3)
	testcheck.RequireNoError(t, trackers[0].voter.MergeState(swarm.NewStateAt(1).Encode()))
	waitForStatus(t, trackers[1].buildStatus, func(status Status) bool { return status.Generation == 1 })
	p := startPeer(t, trackers[1], trackerclient.Config{})
	if len(p.states) != 1 {
		t.Fatalf("states before OnConnect: expected 1, actual %d", len(p.states))
	}
	first, err := swarm.VerifyState(<-p.states)
	testcheck.RequireNoError(t, err)
	second := swarm.NewStateAt(2)
	testcheck.RequireNoError(t, trackers[0].voter.MergeState(second.Encode()))
	expected, actual := second.EncodeNewer(first.Version()), receiveValue(t, p.states)
	if string(actual) != string(expected) {
		t.Errorf("pushed state: expected %x, actual %x", expected, actual)
	}
	waitForStatus(t, trackers[1].buildStatus, func(status Status) bool {
		return status.Generation == 2 && status.PeersByGeneration[1] == 1
	})
}

func TestSwarmSizeFollowsTheReportedPeerCountAndOutlastsTheTracker(t *testing.T) {
	t.Parallel()
	_, trackers := startTrackers(t, 1)
	first := startPeer(t, trackers[0], trackerclient.Config{})
	startPeer(t, trackers[0], trackerclient.Config{})
	waitForStatus(t, func() int {
		_ = first.Synchronize(t.Context()) // Every pong carries the count.
		return first.SwarmSize()
	}, func(size int) bool { return size == 2 })
	trackers[0].stop()
	receiveValue(t, first.disconnects)
	if actual := first.SwarmSize(); actual != 2 {
		t.Errorf("swarm size without a tracker: expected 2, actual %d", actual)
	}
}

func TestRunAnswersStatusAndLocksItsDirectory(t *testing.T) {
	t.Parallel()
	_, trackers := startTrackers(t, 1)
	trackers[0].stop()
	config := trackers[0].config
	config.Listen = "127.0.0.1:0"
	startTask(t, func(ctx context.Context) error { return Run(ctx, config) })
	fetchStatus := func() Status {
		status, _ := control.Call[Status](t.Context(), config.StateDirectory, control.StatusMethod,
			control.Empty{}, nil)
		return status
	}
	waitForStatus(t, fetchStatus, func(status Status) bool { return status.Role == "tracker" })
	if err := Run(t.Context(), config); !errors.Is(err, durable.ErrLocked) {
		t.Errorf("second tracker: expected %v, actual %v", durable.ErrLocked, err)
	}
}

func TestPeerIsReachableOnlyIfItsOwnKeyAnswers(t *testing.T) {
	t.Parallel()
	_, trackers := startTrackers(t, 1)
	identity := newIdentity(t)
	endpoint, err := transport.Listen(transport.EndpointConfig{Identity: identity, Address: "127.0.0.1:0"})
	testcheck.RequireNoError(t, err)
	startTask(t, endpoint.Run)
	other := startPeer(t, trackers[0], trackerclient.Config{ListenPort: endpoint.Port()})
	p := startPeer(t, trackers[0], trackerclient.Config{
		Identity: identity, ListenPort: endpoint.Port(), DialContext: endpoint.DialContext,
	})
	// A change of sharing reconnects from the same port.
	for _, sharing := range []discovery.Sharing{discovery.SharingOff, discovery.SharingInternet} {
		self := receiveValue(t, p.connects)
		if !self.Reachable || self.Address.Port() != endpoint.Port() || other.Status().Self.Reachable {
			t.Errorf("expected only the first to be reachable: %v, %v", self, other.Status().Self)
		}
		p.SetSharing(sharing)
		receiveValue(t, p.connects)
	}
}

func TestSourcesLeasesAndConnectRequestsCrossTrackers(t *testing.T) {
	t.Parallel()
	_, trackers := startTrackers(t, 3)
	heldKeys := make([]index.BlobKey, 3*trackerwire.MaxKeyCount)
	for keyIndex := range heldKeys {
		heldKeys[keyIndex] = index.BlobKey(keyIndex + 1)
	}
	holder := startPeer(t, trackers[0], trackerclient.Config{}, heldKeys...)
	waitForStatus(t, trackers[1].buildStatus, func(status Status) bool { return status.FileCount == len(heldKeys) })
	requester := startPeer(t, trackers[1], trackerclient.Config{})
	leaseCount, contacts := requester.requestFiles(t, len(heldKeys)+100)
	if leaseCount != 100 || len(contacts) == 0 || contacts[0].ID != holder.id {
		t.Fatalf("expected 100 leases and contact %d, actual %d and %v", holder.id, leaseCount, contacts)
	}
	if leaseCount, _ := startPeer(t, trackers[2], trackerclient.Config{}).requestFiles(t,
		len(heldKeys)+100); leaseCount != 0 {
		t.Errorf("leases of the second requester: expected 0, actual %d", leaseCount)
	}
	requester.SendConnectRequest(contacts[0])
	if expected, actual := requester.Status().Self, receiveValue(t, holder.connectRequests); actual != expected {
		t.Errorf("connect request: expected %v, actual %v", expected, actual)
	}
}

func TestPeersAndTrackersFailOverFromPartitionedTracker(t *testing.T) {
	t.Parallel()
	_, trackers := startTrackers(t, 3)
	active := startPeer(t, trackers[2], trackerclient.Config{})
	idle := startPeer(t, trackers[2], trackerclient.Config{}, 1)
	active.SetTrackers(describeTrackers(trackers...))
	idle.SetTrackers(describeTrackers(trackers...))
	for _, tracker := range trackers {
		waitForStatus(t, tracker.buildStatus, func(status Status) bool { return status.FileCount == 1 })
	}
	trackers[2].listener.isPartitioned.Store(true)
	if leaseCount, _ := active.requestFiles(t, 50); leaseCount != 49 {
		t.Errorf("leases of 50 files, of which one has a holder: expected 49, actual %d", leaseCount)
	}
	testcheck.RequireNoError(t, idle.Synchronize(t.Context()))
	address := idle.Status().TrackerAddress
	if address == trackers[2].config.Listen || len(active.disconnects)+len(idle.disconnects) > 0 {
		t.Errorf("expected a failover without OnDisconnect, actual tracker %s", address)
	}
	trackers[2].listener.isPartitioned.Store(false)
	waitForLinks(t, trackers)
}

func TestRestartedTrackerDefersLeasesWhileHoldersAnnounceAgain(t *testing.T) {
	t.Parallel()
	swarm, trackers := startTrackers(t, 1)
	tracker := trackers[0]
	head := swarm.NewStateAt(1).Head.Head
	head.Time, head.NextPieceNumber = time.Now().Add(-time.Hour), 3
	testcheck.RequireNoError(t, tracker.voter.MergeState(swarm.NewState(&head).Encode()))
	holder := startPeer(t, tracker, trackerclient.Config{}, 100)
	tracker.stop()
	receiveValue(t, holder.disconnects)
	if err := holder.Synchronize(t.Context()); !errors.Is(err, trackerclient.ErrDisconnected) {
		t.Errorf("Synchronize: expected %v, actual %v", trackerclient.ErrDisconnected, err)
	}
	tracker.openListener(t)
	tracker.startServer(t)
	if leaseCount, _ := startPeer(t, tracker, trackerclient.Config{}).requestFiles(t, 3); leaseCount != 1 {
		t.Errorf("leases of two old files and a new one: expected 1, actual %d", leaseCount)
	}
	waitForStatus(t, tracker.buildStatus, func(status Status) bool {
		return status.PeerCount == 2 && status.FileCount == 4
	})
}

func TestRemovedTrackerLosesItsLinksAndPeers(t *testing.T) {
	t.Parallel()
	swarm, trackers := startTrackers(t, 3)
	p := startPeer(t, trackers[1], trackerclient.Config{})
	swarm.Roster.Trackers = describeTrackers(trackers[2])
	swarm.Roster.Sequence++
	testcheck.RequireNoError(t, trackers[2].voter.MergeState(swarm.NewState(nil).Encode()))
	p.SetTrackers(swarm.Roster.Trackers)
	waitForStatus(t, trackers[2].buildStatus, func(status Status) bool {
		return status.PeerCount == 1 && status.LinkedTrackerCount == 0
	})
}

func TestOnlyTheSigningKeyGetsGenerationCounts(t *testing.T) {
	t.Parallel()
	swarm, trackers := startTrackers(t, 1)
	testcheck.RequireNoError(t, trackers[0].voter.MergeState(swarm.NewStateAt(2).Encode()))
	receiveValue(t, startPeer(t, trackers[0], trackerclient.Config{}).states)
	origin, err := transport.NewIdentityFromKey(swarm.SigningKey)
	testcheck.RequireNoError(t, err)
	if counts, err := trackerclient.FetchGenerationCounts(t.Context(), origin,
		swarm.Roster.Trackers[0]); counts[1] != 1 {
		t.Errorf("expected one peer on generation 1, actual %v, error %v", counts, err)
	}
	if counts, err := trackerclient.FetchGenerationCounts(t.Context(), newIdentity(t),
		swarm.Roster.Trackers[0]); err == nil {
		t.Errorf("another key received %v", counts)
	}
}

func TestReachabilityTestIsRepeatedAfterTimeout(t *testing.T) {
	t.Parallel()
	_, trackers := startTrackers(t, 1)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testcheck.RequireNoError(t, err)
	defer listener.Close()
	testcheck.RequireNoError(t, listener.SetDeadline(time.Now().Add(testTimeout)))
	identity := newIdentity(t)
	p := startPeer(t, trackers[0], trackerclient.Config{
		Identity: identity, ListenPort: listener.Addr().(*net.TCPAddr).AddrPort().Port(),
	})
	unanswered, err := listener.Accept()
	testcheck.RequireNoError(t, err)
	defer unanswered.Close()
	answered, err := listener.Accept()
	testcheck.RequireNoError(t, err)
	defer answered.Close()
	_, err = identity.Server(t.Context(), answered, transport.ProbeProtocol)
	if self := receiveValue(t, p.connects); !self.Reachable {
		t.Errorf("expected a reachable contact, actual %v, handshake error %v", self, err)
	}
}

// translatedConn has a local address that differs from the one that the tracker observes.
type translatedConn struct{ net.Conn }

func (translatedConn) LocalAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 9, 9, 9)} }

func TestPeersBehindOneAddressMoveToOneTracker(t *testing.T) {
	t.Parallel()
	const peerCount = 12
	_, trackers := startTrackers(t, 3)
	dialThroughNAT := func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return translatedConn{conn}, err
	}
	for range peerCount {
		startPeerWithTrackers(t, trackers, trackerclient.Config{DialContext: dialThroughNAT})
	}
	countPeers := func() (counts []int) {
		for _, tracker := range trackers {
			counts = append(counts, tracker.buildStatus().PeerCount)
		}
		return slices.Sorted(slices.Values(counts))
	}
	waitForStatus(t, countPeers, func(counts []int) bool { return slices.Equal(counts, []int{0, 0, peerCount}) })
}

func TestPeerAnswersRefillWithTheKeysThatItHolds(t *testing.T) {
	t.Parallel()
	_, trackers := startTrackers(t, 1)
	tracker := trackers[0]
	holder := startPeer(t, tracker, trackerclient.Config{}, 1, 2)
	waitForStatus(t, tracker.buildStatus, func(status Status) bool { return status.FileCount == 2 })
	holder.Announce(discovery.Announce{Removed: []index.BlobKey{1, 2}})
	waitForStatus(t, tracker.buildStatus, func(status Status) bool { return status.FileCount == 0 })
	tracker.SendRefill(holder.id, []index.BlobKey{2, 3})
	waitForStatus(t, tracker.buildStatus, func(status Status) bool { return status.FileCount == 1 })
}
