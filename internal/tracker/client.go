package tracker

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/concurrency/stack"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/tracker/sourcetable"
	"pkgswarm/internal/tracker/usagerelay"
)

const (
	// maxClientQueueSize disconnects a peer that does not read.
	maxClientQueueSize = 2 * trackerwire.MaxServerMessageSize

	// The costs in tokens, besides those that trackerwire defines. A completed or removed key costs one.
	connectRequestCost = 750
	// stateCost pays for the verification of three signatures.
	stateCost = 25_000
	// bytesPerToken charges for content that the other costs do not cover.
	bytesPerToken = 32
)

var clientMessages = sync.Pool{New: func() any { return &trackerpb.ClientMessage{} }}

// client is the connection of one peer.
type client struct {
	id           discovery.PeerID
	stream       *trackerwire.Stream
	input        *transport.InputWatch
	generation   atomic.Uint64
	address      netip.AddrPort
	limiter      *rate.Limiter
	usageProfile usagerelay.Profile
	// pongMutex is held from a ping to its pong, which keeps the pongs in order.
	pongMutex sync.Mutex

	mutex sync.Mutex
	// stateVersion is the version that the peer has reported or was sent.
	stateVersion index.StateVersion
}

// startClient serves conn as one of s.clientTasks until it fails or ctx is canceled.
func (s *server) startClient(ctx context.Context, conn *transport.Conn) {
	c := &client{
		id: conn.RemoteID(), address: conn.RemoteAddrPort(),
		stream:  trackerwire.NewStream(conn, maxClientQueueSize),
		limiter: rate.NewLimiter(trackerwire.TokenRate, trackerwire.TokenBurst),
	}
	c.input = s.inputWatcher.Watch(conn, func() { s.receiveMessages(ctx, c, false) })
	s.clientTasks.Add(1)
	s.receiveMessages(ctx, c, true)
}

// receiveMessages returns when c has no more input, or has ended.
func (s *server) receiveMessages(ctx context.Context, c *client, isFirst bool) {
	stack.Reserve()
	err := s.receiveMessage(ctx, c, isFirst)
	for ; err == nil; err = s.receiveMessage(ctx, c, false) {
		if c.input.Suspend(c.stream.HasInput) {
			return
		}
	}
	s.unregisterClient(c)
	s.lateDeltas.removePeer(c.stream)
	c.stream.Close()
	s.logger.Debug("peer connection ended", "error", err)
	s.clientTasks.Done()
}

// closeSilentClients applies the idle timeout until ctx is canceled.
func (s *server) closeSilentClients(ctx context.Context) {
	for notify.WaitForDelay(ctx, trackerwire.TimeoutSlack) {
		now := time.Now()
		for c := range s.clients.Values() {
			c.stream.CloseIfSilent(now)
		}
	}
}

func (s *server) receiveMessage(ctx context.Context, c *client, isFirst bool) error {
	if isFirst {
		// Afterward closeClients finds c, which saves the memory of a context for each connection.
		defer context.AfterFunc(ctx, c.stream.Close)()
	}
	message := clientMessages.Get().(*trackerpb.ClientMessage)
	defer clientMessages.Put(message)
	defer message.Reset()
	if err := c.stream.Receive(message, trackerwire.MaxClientMessageSize); err != nil {
		return err
	}
	return s.applyMessage(ctx, c, message, isFirst)
}

func (s *server) applyMessage(ctx context.Context, c *client, message *trackerpb.ClientMessage, isFirst bool) error {
	if err := c.limiter.WaitN(ctx, computeCost(message)+c.stream.TakeReceivedSize()/bytesPerToken); err != nil {
		return err
	}
	if isFirst != (message.Profile != nil) {
		return fmt.Errorf("%w: exactly the first message must have a profile", trackerwire.ErrMalformed)
	}
	if err := c.applyReport(message.Report); err != nil {
		return err
	}
	if err := s.mergePeerState(message.State); err != nil {
		return err
	}
	s.downloads.addReport(message.DownloadedBytes)
	s.receiveUsage(c, message)
	if isFirst {
		if err := s.applyProfile(ctx, c, message.Profile); err != nil {
			return err
		}
	}
	if err := s.lateDeltas.answerQuery(c.stream, message.LateDeltaQuery); err != nil {
		return err
	}
	return s.handleClientMessage(ctx, c, message)
}

func (s *server) applyProfile(ctx context.Context, c *client, encoded *trackerpb.Profile) error {
	profile, probeTargets, err := decodeProfile(encoded, c.address)
	if err != nil {
		return err
	}
	s.registerClient(c, profile)
	if ctx.Err() != nil {
		return context.Cause(ctx) // closeClients may have missed c.
	}
	for _, target := range probeTargets {
		s.clientTasks.Go(func() { s.probeClient(ctx, c, target, target.Addr() == c.address.Addr()) })
	}
	return nil
}

func computeCost(message *trackerpb.ClientMessage) int {
	cost := trackerwire.MessageCost + len(message.CompletedKeys) + len(message.RemovedKeys) +
		trackerwire.RequestCost*(len(message.Requests.GetKeys())+len(message.LateDeltaQuery.GetIds())) +
		connectRequestCost*len(message.ConnectTargets)
	if len(message.State) > 0 {
		cost += stateCost
	}
	return cost
}

func (s *server) registerClient(c *client, profile sourcetable.Profile) {
	self := trackerwire.EncodeContact(discovery.Contact{ID: c.id, Address: profile.Address})
	mutex := s.findRegistrationMutex(c.id)
	mutex.Lock()
	defer mutex.Unlock()
	if previous := s.clients.Load(c.id); previous != nil {
		previous.stream.Close()
	} else {
		s.clientCount.Add(1)
	}
	s.table.AddPeer(c.id, profile)
	// The first message is queued before any other goroutine can find c. A state may be released meanwhile.
	s.sendWithState(c, &trackerpb.ServerMessage{Self: self})
	s.clients.Swap(c.id, c)
	s.sendWithState(c, nil)
}

func (s *server) closeClients() {
	for c := range s.clients.Values() {
		c.stream.Close()
	}
}

func (s *server) unregisterClient(c *client) {
	s.runIfRegistered(c, func() {
		s.clients.CompareAndDelete(c.id, c)
		s.clientCount.Add(-1)
		s.table.RemovePeer(c.id)
	})
}

// runIfRegistered calls action with the registration of c locked, unless a newer connection has replaced c.
func (s *server) runIfRegistered(c *client, action func()) {
	mutex := s.findRegistrationMutex(c.id)
	mutex.Lock()
	defer mutex.Unlock()
	if s.clients.Load(c.id) == c {
		action()
	}
}

func (s *server) findRegistrationMutex(id discovery.PeerID) *sync.Mutex {
	return &s.registrationMutexes[id%discovery.PeerID(len(s.registrationMutexes))]
}

func (c *client) applyReport(report *trackerpb.Report) error {
	if report == nil {
		return nil
	}
	version, err := index.DecodeStateVersion(report.StateVersion)
	if err != nil {
		return fmt.Errorf("%w: state version: %w", trackerwire.ErrMalformed, err)
	}
	c.generation.Store(report.Generation)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stateVersion = version
	return nil
}

func (s *server) handleClientMessage(ctx context.Context, c *client, message *trackerpb.ClientMessage) error {
	announce, err := trackerwire.DecodeAnnounce(message)
	if err != nil {
		return err
	}
	s.usage.RecordHeldKeys(c.id, announce.Completed)
	if len(announce.Requests) > 0 && s.admission.isBusy() {
		s.reduceAnnounce(c, &announce)
	}
	if len(announce.Requests)+len(announce.Completed)+len(announce.Removed)+len(message.ConnectTargets) > 0 ||
		announce.Wait != nil || announce.UploadRate > 0 {
		if err := s.applyAnnounce(ctx, c, announce, message.ConnectTargets); err != nil {
			return err
		}
	}
	if message.Ping {
		s.answerPing(ctx, c)
	}
	return nil
}

// reduceAnnounce sheds background requests, and halves the source counts of the others.
func (s *server) reduceAnnounce(c *client, announce *discovery.Announce) {
	if announce.IsBackground {
		announce.Requests = nil
		s.admission.shedCount.Add(1)
		reply := discovery.Reply{RetryAfter: s.admission.reserveRetryDelay()}
		c.stream.Send(new(trackerwire.ReplyEncoder).EncodeReply(reply), 0)
	}
	for requestIndex, request := range announce.Requests {
		announce.Requests[requestIndex].SourceCount = min(request.SourceCount,
			max(request.SourceCount/2, minBusySourceCount))
	}
}

func (s *server) applyAnnounce(ctx context.Context, c *client, announce discovery.Announce, targetIDs []uint64) error {
	targets := make([]discovery.PeerID, len(targetIDs))
	for targetIndex, id := range targetIDs {
		targets[targetIndex] = discovery.PeerID(id)
	}
	if err := s.admission.acquireSlot(ctx, func() { c.stream.Send(&trackerpb.ServerMessage{}, 0) }); err != nil {
		return err
	}
	defer s.admission.releaseSlot()
	s.runIfRegistered(c, func() {
		s.table.RelayConnectRequest(c.id, targets...)
		s.table.Announce(c.id, announce)
	})
	return nil
}
