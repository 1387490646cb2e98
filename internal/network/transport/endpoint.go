package transport

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pkgswarm/internal/format/discovery"
)

// Limits of an [Endpoint].
const (
	maxInboundSessions          = 512
	maxInboundSessionsPerSource = 64
	maxInboundHandshakes        = 128
	maxPendingAttempts          = 256
	connectRequestsPerSecond    = 50
	connectRequestBurst         = 256
)

// crossingRequestWindow is how long after a session opens that a connect request
// from its remote end counts as sent before the session existed.
const crossingRequestWindow = 2 * time.Second

// EndpointConfig configures [Listen]. Its functions are called concurrently.
type EndpointConfig struct {
	Identity *Identity
	// Address is the HOST:PORT to listen on.
	Address string
	// OnSession receives and owns every session. Two peers that connect to each
	// other at the same time may get two sessions.
	OnSession func(*Conn)
	// SendConnectRequest asks the tracker to pass this peer's contact to
	// target's [Endpoint.HandleConnectRequest]. It must not block.
	SendConnectRequest func(target discovery.Contact)
	// LANOnly restricts sessions in both directions to the subnets of the host's interfaces, and to Site.
	LANOnly bool
	Site    discovery.Site
	Logger  *slog.Logger
}

// Endpoint opens and accepts the sessions of one peer.
type Endpoint struct {
	config         EndpointConfig
	listener       net.Listener
	address        netip.AddrPort
	site           *siteMembers
	requestLimiter *rate.Limiter
	lifetime       context.Context
	cancelLifetime context.CancelFunc
	workers        sync.WaitGroup

	mutex        sync.Mutex
	reachable    bool
	trackerScope Scope
	usesNAT64    bool
	attempts     map[attemptKey]context.CancelFunc
	// openTimes holds the time at which the newest open session with each peer began.
	openTimes map[discovery.PeerID]time.Time
}

type attemptKey struct {
	id          discovery.PeerID
	isHolePunch bool
}

// Listen binds config.Address. The caller must call Run or Close.
func Listen(config EndpointConfig) (*Endpoint, error) {
	listener, err := listenOnSharedPort(config.Address)
	if err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	lifetime, cancelLifetime := context.WithCancel(context.Background())
	return &Endpoint{
		config:         config,
		listener:       listener,
		address:        convertAddress(listener.Addr()),
		site:           newSiteMembers(config.Site),
		requestLimiter: rate.NewLimiter(connectRequestsPerSecond, connectRequestBurst),
		lifetime:       lifetime,
		cancelLifetime: cancelLifetime,
		attempts:       make(map[attemptKey]context.CancelFunc),
		openTimes:      make(map[discovery.PeerID]time.Time),
	}, nil
}

// ID returns the identifier of the local peer.
func (e *Endpoint) ID() discovery.PeerID { return e.config.Identity.ID() }

// Address returns the listening address.
func (e *Endpoint) Address() netip.AddrPort { return e.address }

// Port returns the listening port.
func (e *Endpoint) Port() uint16 { return e.address.Port() }

// Run accepts sessions until ctx is canceled, and then closes the endpoint.
func (e *Endpoint) Run(ctx context.Context) error {
	defer e.Close()
	return Serve(ctx, e.listener, ServerConfig{
		Identity:                e.config.Identity,
		Protocols:               []string{SessionProtocol, ProbeProtocol},
		Handle:                  e.deliverSession,
		MaxConnections:          maxInboundSessions,
		MaxConnectionsPerSource: maxInboundSessionsPerSource,
		MaxHandshakes:           maxInboundHandshakes,
		IsAllowed:               e.allowsHandshake,
		Logger:                  e.config.Logger,
		acceptsHolePunch:        true,
	})
}

// allowsHandshake is wider than the check in deliverSession, because a member by name is recognized by its ID.
func (e *Endpoint) allowsHandshake(source netip.Addr) bool {
	return !e.config.LANOnly || e.isLocal(0, source) || e.site.mayBeIntroduced(source)
}

// isLocal reports whether the peer id at address is in one of the host's subnets, or a member of its site.
func (e *Endpoint) isLocal(id discovery.PeerID, address netip.Addr) bool {
	return IsOnLocalNetwork(address) || e.site.isMember(id, address)
}

// Close stops listening and ends pending attempts. Delivered sessions stay open.
func (e *Endpoint) Close() {
	e.mutex.Lock()
	e.cancelLifetime()
	e.mutex.Unlock()
	e.listener.Close()
	e.workers.Wait()
}

// SetSelf records this peer's contact as the tracker observed it.
func (e *Endpoint) SetSelf(self discovery.Contact) {
	if cacheID := e.site.setObservedAddress(self.Address.Addr()); cacheID != 0 {
		e.config.SendConnectRequest(discovery.Contact{ID: cacheID})
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.reachable = self.Reachable
}

// Connect starts to open a session with contact and returns at once. A success
// arrives through OnSession; a failure is only logged.
func (e *Endpoint) Connect(contact discovery.Contact) {
	e.mutex.Lock()
	reachable := e.reachable
	e.mutex.Unlock()
	address := contact.Address.Addr()
	// The connect request tells the target that this peer has its site name and its public address.
	needsIntroduction := e.site.recordContact(contact) || (e.site.isCache(address) && e.site.mayBeIntroduced(address))
	if contact.Reachable || contact.Local || !reachable {
		e.startAttempt(contact, true)
	}
	if needsIntroduction || (!contact.Reachable && (!e.config.LANOnly || e.isLocal(contact.ID, address))) {
		e.config.SendConnectRequest(contact)
	}
}

// Reconnect dials the address of a reachable past neighbor, which has another ID if it has restarted.
func (e *Endpoint) Reconnect(contact discovery.Contact) { e.startAttempt(contact, false) }

// HandleConnectRequest answers a request that the tracker relayed, with a
// connect-back or with this end's half of a hole punch. It returns at once.
func (e *Endpoint) HandleConnectRequest(from discovery.Contact) {
	e.site.recordContact(from)
	e.mutex.Lock()
	isAnswered := time.Since(e.openTimes[from.ID]) < crossingRequestWindow
	e.mutex.Unlock()
	if !isAnswered && e.requestLimiter.Allow() {
		e.startAttempt(from, true)
	}
}

func (e *Endpoint) buildPolicy(isLocal func(netip.Addr) bool) addressPolicy {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return addressPolicy{
		listenScope:      ClassifyAddress(e.address.Addr()),
		trackerScope:     e.trackerScope,
		isOnLocalNetwork: isLocal,
		lanOnly:          e.config.LANOnly,
	}
}

func (e *Endpoint) startAttempt(contact discovery.Contact, verifiesID bool) {
	key := attemptKey{id: contact.ID, isHolePunch: !contact.Reachable}
	policy := e.buildPolicy(func(address netip.Addr) bool { return e.isLocal(contact.ID, address) })
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lifetime.Err() != nil || e.attempts[key] != nil || len(e.attempts) >= maxPendingAttempts ||
		contact.ID == e.config.Identity.ID() {
		return
	}
	if e.usesNAT64 {
		contact.Address = translateToNAT64(contact.Address)
	}
	dialContext, cancelDial := context.WithTimeout(e.lifetime, dialTimeout)
	e.attempts[key] = cancelDial
	e.workers.Go(func() {
		conn, err := e.openSession(dialContext, policy, contact, verifiesID)
		cancelDial()
		e.mutex.Lock()
		delete(e.attempts, key)
		e.mutex.Unlock()
		if err != nil {
			e.config.Logger.Debug(
				"session attempt failed",
				"address",
				contact.Address,
				"hole_punch",
				key.isHolePunch,
				"error",
				err,
			)
			return
		}
		e.deliverSession(conn)
	})
}

// openSession applies dialContext to the TCP connect only. A handshake that has
// begun runs to its end, because the remote end may already use the session.
func (e *Endpoint) openSession(
	dialContext context.Context, policy addressPolicy, contact discovery.Contact, verifiesID bool,
) (*Conn, error) {
	if err := policy.checkTarget(contact.Address); err != nil {
		return nil, err
	}
	openConnection := e.punchHole
	if contact.Reachable {
		openConnection = e.dialDirectly
	}
	conn, err := openConnection(dialContext, contact)
	if err != nil {
		return nil, err
	}
	if !verifiesID && conn.remoteID != e.config.Identity.ID() {
		return conn, nil
	}
	if err := conn.verifyRemoteID(contact.ID); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func (e *Endpoint) dialDirectly(dialContext context.Context, contact discovery.Contact) (*Conn, error) {
	socket, err := e.newBoundDialer(0).DialContext(dialContext, "tcp", contact.Address.String())
	if err != nil {
		return nil, err
	}
	return e.config.Identity.Client(e.lifetime, socket, SessionProtocol)
}

// deliverSession ends the pending dials to the remote end of conn and passes conn to OnSession.
func (e *Endpoint) deliverSession(conn *Conn) {
	if conn.protocol != SessionProtocol || controlSocket(conn.socket, limitRetransmission) != nil {
		conn.Close()
		return
	}
	openTime := time.Now()
	e.mutex.Lock()
	e.openTimes[conn.remoteID] = openTime
	for _, isHolePunch := range []bool{false, true} {
		if cancelDial := e.attempts[attemptKey{conn.remoteID, isHolePunch}]; cancelDial != nil {
			cancelDial()
		}
	}
	e.mutex.Unlock()
	conn.closeHooks = append(conn.closeHooks, func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		if e.openTimes[conn.remoteID].Equal(openTime) {
			delete(e.openTimes, conn.remoteID)
		}
	})
	conn.isSiteMember = e.site.classifySession(e.lifetime, conn)
	if e.config.LANOnly && !conn.isSiteMember && !IsOnLocalNetwork(conn.RemoteAddrPort().Addr()) {
		conn.Close()
		return
	}
	e.config.OnSession(conn)
}
