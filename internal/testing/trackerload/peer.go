package trackerload

import (
	"context"
	"iter"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/transfer/trackerclient"
)

// peer drives the production tracker client as a daemon would, without transferring files.
type peer struct {
	client   *trackerclient.Client
	identity *transport.Identity
	address  netip.Addr

	mu       sync.Mutex
	heldKeys []index.BlobKey
	// requests is the current upgrade, announced at announcedAt.
	requests       []discovery.FileRequest
	announcedAt    time.Time
	unansweredKeys []index.BlobKey
	neighbors      []discovery.PeerID
	// leases holds the largest grant for each file, because a renewal repeats the grant.
	leases       map[index.BlobKey]int64
	latencies    []time.Duration
	contactCount int
	stateAt      time.Time
	// disconnectCount counts the calls of OnDisconnect, each of which sends a daemon to the mirrors.
	disconnectCount int
}

// derivePeerAddress gives each peer its own loopback address.
func derivePeerAddress(peerIndex int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 1 + byte(peerIndex>>16), byte(peerIndex >> 8), byte(peerIndex)})
}

func newPeer(
	peerIndex int,
	listenPort uint16,
	heldKeys []index.BlobKey,
	dialFrom func(context.Context, netip.Addr, string) (net.Conn, error),
) (*peer, error) {
	identity, err := transport.NewIdentity()
	if err != nil {
		return nil, err
	}
	p := &peer{
		identity: identity,
		address:  derivePeerAddress(peerIndex),
		heldKeys: heldKeys,
		leases:   map[index.BlobKey]int64{},
	}
	dialTracker := func(ctx context.Context, _, address string) (net.Conn, error) {
		return dialFrom(ctx, p.address, address)
	}
	p.client = trackerclient.New(trackerclient.Config{
		Identity: identity, ListenPort: listenPort, DialContext: dialTracker, Logger: slog.New(slog.DiscardHandler),
		StateVersion:     func() index.StateVersion { return index.StateVersion{} },
		Generation:       func() uint64 { return 0 },
		HeldKeys:         p.listHeldKeys,
		OnState:          func([]byte) { p.runLocked(func() { p.stateAt = time.Now() }) },
		OnReply:          p.handleReply,
		OnConnect:        func(discovery.Contact) { p.runLocked(p.sendRequestsLocked) },
		OnDisconnect:     func() { p.runLocked(func() { p.disconnectCount++ }) },
		OnConnectRequest: func(discovery.Contact) {},
	})
	return p, nil
}

func (p *peer) runLocked(action func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	action()
}

func (p *peer) listHeldKeys() iter.Seq[index.BlobKey] {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Values(p.heldKeys)
}

func (p *peer) sendRequestsLocked() {
	p.client.Announce(discovery.Announce{Requests: p.requests, Neighbors: p.neighbors})
}

func (p *peer) startUpgrade(requests []discovery.FileRequest, scheduledAt time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.requests, p.announcedAt, p.unansweredKeys = requests, scheduledAt, appendKeys(nil, requests)
	p.sendRequestsLocked()
}

// completeUpgrade reports the files as held. An announce that is unanswered by now never gets a latency.
func (p *peer) completeUpgrade() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.client.Announce(discovery.Announce{Completed: appendKeys(nil, p.requests)})
	p.heldKeys, p.requests, p.unansweredKeys, p.neighbors = appendKeys(p.heldKeys, p.requests), nil, nil, nil
}

func (p *peer) handleReply(reply discovery.Reply) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.contactCount += len(reply.Contacts)
	for _, contact := range reply.Contacts {
		p.neighbors = append(p.neighbors, contact.ID)
		if !contact.Reachable {
			p.client.SendConnectRequest(contact)
		}
	}
	for _, file := range reply.Files {
		if file.LeaseBytes > p.leases[file.Key] {
			p.leases[file.Key] = file.LeaseBytes
		}
		if keyIndex := slices.Index(p.unansweredKeys, file.Key); keyIndex >= 0 {
			p.unansweredKeys = slices.Delete(p.unansweredKeys, keyIndex, keyIndex+1)
			if len(p.unansweredKeys) == 0 {
				p.latencies = append(p.latencies, time.Since(p.announcedAt))
			}
		}
	}
}
