package report

import (
	"fmt"
	"time"

	"pkgswarm/internal/daemon/monitoring"
	"pkgswarm/internal/origin/account"
	"pkgswarm/internal/replication"
)

// The alert rules in packaging/prometheus repeat these thresholds, except minOffloadPeerCount.
const (
	// maxMirrorLag is the interval of a mirror that synchronizes four times a day, with some slack.
	maxMirrorLag = 8 * time.Hour
	// A publish should reach minSpreadShare of the online peers within maxSpreadTime.
	minSpreadShare = 0.9
	maxSpreadTime  = time.Hour
	// minOffload applies from minOffloadPeerCount online peers. Fewer rarely have each other's files.
	minOffload          = 0.5
	minOffloadPeerCount = 10
)

// findingList collects the results of checks.
type findingList []monitoring.Finding

func (l *findingList) addSuccess(check, message string) {
	*l = append(*l, monitoring.Finding{Check: check, Severity: monitoring.OK, Message: message})
}

func (l *findingList) addProblem(check string, severity monitoring.Severity, message, fix string) {
	*l = append(*l, monitoring.Finding{Check: check, Severity: severity, Message: message, Fix: fix})
}

// checkHealth judges the swarm. A failure prevents a publish.
func (r *Reporter) checkHealth(origin Origin, report Report) []monitoring.Finding {
	findings := findingList(origin.UpstreamFindings)
	if origin.ConflictingGeneration != 0 {
		findings.addProblem("heads", monitoring.Failure,
			fmt.Sprintf("two heads have generation %d", origin.ConflictingGeneration),
			`run "pkgswarm rotate-key --stolen", and publish`)
	}
	if origin.SigningKeyErr != nil { // The trackers refuse such an origin, so nothing is known about them.
		findings.addProblem("key", monitoring.Failure, origin.SigningKeyErr.Error(),
			`restore the current signing key, or run "pkgswarm rotate-key"`)
	} else {
		findings.checkTrackers(origin, r.config.Catalog.Generation(), report.Trackers)
	}
	if origin.LostFileCount > 0 {
		findings.addProblem("files", monitoring.Warning, fmt.Sprintf("the origin lacks %d files", origin.LostFileCount),
			`start every replica, and see the paths in "pkgswarm status"`)
	} else {
		findings.addSuccess("files", "the origin has every live and retained file")
	}
	findings.checkCopies(origin.Copies, len(origin.UpstreamFindings) > 0)
	findings.checkMirrors(report.Mirrors)
	findings.checkSpread(report)
	var recent account.Period
	for _, hour := range r.config.Account.ListHours(time.Now().Add(-recentPeriod)) {
		recent.AddPeriod(hour.Period)
	}
	if offload := recent.ComputeOffload(); offload != nil {
		message := fmt.Sprintf("servers sent %.1f%% of the downloads of the last 24 hours", 100*(1-*offload))
		if *offload < minOffload && report.OnlinePeerCount >= minOffloadPeerCount {
			findings.addProblem("offload", monitoring.Warning, message, `run "pkgswarm doctor" on some peers`)
		} else {
			findings.addSuccess("offload", message)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.saveErr != nil {
		findings.addProblem("account", monitoring.Warning, "the peers' figures cannot be saved: "+r.saveErr.Error(),
			"free disk space; the peers keep their figures meanwhile")
	}
	return findings
}

func (l *findingList) checkTrackers(origin Origin, generation uint64, trackers []Tracker) {
	voterCount, failedVoterCount := 0, 0
	for _, tracker := range trackers {
		if tracker.Voting {
			if voterCount++; !tracker.Reachable {
				failedVoterCount++
			}
		}
	}
	switch isReachable := failedVoterCount == 0 || 2*failedVoterCount < voterCount; {
	case isReachable && origin.IsSynchronized:
		l.addSuccess("trackers", fmt.Sprintf("a majority confirms generation %d", generation))
	case isReachable && origin.HasLostIndex:
		l.addProblem("trackers", monitoring.Warning, "no reachable server has the index of their newest generation",
			"start the servers that may have it, or publish without it")
	default:
		l.addProblem("trackers", monitoring.Failure, "no majority answers, so a publish fails",
			"start the voting trackers")
	}
	for _, tracker := range trackers {
		if !tracker.Reachable {
			l.addProblem("tracker", monitoring.Warning, tracker.Address+" does not answer: "+tracker.Error,
				`start it, or run "pkgswarm doctor" there`)
		} else if !tracker.RelaysReports {
			l.addProblem("tracker", monitoring.Warning, tracker.Address+" passes on no figures of its peers",
				"upgrade it to the origin's release")
		}
	}
}

// checkCopies adds the number of copies, followed by each replica that is not complete.
func (l *findingList) checkCopies(status replication.Status, hasUpstream bool) {
	switch {
	case len(status.Replicas) == 0 && hasUpstream:
		l.addSuccess("copies", status.FormatCopies()+", besides the upstream's")
	case len(status.Replicas) == 0:
		l.addProblem("copies", monitoring.Warning, status.FormatCopies(),
			`add two replicas with "pkgswarm roster add-replica"`)
	case status.CopyCount < status.RequiredCopyCount:
		l.addProblem("copies", monitoring.Failure,
			fmt.Sprintf("%s; a publish needs %d", status.FormatCopies(), status.RequiredCopyCount),
			"bring back the replicas below")
	default:
		l.addSuccess("copies", status.FormatCopies())
	}
	for _, replica := range status.Replicas {
		fix := `start or repair it, or run "pkgswarm roster remove-replica"`
		if replica.Error == "" {
			fix = "wait"
		}
		if !replica.IsComplete {
			l.addProblem("replica", monitoring.Warning, replica.String(), fix)
		}
	}
}

func (l *findingList) checkMirrors(mirrors []Mirror) {
	const fix = `tell its operator, or run "pkgswarm roster remove-mirror"`
	previousCount := len(*l)
	for _, mirror := range mirrors {
		switch lag := time.Duration(mirror.LagSeconds) * time.Second; {
		case !mirror.Reachable:
			l.addProblem("mirror", monitoring.Warning, mirror.URL+" does not answer: "+mirror.Error, fix)
		case mirror.Error != "":
			l.addProblem("mirror", monitoring.Warning, mirror.URL+": "+mirror.Error, fix)
		case lag > maxMirrorLag:
			l.addProblem("mirror", monitoring.Warning,
				fmt.Sprintf("%s lags by %d hours", mirror.URL, lag/time.Hour), fix)
		}
	}
	if len(mirrors) > 0 && len(*l) == previousCount {
		l.addSuccess("mirrors", fmt.Sprintf("each answers, and lags by at most %d hours", maxMirrorLag/time.Hour))
	}
}

// checkSpread judges the newest publish that has had maxSpreadTime.
func (l *findingList) checkSpread(report Report) {
	if report.OnlinePeerCount == 0 || len(report.Publishes) == 0 {
		return
	}
	describeSpread := func(publish Publish) string {
		return fmt.Sprintf("%d of %d online peers have reached generation %d",
			publish.PeerCount, report.OnlinePeerCount, publish.Generation)
	}
	for _, publish := range report.Publishes {
		if time.Since(publish.Time) < maxSpreadTime {
			continue
		}
		if float64(publish.PeerCount) < minSpreadShare*float64(report.OnlinePeerCount) {
			l.addProblem("peers", monitoring.Warning, describeSpread(publish),
				`unless the others are on hold or outside the rollout, run "pkgswarm doctor" on one of them`)
			return
		}
		break
	}
	l.addSuccess("peers", describeSpread(report.Publishes[0]))
}
