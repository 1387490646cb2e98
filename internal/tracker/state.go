package tracker

import (
	"crypto/ed25519"
	"runtime"
	"slices"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/tracker/sourcetable"
)

// minCollectionClientCount is the number of peers from which a garbage collection takes over 50 ms.
const minCollectionClientCount = 10_000

// adoptState makes the voter's released state the one that the table uses and that peers receive.
func (s *server) adoptState() {
	if s.voter.State() == s.state.Load() {
		return
	}
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	state := s.voter.State()
	previous := s.state.Load()
	// The table knows of a state before any peer does.
	defer notify.SendSignal(s.rosterChanged)
	defer s.state.Store(state)
	s.table.SetPublished(describePublished(state))
	// A head's time has whole seconds.
	if previous.Version().Generation == 0 && state.Head != nil && state.Head.Time.Unix() < s.startedAt.Unix() {
		s.table.DeferLeases(index.BlobKey(state.Head.NextPieceNumber))
	}
	if state.Version().Generation > previous.Version().Generation {
		s.table.StartGeneration()
		s.lateDeltas.removeEmptyResults()
	}
}

func describePublished(state *index.SignedState) sourcetable.Published {
	var published sourcetable.Published
	if state.Head != nil {
		published.NextPieceNumber = index.BlobKey(state.Head.NextPieceNumber)
	}
	published.MirrorRates = state.Roster.ListMirrorRates()
	return published
}

// pushState sends the voter's released state to every peer.
func (s *server) pushState(*index.SignedState) {
	s.adoptState()
	for c := range s.clients.Values() {
		s.sendWithState(c, nil)
	}
	// The storm that follows a head then has the whole heap growth, and the runtime's periodic collection
	// misses it. A collection at the peak delays announces (journal/tracker-cpu.md).
	if s.clientCount.Load() >= minCollectionClientCount {
		go runtime.GC()
	}
}

// sendWithState sends the parts of the state that c lacks, in message unless that is nil.
func (s *server) sendWithState(c *client, message *trackerpb.ServerMessage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := s.state.Load()
	if encoded := state.EncodeNewer(c.stateVersion); encoded != nil {
		if message == nil {
			message = &trackerpb.ServerMessage{}
		}
		message.State, c.stateVersion = encoded, state.Version()
	}
	if message != nil {
		message.PeerCount = uint32(s.clientCount.Load())
		message.SwarmSize = s.estimateSwarmSize(message.PeerCount)
		message.StateVersion = state.Version().Encode()
		if message.Self != nil {
			message.ProtocolVersion = wire.ProtocolVersion
		}
		if message.Self != nil && state.Version().Generation > 0 {
			headHash := state.Head.Hash()
			message.HeadHash = headHash[:]
		}
		c.stream.Send(message, 0)
	}
}

// listTrackers returns the trackers of the newest roster.
func (s *server) listTrackers() []index.Tracker {
	if state := s.state.Load(); state != nil {
		return state.Roster.Trackers
	}
	return s.swarm.Roster.Trackers
}

func (s *server) findTracker(key ed25519.PublicKey) (index.Tracker, bool) {
	for _, tracker := range s.listTrackers() {
		if slices.Equal(tracker.PublicKey[:], key) {
			return tracker, true
		}
	}
	return index.Tracker{}, false
}
