package restore

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"net"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/exchange"
	"pkgswarm/internal/transfer/mirror"
	"pkgswarm/internal/transfer/trackerclient"
)

// PeerSource downloads from the swarm. Its exported fields are immutable.
type PeerSource struct {
	Store   *store.Store
	States  *index.StateHolder
	Servers *mirror.Pool
	Logger  *slog.Logger
	// ListenHost is the IP address of the origin's HTTP listener.
	ListenHost string

	clientCount atomic.Int32
}

// ClientCount returns the number of calls of Fetch that a tracker counts as peers.
func (s *PeerSource) ClientCount() int { return int(s.clientCount.Load()) }

// Fetch joins the swarm as a downloading peer, with its own identity, until every fetch has ended.
func (s *PeerSource) Fetch(ctx context.Context, missing []index.Location) error {
	identity, err := transport.NewIdentity()
	if err != nil {
		return err
	}
	var trackers *trackerclient.Client
	var downloads *exchange.Exchange
	endpoint, err := transport.Listen(transport.EndpointConfig{
		Identity: identity, Address: net.JoinHostPort(s.selectRestoreHost(), "0"), Logger: s.Logger,
		OnSession:          func(conn *transport.Conn) { downloads.AddSession(conn) },
		SendConnectRequest: func(target discovery.Contact) { trackers.SendConnectRequest(target) },
	})
	if err != nil {
		return err
	}
	downloads = exchange.New(exchange.Config{
		ID: identity.ID(), Store: s.Store, Logger: s.Logger, Servers: s.Servers,
		Announce: func(announce discovery.Announce) { trackers.Announce(announce) },
		Connect:  endpoint.Connect,
		DialContentServer: func(context.Context, index.ContentServer) (*transport.Conn, error) {
			return nil, errors.New("this node is the origin")
		},
		ResolveKey: func(index.BlobKey) (index.Location, bool) { return index.Location{}, false },
	})
	downloads.SetUploadPolicy(exchange.UploadPolicy{})
	config := trackerclient.Config{
		Identity: identity, ListenPort: endpoint.Port(), Sharing: discovery.SharingInternet, Logger: s.Logger,
		StateVersion: s.States.StateVersion,
		Generation:   func() uint64 { return s.States.StateVersion().Generation },
		HeldKeys:     func() iter.Seq[index.BlobKey] { return func(func(index.BlobKey) bool) {} },
		OnState: func(encoded []byte) {
			if err := s.States.Receive(encoded); err != nil {
				s.Logger.Warn("state from tracker rejected", "error", err)
			}
		},
		OnReply: downloads.HandleReply, OnConnectRequest: endpoint.HandleConnectRequest,
	}
	var isConnected atomic.Bool
	config.OnDisconnect = func() {
		if isConnected.Swap(false) {
			s.clientCount.Add(-1)
		}
		downloads.SetTrackerConnected(false)
	}
	config.OnConnect = func(self discovery.Contact) {
		if !isConnected.Swap(true) {
			s.clientCount.Add(1)
		}
		endpoint.SetSelf(self)
		downloads.SetTrackerConnected(true)
	}
	trackers = trackerclient.New(config)
	trackers.SetTrackers(s.States.Roster().Trackers)

	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	for _, run := range []func(context.Context) error{endpoint.Run, downloads.Run, trackers.Run} {
		group.Go(func() error { return run(ctx) })
	}
	if err = trackers.Synchronize(ctx); err == nil || errors.Is(err, trackerclient.ErrMayBeBehind) {
		err = restoreEach(ctx, s.Logger, missing, func(location index.Location) error {
			return downloads.Fetch(ctx, location)
		})
	}
	cancel()
	err = errors.Join(err, group.Wait())
	if isConnected.Load() {
		s.clientCount.Add(-1)
	}
	return err
}

// selectRestoreHost returns the host on which Fetch listens. A loopback endpoint dials only loopback, so an
// origin behind a reverse proxy uses the wildcard address unless every tracker is on loopback too.
func (s *PeerSource) selectRestoreHost() string {
	isLoopback := func(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }
	for _, tracker := range s.States.Roster().Trackers {
		if host, _, _ := net.SplitHostPort(tracker.Address); isLoopback(s.ListenHost) && !isLoopback(host) {
			return ""
		}
	}
	return s.ListenHost
}
