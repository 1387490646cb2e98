package peer

import (
	"context"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/peer/headsource"
	"pkgswarm/internal/quorum"
)

const (
	// swarmServerPollFactor is the number of poll intervals between two polls of the swarm file's servers.
	swarmServerPollFactor = 20
	// swarmServerTimeout limits one request of such a poll.
	swarmServerTimeout = 30 * time.Second
)

// runSwarmServerPolls asks a server of the swarm file for the state while the roster lists other servers. These
// may all be gone, or belong to the thief of a signing key, who withholds the certificate that revokes it.
func (p *peer) runSwarmServerPolls(ctx context.Context) {
	interval := swarmServerPollFactor * time.Duration(p.config.PollInterval)
	for isRunning := true; isRunning; isRunning = notify.WaitForDelay(ctx, backoff.AddJitter(interval)) {
		initial, current := p.swarm.Roster, p.states.Roster()
		if initial.OriginURL != current.OriginURL || !slices.Equal(initial.Mirrors, current.Mirrors) ||
			!slices.Equal(initial.Trackers, current.Trackers) {
			p.pollSwarmServers(ctx, initial)
		}
	}
}

// pollSwarmServers asks the servers of roster in random order until one sends a state that is not outdated.
func (p *peer) pollSwarmServers(ctx context.Context, roster index.Roster) {
	var queries []func(context.Context) []byte
	for _, serverURL := range append([]string{roster.OriginURL}, roster.Mirrors...) {
		queries = append(queries, func(ctx context.Context) (encodedState []byte) {
			pool := p.newTemporaryPool([]string{serverURL})
			defer pool.Close()
			pool.FetchStates(ctx, func(answer []byte) { encodedState = answer })
			return encodedState
		})
	}
	for _, tracker := range roster.Trackers {
		queries = append(queries, func(ctx context.Context) []byte {
			identity, err := transport.NewIdentity()
			if err != nil {
				return nil
			}
			answer, _ := quorum.QueryState(ctx, identity, tracker, index.StateVersion{})
			return answer.EncodedState
		})
	}
	for _, query := range headsource.SampleItems(queries, len(queries)) {
		queryContext, cancel := context.WithTimeout(ctx, swarmServerTimeout)
		encodedState := query(queryContext)
		cancel()
		isValid := len(encodedState) > 0 && p.heads.Receive(encodedState) == nil
		if ctx.Err() != nil || isValid && p.states.State().HasHeadOf(encodedState) {
			return
		}
	}
}
