package report

import (
	"maps"
	"time"

	"pkgswarm/internal/daemon/monitoring"
	"pkgswarm/internal/origin/account"
)

// recentPeriod is the period of the offload and the percentiles in the metrics and the health checks.
const recentPeriod = 24 * time.Hour

// Metrics is the part of the origin's status that describes the swarm. Its counters survive restarts.
type Metrics struct {
	FailureCount     int `json:"failure_count"`
	WarningCount     int `json:"warning_count"`
	OnlinePeerCount  int `json:"online_peer_count"`
	CurrentPeerCount int `json:"current_peer_count"`

	PackageBytesTotal    int64            `json:"package_bytes_total"`
	PeerBytesTotal       int64            `json:"peer_bytes_total"`
	ServerBytesByURL     map[string]int64 `json:"server_bytes_by_url,omitempty"`
	DeltaSavedBytesTotal int64            `json:"delta_saved_bytes_total"`
	ExcludedBytesTotal   int64            `json:"excluded_bytes_total"`

	// These cover recentPeriod, and are omitted without data.
	OffloadRatio      *float64 `json:"offload_ratio,omitempty"`
	MedianWaitSeconds *float64 `json:"median_wait_seconds,omitempty"`
	P99WaitSeconds    *float64 `json:"p99_wait_seconds,omitempty"`
	MedianUploadBytes *int64   `json:"median_daily_upload_bytes,omitempty"`
	P99UploadBytes    *int64   `json:"p99_daily_upload_bytes,omitempty"`

	TrackerReachableByAddress map[string]bool   `json:"tracker_reachable_by_address,omitempty"`
	MirrorReachableByURL      map[string]bool   `json:"mirror_reachable_by_url,omitempty"`
	MirrorGenerationByURL     map[string]uint64 `json:"mirror_generation_by_url,omitempty"`
	MirrorLagSecondsByURL     map[string]int64  `json:"mirror_lag_seconds_by_url,omitempty"`
}

// ReadMetrics uses the servers' last answers.
func (r *Reporter) ReadMetrics() Metrics {
	report, total := r.buildReport(recentPeriod, r.config.ReadOrigin()), r.config.Account.Total()
	metrics := Metrics{
		OnlinePeerCount: report.OnlinePeerCount, OffloadRatio: report.Offload,
		PackageBytesTotal: total.PackageBytes, PeerBytesTotal: total.BytesFromPeers,
		ServerBytesByURL: map[string]int64{account.OtherServers: 0}, DeltaSavedBytesTotal: total.BytesSavedWithDeltas,
		ExcludedBytesTotal: total.ExcludedBytes, TrackerReachableByAddress: map[string]bool{},
		MirrorReachableByURL: map[string]bool{}, MirrorGenerationByURL: map[string]uint64{},
		MirrorLagSecondsByURL: map[string]int64{},
	}
	// Prometheus computes an increase only for a counter that it has seen before.
	for _, serverURL := range r.listServerURLs() {
		metrics.ServerBytesByURL[serverURL] = 0
	}
	maps.Copy(metrics.ServerBytesByURL, total.ServerBytesByURL)
	for _, finding := range report.Findings {
		switch finding.Severity {
		case monitoring.Failure:
			metrics.FailureCount++
		case monitoring.Warning:
			metrics.WarningCount++
		}
	}
	if len(report.Publishes) > 0 {
		metrics.CurrentPeerCount = report.Publishes[0].PeerCount
	}
	if waits := report.WaitSeconds; waits.SampleCount > 0 {
		metrics.MedianWaitSeconds, metrics.P99WaitSeconds = &waits.Median, &waits.P99
	}
	if uploads := report.DailyUploadBytes; uploads.SampleCount > 0 {
		metrics.MedianUploadBytes, metrics.P99UploadBytes = new(int64(uploads.Median)), new(int64(uploads.P99))
	}
	for _, tracker := range report.Trackers {
		metrics.TrackerReachableByAddress[tracker.Address] = tracker.Reachable
	}
	for _, mirror := range report.Mirrors {
		if metrics.MirrorReachableByURL[mirror.URL] = mirror.Reachable; mirror.Reachable {
			metrics.MirrorGenerationByURL[mirror.URL] = mirror.Generation
			metrics.MirrorLagSecondsByURL[mirror.URL] = mirror.LagSeconds
		}
	}
	return metrics
}
