package quorum

import (
	"context"
	"errors"
	"fmt"
	"sync"
)

// CheckVoterVersions returns an error that names each voter that does not answer within the majority timeout, or
// whose protocol version is below minimumVersion.
func (p *Proposer) CheckVoterVersions(ctx context.Context, minimumVersion uint32) error {
	ctx, cancel := context.WithTimeout(ctx, p.config.MajorityTimeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	voters := p.states.Roster().Voters()
	causes := make([]error, len(voters))
	var requests sync.WaitGroup
	for voterIndex, voter := range voters {
		requests.Go(func() {
			var version uint32
			err := retryCall(ctx, maxVoteRetryDelay, func() error {
				response, err := p.client.exchangeStates(ctx, voter, deadline)
				version = response.GetProtocolVersion()
				return err
			})
			if err == nil && version < minimumVersion {
				err = fmt.Errorf("protocol version %d is below %d; upgrade it", version, minimumVersion)
			}
			causes[voterIndex] = wrapTrackerError(voter, err)
		})
	}
	requests.Wait()
	return errors.Join(causes...)
}
