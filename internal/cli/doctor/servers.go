package doctor

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/daemon/monitoring"
	"pkgswarm/internal/origin"
	"pkgswarm/internal/origin/report"
	"pkgswarm/internal/peer"
	"pkgswarm/internal/tracker"
)

// The roles of a daemon, as its status and its systemd unit name them.
const (
	peerRole    = "peer"
	originRole  = "origin"
	trackerRole = "tracker"
)

// reportTimeout exceeds the time for which the origin waits for silent trackers and mirrors.
const reportTimeout = 20 * time.Second

// DetectRole returns the role whose files stateDirectory has. The default is "peer".
func DetectRole(stateDirectory string) string {
	hasFile := func(name string) bool {
		_, err := os.Stat(filepath.Join(stateDirectory, name))
		return err == nil
	}
	switch {
	case hasFile(origin.SigningKeyFileName):
		return originRole
	case hasFile(tracker.VoterDirectoryName):
		return trackerRole
	}
	return peerRole
}

// selectUnitName returns the end of the name of the systemd unit that runs role in stateDirectory.
func selectUnitName(stateDirectory, role string) string {
	if _, err := os.Stat(filepath.Join(stateDirectory, origin.UpstreamDirectoryName)); err == nil {
		return "serve"
	}
	return role
}

// checkOrigin examines the origin that uses stateDirectory, and through it the whole swarm.
func checkOrigin(ctx context.Context, stateDirectory string) (findings []Finding) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	request := report.Request{RefreshesTrackers: true, RefreshesMirrors: true, ChecksMajority: true}
	result, err := control.Call[report.Report](ctx, stateDirectory, monitoring.ReportMethod, request, nil)
	if err != nil {
		return []Finding{{"daemon", Failure, err.Error(), formatRestartFix(selectUnitName(stateDirectory, originRole))}}
	}
	for _, finding := range result.Findings {
		findings = append(findings, Finding(finding))
	}
	return append(findings, checkDisk(stateDirectory, originRole))
}

// checkTracker examines the tracker that uses stateDirectory.
func checkTracker(ctx context.Context, stateDirectory string) []Finding {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	status, err := control.Call[tracker.Status](ctx, stateDirectory, control.StatusMethod, control.Empty{}, nil)
	if err != nil {
		return []Finding{{"daemon", Failure, err.Error(), formatRestartFix(trackerRole)}}
	}
	return []Finding{checkTrackerRole(status), checkLinks(status), checkDisk(stateDirectory, trackerRole)}
}

const linkFix = "start the other trackers, and allow TCP connections between all of them"

func checkTrackerRole(status tracker.Status) Finding {
	switch {
	case status.IsUnlisted:
		return Finding{
			"daemon", Failure, "the roster does not list this tracker's key, so no peer connects",
			`start it with its own --key, or run "pkgswarm roster add-tracker" at the origin`,
		}
	case status.ConflictingGeneration != 0:
		return Finding{
			"daemon", Failure, fmt.Sprintf("two heads have generation %d", status.ConflictingGeneration),
			`at the origin, run "pkgswarm rotate-key --stolen", and publish`,
		}
	case status.CatchingUp:
		return Finding{"daemon", Warning, "the tracker does not vote until it has caught up with the others", linkFix}
	case status.Generation == 0:
		return Finding{"daemon", Warning, "the tracker has no generation yet", `run "pkgswarm publish" at the origin`}
	}
	activity := map[bool]string{true: "votes", false: "follows"}[status.Voting]
	message := fmt.Sprintf("the tracker %s at generation %d, with %d peers",
		activity, status.Generation, status.PeerCount)
	return Finding{"daemon", OK, message, ""}
}

func checkLinks(status tracker.Status) Finding {
	otherCount := status.TrackerCount
	if !status.IsUnlisted {
		otherCount--
	}
	message := fmt.Sprintf("linked to %d of %d other trackers", status.LinkedTrackerCount, otherCount)
	if status.LinkedTrackerCount < otherCount {
		return Finding{"trackers", Warning, message, linkFix}
	}
	return Finding{"trackers", OK, message, ""}
}

// checkReplicaRole returns no finding for a peer without a key.
func checkReplicaRole(status peer.Status) []Finding {
	switch {
	case status.ReplicaStatus == nil:
		return nil
	case status.RosterAddress == "":
		return []Finding{{
			"replica", Warning, "the roster does not list this peer's key, so it is no copy that a publish counts",
			`run "pkgswarm roster add-replica" at the origin`,
		}}
	}
	return []Finding{{"replica", OK, "the roster lists this peer at " + status.RosterAddress, ""}}
}
