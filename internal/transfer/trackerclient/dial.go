package trackerclient

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/progress"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/network/hostnetwork"
	"pkgswarm/internal/network/transport"
)

const (
	// dialTimeout applies to the connect and to the handshake with each address, and to the first message.
	// That may contain a large state, so its bytes extend the timeout.
	dialTimeout  = 5 * time.Second
	maxQueueSize = 8 << 20
)

type dialResult struct {
	conn *connection
	err  error
}

// observedConn reads Conn through reader.
type observedConn struct {
	net.Conn
	reader io.Reader
}

func (c observedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c *Client) sendDialResult(ctx context.Context, tracker index.Tracker, results chan<- dialResult) {
	conn, err := c.openConnection(ctx, tracker)
	if err != nil {
		err = fmt.Errorf("tracker %s: %w", tracker.Address, err)
	}
	results <- dialResult{conn, err}
}

// openConnection dials tracker, sends the profile and waits for the first message.
func (c *Client) openConnection(ctx context.Context, tracker index.Tracker) (*connection, error) {
	if err := c.waitForSilentConnection(ctx, tracker); err != nil {
		return nil, err
	}
	socket, err := c.dialTracker(ctx, tracker)
	if err != nil {
		return nil, err
	}
	ctx, cancel := progress.WithTimeout(ctx, dialTimeout)
	defer cancel()
	stream := trackerwire.NewStream(observedConn{socket, progress.NewReader(ctx, socket)}, maxQueueSize)
	c.mutex.Lock()
	conn := &connection{
		tracker: tracker, settings: c.settings, selector: uint64(c.config.Identity.ID()),
		socket: socket, stream: stream, pongs: make(chan struct{}, 1),
	}
	isReconnection := c.hasLostConnection
	c.mutex.Unlock()
	defer context.AfterFunc(ctx, conn.stream.Close)()

	localAddress := socket.LocalAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	lanAddress := netip.AddrPortFrom(localAddress, c.config.ListenPort)
	profile := &trackerpb.Profile{
		ListenPort:   uint32(cmp.Or(conn.settings.mappedPort, c.config.ListenPort)),
		Sharing:      uint32(conn.settings.sharing),
		Region:       c.config.Region,
		LocalAddress: trackerwire.AppendAddress(nil, lanAddress),
		SiteProof:    uint64(c.config.Site.ComputeProof(c.config.Identity.ID(), lanAddress)),
		SiteNetworks: trackerwire.EncodeSiteNetworks(c.config.Site),

		IsReconnection:  isReconnection,
		ProtocolVersion: wire.ProtocolVersion,
	}
	// Behind NAT64, the tracker observes an IPv4 address although localAddress is IPv6.
	if address := hostnetwork.ReadStableIPv6Source(); transport.ClassifyAddress(address) == transport.ScopePublic {
		profile.Ipv6Address = trackerwire.AppendAddress(nil, netip.AddrPortFrom(address, c.config.ListenPort))
	}
	conn.report = c.buildReport()
	firstMessage := &trackerpb.ClientMessage{Profile: profile, Report: conn.report}
	if c.config.UsageProfile != nil {
		firstMessage.UsageProfile = c.config.UsageProfile()
	}
	conn.stream.Send(firstMessage, 0)
	if err := conn.stream.Receive(&conn.firstMessage, trackerwire.MaxServerMessageSize); err != nil {
		return nil, err
	}
	self, err := trackerwire.DecodeContact(conn.firstMessage.Self)
	if err != nil {
		conn.stream.Close()
		return nil, err
	}
	// The peers of one LAN must meet at one tracker, which alone knows their private addresses.
	observedAddress := self.Address.Addr()
	if group, hasGroup := c.config.Site.DeriveGroup(observedAddress); hasGroup {
		conn.selector = uint64(group)
	} else if observedAddress != localAddress || (observedAddress.Is6() && !observedAddress.IsLoopback()) {
		conn.selector = uint64(discovery.DeriveAddressGroup(observedAddress))
	}
	return conn, nil
}

// dialTracker tries the tracker's IPv4 addresses first, because only the tracker
// can observe a public IPv4 address, whereas a host knows its IPv6 address.
func (c *Client) dialTracker(ctx context.Context, tracker index.Tracker) (*transport.Conn, error) {
	host, port, err := net.SplitHostPort(tracker.Address)
	if err != nil {
		return nil, err
	}
	addresses, err := transport.ResolveHost(ctx, host)
	ipv4Addresses := slices.DeleteFunc(slices.Clone(addresses), netip.Addr.Is6)
	for _, remaining := range [][]netip.Addr{ipv4Addresses, slices.DeleteFunc(addresses, netip.Addr.Is4)} {
		for len(remaining) > 0 {
			socket, address, dialError := transport.DialAddresses(ctx, c.dialAddress, remaining, port)
			if err = dialError; err != nil {
				break
			}
			var conn *transport.Conn
			if conn, err = c.authenticateTracker(ctx, socket, tracker.PublicKey[:]); err == nil {
				return conn, nil
			}
			remaining = slices.DeleteFunc(remaining, func(other netip.Addr) bool { return other == address })
		}
	}
	return nil, fmt.Errorf("connect: %w", err)
}

func (c *Client) dialAddress(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return c.config.DialContext(ctx, network, address)
}

func (c *Client) authenticateTracker(
	ctx context.Context, socket net.Conn, expectedKey ed25519.PublicKey,
) (*transport.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	var hints []string
	if !c.isAwaited() {
		hints = []string{transport.HintBackground}
	}
	conn, err := c.config.Identity.Client(ctx, socket, trackerwire.ClientProtocol, hints...)
	if err != nil {
		return nil, err
	}
	if !expectedKey.Equal(conn.RemoteKey()) {
		conn.Close()
		return nil, fmt.Errorf("%w: expected key %x, actual %x",
			transport.ErrUnexpectedIdentity, expectedKey, conn.RemoteKey())
	}
	if c.config.OnAuthenticated != nil {
		c.config.OnAuthenticated(conn.RemoteAddrPort().Addr())
	}
	return conn, nil
}
