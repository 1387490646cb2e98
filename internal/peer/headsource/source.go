// Package headsource learns the swarm's newest signed state from trackers, the origin,
// mirrors and neighbors, and decides whether the peer may call that state current.
package headsource

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/concurrency/confirmation"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

// maxContactCount limits the remembered peers.
const maxContactCount = 32

// Config holds the dependencies of a [Source]. All are required.
type Config struct {
	States *index.StateHolder
	// Contacts lists the peers that an earlier process remembered.
	Contacts []discovery.Contact
	// ReplicaKey is zero unless the peer is one of the roster's replicas.
	ReplicaKey index.PublicKey
	// HasExport is set on an exporting peer. A mirror may serve that export or a copy of it, and then confirms nothing.
	HasExport bool
	// LacksExport reports whether the mirror says that it serves no exported tree. Only HasExport requires it.
	LacksExport func(ctx context.Context, mirrorURL string) bool
	// PollInterval is the longest time between two polls in a small swarm while no tracker can be relied on.
	PollInterval time.Duration
	Logger       *slog.Logger

	// SynchronizeTracker returns nil once a tracker has confirmed its state, and Receive has got that.
	SynchronizeTracker func(context.Context) error
	// FetchStates passes the state of each server that answers to onState, one call at a time.
	FetchStates func(ctx context.Context, serverURLs []string, onState func(encodedState []byte))
	// EstimateSwarmSize returns the number of online peers, also during a tracker outage, or zero.
	EstimateSwarmSize func() int
	// ConnectNeighbors dials contacts if the peer has no session. It reports whether it dialed any.
	ConnectNeighbors func(contacts []discovery.Contact) bool
	// OnStateChange is called after the signed state has changed.
	OnStateChange func()
	// OnProgress is called after the result of IsFirstQueryDone or IsCurrent may have changed.
	OnProgress func()
}

// Source is the only writer of a peer's signed state. It is safe for concurrent use.
type Source struct {
	config       Config
	confirmation *confirmation.Shared
	// areWithdrawalsCurrent is set if a tracker or the origin has answered the last query of confirmation.
	areWithdrawalsCurrent atomic.Bool
	// changes is notified when the signed state or any field below changes.
	changes notify.Broadcast

	isFirstQueryDone      atomic.Bool
	hasTrackerAnswer      atomic.Bool
	hasAnswer             atomic.Bool
	hasAnswerSinceStart   atomic.Bool
	isTrackerUnreliable   atomic.Bool
	areMirrorsUnreachable atomic.Bool
	// hasAuthorityAnswer is set once a tracker or the origin has confirmed the peer's head.
	hasAuthorityAnswer atomic.Bool
	// hasServerContact is set by a state from the origin or a mirror. A failed query and a lost tracker clear it.
	hasServerContact atomic.Bool
	// signatureErr is the last error of a signature check while the peer had no state, or nil.
	signatureErr atomic.Pointer[error]
	// neighborVersion is the last version that a neighbor called current, or nil.
	neighborVersion atomic.Pointer[index.StateVersion]
	// trustedVersion is the same for the neighbors that may replace the servers.
	trustedVersion atomic.Pointer[index.StateVersion]
	// areServersExhausted is set once every server has answered, failed or timed out twice since the start.
	areServersExhausted atomic.Bool
	// interruptionCount counts the calls of HandleInterruption,
	// and queriedInterruptionCount those whose query has ended.
	interruptionCount, queriedInterruptionCount atomic.Uint64
	// hadTrackerUntilInterruption is set if the peer was current, with a reliable tracker, at the last interruption.
	hadTrackerUntilInterruption atomic.Bool

	// mutex guards the fields below.
	mutex sync.Mutex
	// nextRound is requested and has not started, or is nil.
	nextRound *queryRound
	// contacts lists reachable past neighbors, newest last.
	contacts []discovery.Contact
	// trustedContacts is the value of contacts at the start or at the last suspension.
	trustedContacts []discovery.Contact
}

// New returns a source that has no answer yet.
func New(config Config) *Source {
	s := &Source{config: config, contacts: slices.Clone(config.Contacts), trustedContacts: config.Contacts}
	s.confirmation = confirmation.NewShared(s.confirmWithdrawals)
	return s
}

// Receive verifies a signed state from any sender, and adopts its newer parts.
func (s *Source) Receive(encodedState []byte) error {
	_, replaced := s.config.States.Watch()
	err := s.config.States.Receive(encodedState)
	if errors.Is(err, index.ErrStateNotSaved) {
		s.config.Logger.Warn("cannot save the signed state", "error", err)
		err = nil
	} else if err != nil {
		s.config.Logger.Debug("ignoring an invalid signed state", "error", err)
	}
	if errors.Is(err, index.ErrBadSignature) && s.config.States.State() == nil && s.signatureErr.Swap(&err) == nil {
		s.config.Logger.Warn("no signed state has verified yet; compare the swarm file with the origin's", "error", err)
	}
	select {
	case <-replaced:
		s.config.OnStateChange()
		s.acceptTrustedVersion()
		s.changes.NotifyAll()
	default:
	}
	return err
}

// SignatureError returns the last failed signature check, unless a state has verified. An altered name or root key
// in the swarm file fails every check.
func (s *Source) SignatureError() error {
	if err := s.signatureErr.Load(); err != nil && s.config.States.State() == nil {
		return *err
	}
	return nil
}

// IsFirstQueryDone reports whether every source has answered, failed or timed out since the start.
func (s *Source) IsFirstQueryDone() bool { return s.isFirstQueryDone.Load() }

// IsCurrent reports whether the peer has learned what it missed while it was stopped or suspended: a tracker,
// the origin or a mirror has answered with the peer's newest head. If none does, a trusted neighbor
// that is current and has the same state replaces them. It is false during the query of HandleInterruption.
func (s *Source) IsCurrent() bool {
	return s.isFirstQueryDone.Load() && s.hasAnswer.Load() && !s.IsInterrupted()
}

// WasCurrent reports whether the peer has learned what it missed while it was stopped. No suspension resets it.
func (s *Source) WasCurrent() bool { return s.isFirstQueryDone.Load() && s.hasAnswerSinceStart.Load() }

// WasConfirmedByAuthority is like WasCurrent, but requires a tracker or the origin. A mirror or a neighbor may lag.
func (s *Source) WasConfirmedByAuthority() bool {
	return s.isFirstQueryDone.Load() && s.hasAuthorityAnswer.Load()
}

// IsInterrupted reports whether the query of a call of HandleInterruption has not ended yet.
func (s *Source) IsInterrupted() bool {
	return s.queriedInterruptionCount.Load() < s.interruptionCount.Load()
}

// IsBrieflyInterrupted is like IsInterrupted, but also requires that a tracker pushed states until that interruption.
// It is false after a suspension.
func (s *Source) IsBrieflyInterrupted() bool {
	return s.IsInterrupted() && s.hadTrackerUntilInterruption.Load()
}

// IsTrackerUnreliable reports whether no tracker is connected that will push the next head.
func (s *Source) IsTrackerUnreliable() bool { return s.isTrackerUnreliable.Load() }

// IsIsolated reports whether no tracker pushes states, and no server has answered since the tracker's loss
// or since the last failed query.
func (s *Source) IsIsolated() bool { return s.isTrackerUnreliable.Load() && !s.hasServerContact.Load() }

// WaitForFirstAnswer returns once a tracker has confirmed its state since the start,
// the first query is done, or ctx ends. It also waits for the query of an earlier HandleInterruption.
func (s *Source) WaitForFirstAnswer(ctx context.Context) {
	interruptionCount := s.interruptionCount.Load()
	_ = s.changes.WaitUntil(ctx, func() bool {
		return (s.hasTrackerAnswer.Load() || s.IsFirstQueryDone()) &&
			s.queriedInterruptionCount.Load() >= interruptionCount
	})
}

// HandleInterruption starts a query for the states that the peer missed during a suspension or on another network.
func (s *Source) HandleInterruption() {
	s.hadTrackerUntilInterruption.Store(s.IsCurrent() && !s.IsTrackerUnreliable())
	s.interruptionCount.Add(1)
	s.config.OnProgress()
	s.changes.NotifyAll()
}

// HandleSuspension is like HandleInterruption, but as after a start, IsCurrent stays false until a source answers.
func (s *Source) HandleSuspension() {
	s.mutex.Lock()
	s.trustedContacts = slices.Clone(s.contacts)
	s.mutex.Unlock()
	s.neighborVersion.Store(nil)
	s.trustedVersion.Store(nil)
	s.hasAnswer.Store(false)
	s.HandleInterruption()
}

// AreMirrorsUnreachable reports whether no mirror answered the last query, poll or download that asked one.
func (s *Source) AreMirrorsUnreachable() bool { return s.areMirrorsUnreachable.Load() }

// SetMirrorsReachable records whether a download has reached a mirror.
func (s *Source) SetMirrorsReachable(isReachable bool) { s.areMirrorsUnreachable.Store(!isReachable) }

// HandleCurrentNeighbor records the state version of a neighbor that claims IsCurrent. A neighbor is trusted if it is
// on the LAN or in trustedContacts. Identities change with each start, so such a contact has not restarted meanwhile.
func (s *Source) HandleCurrentNeighbor(id discovery.PeerID, isOnLAN bool, version index.StateVersion) {
	s.neighborVersion.Store(&version)
	s.mutex.Lock()
	isTrusted := slices.ContainsFunc(s.trustedContacts, func(past discovery.Contact) bool { return past.ID == id })
	s.mutex.Unlock()
	if isOnLAN || isTrusted {
		s.trustedVersion.Store(&version)
		s.acceptTrustedVersion()
	}
}

// acceptTrustedVersion makes the peer current if the servers are exhausted and it has the state at trustedVersion.
func (s *Source) acceptTrustedVersion() {
	version := s.trustedVersion.Load()
	if s.areServersExhausted.Load() && version != nil && *version == s.config.States.StateVersion() {
		s.recordAnswer()
	}
}

// MatchesCurrentNeighbor reports whether the first query is done, and the peer has the
// state of a neighbor that claims IsCurrent. Anybody can make that claim, so it must not enable uploads.
func (s *Source) MatchesCurrentNeighbor() bool {
	version := s.neighborVersion.Load()
	return s.IsFirstQueryDone() && version != nil && *version == s.config.States.StateVersion()
}

// SetTrackerReliable records whether a tracker is connected that will push the next head.
func (s *Source) SetTrackerReliable(isReliable bool) {
	wasReliable := !s.isTrackerUnreliable.Swap(!isReliable)
	if isReliable {
		s.recordAnswer()
	} else if wasReliable {
		s.hasServerContact.Store(false)
	}
	s.changes.NotifyAll()
}

// HandlePong records whether the tracker has confirmed that its head is the newest.
func (s *Source) HandlePong(isConfirmed bool) {
	if isConfirmed {
		s.hasAuthorityAnswer.Store(true)
	}
	s.SetTrackerReliable(isConfirmed)
}

func (s *Source) recordAnswer() {
	s.hasAnswerSinceStart.Store(true)
	if !s.hasAnswer.Swap(true) {
		s.config.OnProgress()
		s.changes.NotifyAll()
	}
}

// ListContacts returns the remembered peers, newest last.
func (s *Source) ListContacts() []discovery.Contact {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.contacts)
}

// AddContact remembers a reachable peer, for use while no tracker answers.
func (s *Source) AddContact(contact discovery.Contact) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.contacts = slices.DeleteFunc(s.contacts, func(known discovery.Contact) bool {
		return known.ID == contact.ID || known.Address == contact.Address
	})
	s.contacts = append(s.contacts[max(0, len(s.contacts)+1-maxContactCount):], contact)
}

// SampleItems returns up to count random items.
func SampleItems[Item any](items []Item, count int) []Item {
	items = slices.Clone(items)
	rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items[:min(count, len(items))]
}
