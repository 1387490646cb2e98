package trackerclient

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/testing/testcheck"
)

// restartInterval is the pause between two restarts in docs/guides/capacity.md.
const restartInterval = 4 * time.Minute

// restartTest runs clients with five mock trackers in virtual time. Each tracker reports 40,000 peers.
type restartTest struct {
	trackers       []index.Tracker
	clients        []*Client
	handshakeCount atomic.Int64
	refusalCount   atomic.Int64
	// processes maps a tracker's address to its *mockProcess.
	processes sync.Map
}

type mockProcess struct {
	identity *transport.Identity
	ctx      context.Context
	kill     context.CancelFunc
}

func startRestartTest(t *testing.T, clientCount int) *restartTest {
	r := &restartTest{}
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	for trackerIndex := range 5 {
		identity, err := transport.NewIdentity()
		testcheck.RequireNoError(t, err)
		address, key := fmt.Sprint("127.0.0.1:", trackerIndex+1), index.PublicKey(identity.PublicKey())
		r.trackers = append(r.trackers, index.Tracker{Address: address, PublicKey: key})
		r.startProcess(t, address, identity)
	}
	dialTracker := func(_ context.Context, _, address string) (net.Conn, error) {
		process := r.findProcess(address)
		if process.ctx.Err() != nil {
			r.refusalCount.Add(1)
			return nil, syscall.ECONNREFUSED
		}
		r.handshakeCount.Add(1)
		local, remote := net.Pipe()
		tasks.Go(func() { process.serveConnection(remote) })
		return pipeConn{local}, nil
	}
	for range clientCount {
		identity, err := transport.NewIdentity()
		testcheck.RequireNoError(t, err)
		client := New(Config{
			Identity: identity, Logger: slog.New(slog.DiscardHandler), DialContext: dialTracker,
			StateVersion: func() (version index.StateVersion) { return version },
			Generation:   func() uint64 { return 0 },
			HeldKeys:     func() iter.Seq[index.BlobKey] { return slices.Values([]index.BlobKey(nil)) },
			OnReply:      func(discovery.Reply) {}, OnConnect: func(discovery.Contact) {}, OnDisconnect: func() {},
		})
		client.SetTrackers(r.trackers)
		r.clients = append(r.clients, client)
		tasks.Go(func() { _ = client.Run(t.Context()) }) // Run only returns nil.
	}
	time.Sleep(time.Minute)
	return r
}

func (r *restartTest) startProcess(t *testing.T, address string, identity *transport.Identity) {
	ctx, cancel := context.WithCancel(t.Context())
	r.processes.Store(address, &mockProcess{identity, ctx, cancel})
}

func (r *restartTest) findProcess(address string) *mockProcess {
	process, _ := r.processes.Load(address)
	return process.(*mockProcess)
}

func (p *mockProcess) serveConnection(socket net.Conn) {
	conn, err := p.identity.Server(p.ctx, socket, trackerwire.ClientProtocol)
	if err != nil {
		return
	}
	stream := trackerwire.NewStream(conn, maxQueueSize)
	defer context.AfterFunc(p.ctx, stream.Close)()
	for message := new(trackerpb.ClientMessage); stream.Receive(message, maxQueueSize) == nil; {
		response := &trackerpb.ServerMessage{Pong: message.Ping, PeerCount: 40_000}
		if message.Profile != nil {
			response.Self = trackerwire.EncodeContact(discovery.Contact{ID: 1, Address: mockAddress})
		}
		stream.Send(response, 0)
	}
}

// requireShares fails unless each client is where it would be with only restarted down, or at restarted.
func (r *restartTest) requireShares(t *testing.T, restarted index.Tracker) {
	t.Helper()
	for clientIndex, client := range r.clients {
		ranked := client.rankTrackers(uint64(client.config.Identity.ID()))
		expected := slices.DeleteFunc(ranked, func(tracker index.Tracker) bool { return tracker == restarted })[0]
		actual := client.Status().TrackerAddress
		if !slices.Contains([]string{"", expected.Address, restarted.Address}, actual) {
			t.Fatalf("client %d in the restart of %s: expected tracker %s, actual %s",
				clientIndex, restarted.Address, expected.Address, actual)
		}
	}
}

// Each client also has a request every 30 s, so a third of its attempts to migrate find it active.
func TestRollingRestartGivesNoTrackerMoreThanItsShareWithOneDown(t *testing.T) {
	for _, downtime := range []time.Duration{2 * time.Second, 2 * time.Minute} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			const requestInterval = 30 * time.Second
			r := startRestartTest(t, 60)
			runSwarm := func(duration time.Duration, restarted index.Tracker) {
				for range duration / time.Second {
					if time.Sleep(time.Second); time.Now().Unix()%int64(requestInterval.Seconds()) == 0 {
						for _, client := range r.clients {
							client.Announce(backgroundAnnounce)
						}
					}
					r.requireShares(t, restarted)
				}
			}
			for _, tracker := range r.trackers {
				process := r.findProcess(tracker.Address)
				process.kill()
				runSwarm(downtime, tracker)
				r.startProcess(t, tracker.Address, process.identity)
				runSwarm(restartInterval, tracker)
			}
		})
	}
}

func TestRestartOfAllTrackersCostsOneHandshakeForEachPeer(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		const clientCount = 60
		r := startRestartTest(t, clientCount)
		r.handshakeCount.Store(0)
		for _, tracker := range r.trackers {
			process := r.findProcess(tracker.Address)
			r.startProcess(t, tracker.Address, process.identity)
			process.kill()
		}
		time.Sleep(restartInterval)
		if actual := r.handshakeCount.Load(); actual != clientCount {
			t.Errorf("handshakes: expected %d, actual %d", clientCount, actual)
		}
	})
}

func TestConfirmationsInAnOutageShareTheirDials(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		const outageDuration, confirmationInterval, maxRoundCount = 20 * time.Second, 100 * time.Millisecond, 20
		r := startRestartTest(t, 1)
		for _, tracker := range r.trackers {
			r.findProcess(tracker.Address).kill()
		}
		for range outageDuration / confirmationInterval {
			time.Sleep(confirmationInterval)
			testcheck.RequireError(t, r.clients[0].Synchronize(t.Context()), ErrDisconnected)
		}
		if actual := int(r.refusalCount.Load()) / len(r.trackers); actual > maxRoundCount {
			t.Errorf("rounds of dials: expected at most %d, actual %d", maxRoundCount, actual)
		}
		r.startProcess(t, r.trackers[0].Address, r.findProcess(r.trackers[0].Address).identity)
		time.Sleep(maxDialStagger)
		testcheck.RequireNoError(t, r.clients[0].Synchronize(t.Context()))
	})
}
