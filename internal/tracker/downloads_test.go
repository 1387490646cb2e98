package tracker

import (
	"sync/atomic"
	"testing"

	"pkgswarm/internal/transfer/trackerclient"
)

func TestStatusCountsEachPlausibleReportedByteOnce(t *testing.T) {
	t.Parallel()
	_, trackers := startTrackers(t, 1)
	var fromPeers atomic.Int64
	p := startPeer(t, trackers[0], trackerclient.Config{DownloadedBytes: func() trackerclient.DownloadedBytes {
		return trackerclient.DownloadedBytes{FromPeers: fromPeers.Load(), FromMirrors: 20, FromOrigin: 3}
	}})
	for _, increase := range []int64{100, 0, maxReportedBytes + 1, 400} {
		fromPeers.Add(increase)
		p.NotifyStateChanged()
	}
	waitForStatus(t, trackers[0].buildStatus, func(status Status) bool {
		return status.BytesFromPeers == 500 && status.BytesFromMirrors == 20 && status.BytesFromOrigin == 3
	})
}
