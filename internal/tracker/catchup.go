package tracker

import (
	"context"
	"errors"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/transfer/mirror"
)

const (
	// mirrorQueryTimeout is how long mirrors that send nothing delay a starting tracker's first vote.
	mirrorQueryTimeout = time.Second
	// originPollInterval separates the requests for the state that a tracker makes if the roster has one voter.
	originPollInterval = 10 * time.Second
	// confirmationTimeout is the longest time for which a pong waits for the other trackers.
	confirmationTimeout = trackerwire.ResponseTimeout / 2
)

// mergeMirrorStates adopts the states of the roster's mirrors and replicas, which are newer if every voter was
// restored.
// With only one voter it also asks the origin, because no other tracker would report the voter's replacement.
func (s *server) mergeMirrorStates(ctx context.Context, roster index.Roster) {
	ctx, cancel := context.WithTimeout(ctx, mirrorQueryTimeout)
	defer cancel()
	mirrors := mirror.NewPool(mirror.Options{Logger: s.logger})
	defer mirrors.Close()
	contentServerURLs := roster.ContentServerURLs()
	if len(roster.Voters()) != 1 {
		contentServerURLs = contentServerURLs[1:]
	}
	mirrors.SetServers(roster.Mirrors, contentServerURLs)
	mirrors.FetchStates(ctx, func(encodedState []byte) {
		if err := s.voter.MergeState(encodedState); err != nil {
			s.logger.Debug("state of a mirror was not merged", "error", err)
		}
	})
}

// pollOriginState reaches a replaced only voter that was cut off until the origin had restarted and forgotten it.
func (s *server) pollOriginState(ctx context.Context) {
	for notify.WaitForDelay(ctx, originPollInterval) {
		if state := s.voter.State(); state != nil && len(state.Roster.Voters()) == 1 {
			s.mergeMirrorStates(ctx, index.Roster{Trackers: state.Roster.Trackers, OriginURL: state.Roster.OriginURL})
		}
	}
}

// mergePeerState returns an error only if the peer that sent encodedState is at fault.
func (s *server) mergePeerState(encodedState []byte) error {
	if len(encodedState) == 0 {
		return nil
	}
	err := s.voter.MergeState(encodedState)
	if errors.Is(err, index.ErrStateNotSaved) || errors.Is(err, index.ErrConflictingHead) {
		return nil
	}
	return err
}

// answerPing sends a pong that tells c whether a majority of the voters has confirmed the tracker's state.
// The wait for them delays no other message of c, except its next ping.
func (s *server) answerPing(ctx context.Context, c *client) {
	sendPong := func(isConfirmed bool) {
		defer c.pongMutex.Unlock()
		s.adoptState()
		s.sendWithState(c, &trackerpb.ServerMessage{Pong: true, MayBeBehind: !isConfirmed})
	}
	c.pongMutex.Lock()
	if s.voter.IsStateConfirmed() {
		sendPong(true)
		return
	}
	s.clientTasks.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
		defer cancel()
		sendPong(s.voter.ConfirmState(ctx))
	})
}
