package trackerclient

import (
	"context"
	"iter"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/testing/testcheck"
)

var mockAddress = netip.MustParseAddrPort("127.0.0.1:9978")

type pipeConn struct{ net.Conn }

func (pipeConn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(mockAddress) }
func (pipeConn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(mockAddress) }

// pauseTest runs a client with one mock tracker in virtual time.
type pauseTest struct {
	client *Client

	mutex sync.Mutex
	// resumeAt is the end of the tracker's pause.
	resumeAt                                 time.Time
	dialCount, connectCount, disconnectCount int
	heldKeys                                 []index.BlobKey
	// memberships maps each key that the tracker knows to "holder" or "downloader".
	memberships map[index.BlobKey]string
	isWaiting   bool
}

func (p *pauseTest) runLocked(action func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	action()
}

func startPauseTest(t *testing.T, heldKeys ...index.BlobKey) *pauseTest {
	identity, err := transport.NewIdentity()
	testcheck.RequireNoError(t, err)
	p := &pauseTest{heldKeys: heldKeys}
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	p.client = New(Config{
		Identity: identity, Logger: slog.New(slog.DiscardHandler),
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			p.runLocked(func() { p.dialCount++ })
			local, remote := net.Pipe()
			tasks.Go(func() { p.serveConnection(t.Context(), identity, remote) })
			return pipeConn{local}, nil
		},
		StateVersion: func() (version index.StateVersion) { return version },
		Generation:   func() uint64 { return 0 },
		HeldKeys: func() (keys iter.Seq[index.BlobKey]) {
			p.runLocked(func() { keys = slices.Values(p.heldKeys) })
			return keys
		},
		OnConnect:    func(discovery.Contact) { p.runLocked(func() { p.connectCount++ }) },
		OnDisconnect: func() { p.runLocked(func() { p.disconnectCount++ }) },
	})
	p.client.SetTrackers([]index.Tracker{
		{Address: mockAddress.String(), PublicKey: index.PublicKey(identity.PublicKey())},
	})
	tasks.Go(func() { _ = p.client.Run(t.Context()) }) // Run only returns nil.
	time.Sleep(time.Second)
	return p
}

func (p *pauseTest) waitForResumption(ctx context.Context) {
	var delay time.Duration
	p.runLocked(func() { delay = time.Until(p.resumeAt) })
	waitForSignal(ctx, nil, delay)
}

func (p *pauseTest) serveConnection(ctx context.Context, identity *transport.Identity, socket net.Conn) {
	p.waitForResumption(ctx)
	conn, err := identity.Server(ctx, socket, trackerwire.ClientProtocol)
	if err != nil {
		return
	}
	p.runLocked(func() { p.memberships = map[index.BlobKey]string{} })
	stream := trackerwire.NewStream(conn, maxQueueSize)
	for message := new(trackerpb.ClientMessage); stream.Receive(message, maxQueueSize) == nil; {
		p.waitForResumption(ctx)
		announce, _ := trackerwire.DecodeAnnounce(message)
		p.runLocked(func() { p.applyAnnounce(announce) })
		response := &trackerpb.ServerMessage{Pong: message.Ping}
		if message.Profile != nil {
			response.Self = trackerwire.EncodeContact(discovery.Contact{ID: 1, Address: mockAddress})
		}
		stream.Send(response, 0)
	}
}

func (p *pauseTest) applyAnnounce(announce discovery.Announce) {
	for _, key := range announce.Removed {
		delete(p.memberships, key)
	}
	for _, key := range announce.Completed {
		p.memberships[key] = "holder"
	}
	for _, request := range announce.Requests {
		p.memberships[request.Key] = "downloader"
	}
	if announce.Wait != nil {
		p.isWaiting = announce.Wait.IsWaiting
	}
}

// pauseTracker makes the tracker silent for duration, and requests the files 3 and 4 for a waiting client.
func (p *pauseTest) pauseTracker(duration time.Duration) {
	p.runLocked(func() { p.resumeAt = time.Now().Add(duration) })
	p.client.Announce(discovery.Announce{
		Requests: []discovery.FileRequest{{Key: 3, Size: 1}, {Key: 4, Size: 1}},
		Wait:     &discovery.WaitReport{IsWaiting: true},
	})
}

// requireState compares the counts of dials, OnConnect calls and OnDisconnect calls, and the tracker's view.
func (p *pauseTest) requireState(t *testing.T, expectedCounts [3]int, expectedMemberships map[index.BlobKey]string) {
	t.Helper()
	synctest.Wait()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if actual := [3]int{p.dialCount, p.connectCount, p.disconnectCount}; actual != expectedCounts {
		t.Errorf("dials, connects and disconnects: expected %v, actual %v", expectedCounts, actual)
	}
	if !maps.Equal(p.memberships, expectedMemberships) || p.isWaiting {
		t.Errorf("tracker: expected %v and no wait, actual %v and isWaiting %t",
			expectedMemberships, p.memberships, p.isWaiting)
	}
}

func TestShortPauseOfTheTrackerCausesNoDialAndLosesNoAnnounce(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		p := startPauseTest(t, 1, 2)
		p.pauseTracker(4 * time.Second)
		time.Sleep(3 * time.Second)
		if p.client.Status().Connected {
			t.Error("after the response timeout: expected no connection")
		}
		p.client.Announce(discovery.Announce{
			Completed: []index.BlobKey{3}, Removed: []index.BlobKey{2}, Wait: &discovery.WaitReport{},
		})
		testcheck.RequireNoError(t, p.client.Synchronize(t.Context()))
		p.requireState(t, [3]int{1, 2, 0}, map[index.BlobKey]string{1: "holder", 3: "holder", 4: "downloader"})
	})
}

func TestResumedConnectionAnnouncesWhatChangedAfterOnDisconnect(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		p := startPauseTest(t, 1, 2)
		p.pauseTracker(10 * time.Second)
		testcheck.RequireError(t, p.client.Synchronize(t.Context()), ErrDisconnected)
		p.runLocked(func() { p.heldKeys = []index.BlobKey{1, 3, 5} })
		time.Sleep(4 * time.Second)
		p.requireState(t, [3]int{1, 2, 1}, map[index.BlobKey]string{1: "holder", 3: "holder", 5: "holder"})
	})
}

func TestConnectionThatStaysSilentIsReplaced(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		p := startPauseTest(t, 1)
		p.pauseTracker(time.Hour)
		time.Sleep(trackerwire.ResponseTimeout + minSilenceTimeout - time.Second)
		p.runLocked(func() { p.resumeAt = time.Time{} }) // Only a new connection gets an answer.
		time.Sleep(2 * maxRetryInterval)
		p.requireState(t, [3]int{2, 2, 1}, map[index.BlobKey]string{1: "holder"})
	})
}

func TestChangedNetworkReplacesTheSilentConnection(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		p := startPauseTest(t, 1)
		p.pauseTracker(time.Hour)
		time.Sleep(trackerwire.ResponseTimeout + time.Second)
		p.runLocked(func() { p.resumeAt = time.Time{} })
		p.client.Reconnect()
		time.Sleep(dialTimeout)
		p.requireState(t, [3]int{2, 2, 1}, map[index.BlobKey]string{1: "holder"})
	})
}
