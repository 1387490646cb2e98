package account

import (
	"path/filepath"
	"testing"

	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/testing/testcheck"
)

func TestOneReporterDoesNotDominateASmallSwarm(t *testing.T) {
	const honestBytes, falseBytes = 100e6, 50e9
	account, swarm := openAccount(t, filepath.Join(t.TempDir(), "account.db")), largeSwarm
	swarm.OnlinePeerCount = 2
	account.AddReports(startTime, swarm,
		[]*trackerpb.RelayedUsageReport{newReport(1, 1, honestBytes), newReport(2, 1, falseBytes)})
	actual := sumHours(account).BytesFromServers
	testcheck.ExpectKnownIssue(t, actual <= 2*honestBytes,
		"expected at most %g bytes, actual %d", 2*honestBytes, actual)
}
