// Package doctor diagnoses the installation of a peer, an origin or a tracker.
package doctor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/daemon/monitoring"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer"
)

const (
	requestTimeout = 5 * time.Second
	// maxClockLag is apt's Acquire::Max-FutureTime.
	maxClockLag = 10 * time.Second
	// maxHeadAge is the validity period of Debian's security suite.
	maxHeadAge = 7 * 24 * time.Hour
	// minFreeSpace is the free space below which a large upgrade may not fit.
	minFreeSpace = 2 * humanize.GByte
	// minFreeInodeCount is the number of files of a large upgrade.
	minFreeInodeCount = 1000
)

// The severities of a [Finding].
const (
	OK      = monitoring.OK
	Warning = monitoring.Warning
	Failure = monitoring.Failure
)

// Finding is the result of one check.
type Finding monitoring.Finding

// RunChecks examines the origin or the tracker that uses stateDirectory, or else the peer and the apt configuration of
// system. swarmPath is the peer's swarm file, or empty if that is unknown.
func RunChecks(ctx context.Context, stateDirectory, swarmPath string, system aptconfig.System) []Finding {
	findings := listFindings(ctx, stateDirectory, swarmPath, system)
	for findingIndex, finding := range findings {
		if system.ArchiveName != "" {
			fix := peerCommandPattern.ReplaceAllString(finding.Fix, "$0 --name "+system.ArchiveName)
			findings[findingIndex].Fix = strings.ReplaceAll(fix, " pkgswarm-peer", " pkgswarm-peer@"+system.ArchiveName)
		}
	}
	return findings
}

// peerCommandPattern matches the commands in a fix that need the name of an archive.
var peerCommandPattern = regexp.MustCompile(`pkgswarm (apt enable|clean|status|unhold|verify)`)

func listFindings(ctx context.Context, stateDirectory, swarmPath string, system aptconfig.System) []Finding {
	status, err := fetchSettledStatus(ctx, stateDirectory)
	role := status.Role
	if err != nil {
		role = DetectRole(stateDirectory)
	}
	switch {
	case errors.Is(err, fs.ErrPermission):
		message := "only root and the daemon's user can ask the daemon of " + stateDirectory
		return []Finding{{"daemon", Failure, message, `run "sudo pkgswarm doctor"`}}
	case err != nil && role != peerRole:
		fix := formatRestartFix(selectUnitName(stateDirectory, role))
		return []Finding{{"daemon", Failure, err.Error(), fix}, checkDisk(stateDirectory, role)}
	case role == originRole:
		return checkOrigin(ctx, stateDirectory)
	case role == trackerRole:
		return checkTracker(ctx, stateDirectory)
	}
	findings := []Finding{checkApt(ctx, system, stateDirectory, status)}
	if err != nil {
		return append(findings, diagnoseStatusError(err, swarmPath))
	}
	findings = append(findings, checkSuites(ctx, system, stateDirectory, status)...)
	findings = append(append(findings, checkReplicaRole(status)...), checkSiteCache(status)...)
	return append(findings, checkGeneration(status), checkTrackers(status), checkReachability(status),
		checkClock(status, time.Now()), checkDownloads(status), checkStore(status), checkDisk(stateDirectory, role))
}

// FindPeerProblem returns the worst finding that status alone shows. Most peers are unreachable, so that is none.
func FindPeerProblem(status peer.Status) (problem Finding, isFound bool) {
	for _, finding := range []Finding{
		checkGeneration(status), checkTrackers(status), checkClock(status, time.Now()), checkDownloads(status),
		checkStore(status),
	} {
		if finding.Severity == Failure {
			return finding, true
		} else if finding.Severity == Warning && !isFound {
			problem, isFound = finding, true
		}
	}
	return problem, isFound
}

// formatRestartCommand includes reset-failed, without which systemd refuses a unit that has reached its start limit.
func formatRestartCommand(role string) string {
	return fmt.Sprintf(`run "systemctl reset-failed pkgswarm-%[1]s; systemctl restart pkgswarm-%[1]s"`, role)
}

func formatRestartFix(role string) string {
	return fmt.Sprintf(`as root, %s and read "journalctl -u pkgswarm-%s"`, formatRestartCommand(role), role)
}

// diagnoseStatusError returns the finding for a peer that does not answer.
func diagnoseStatusError(statusErr error, swarmPath string) Finding {
	if swarmPath != "" && errors.Is(statusErr, control.ErrNotRunning) {
		if _, err := index.LoadSwarm(swarmPath); err != nil {
			fix := fmt.Sprintf("as root, copy the distribution's swarm.toml to %s and %s", swarmPath,
				formatRestartCommand(peerRole))
			return Finding{"daemon", Failure, err.Error(), fix}
		}
	}
	return Finding{"daemon", Failure, statusErr.Error(), formatRestartFix(peerRole)}
}

func checkTrackers(status peer.Status) Finding {
	if status.TrackerConnected {
		return Finding{"trackers", OK, "connected", ""}
	}
	return Finding{
		"trackers", Warning, "no tracker answers, so more downloads use mirrors",
		"allow outbound TCP connections to the trackers in swarm.toml",
	}
}

func checkSiteCache(status peer.Status) []Finding {
	switch {
	case status.SiteCache == "":
		return nil
	case status.SiteCacheError != "":
		fix := `check the "site-cache" setting, and that a peer with this site's settings runs at ` + status.SiteCache
		return []Finding{{"site cache", Warning, status.SiteCacheError, fix}}
	}
	return []Finding{{"site cache", OK, "no failure at " + status.SiteCache, ""}}
}

func checkReachability(status peer.Status) Finding {
	switch {
	case status.ReplicaStatus != nil:
		message := "a replica serves at " + status.ListenAddress + ", which the origin checks"
		return Finding{"reachability", OK, message, ""}
	case status.Sharing != "internet":
		return Finding{"reachability", OK, "not needed with sharing = " + string(status.Sharing), ""}
	case !status.TrackerConnected:
		return Finding{
			"reachability", Warning, "unknown, because a tracker tests it", "restore the connection to a tracker",
		}
	case !status.Reachable:
		return Finding{"reachability", Warning, "inbound connections do not arrive, so fewer peers can connect",
			`allow or forward the TCP port of the "listen" setting, or enable UPnP, PCP or NAT-PMP on the router`}
	}
	return Finding{"reachability", OK, "other peers can connect", ""}
}

// checkClock compares now with the signed time of the peer's generation.
func checkClock(status peer.Status, now time.Time) Finding {
	const clockFix = `run "timedatectl set-ntp true"`
	switch age := now.Sub(status.HeadTime); {
	case status.Generation == 0:
		return Finding{"clock", Warning, "no publish time to compare with", `if "date" is wrong, ` + clockFix}
	case age < -maxClockLag:
		return Finding{
			"clock", Failure,
			fmt.Sprintf("the clock is %v behind the last publish, so apt rejects the archive", -age.Round(time.Second)),
			clockFix,
		}
	case age > maxHeadAge && !status.OnHold:
		return Finding{
			"clock", Warning, fmt.Sprintf("the last publish seems %d days old", age/(24*time.Hour)),
			`if "date" is wrong, ` + clockFix + "; otherwise tell the archive's operator",
		}
	}
	return Finding{"clock", OK, "consistent with the last publish", ""}
}

func checkDisk(stateDirectory, role string) Finding {
	space, err := durable.ReadSpace(stateDirectory)
	if err != nil {
		return Finding{
			"disk", Failure, fmt.Sprintf("read the free space of %s: %v", stateDirectory, err), "check the file system",
		}
	}
	freeSpace := uint64(space.FreeBytes)
	message := fmt.Sprintf("%s free in %s", humanize.Bytes(freeSpace), stateDirectory)
	if space.TotalInodeCount > 0 && space.FreeInodeCount < minFreeInodeCount {
		message = fmt.Sprintf("%d free inodes in %s", space.FreeInodeCount, stateDirectory)
		return Finding{"disk", Warning, message, "delete files on that file system"}
	}
	if freeSpace < minFreeSpace {
		fix := "free disk space"
		if role == peerRole {
			fix += `, for example with "pkgswarm clean" and "apt-get clean"`
		}
		return Finding{"disk", Warning, message, fix}
	}
	return Finding{"disk", OK, message, ""}
}
