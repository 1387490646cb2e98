package report

import (
	"context"
	"fmt"
	"sync"
	"time"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/daemon/monitoring"
	"pkgswarm/internal/format/usage"
	"pkgswarm/internal/origin/account"
	"pkgswarm/internal/replication"
)

// DefaultPeriod applies to a [Request] without one.
const DefaultPeriod = 7 * 24 * time.Hour

// Request is the request of [monitoring.ReportMethod], whose response is a [Report].
type Request struct {
	monitoring.ReportRequest
	// RefreshesTrackers and RefreshesMirrors ask those servers now, instead of using their last answers.
	RefreshesTrackers bool `json:"refreshes_trackers,omitempty"`
	RefreshesMirrors  bool `json:"refreshes_mirrors,omitempty"`
	// ChecksMajority asks the voters for a vote, instead of using the result of the last one.
	ChecksMajority bool `json:"checks_majority,omitempty"`
	// Package selects the package of [Report.Versions].
	Package string `json:"package,omitempty"`
}

// Sums describes one or more hours.
type Sums struct {
	account.Figures
	// Offload is nil without downloads.
	Offload *float64 `json:"offload"`
	// WaitSeconds describes the clients' waits for packages.
	WaitSeconds Distribution `json:"wait_seconds"`
	// DailyUploadBytes describes what a machine has uploaded in 24 hours, sampled at the end of each hour.
	DailyUploadBytes   Distribution `json:"daily_upload_bytes"`
	MaxOnlinePeerCount int          `json:"max_online_peer_count"`
}

// Distribution holds percentiles, each within 10%. They are zero without samples.
type Distribution struct {
	SampleCount uint64  `json:"sample_count"`
	Median      float64 `json:"median"`
	P99         float64 `json:"p99"`
}

// Hour is one hour with any data.
type Hour struct {
	Start time.Time `json:"start"`
	Sums
}

// Publish describes the spread of one generation.
type Publish struct {
	Generation uint64    `json:"generation"`
	Time       time.Time `json:"time"`
	AddedBytes int64     `json:"added_bytes"`
	// PeerCount counts the online peers that show this generation or a later one.
	PeerCount int `json:"peer_count"`
	account.Spread
}

// Replica describes one replica of the roster.
type Replica struct {
	replication.ReplicaStatus
	// URL is its key in [account.Figures.ServerBytesByURL].
	URL string `json:"url"`
}

// Report describes the swarm.
type Report struct {
	Swarm     string `json:"swarm"`
	OriginURL string `json:"origin_url"`
	// Health is the worst severity in Findings.
	Health   monitoring.Severity  `json:"health"`
	Findings []monitoring.Finding `json:"findings"`
	// Sums covers the whole hours from Since until now.
	Since time.Time `json:"since"`
	Sums
	// OnlinePeerCount omits replicas and exporting mirrors. ReportingPeerCount also omits peers of earlier releases.
	OnlinePeerCount    int `json:"online_peer_count"`
	ReportingPeerCount int `json:"reporting_peer_count"`

	Versions []Version `json:"versions,omitempty"`
	// Warnings names what the figures omit.
	Warnings  []string  `json:"warnings,omitempty"`
	Publishes []Publish `json:"publishes"`
	Trackers  []Tracker `json:"trackers"`
	Replicas  []Replica `json:"replicas"`
	Mirrors   []Mirror  `json:"mirrors"`
	Hours     []Hour    `json:"hours"`
}

// HandleReport implements [monitoring.ReportMethod].
func (r *Reporter) HandleReport(ctx context.Context, request Request, _ control.ProgressFunc) (Report, error) {
	var versions []Version
	var warnings []string
	var queries sync.WaitGroup
	if request.Package != "" {
		var err error
		if versions, err = r.listVersions(request.Package); err != nil {
			return Report{}, err
		}
		queries.Go(func() { warnings = r.countHolders(ctx, versions) })
	}
	if request.RefreshesMirrors {
		queries.Go(func() { r.pollMirrors(ctx) })
	}
	var majorityErr error
	if request.ChecksMajority {
		queries.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
			defer cancel()
			majorityErr = r.config.CheckMajority(ctx)
		})
	}
	if request.RefreshesTrackers {
		r.refreshTrackers(ctx)
	}
	queries.Wait()
	r.reloadPublishes()
	period := request.Period
	if period <= 0 {
		period = DefaultPeriod
	}
	origin := r.config.ReadOrigin()
	origin.IsSynchronized = origin.IsSynchronized && majorityErr == nil
	report := r.buildReport(period, origin)
	report.Versions, report.Warnings = versions, append(report.Warnings, warnings...)
	return report, ctx.Err()
}

func (r *Reporter) buildReport(period time.Duration, origin Origin) Report {
	peers, roster := r.sumPeersOfOneRound(), r.config.States.Roster()
	report := Report{
		Swarm: r.config.Swarm.Name, Since: time.Now().Add(-period).UTC().Truncate(time.Hour),
		OnlinePeerCount: peers.onlineCount, ReportingPeerCount: int(peers.uploads.CountSamples()),
		Publishes: []Publish{}, Trackers: peers.trackers, Mirrors: r.listMirrors(), Hours: []Hour{},
		OriginURL: roster.OriginURL, Replicas: []Replica{},
	}
	for _, status := range origin.Copies.Replicas {
		for _, replica := range roster.Replicas {
			if replica.Address == status.Address {
				report.Replicas = append(report.Replicas, Replica{status, replica.BaseURL()})
			}
		}
	}
	var total account.Period
	for _, hour := range r.config.Account.ListHours(report.Since) {
		total.AddPeriod(hour.Period)
		report.Hours = append(report.Hours, Hour{hour.Start, describePeriod(hour.Period)})
	}
	report.Sums = describePeriod(total)
	publishes := r.listPublishes()
	for _, publish := range publishes[:min(len(publishes), maxPublishCount)] {
		report.Publishes = append(report.Publishes, Publish{
			Generation: publish.Generation, Time: publish.Time, AddedBytes: publish.AddedBytes,
			PeerCount: peers.countPeersAt(publish.Generation), Spread: r.config.Account.FindSpread(publish.Generation),
		})
	}
	for _, tracker := range report.Trackers {
		if !tracker.Reachable {
			report.Warnings = append(report.Warnings,
				fmt.Sprintf("the peers of tracker %s are not counted: %s", tracker.Address, tracker.Error))
		}
	}
	if silentCount := report.OnlinePeerCount - report.ReportingPeerCount; silentCount > 0 {
		report.Warnings = append(report.Warnings, fmt.Sprintf(
			"the bytes of %d online peers are not counted, because they or their trackers run an earlier release",
			silentCount))
	}
	report.Findings = r.checkHealth(origin, report)
	report.Health = monitoring.FindWorstSeverity(report.Findings)
	return report
}

func describePeriod(period account.Period) Sums {
	return Sums{
		Figures: period.Figures, Offload: period.ComputeOffload(), MaxOnlinePeerCount: period.MaxOnlinePeerCount,
		WaitSeconds: describeHistogram(period.Waits, 1000), DailyUploadBytes: describeHistogram(period.Uploads, 1),
	}
}

func describeHistogram(histogram usage.Histogram, divisor float64) Distribution {
	return Distribution{
		SampleCount: histogram.CountSamples(), Median: float64(histogram.ComputePercentile(50)) / divisor,
		P99: float64(histogram.ComputePercentile(99)) / divisor,
	}
}
