package tracker

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"log"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/index/indextest"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/transfer/trackerclient"
)

const testTimeout = 30 * time.Second

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "tracker" {
		log.Fatal(runMultiplexedTracker(os.Args[2:]))
	}
	goleak.VerifyTestMain(m)
}

func receiveValue[Value any](t *testing.T, channel <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		t.Fatalf("no %T within %v", value, testTimeout)
	}
	return value
}

// waitForStatus waits until isExpected accepts the result of fetchStatus.
func waitForStatus[Value any](t *testing.T, fetchStatus func() Value, isExpected func(Value) bool) {
	t.Helper()
	testcheck.RequireNoError(t, testbed.WaitUntil(t.Context(), testTimeout, func(context.Context) error {
		if status := fetchStatus(); !isExpected(status) {
			return fmt.Errorf("unexpected status %+v", status)
		}
		return nil
	}))
}

// startTask calls run in a goroutine until the test ends or stop is called.
func startTask(t *testing.T, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var task sync.WaitGroup
	task.Go(func() {
		if err := run(ctx); err != nil {
			t.Error(err)
		}
	})
	stop = func() {
		cancel()
		task.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// partitionListener accepts connections that lose all data while isPartitioned is set.
type partitionListener struct {
	net.Listener
	isPartitioned atomic.Bool
}

type partitionConn struct {
	net.Conn
	listener *partitionListener
}

func (l *partitionListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return partitionConn{conn, l}, err
}

// NetConn lets the tracker watch the socket.
func (c partitionConn) NetConn() net.Conn { return c.Conn }

func (c partitionConn) Read(buffer []byte) (int, error) {
	for {
		if length, err := c.Conn.Read(buffer); err != nil || !c.listener.isPartitioned.Load() {
			return length, err
		}
	}
}

func (c partitionConn) Write(data []byte) (int, error) {
	if c.listener.isPartitioned.Load() {
		return io.Discard.Write(data)
	}
	return c.Conn.Write(data)
}

type testTracker struct {
	*server
	config   Config
	listener *partitionListener
	stop     func()
}

func (tracker *testTracker) openListener(t *testing.T) {
	listener, err := net.Listen("tcp", tracker.config.Listen)
	testcheck.RequireNoError(t, err)
	tracker.listener, tracker.config.Listen = &partitionListener{Listener: listener}, listener.Addr().String()
}

func (tracker *testTracker) startServer(t *testing.T) {
	s, err := newServer(tracker.config)
	testcheck.RequireNoError(t, err)
	tracker.server = s
	tracker.stop = startTask(t, func(ctx context.Context) error {
		return s.serveListener(ctx, tracker.listener, tracker.config)
	})
}

// startTrackers returns linked trackers in the order of their IDs, so the last one dials no link.
func startTrackers(t *testing.T, trackerCount int) (*indextest.Swarm, []*testTracker) {
	var trackers []*testTracker
	var addresses []string
	for range trackerCount {
		tracker := &testTracker{
			config: Config{StateDirectory: t.TempDir(), Listen: "127.0.0.2:0", Logger: slog.New(slog.DiscardHandler)},
		}
		tracker.openListener(t)
		trackers, addresses = append(trackers, tracker), append(addresses, tracker.config.Listen)
	}
	swarm := indextest.NewSwarm(t, addresses...)
	for trackerIndex, tracker := range trackers {
		tracker.config.SwarmPath, tracker.config.KeyPath = swarm.WriteFile(), filepath.Join(t.TempDir(), "tracker.key")
		testcheck.RequireNoError(t, index.SaveKey(tracker.config.KeyPath, swarm.TrackerKeys[trackerIndex]))
		tracker.startServer(t)
	}
	waitForLinks(t, trackers)
	slices.SortFunc(trackers, func(a, b *testTracker) int { return cmp.Compare(a.identity.ID(), b.identity.ID()) })
	return swarm, trackers
}

func waitForLinks(t *testing.T, trackers []*testTracker) {
	t.Helper()
	for _, tracker := range trackers {
		waitForStatus(t, tracker.buildStatus, func(status Status) bool {
			return status.LinkedTrackerCount == len(trackers)-1
		})
	}
}

func describeTrackers(trackers ...*testTracker) []index.Tracker {
	var descriptions []index.Tracker
	for _, tracker := range trackers {
		description, _ := tracker.findTracker(tracker.identity.PublicKey())
		descriptions = append(descriptions, description)
	}
	return descriptions
}

type testPeer struct {
	*trackerclient.Client
	id                        discovery.PeerID
	states                    chan []byte
	replies                   chan discovery.Reply
	connects, connectRequests chan discovery.Contact
	disconnects               chan struct{}
}

func newIdentity(t *testing.T) *transport.Identity {
	identity, err := transport.NewIdentity()
	testcheck.RequireNoError(t, err)
	return identity
}

// startPeer completes config and returns after the first OnConnect.
func startPeer(t *testing.T, tracker *testTracker, config trackerclient.Config, heldKeys ...index.BlobKey) *testPeer {
	return startPeerWithTrackers(t, []*testTracker{tracker}, config, heldKeys...)
}

func startPeerWithTrackers(
	t *testing.T, trackers []*testTracker, config trackerclient.Config, heldKeys ...index.BlobKey,
) *testPeer {
	const capacity = 100
	config.Identity = cmp.Or(config.Identity, newIdentity(t))
	p := &testPeer{
		id: config.Identity.ID(), states: make(chan []byte, capacity), replies: make(chan discovery.Reply, capacity),
		disconnects: make(chan struct{}, capacity),
		connects:    make(chan discovery.Contact, capacity), connectRequests: make(chan discovery.Contact, capacity),
	}
	config.Logger = trackers[0].logger
	config.StateVersion = func() index.StateVersion { return index.StateVersion{} }
	config.Generation = func() uint64 { return 1 }
	config.HeldKeys = func() iter.Seq[index.BlobKey] { return slices.Values(heldKeys) }
	config.OnState = func(encoded []byte) { p.states <- encoded }
	config.OnReply = func(reply discovery.Reply) {
		if reply.SwarmSize == 0 {
			p.replies <- reply
		}
	}
	config.OnConnect = func(self discovery.Contact) { p.connects <- self }
	config.OnDisconnect = func() { p.disconnects <- struct{}{} }
	config.OnConnectRequest = func(from discovery.Contact) { p.connectRequests <- from }
	p.Client = trackerclient.New(config)
	p.SetTrackers(describeTrackers(trackers...))
	startTask(t, p.Run)
	receiveValue(t, p.connects)
	return p
}

// requestFiles requests the files 1 to fileCount, again on each new connection, and returns the lease count and the
// contacts.
func (p *testPeer) requestFiles(t *testing.T, fileCount int) (leaseCount int, contacts []discovery.Contact) {
	t.Helper()
	var announce discovery.Announce
	for key := range index.BlobKey(fileCount) {
		announce.Requests = append(announce.Requests, discovery.FileRequest{Key: key + 1, Size: 1, SourceCount: 4})
	}
	p.Announce(announce)
	for answered := map[index.BlobKey]bool{}; len(answered) < fileCount; {
		select {
		case <-time.After(testTimeout):
			t.Fatalf("%d of %d requests were answered within %v", len(answered), fileCount, testTimeout)
		case <-p.connects:
			p.Announce(announce)
		case reply := <-p.replies:
			contacts = append(contacts, reply.Contacts...)
			for _, file := range reply.Files {
				answered[file.Key] = true
				leaseCount += int(file.LeaseBytes)
			}
		}
	}
	return leaseCount, contacts
}
