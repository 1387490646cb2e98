// Package mockpeer implements peers that speak the tracker and session protocols
// and misbehave. It is test infrastructure: no daemon imports it.
package mockpeer

import (
	"context"
	"iter"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/transfer/trackerclient"
)

// Behavior is the way in which a peer misbehaves. Every peer claims every file.
type Behavior string

const (
	// CorruptPieces answers with wrong bytes.
	CorruptPieces Behavior = "corrupt-pieces"
	// RejectPieces offers pieces, and then answers that it lacks them.
	RejectPieces Behavior = "reject-pieces"
	// WithholdPieces keeps offering pieces and sends none.
	WithholdPieces Behavior = "withhold-pieces"
	// TricklePieces sends one byte in each repeatInterval.
	TricklePieces Behavior = "trickle-pieces"
	// StallLeases takes and renews fetch leases, subscribes to files, and answers no offer.
	StallLeases Behavior = "stall-leases"
	// ReplayHeads repeats the first signed state that it received.
	ReplayHeads Behavior = "replay-heads"
	// ForgeHeads sends the swarm's certificate with a newer head that its key did not sign.
	ForgeHeads Behavior = "forge-heads"
	// ForeignHeads sends a newer state of another swarm with the same name.
	ForeignHeads Behavior = "foreign-heads"
)

const (
	repeatInterval = 500 * time.Millisecond
	// claimedKeyCount is the number of the newest piece numbers that a peer claims.
	claimedKeyCount   = 256
	claimedSize       = 1 << 20
	claimedUploadRate = 1 << 30
)

// ListBehaviors returns every behavior in a fixed order.
func ListBehaviors() []Behavior {
	return []Behavior{
		CorruptPieces,
		RejectPieces,
		WithholdPieces,
		TricklePieces,
		StallLeases,
		ReplayHeads,
		ForgeHeads,
		ForeignHeads,
	}
}

// Config describes a peer.
type Config struct {
	Behavior    Behavior
	Swarm       *index.Swarm
	Listener    net.Listener
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
}

// Peer is a running misbehaving peer.
type Peer struct {
	Config
	identity *transport.Identity
	tracker  *trackerclient.Client
	cancel   context.CancelFunc
	workers  sync.WaitGroup

	state, firstState atomic.Pointer[index.SignedState]
	dialedIDs         sync.Map
	offenseCount      atomic.Int64
}

// Start starts a peer, which owns config.Listener. The caller must call [Peer.Stop].
func Start(ctx context.Context, config Config) (*Peer, error) {
	identity, err := transport.NewIdentity()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	p := &Peer{Config: config, identity: identity, cancel: cancel}
	logger := slog.New(slog.DiscardHandler)
	p.tracker = trackerclient.New(trackerclient.Config{
		Identity:         identity,
		ListenPort:       uint16(config.Listener.Addr().(*net.TCPAddr).Port),
		DialContext:      config.DialContext,
		Logger:           logger,
		StateVersion:     func() index.StateVersion { return p.state.Load().Version() },
		Generation:       func() uint64 { return p.state.Load().Version().Generation },
		HeldKeys:         func() iter.Seq[index.BlobKey] { return slices.Values([]index.BlobKey(nil)) },
		OnState:          p.receiveState,
		OnReply:          func(reply discovery.Reply) { p.dialContacts(ctx, reply.Contacts...) },
		OnConnect:        func(discovery.Contact) { p.announceClaims() },
		OnDisconnect:     func() {},
		OnConnectRequest: func(contact discovery.Contact) { p.dialContacts(ctx, contact) },
	})
	p.tracker.SetTrackers(config.Swarm.Roster.Trackers)
	// Run and Serve return nil when ctx is canceled.
	p.workers.Go(func() { _ = p.tracker.Run(ctx) })
	p.workers.Go(func() {
		_ = transport.Serve(ctx, config.Listener, transport.ServerConfig{
			Identity: identity, Protocols: []string{transport.SessionProtocol, transport.ProbeProtocol}, Logger: logger,
			Handle: func(connection *transport.Conn) { p.runSession(ctx, connection) },
		})
	})
	if config.Behavior == StallLeases {
		p.workers.Go(func() { repeatUntilCanceled(ctx, 4*repeatInterval, p.announceClaims) })
	}
	return p, nil
}

// Stop closes every connection and waits for the peer's goroutines.
func (p *Peer) Stop() {
	p.cancel()
	p.workers.Wait()
}

// OffenseCount returns the number of sessions in which the peer did what no
// honest peer does. Being slow or out of date is no offense.
func (p *Peer) OffenseCount() int { return int(p.offenseCount.Load()) }

func repeatUntilCanceled(ctx context.Context, interval time.Duration, action func()) {
	for {
		action()
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
	}
}

func (p *Peer) receiveState(encodedState []byte) {
	if state, err := p.Swarm.VerifyUpdate(p.state.Load(), encodedState); err == nil {
		p.state.Store(state)
		p.firstState.CompareAndSwap(nil, state)
		p.announceClaims()
	}
}

// announceClaims claims piece numbers without reading the index, and so ahead of every honest peer.
func (p *Peer) announceClaims() {
	state := p.state.Load()
	if state == nil || state.Head == nil {
		return
	}
	var keys []index.BlobKey
	for age := range min(claimedKeyCount, state.Head.NextPieceNumber-1) {
		keys = append(keys, index.BlobKey(state.Head.NextPieceNumber-1-age))
	}
	for _, object := range state.Head.Objects() {
		keys = append(keys, object.Key)
	}
	announce := discovery.Announce{UploadRate: claimedUploadRate, Completed: keys}
	if p.Behavior == StallLeases {
		announce.Completed = nil
		for _, key := range keys {
			announce.Requests = append(announce.Requests, discovery.FileRequest{
				Key: key, Size: claimedSize, SourceCount: 4,
			})
		}
	}
	p.tracker.Announce(announce)
}

func (p *Peer) dialContacts(ctx context.Context, contacts ...discovery.Contact) {
	for _, contact := range contacts {
		if !contact.Reachable {
			continue
		}
		if _, wasDialed := p.dialedIDs.LoadOrStore(contact.ID, true); wasDialed {
			continue
		}
		p.workers.Go(func() {
			if socket, err := p.DialContext(ctx, "tcp", contact.Address.String()); err == nil {
				if connection, err := p.identity.Client(ctx, socket, transport.SessionProtocol); err == nil {
					p.runSession(ctx, connection)
				}
			}
		})
	}
}
