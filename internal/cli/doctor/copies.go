package doctor

import (
	"context"
	"fmt"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/origin"
	"pkgswarm/internal/peer"
	"pkgswarm/internal/replication"
)

// checkOrigin examines the origin that uses stateDirectory.
func checkOrigin(ctx context.Context, stateDirectory string) []Finding {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	status, err := control.Call[origin.Status](ctx, stateDirectory, control.StatusMethod, control.Empty{}, nil)
	if err != nil {
		return []Finding{{"daemon", Failure, err.Error(), `read "journalctl -u pkgswarm-origin"`}}
	}
	trackers := Finding{"trackers", OK, fmt.Sprintf("a majority confirms generation %d", status.Generation), ""}
	if !status.Synchronized {
		trackers = Finding{"trackers", Failure, "no majority answers, so a publish fails", "start the voting trackers"}
	}
	files := Finding{"files", OK, "the origin has every live and retained file", ""}
	if lost := status.LostFiles; lost.Count > 0 {
		files = Finding{
			"files", Warning, fmt.Sprintf("the origin lacks %d files", lost.Count),
			`start every replica, and see the paths in "pkgswarm status"`,
		}
	}
	findings := append([]Finding{trackers, files}, checkCopies(status.Status)...)
	return append(findings, checkDisk(stateDirectory))
}

// checkCopies returns the number of copies, followed by each replica that is not complete.
func checkCopies(status replication.Status) []Finding {
	copies := Finding{Check: "copies", Severity: OK, Message: status.FormatCopies()}
	switch {
	case status.CopyCount == 0:
		return []Finding{{"copies", Warning, "the origin runs a release without replicas", "restart the origin"}}
	case len(status.Replicas) == 0:
		copies.Severity, copies.Fix = Warning, `add two replicas with "pkgswarm roster add-replica"`
	case status.CopyCount < status.RequiredCopyCount:
		copies.Severity, copies.Fix = Failure, "bring back the replicas below"
		copies.Message += fmt.Sprintf("; a publish needs %d", status.RequiredCopyCount)
	}
	findings := []Finding{copies}
	for _, replica := range status.Replicas {
		fix := `start or repair it, or run "pkgswarm roster remove-replica"`
		if replica.Error == "" {
			fix = "wait"
		}
		if !replica.IsComplete {
			findings = append(findings, Finding{"replica", Warning, replica.String(), fix})
		}
	}
	return findings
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
