package peer

import (
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/peer/usagemeter"
)

const usageName = "usage.json"

func (p *peer) newUsageMeter() *usagemeter.Meter {
	return usagemeter.New(usagemeter.Config{
		Path: p.formatStatePath(usageName), IsServer: p.exporter != nil || p.replicaKey != index.PublicKey{},
		ReadCounters: p.readUsageCounters,
		Send: func(profile *trackerpb.UsageProfile, report *trackerpb.UsageReport, maxDelay time.Duration) {
			p.tracker.SendUsage(profile, report, maxDelay)
		},
		Logger: p.logger,
	})
}

func (p *peer) readUsageCounters() usagemeter.Counters {
	bytesByServer, stats := p.exchange.CountBytesByServer(), p.exchange.Stats()
	return usagemeter.Counters{
		FromPeers: stats.BytesFromPeers, FromServers: stats.BytesFromMirrors + stats.BytesFromOrigin,
		SavedWithDeltas: p.rebuilder.Statistics().BytesSaved, Uploaded: stats.BytesUploaded, ByServerURL: bytesByServer,
	}
}
