package tracker

import (
	"crypto/ed25519"
	"maps"
	"slices"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/trackerpb"
)

// adoptState pushes a released state to every peer. Its calls are serialized.
func (s *server) adoptState(state *index.SignedState) {
	previous := s.state.Swap(state)
	notify.SendSignal(s.rosterChanged)
	s.mu.Lock()
	// A head's time has whole seconds.
	if previous.Version().Generation == 0 && state.Head != nil && state.Head.Time.Unix() < s.startedAt.Unix() {
		s.table.DeferLeases(index.BlobKey(state.Head.NextPieceNumber), recoveryDuration)
	}
	if state.Version().Generation > previous.Version().Generation {
		s.table.StartGeneration()
	}
	clients := slices.Collect(maps.Values(s.clients))
	s.mu.Unlock()
	for _, c := range clients {
		s.sendWithState(c, nil)
	}
}

// sendWithState sends the parts of the state that c lacks, in message unless that is nil.
func (s *server) sendWithState(c *client, message *trackerpb.ServerMessage) {
	c.mu.Lock()
	defer c.mu.Unlock()
	state := s.state.Load()
	if encoded := state.EncodeNewer(c.stateVersion); encoded != nil {
		if message == nil {
			message = &trackerpb.ServerMessage{}
		}
		message.State, c.stateVersion = encoded, state.Version()
	}
	if message != nil {
		message.PeerCount = s.clientCount.Load()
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
