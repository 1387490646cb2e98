package peer

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/transfer/mirror"
)

const (
	// headQueryTimeout limits the wait for the sources of the head.
	headQueryTimeout = 5 * time.Second
	// remainingAnswersTimeout limits the wait for the other sources once one has
	// answered. It does not apply to the first query after a start.
	remainingAnswersTimeout = time.Second
	// neighborAnswerTimeout exceeds the 1 s after which an idle new session exchanges state versions.
	neighborAnswerTimeout = 2 * time.Second
	// polledServerCount is the number of random servers that a periodic poll asks.
	polledServerCount = 3
	// connectedPollFactor lengthens the poll interval while a tracker pushes heads.
	connectedPollFactor = 20
	// maxContactCount limits the remembered peers, and queriedContactCount those that one query asks.
	maxContactCount     = 32
	queriedContactCount = 8
)

var errNoHeadSource = errors.New("no tracker, origin, mirror or peer has answered since the start")

// headQueryState records whether the peer knows the swarm's newest state.
type headQueryState struct {
	isFirstQueryDone atomic.Bool
	hasAnswer        atomic.Bool
	// isDisconnected is set while no tracker answers.
	isDisconnected atomic.Bool
	// A full query that starts when requestedCount is N sets completedCount to N.
	requestedCount atomic.Uint64
	completedCount atomic.Uint64

	contactsMutex sync.Mutex
	// contacts lists reachable past neighbors, newest last.
	contacts []discovery.Contact
}

func (s *headQueryState) isStateCurrent() bool {
	return s.isFirstQueryDone.Load() && s.hasAnswer.Load()
}

func (s *headQueryState) listContacts() []discovery.Contact {
	s.contactsMutex.Lock()
	defer s.contactsMutex.Unlock()
	return slices.Clone(s.contacts)
}

func (s *headQueryState) addContact(contact discovery.Contact) {
	s.contactsMutex.Lock()
	defer s.contactsMutex.Unlock()
	s.contacts = slices.DeleteFunc(s.contacts, func(known discovery.Contact) bool { return known.ID == contact.ID || known.Address == contact.Address })
	s.contacts = append(s.contacts[max(0, len(s.contacts)+1-maxContactCount):], contact)
}

// addDialedContact remembers an address that accepted a dial. The exchange reports those of inbound neighbors.
func (s *headQueryState) addDialedContact(session *transport.Conn) {
	if session.Outbound() {
		s.addContact(discovery.Contact{ID: session.RemoteID(), Address: session.RemoteAddrPort(), Reachable: true})
	}
}

func (p *peer) handleTrackerConnect(self discovery.Contact) {
	p.recordObservedAddress(self.Address.Addr(), p.headQuery.isDisconnected.Load())
	p.endpoint.SetSelf(self)
	p.exchange.SetSelf(self)
	p.exchange.SetTrackerConnected(true)
	p.headQuery.isDisconnected.Store(false)
	p.recordAnswer()
	p.requestSwitchRetry()
}

func (p *peer) handleTrackerDisconnect() {
	p.exchange.SetTrackerConnected(false)
	p.headQuery.isDisconnected.Store(true)
	p.changes.notifyAll()
}

// receiveAnswer adopts a signed state, and counts a valid one as an answer to the head query.
func (p *peer) receiveAnswer(encodedState []byte) error {
	err := p.receiveState(encodedState)
	if err == nil {
		p.recordAnswer()
	}
	return err
}

func (p *peer) recordAnswer() {
	if !p.headQuery.hasAnswer.Swap(true) {
		p.applyPolicy()
		p.changes.notifyAll()
	}
}

// refreshHead returns once the peer knows every head that was acknowledged before
// the call, as far as its sources know them.
func (p *peer) refreshHead(ctx context.Context) error {
	query := &p.headQuery
	p.lanQueryRequests.notifyAll()
	var requestNumber uint64
	if query.isFirstQueryDone.Load() && p.synchronizeTracker(ctx) != nil {
		requestNumber = query.requestedCount.Add(1)
		p.changes.notifyAll()
	}
	err := p.changes.waitUntil(ctx, func() bool { return query.isFirstQueryDone.Load() && query.completedCount.Load() >= requestNumber })
	if err == nil && !query.hasAnswer.Load() {
		return errNoHeadSource
	}
	return err
}

func (p *peer) synchronizeTracker(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, headQueryTimeout)
	defer cancel()
	return p.tracker.Synchronize(ctx)
}

// runHeadQueries asks every source after the start and on request, and a few servers periodically.
func (p *peer) runHeadQueries(ctx context.Context) {
	query := &p.headQuery
	p.queryAllSources(ctx, headQueryTimeout)
	query.isFirstQueryDone.Store(true)
	p.applyPolicy()
	p.changes.notifyAll()
	for ctx.Err() == nil {
		wasDisconnected := query.isDisconnected.Load()
		interval := time.Duration(p.config.PollInterval)
		if !wasDisconnected {
			interval *= connectedPollFactor
		}
		isWoken := p.changes.waitWithTimeout(ctx, addJitter(interval), func() bool {
			return query.requestedCount.Load() > query.completedCount.Load() || !wasDisconnected && query.isDisconnected.Load()
		})
		if requestedCount := query.requestedCount.Load(); requestedCount > query.completedCount.Load() {
			p.queryAllSources(ctx, remainingAnswersTimeout)
			query.completedCount.Store(requestedCount)
			p.changes.notifyAll()
		} else if !isWoken {
			p.pollSources(ctx)
		}
	}
}

// queryAllSources returns when every source has answered or failed, at most
// timeoutAfterAnswer after the first server's answer and headQueryTimeout in total.
func (p *peer) queryAllSources(ctx context.Context, timeoutAfterAnswer time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, headQueryTimeout)
	defer cancel()
	startTimeout := sync.OnceFunc(func() { time.AfterFunc(timeoutAfterAnswer, cancel) })
	var serverQuery sync.WaitGroup
	defer serverQuery.Wait()
	serverQuery.Go(func() {
		p.servers.FetchStates(ctx, func(encodedState []byte) {
			if p.receiveAnswer(encodedState) == nil {
				startTimeout()
			}
		})
	})
	if p.tracker.Synchronize(ctx) != nil && p.connectToContacts() {
		previous := p.states.State()
		p.changes.waitWithTimeout(ctx, neighborAnswerTimeout, func() bool { return p.states.State() != previous })
		_ = p.changes.waitUntil(ctx, p.headQuery.hasAnswer.Load)
	}
}

// connectToContacts dials remembered peers if there is no neighbor, and reports whether it did.
func (p *peer) connectToContacts() bool {
	p.lanQueryRequests.notifyAll()
	contacts := sampleItems(p.headQuery.listContacts(), queriedContactCount)
	if len(contacts) == 0 || p.exchange.Stats().NeighborCount > 0 || !p.isInRollout() {
		return false
	}
	for _, contact := range contacts {
		p.endpoint.Connect(contact)
	}
	return true
}

func (p *peer) pollSources(ctx context.Context) {
	roster := p.states.Roster()
	serverURLs := roster.Mirrors
	isDisconnected := p.headQuery.isDisconnected.Load()
	if isDisconnected || len(serverURLs) < polledServerCount {
		serverURLs = append([]string{roster.OriginURL}, serverURLs...)
	}
	if isDisconnected {
		p.connectToContacts()
	}
	ctx, cancel := context.WithTimeout(ctx, headQueryTimeout)
	defer cancel()
	pool := p.newTemporaryPool(sampleItems(serverURLs, polledServerCount))
	defer pool.Close()
	pool.FetchStates(ctx, func(encodedState []byte) { _ = p.receiveAnswer(encodedState) })
}

// newTemporaryPool returns a pool whose mirrors are serverURLs. The caller closes it.
func (p *peer) newTemporaryPool(serverURLs []string) *mirror.Pool {
	pool := mirror.NewPool(mirror.Options{Logger: p.logger})
	pool.SetServers(serverURLs, "")
	return pool
}

// sampleItems returns up to count random items.
func sampleItems[Item any](items []Item, count int) []Item {
	items = slices.Clone(items)
	rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items[:min(count, len(items))]
}
