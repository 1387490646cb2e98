package origin

import (
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/origin/account"
	"pkgswarm/internal/origin/report"
)

const accountFileName = "account.db"

func (o *origin) createReporter(swarmAccount *account.Account) error {
	identity, err := transport.NewIdentityFromKey(o.key)
	if err != nil {
		return err
	}
	o.records.account = swarmAccount
	o.reporter = report.New(report.Config{
		Account: swarmAccount, Swarm: o.swarm, States: o.states, Catalog: o.catalog.Reader, Identity: identity,
		ListPublishes: o.records.listPublishes, Logger: o.Logger,
		ReadOrigin: func() report.Origin {
			return report.Origin{
				IsSynchronized:        o.statistics.isSynchronized.Load(),
				ConflictingGeneration: o.states.ConflictingGeneration(),
				LostFileCount:         o.restorer.LostFiles().Count, StoreBytes: o.store.UsedBytes(),
				Copies: o.replicas.ReadStatus(), UpstreamFindings: o.follower.CheckSuites(),
			}
		},
	})
	return nil
}
