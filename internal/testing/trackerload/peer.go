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
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
	"pkgswarm/internal/tracker/sourcetable"
	"pkgswarm/internal/transfer/trackerclient"
)

// leaseRenewalInterval is that of the scheduler.
const leaseRenewalInterval = sourcetable.LeaseDuration * 7 / 10

// peer sends the announces of a recorded machine through the production tracker client. What depends on the
// replies is not recorded: connect requests, lease renewals, and repeated requests.
type peer struct {
	// Immutable after newPeer.
	client   *trackerclient.Client
	identity *transport.Identity
	address  netip.Addr
	machine  *RecordedMachine
	// copyIndex distinguishes the peers of one machine.
	copyIndex     int
	keys          *keyMapping
	prefetchDelay time.Duration

	mu       sync.Mutex
	heldKeys []index.BlobKey
	// downloads holds the last request for each file that is neither completed nor removed.
	downloads    []download
	pending      []pendingAnnounce
	neighbors    []discovery.PeerID
	stateVersion index.StateVersion
	stateAt      time.Time
	// onNextState is nil, or is called once.
	onNextState func()
	// isWaiting repeats the last wait report.
	isWaiting bool
	// isRenewing is set while a call of renewLeases is scheduled.
	isRenewing bool
	// retryAt is the earliest time of a background request.
	retryAt time.Time
	// generation is the one that the peer reports.
	generation uint64
	peerMeasurements
}

type download struct {
	request           discovery.FileRequest
	isRenewalRequired bool
}

// pendingAnnounce is an announce with requests that lack a reply.
type pendingAnnounce struct {
	scheduledAt time.Time
	isAwaited   bool
	keys        []index.BlobKey
}

type peerMeasurements struct {
	awaitedLatencies, backgroundLatencies []time.Duration
	// leases holds the size of each file that was leased whole.
	leases                      map[index.BlobKey]int64
	announceCount, contactCount int
	// disconnectCount counts the calls of OnDisconnect, each of which sends a daemon to the mirrors.
	disconnectCount int
	connectedAt     time.Time
}

// derivePeerAddress gives each peer its own loopback address.
func derivePeerAddress(peerIndex int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 1 + byte(peerIndex>>16), byte(peerIndex >> 8), byte(peerIndex)})
}

func (r *run) newPeer(peerIndex int, listenPort uint16) (*peer, error) {
	identity, err := transport.NewIdentity()
	if err != nil {
		return nil, err
	}
	machines := r.Recording.Prefetching
	if peerIndex < r.WaitingCount {
		machines = r.Recording.Waiting
	}
	p := &peer{
		identity: identity, address: derivePeerAddress(peerIndex), keys: r.keys,
		machine: &machines[peerIndex%len(machines)], copyIndex: peerIndex / len(machines),
	}
	if p.machine.PrefetchStart > 0 {
		fraction := workload.NewRandom(r.Recording.Config.Seed, "prefetch delay", peerIndex).Float64()
		p.prefetchDelay = time.Duration(fraction * float64(r.PrefetchWindow))
	}
	p.heldKeys = p.mapKeys(p.machine.HeldKeys)
	p.client = trackerclient.New(trackerclient.Config{
		Identity: identity, ListenPort: listenPort, Logger: slog.New(slog.DiscardHandler),
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return r.dialTracker(ctx, p.address, address)
		},
		StateVersion:     p.readStateVersion,
		Generation:       p.readGeneration,
		HeldKeys:         p.listHeldKeys,
		OnState:          func(encoded []byte) { p.handleState(r.states.findVersion(encoded)) },
		OnReply:          p.handleReply,
		OnConnect:        p.handleConnect,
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

func (p *peer) handleState(version index.StateVersion) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stateVersion, p.stateAt = version, time.Now()
	if p.onNextState != nil {
		p.onNextState()
		p.onNextState = nil
	}
}

func (p *peer) readStateVersion() index.StateVersion {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.stateVersion
}

func (p *peer) readGeneration() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.generation
}

func (p *peer) listHeldKeys() iter.Seq[index.BlobKey] {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Values(p.heldKeys)
}

func (p *peer) mapKeys(recorded []index.BlobKey) []index.BlobKey {
	keys := make([]index.BlobKey, len(recorded))
	for keyIndex, key := range recorded {
		keys[keyIndex] = p.keys.mapKey(key, p.copyIndex)
	}
	return keys
}

// replayAnnounces sends the machine's announces at their recorded times after start, until end.
func (p *peer) replayAnnounces(ctx context.Context, start, end time.Time) {
	p.runLocked(func() { p.generation++ })
	p.client.NotifyStateChanged()
	if p.machine.WaitEnd > 0 {
		// "apt update" confirms the head.
		ping := time.AfterFunc(time.Until(start.Add(p.machine.WaitStart)), func() { _ = p.client.Synchronize(ctx) })
		defer ping.Stop()
	}
	for _, recorded := range p.machine.Announces {
		scheduledAt := start.Add(recorded.Time)
		if recorded.Time >= p.machine.PrefetchStart {
			scheduledAt = scheduledAt.Add(p.prefetchDelay)
		}
		if scheduledAt.After(end) || testbed.SleepUntil(ctx, scheduledAt) != nil {
			return
		}
		isAwaited := p.machine.WaitStart <= recorded.Time && recorded.Time < p.machine.WaitEnd && !recorded.IsBackground
		p.sendRecorded(recorded.Announce, pendingAnnounce{scheduledAt: scheduledAt, isAwaited: isAwaited})
	}
}

func (p *peer) sendRecorded(announce discovery.Announce, pending pendingAnnounce) {
	p.mu.Lock()
	defer p.mu.Unlock()
	announce.Completed, announce.Removed = p.mapKeys(announce.Completed), p.mapKeys(announce.Removed)
	p.heldKeys = append(p.heldKeys, announce.Completed...)
	for _, key := range slices.Concat(announce.Completed, announce.Removed) {
		p.downloads = slices.DeleteFunc(p.downloads, func(d download) bool { return d.request.Key == key })
		p.recordAnswer(key)
	}
	announce.Requests = slices.Clone(announce.Requests)
	for requestIndex := range announce.Requests {
		request := &announce.Requests[requestIndex]
		request.Key = p.keys.mapKey(request.Key, p.copyIndex)
		pending.keys = append(pending.keys, request.Key)
		if d := p.findDownload(request.Key); d != nil {
			d.request = *request
		} else {
			p.downloads = append(p.downloads, download{request: *request})
		}
	}
	if len(pending.keys) > 0 {
		p.pending = append(p.pending, pending)
	}
	if announce.Wait != nil {
		p.isWaiting = announce.Wait.IsWaiting
	}
	announce.Neighbors = p.neighbors[max(len(p.neighbors)-len(announce.Neighbors), 0):]
	p.sendAnnounce(announce)
}

func (p *peer) sendAnnounce(announce discovery.Announce) {
	if announce.IsBackground && time.Now().Before(p.retryAt) {
		announce.Requests = nil
	}
	p.announceCount++
	p.client.Announce(announce)
}

func (p *peer) findDownload(key index.BlobKey) *download {
	for downloadIndex := range p.downloads {
		if d := &p.downloads[downloadIndex]; d.request.Key == key {
			return d
		}
	}
	return nil
}

func (p *peer) handleConnect(self discovery.Contact) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !self.Reachable {
		p.connectedAt = time.Now()
	}
	p.retryAt = time.Time{}
	p.repeatRequests(true)
}

// repeatRequests repeats the unanswered requests, as the scheduler does. A new connection also gets the others.
func (p *peer) repeatRequests(isNewConnection bool) {
	announce := discovery.Announce{Neighbors: p.neighbors, IsBackground: !p.isWaiting}
	for _, d := range p.downloads {
		isPending := slices.ContainsFunc(p.pending, func(pending pendingAnnounce) bool {
			return slices.Contains(pending.keys, d.request.Key)
		})
		if !isPending {
			d.request.SourceCount, d.request.Slow = 0, false
		}
		if isPending || isNewConnection {
			announce.Requests = append(announce.Requests, d.request)
			announce.IsBackground = announce.IsBackground && !d.isRenewalRequired
		}
	}
	if p.isWaiting && isNewConnection {
		announce.Wait = &discovery.WaitReport{IsWaiting: true}
	}
	if len(announce.Requests) > 0 {
		p.sendAnnounce(announce)
	}
}

func (p *peer) handleReply(reply discovery.Reply) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if reply.RetryAfter > 0 {
		p.retryAt = time.Now().Add(reply.RetryAfter)
		time.AfterFunc(reply.RetryAfter, func() { p.runLocked(func() { p.repeatRequests(false) }) })
	}
	p.contactCount += len(reply.Contacts)
	for _, contact := range reply.Contacts {
		p.neighbors = append(p.neighbors, contact.ID)
		if !contact.Reachable {
			p.client.SendConnectRequest(contact)
		}
	}
	for _, file := range reply.Files {
		p.recordAnswer(file.Key)
		d := p.findDownload(file.Key)
		if d == nil {
			continue
		}
		if file.HolderCount == 0 && file.LeaseBytes == d.request.Size && !d.request.Slow {
			p.recordLease(d)
		}
	}
}

func (p *peer) recordLease(d *download) {
	if p.leases == nil {
		p.leases = map[index.BlobKey]int64{}
	}
	p.leases[d.request.Key] = d.request.Size
	d.isRenewalRequired = true
	if !p.isRenewing {
		p.isRenewing = true
		time.AfterFunc(leaseRenewalInterval, p.renewLeases)
	}
}

// renewLeases sends one announce for all leases, and repeats that while there are any.
func (p *peer) renewLeases() {
	p.mu.Lock()
	defer p.mu.Unlock()
	var announce discovery.Announce
	for _, d := range p.downloads {
		if d.isRenewalRequired {
			renewal := discovery.FileRequest{Key: d.request.Key, Size: d.request.Size}
			announce.Requests = append(announce.Requests, renewal)
		}
	}
	if p.isRenewing = len(announce.Requests) > 0; p.isRenewing {
		p.sendAnnounce(announce)
		time.AfterFunc(leaseRenewalInterval, p.renewLeases)
	}
}

// recordAnswer ends the wait of every announce for the reply about key.
func (p *peer) recordAnswer(key index.BlobKey) {
	for pendingIndex := range p.pending {
		pending := &p.pending[pendingIndex]
		pending.keys = slices.DeleteFunc(pending.keys, func(other index.BlobKey) bool { return other == key })
		if len(pending.keys) == 0 {
			p.recordLatency(*pending)
		}
	}
	p.pending = slices.DeleteFunc(p.pending, func(pending pendingAnnounce) bool { return len(pending.keys) == 0 })
}

func (p *peer) recordLatency(pending pendingAnnounce) {
	latencies := &p.backgroundLatencies
	if pending.isAwaited {
		latencies = &p.awaitedLatencies
	}
	*latencies = append(*latencies, time.Since(pending.scheduledAt))
}

// stopDownloads ends the renewals, and returns the number of announces without a reply. These count with their age.
func (p *peer) stopDownloads() (unansweredCount int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, pending := range p.pending {
		p.recordLatency(pending)
	}
	unansweredCount, p.pending, p.downloads = len(p.pending), nil, nil
	return unansweredCount
}
