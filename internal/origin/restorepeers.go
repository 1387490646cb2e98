package origin

import (
	"context"
	"errors"
	"net"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/transfer/exchange"
	"pkgswarm/internal/transfer/trackerclient"
)

// restoreFromPeers joins the swarm as a downloading peer, with its own identity, until every fetch has ended.
func (o *origin) restoreFromPeers(ctx context.Context, missing []index.Location) error {
	identity, err := transport.NewIdentity()
	if err != nil {
		return err
	}
	var trackers *trackerclient.Client
	var downloads *exchange.Exchange
	endpoint, err := transport.Listen(transport.EndpointConfig{
		Identity: identity, Address: net.JoinHostPort(o.selectRestoreHost(), "0"), Logger: o.Logger,
		OnSession:          func(conn *transport.Conn) { downloads.AddSession(conn) },
		SendConnectRequest: func(target discovery.Contact) { trackers.SendConnectRequest(target) },
	})
	if err != nil {
		return err
	}
	downloads = exchange.New(exchange.Config{
		ID: identity.ID(), Store: o.store, Logger: o.Logger, Servers: o.mirrors,
		Announce: func(announce discovery.Announce) { trackers.Announce(announce) },
		Connect:  endpoint.Connect,
		DialContentServer: func(context.Context, index.ContentServer) (*transport.Conn, error) {
			return nil, errors.New("this node is the origin")
		},
		ResolveKey: func(index.BlobKey) (index.Location, bool) { return index.Location{}, false },
	})
	downloads.SetUploadPolicy(exchange.UploadPolicy{})
	config := newTrackerConfig(identity, o.states, o.Logger)
	config.ListenPort, config.Sharing = endpoint.Port(), discovery.SharingInternet
	config.OnReply, config.OnConnectRequest = downloads.HandleReply, endpoint.HandleConnectRequest
	var isConnected atomic.Bool
	config.OnDisconnect = func() {
		if isConnected.Swap(false) {
			o.restoreClientCount.Add(-1)
		}
		downloads.SetTrackerConnected(false)
	}
	config.OnConnect = func(self discovery.Contact) {
		if !isConnected.Swap(true) {
			o.restoreClientCount.Add(1)
		}
		endpoint.SetSelf(self)
		downloads.SetTrackerConnected(true)
	}
	trackers = trackerclient.New(config)
	trackers.SetTrackers(o.states.Roster().Trackers)

	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	for _, run := range []func(context.Context) error{endpoint.Run, downloads.Run, trackers.Run} {
		group.Go(func() error { return run(ctx) })
	}
	if err = trackers.Synchronize(ctx); err == nil || errors.Is(err, trackerclient.ErrMayBeBehind) {
		err = o.restoreEach(ctx, missing, func(location index.Location) error { return downloads.Fetch(ctx, location) })
	}
	cancel()
	err = errors.Join(err, group.Wait())
	if isConnected.Load() {
		o.restoreClientCount.Add(-1)
	}
	return err
}

// selectRestoreHost returns the host on which restoreFromPeers listens. A loopback endpoint dials only loopback, so an
// origin behind a reverse proxy uses the wildcard address unless every tracker is on loopback too.
func (o *origin) selectRestoreHost() string {
	isLoopback := func(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }
	for _, tracker := range o.states.Roster().Trackers {
		if host, _, _ := net.SplitHostPort(tracker.Address); isLoopback(o.listenHost) && !isLoopback(host) {
			return ""
		}
	}
	return o.listenHost
}
