package quorum

import "context"

// ConfirmState exchanges states once with each voter, and reports whether a majority has answered before the deadline
// that ctx must have. Unlike [Proposer.ExchangeStates], it does not wait for the others.
func (p *Proposer) ConfirmState(ctx context.Context) bool {
	voters := p.states.Roster().Voters()
	deadline, _ := ctx.Deadline()
	votes := make(chan bool, len(voters))
	for _, voter := range voters {
		p.client.startWorker(func() {
			// A cancellation would close the connection of each voter that is not among the first.
			requestContext, cancel := context.WithDeadline(p.client.lifetime, deadline)
			defer cancel()
			response, err := p.client.exchangeStates(requestContext, voter, deadline)
			votes <- err == nil && !response.CatchingUp
		})
	}
	missingCount := computeMajority(len(voters))
	for range voters {
		select {
		case <-ctx.Done():
			return false
		case hasVoted := <-votes:
			if hasVoted {
				missingCount--
			}
		}
		if missingCount == 0 {
			return true
		}
	}
	return false
}
