package tracker

import (
	"sync/atomic"

	"pkgswarm/internal/format/wire/trackerpb"
)

// maxReportedBytes exceeds what a 10 Gbit/s link receives between two keepalives.
const maxReportedBytes = 100e9

// downloadCounters sums what peers report. The tracker cannot verify it, and only displays it.
type downloadCounters struct {
	fromPeers, fromMirrors, fromOrigin atomic.Uint64
}

// addReport ignores a report that is nil or has a value above maxReportedBytes.
func (d *downloadCounters) addReport(report *trackerpb.DownloadedBytes) {
	if report == nil || max(report.FromPeers, report.FromMirrors, report.FromOrigin) > maxReportedBytes {
		return
	}
	d.fromPeers.Add(report.FromPeers)
	d.fromMirrors.Add(report.FromMirrors)
	d.fromOrigin.Add(report.FromOrigin)
}
