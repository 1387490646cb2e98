package peer

import (
	"context"
	"encoding/json"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"pkgswarm/internal/daemon/control"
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
	if p.replica != nil {
		stats.BytesUploaded += p.replica.Statistics().UploadedBytes
	}
	return usagemeter.Counters{
		FromPeers: stats.BytesFromPeers, FromServers: stats.BytesFromMirrors + stats.BytesFromOrigin,
		SavedWithDeltas: p.rebuilder.Statistics().BytesSaved, Uploaded: stats.BytesUploaded, ByServerURL: bytesByServer,
	}
}

func (p *peer) handleTakeSavings(context.Context, control.Empty, control.ProgressFunc) (usagemeter.Totals, error) {
	return p.usage.TakeIncrease(), nil
}

// serveRecentPackages answers only this machine's users. The host name excludes web pages that rebind theirs.
func (p *peer) serveRecentPackages(writer http.ResponseWriter, request *http.Request) {
	client, _ := netip.ParseAddrPort(request.RemoteAddr)
	hostName := (&url.URL{Host: request.Host}).Hostname()
	host, _ := netip.ParseAddr(hostName)
	if !client.Addr().IsLoopback() || !host.IsLoopback() && hostName != "localhost" {
		http.Error(writer, "the recent packages are shown only at a loopback address", http.StatusForbidden)
		return
	}
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(p.usage.ListRecent()) // The client may have disconnected.
}
