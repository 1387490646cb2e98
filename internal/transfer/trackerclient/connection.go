package trackerclient

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/network/transport"
)

const (
	// backlogInterval keeps the announce of held keys below the tracker's rate limit.
	backlogInterval = 100 * time.Millisecond
	// migrationInterval is the mean time between attempts to return to the preferred tracker.
	migrationInterval = 2 * time.Minute
	// maxTrackerPeerCount limits the delays that a false report can cause.
	maxTrackerPeerCount = 1 << 20
)

// connection is an established connection to one tracker.
type connection struct {
	// Immutable once the connection is established.
	tracker      index.Tracker
	settings     settings
	socket       *transport.Conn
	stream       *trackerwire.Stream
	report       *trackerpb.Report
	firstMessage trackerpb.ServerMessage
	// selector is the subject of the rendezvous hash that ranks the trackers.
	selector uint64
	pongs    chan struct{}

	// Client.mutex guards the fields below.
	// self is the last contact that the tracker has reported.
	self discovery.Contact
	// resumptionPingNumber is the first ping since the connection was last resumed, or zero.
	resumptionPingNumber uint64
	pingCount, pongCount uint64
	// requestedPingNumber exceeds pingCount while a ping waits for the rate limit.
	requestedPingNumber uint64
	mayBeBehind         bool
	// awaitedKeys holds the files whose replies a client waits for.
	awaitedKeys map[index.BlobKey]struct{}
	// downloadKeys holds the files that were requested, and neither completed nor removed.
	downloadKeys map[index.BlobKey]struct{}
	// backlog holds the sorted keys that remain to be announced.
	backlog []index.BlobKey
}

func (conn *connection) sendAnnounce(announce discovery.Announce) {
	if len(conn.backlog) > 0 && len(announce.Removed) > 0 {
		removedKeys := slices.Sorted(slices.Values(announce.Removed))
		conn.backlog = slices.DeleteFunc(conn.backlog, func(key index.BlobKey) bool {
			return containsKey(removedKeys, key)
		})
	}
	if !announce.IsBackground && len(announce.Requests) > 0 {
		if conn.awaitedKeys == nil {
			conn.awaitedKeys = map[index.BlobKey]struct{}{}
		}
		for _, request := range announce.Requests {
			conn.awaitedKeys[request.Key] = struct{}{}
		}
	}
	conn.recordDownloads(announce)
	for _, message := range trackerwire.EncodeAnnounce(announce) {
		conn.stream.Send(message, 0)
	}
}

func (conn *connection) recordDownloads(announce discovery.Announce) {
	for _, key := range slices.Concat(announce.Completed, announce.Removed) {
		delete(conn.downloadKeys, key)
	}
	if len(conn.downloadKeys) == 0 {
		conn.downloadKeys = make(map[index.BlobKey]struct{}, len(announce.Requests))
	}
	for _, request := range announce.Requests {
		conn.downloadKeys[request.Key] = struct{}{}
	}
}

func containsKey(sortedKeys []index.BlobKey, key index.BlobKey) bool {
	_, found := slices.BinarySearch(sortedKeys, key)
	return found
}

// serveConnection makes conn the current connection until it fails, is silent or is
// replaced. It returns the replacement, if any.
func (c *Client) serveConnection(ctx context.Context, conn *connection, hasNewSelector bool) *connection {
	c.mutex.Lock()
	silent, wasDisconnected := c.silent, c.isDisconnected
	c.current, c.silent, c.isDemanded, c.isWaiting, c.hasLostConnection = conn, nil, false, false, false
	c.mutex.Unlock()
	if !proto.Equal(conn.report, c.buildReport()) {
		c.NotifyStateChanged()
	}
	if silent != nil {
		c.resumeConnection(silent, wasDisconnected)
	} else {
		backlog := slices.Sorted(c.config.HeldKeys())
		c.mutex.Lock()
		conn.backlog = backlog
		c.mutex.Unlock()
	}
	c.sendBacklogChunk(conn)

	connectionContext, cancel := context.WithCancel(ctx)
	receiveResult := make(chan error)
	go func() {
		err := c.receiveMessages(conn)
		cancel()
		receiveResult <- err
	}()
	replacement := c.maintainConnection(connectionContext, conn, hasNewSelector)
	mayResume := replacement == nil && connectionContext.Err() != nil && ctx.Err() == nil
	if !mayResume {
		conn.stream.Close()
	}
	err := <-receiveResult
	if replacement == nil && ctx.Err() == nil {
		c.config.Logger.Info("tracker connection ended", "tracker", conn.tracker.Address, "error", err)
	}
	var newSilent *silentConnection
	if mayResume && errors.Is(err, trackerwire.ErrSilent) {
		newSilent = c.watchSilentConnection(ctx, conn)
	} else {
		conn.stream.Close()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.current, c.silent = replacement, newSilent
	if replacement == nil {
		c.status, c.hasLostConnection = Status{}, true
		c.isDemanded = conn.settings != c.settings || len(conn.awaitedKeys) > 0 ||
			conn.pongCount < conn.requestedPingNumber
	}
	return replacement
}

// maintainConnection sends the backlog and pings until ctx is canceled or conn
// is obsolete. It returns a connection to a better tracker if it has made one.
func (c *Client) maintainConnection(
	ctx context.Context, conn *connection, hasNewSelector bool,
) (replacement *connection) {
	dialContext, cancel := context.WithCancel(ctx)
	var migration chan dialResult
	defer func() {
		cancel()
		if migration != nil {
			replacement = (<-migration).conn
		}
	}()
	startMigration := func() {
		trackers := c.rankTrackers(conn.selector)
		if migration == nil && len(trackers) > 0 && trackers[0] != conn.tracker {
			migration = make(chan dialResult)
			go c.sendDialResult(dialContext, trackers[0], migration)
		}
	}
	// A peer meets its LAN at the preferred tracker. After a failover, that costs as much as the failover did.
	var lanMigrationTimer <-chan time.Time
	if hasNewSelector {
		startMigration()
	} else if conn.selector != uint64(c.config.Identity.ID()) {
		window := c.computeReconnectWindow()
		lanMigrationTimer = time.After(window + rand.N(1+window))
	}
	keepaliveTicks := time.Tick(trackerwire.KeepaliveInterval - rand.N(trackerwire.KeepaliveInterval/4))
	migrationDelay := migrationInterval/2 + rand.N(migrationInterval)
	migrationTimer := time.NewTimer(migrationDelay)
	var backlogTimer <-chan time.Time
	for !c.isObsolete(conn) {
		select {
		case <-ctx.Done():
			return nil
		case <-c.changed:
		case <-keepaliveTicks:
			conn.stream.ExpectResponse()
			keepalive := &trackerpb.ClientMessage{DownloadedBytes: c.takeUnreportedBytes()}
			c.mutex.Lock()
			conn.sendPing(keepalive)
			c.mutex.Unlock()
		case <-conn.pongs:
			if backlogTimer == nil {
				backlogTimer = time.After(backlogInterval)
			}
		case <-backlogTimer:
			backlogTimer = nil
			c.sendBacklogChunk(conn)
		case <-lanMigrationTimer:
			startMigration()
		case <-migrationTimer.C:
			if c.isActive() {
				migrationTimer.Reset(activityTimeout)
			} else {
				migrationTimer.Reset(migrationDelay)
				startMigration()
			}
		case result := <-migration:
			if migration = nil; result.err == nil {
				return result.conn
			}
		}
	}
	return nil
}

func (c *Client) isObsolete(conn *connection) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return conn.settings != c.settings || !slices.ContainsFunc(c.trackers, func(tracker index.Tracker) bool {
		return tracker.PublicKey == conn.tracker.PublicKey
	})
}

// sendBacklogChunk announces held keys. Each chunk waits for the pong of the
// previous one, so that a request never queues behind more than one chunk.
func (c *Client) sendBacklogChunk(conn *connection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	chunk := conn.backlog
	conn.backlog = nil
	if len(chunk) > trackerwire.MaxKeyCount {
		chunk, conn.backlog = chunk[:trackerwire.MaxKeyCount], chunk[trackerwire.MaxKeyCount:]
	}
	message := &trackerpb.ClientMessage{CompletedKeys: discovery.EncodeKeys(chunk)}
	if conn.backlog != nil {
		conn.sendPing(message)
	} else if len(chunk) > 0 {
		conn.stream.Send(message, 0)
	}
}

func (c *Client) receiveMessages(conn *connection) error {
	for message := &conn.firstMessage; ; {
		if err := c.handleMessage(conn, message); err != nil {
			return err
		}
		message.Reset()
		if err := conn.stream.WaitForInput(); err != nil {
			return err
		}
		if err := conn.stream.Receive(message, trackerwire.MaxServerMessageSize); err != nil {
			return err
		}
	}
}

func (c *Client) handleMessage(conn *connection, message *trackerpb.ServerMessage) error {
	if message.PeerCount > 0 {
		c.mutex.Lock()
		c.trackerPeerCount = min(int(message.PeerCount), maxTrackerPeerCount)
		c.reportedSwarmSize = int(min(message.SwarmSize, maxTrackerPeerCount*uint32(len(c.trackers))))
		c.mutex.Unlock()
		c.config.OnReply(discovery.Reply{SwarmSize: c.SwarmSize()})
	}
	if len(message.State) > 0 {
		c.config.OnState(message.State)
	}
	c.sendMissingStates(conn, message)
	if message.Self != nil {
		self, err := trackerwire.DecodeContact(message.Self)
		if err != nil {
			return err
		}
		c.mutex.Lock()
		conn.self = self
		isCurrent := conn.pongCount >= conn.resumptionPingNumber
		c.mutex.Unlock()
		if isCurrent {
			c.reportConnect(conn, self)
		}
	}
	if message.Files != nil || len(message.Contacts) > 0 || message.SpareGrant != nil ||
		message.RetryAfterMilliseconds > 0 {
		reply, err := trackerwire.DecodeReply(message)
		if err != nil {
			return err
		}
		c.recordAnswers(conn, reply.Files)
		c.config.OnReply(reply)
	}
	if message.ConnectRequest != nil {
		from, err := trackerwire.DecodeContact(message.ConnectRequest)
		if err != nil {
			return err
		}
		c.config.OnConnectRequest(from)
	}
	if late := message.LateDeltas; late != nil && c.config.OnLateDeltas != nil {
		c.config.OnLateDeltas(late.Documents, late.AnsweredSerial)
	}
	if message.UsageReceipt != nil && c.config.OnUsageReceipt != nil {
		c.config.OnUsageReceipt(message.UsageReceipt)
	}
	if len(message.RefillKeys) > 0 {
		c.announceRefill(slices.Sorted(discovery.DecodeKeys(message.RefillKeys)))
	}
	if message.Pong {
		c.handlePong(conn, message.MayBeBehind)
	}
	return nil
}

func (c *Client) reportConnect(conn *connection, self discovery.Contact) {
	c.mutex.Lock()
	c.status, c.isDisconnected = Status{Connected: true, TrackerAddress: conn.tracker.Address, Self: self}, false
	c.mutex.Unlock()
	c.config.Logger.Debug("connected to tracker", "tracker", conn.tracker.Address, "address", self.Address,
		"reachable", self.Reachable)
	c.config.OnConnect(self)
	c.answers.NotifyAll()
}

func (c *Client) recordAnswers(conn *connection, files []discovery.FileReply) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, file := range files {
		delete(conn.awaitedKeys, file.Key)
	}
	if len(conn.awaitedKeys) == 0 {
		conn.awaitedKeys = nil
	}
}

// announceRefill announces those of sortedKeys that the peer holds.
func (c *Client) announceRefill(sortedKeys []index.BlobKey) {
	var announce discovery.Announce
	for key := range c.config.HeldKeys() {
		if containsKey(sortedKeys, key) {
			announce.Completed = append(announce.Completed, key)
		}
	}
	c.Announce(announce)
}
