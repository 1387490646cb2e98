package origin

import (
	"context"

	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/origin/account"
	"pkgswarm/internal/origin/report"
)

const accountFileName = "account.db"

// checkMajority asks the voters as a publish does. It returns nil while a publish or a recovery updates the status.
func (o *origin) checkMajority(ctx context.Context) error {
	if !o.statistics.isSynchronized.Load() || !o.generationLock.TryAcquire(1) {
		return nil
	}
	defer o.generationLock.Release(1)
	_, err := o.proposer.Recover(ctx)
	return err
}

func (o *origin) createReporter(swarmAccount *account.Account) error {
	identity, err := transport.NewIdentityFromKey(o.key)
	if err != nil {
		return err
	}
	o.records.account = swarmAccount
	o.reporter = report.New(report.Config{
		Account: swarmAccount, Swarm: o.swarm, States: o.states, Catalog: o.catalog.Reader, Identity: identity,
		ListPublishes: o.records.listPublishes, Logger: o.Logger,
		CheckMajority: o.checkMajority,
		ReadOrigin: func() report.Origin {
			return report.Origin{
				IsSynchronized:        o.statistics.isSynchronized.Load(),
				HasLostIndex:          !o.statistics.isSynchronized.Load() && o.statistics.indexLossTime.Load() != nil,
				SigningKeyErr:         o.checkSigningKey(),
				ConflictingGeneration: o.states.ConflictingGeneration(),
				LostFileCount:         o.restorer.LostFiles().Count, StoreBytes: o.store.UsedBytes(),
				Copies: o.replicas.ReadStatus(), UpstreamFindings: o.follower.CheckSuites(),
			}
		},
	})
	return nil
}
