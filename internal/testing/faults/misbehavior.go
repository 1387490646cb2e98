package faults

import (
	"context"
	"fmt"
	"regexp"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/faults/mockpeer"
)

// minBannedOffenseCount is the number of offenses from which a ban is required. A
// single one may go unnoticed: a piece that arrives after its file is complete is discarded.
const minBannedOffenseCount = 5

// startMockPeers adds misbehaving peers until they are 20% of the swarm.
func startMockPeers(behaviors ...mockpeer.Behavior) injectFunc {
	return func(ctx context.Context, r *run, _ Fault) (revertFaultFunc, error) {
		swarm, err := index.LoadSwarm(r.cluster.SwarmPath)
		if err != nil {
			return nil, err
		}
		var reverts []revertFaultFunc
		for mockIndex := range max(len(behaviors), (r.schedule.PeerCount+3)/4) {
			host, err := r.cluster.Router.AddHost()
			if err != nil {
				return nil, err
			}
			listener, err := host.Listen(host.Address.String() + ":0")
			if err != nil {
				return nil, err
			}
			mock, err := mockpeer.Start(ctx, mockpeer.Config{
				Behavior: behaviors[mockIndex%len(behaviors)], Swarm: swarm, Listener: listener,
				DialContext: host.DialContext,
			})
			if err != nil {
				return nil, err
			}
			r.banPatterns.Store(mock,
				regexp.MustCompile(`banned a peer.*address=`+regexp.QuoteMeta(host.Address.String())+`:`))
			reverts = append(reverts, func() error {
				mock.Stop()
				r.banPatterns.Delete(mock)
				return nil
			})
		}
		return combineReverts(reverts), nil
	}
}

// checkOffendersAreBanned returns an error if no honest peer has banned a running repeat offender.
func (r *run) checkOffendersAreBanned(context.Context) error {
	for key, pattern := range r.banPatterns.Range {
		if mock := key.(*mockpeer.Peer); mock.OffenseCount() >= minBannedOffenseCount &&
			r.searchLogs(pattern.(*regexp.Regexp)) == "" {
			return fmt.Errorf(
				"no peer has banned %s (%s) after %d offenses",
				mock.Listener.Addr(),
				mock.Behavior,
				mock.OffenseCount(),
			)
		}
	}
	return nil
}
