// Package trackerclient keeps a peer connected to one tracker. It selects the
// tracker, detects its failure, fails over, and announces the peer's files on
// every new connection. See docs/reference/tracker-protocol.md.
package trackerclient

import (
	"cmp"
	"context"
	"iter"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/network/transport"
)

// Sharing states to whom the peer uploads.
type Sharing = discovery.Sharing

// The values of [Sharing].
const (
	SharingInternet = discovery.SharingInternet
	SharingLAN      = discovery.SharingLAN
	SharingOff      = discovery.SharingOff
)

const (
	// connectRequestDelay batches the connect requests that one reply causes.
	connectRequestDelay = 2 * time.Millisecond
	// minReportDelay lets a report share a packet with the next announce.
	minReportDelay = time.Second
)

// Config configures a [Client]. Callbacks are required unless stated otherwise. The On
// functions are called one at a time, and may call any method except Synchronize.
type Config struct {
	Identity *transport.Identity
	// ListenPort is the port that accepts sessions, or zero if there is none.
	ListenPort uint16
	// DialContext opens the TCP connection. Hole punching requires one that dials
	// from the listening port. If it is nil, any port is used.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// OnAuthenticated, if not nil, receives the address at which a tracker has proved its key.
	// It may be called concurrently.
	OnAuthenticated func(netip.Addr)
	// Region selects the trackers to prefer. It may be empty.
	Region  string
	Site    discovery.Site
	Sharing Sharing
	Logger  *slog.Logger

	StateVersion func() index.StateVersion
	// States, if not nil, supplies the signed states that a tracker lacks.
	States *index.StateHolder
	// Generation returns the generation that the peer serves, for the tracker's statistics.
	Generation func() uint64
	// DownloadedBytes returns counters that never decrease, for the tracker's statistics. It may be nil.
	DownloadedBytes func() DownloadedBytes
	// HeldKeys yields the keys of all complete blobs.
	HeldKeys func() iter.Seq[index.BlobKey]

	// OnState receives the parts of the tracker's signed state that the peer lacks.
	OnState func(encodedState []byte)
	// OnReply also receives the swarm's size, before OnState, and the time until the next dial in a large swarm.
	OnReply func(discovery.Reply)
	// OnConnect is called for every new or resumed connection, after OnState, and again when
	// the tracker has proved the peer reachable. The caller must repeat its requests.
	OnConnect func(self discovery.Contact)
	// OnDisconnect is called when no tracker answers. A successful failover does
	// not call it, so that the loss of one tracker sends nobody to the mirrors.
	OnDisconnect     func()
	OnConnectRequest func(from discovery.Contact)
	// OnPong reports whether the tracker has confirmed that its head is the newest. It may be nil.
	OnPong func(isConfirmed bool)
	// OnLateDeltas receives the results of [Client.QueryLateDeltas]. It may be nil.
	OnLateDeltas func(documents [][]byte, answeredSerial uint64)
	// UsageProfile returns the profile for a new connection, and OnUsageReceipt receives the answers to
	// [Client.SendUsage]. Both may be nil.
	UsageProfile   func() *trackerpb.UsageProfile
	OnUsageReceipt func(*trackerpb.UsageReceipt)
}

// Status describes the tracker connection.
type Status struct {
	Connected      bool
	TrackerAddress string
	// MayBeBehind is set if the last pong did not confirm the tracker's head.
	MayBeBehind bool
	// Self is the peer's contact as the tracker observes it.
	Self discovery.Contact
}

// settings are the values whose change requires a new connection.
type settings struct {
	sharing        Sharing
	mappedPort     uint16
	reconnectCount int
}

// Client is a peer's connection to the trackers. Only Run and Synchronize block.
type Client struct {
	config Config
	// changed signals a change of trackers or settings; demanded signals that a caller needs a connection now.
	changed, demanded chan struct{}
	pingLimiter       *rate.Limiter

	mutex    sync.Mutex
	trackers []index.Tracker
	settings settings
	// current is nil while no connection is established.
	current *connection
	// silent is nil unless the last connection has timed out, and no other has been established.
	silent *silentConnection
	status Status
	// lastDemandAt is like lastRequestAt, without background requests.
	lastRequestAt, lastDemandAt time.Time
	// isWaiting repeats the last wait report since a connection was established.
	isWaiting bool
	// isDemanded is set while a caller waits for the next connection.
	isDemanded bool
	// hasLostConnection is set from the failure of a connection until the next one.
	hasLostConnection bool
	connectTargets    []uint64
	// trackerPeerCount is the last peer count that a tracker has reported.
	trackerPeerCount int
	// reportedSwarmSize accompanied that count. It is zero if the tracker runs 0.3.0.
	reportedSwarmSize int
	// isDisconnected is set from OnDisconnect until the next OnConnect.
	isDisconnected bool
	// failureCount counts the rounds of dials that failed or exceeded disconnectTimeout.
	failureCount uint64
	// failedAt is the time of the last such failure.
	failedAt time.Time
	// answers is notified at every pong, new connection and failure.
	answers notify.Broadcast

	reportedBytesMutex sync.Mutex
	reportedBytes      DownloadedBytes
}

// New returns a client without trackers.
func New(config Config) *Client {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.DialContext == nil {
		config.DialContext = new(net.Dialer).DialContext
	}
	return &Client{
		config: config, settings: settings{sharing: config.Sharing},
		changed: make(chan struct{}, 1), demanded: make(chan struct{}, 1),
		pingLimiter: rate.NewLimiter(rate.Every(pingInterval), pingBurst),
	}
}

// SetTrackers replaces the list of trackers.
func (c *Client) SetTrackers(trackers []index.Tracker) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slices.Equal(c.trackers, trackers) {
		c.trackers = slices.Clone(trackers)
		notify.SendSignal(c.changed)
	}
}

// SetSharing changes to whom the tracker gives this peer as a source.
func (c *Client) SetSharing(sharing Sharing) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.settings.sharing = sharing
	notify.SendSignal(c.changed)
}

// SetMappedPort reports the router's external port that forwards to ListenPort, or zero if there is none.
func (c *Client) SetMappedPort(externalPort uint16) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.settings.mappedPort = externalPort
	notify.SendSignal(c.changed)
}

// Reconnect replaces the connection at once, without waiting for it to time out.
func (c *Client) Reconnect() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.settings.reconnectCount++
	notify.SendSignal(c.changed)
}

// Status returns the state of the connection.
func (c *Client) Status() Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.status
}

// SwarmSize estimates the number of online peers from the last count that a tracker has reported, or returns
// zero before the first report. A report precedes each call of OnState. The estimate outlasts an outage.
func (c *Client) SwarmSize() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return cmp.Or(c.reportedSwarmSize, c.trackerPeerCount*len(c.trackers))
}

// Announce sends announce, or drops it while no connection is established.
func (c *Client) Announce(announce discovery.Announce) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if announce.Wait != nil {
		c.isWaiting = announce.Wait.IsWaiting
	}
	if len(announce.Requests) > 0 {
		c.expectResponseLocked(!announce.IsBackground)
	} else if announce.Wait != nil && c.isWaiting && c.current == nil {
		c.expectResponseLocked(true)
	}
	if c.current != nil {
		c.current.sendAnnounce(announce)
	} else if c.silent != nil {
		c.silent.sendChanges(announce)
	}
}

// expectResponseLocked starts the response timeout, or else speeds up the failover.
func (c *Client) expectResponseLocked(isAwaited bool) {
	c.lastRequestAt = time.Now()
	if isAwaited {
		c.lastDemandAt = c.lastRequestAt
	}
	if c.current != nil {
		c.current.stream.ExpectResponse()
	} else if !c.isDisconnected {
		c.isDemanded = c.isDemanded || isAwaited
		notify.SendSignal(c.demanded)
	}
}

// SendConnectRequest asks target, through the trackers, for a connect-back or a hole punch.
func (c *Client) SendConnectRequest(target discovery.Contact) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.connectTargets = append(c.connectTargets, uint64(target.ID))
	if len(c.connectTargets) == 1 {
		time.AfterFunc(connectRequestDelay, c.flushConnectRequests)
	}
}

func (c *Client) flushConnectRequests() {
	c.mutex.Lock()
	targets := c.connectTargets
	c.connectTargets = nil
	c.mutex.Unlock()
	for chunk := range slices.Chunk(targets, trackerwire.MaxPeerCount) {
		c.sendMessage(&trackerpb.ClientMessage{ConnectTargets: chunk}, 0)
	}
}

// NotifyStateChanged reports the current results of StateVersion, Generation and DownloadedBytes to the tracker.
func (c *Client) NotifyStateChanged() {
	// Every peer reports each new head.
	delay := minReportDelay + rand.N(1+c.computeReconnectWindow())
	c.sendMessage(&trackerpb.ClientMessage{Report: c.buildReport(), DownloadedBytes: c.takeUnreportedBytes()}, delay)
}

func (c *Client) sendMessage(message *trackerpb.ClientMessage, maxDelay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current != nil {
		c.current.stream.Send(message, maxDelay)
	}
}

func (c *Client) buildReport() *trackerpb.Report {
	return &trackerpb.Report{StateVersion: c.config.StateVersion().Encode(), Generation: c.config.Generation()}
}
