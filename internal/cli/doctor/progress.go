package doctor

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer"
)

const (
	// startupTimeout limits the wait for the first generation of a new peer.
	startupTimeout      = 30 * time.Second
	startupPollInterval = 200 * time.Millisecond
)

// fetchSettledStatus returns the status once a peer that has just started serves a generation or has failed to.
func fetchSettledStatus(ctx context.Context, stateDirectory string) (peer.Status, error) {
	deadline := time.Now().Add(startupTimeout)
	for {
		callContext, cancel := context.WithTimeout(ctx, requestTimeout)
		status, err := control.Call[peer.Status](callContext, stateDirectory,
			control.StatusMethod, control.Empty{}, nil)
		cancel()
		// The first generation of a replica can take hours.
		isSettled := !isLoadingFirstGeneration(status) || status.Prefetch == peer.PrefetchAll && !status.IsStarting
		if err != nil || isSettled || time.Now().After(deadline) || !notify.WaitForDelay(ctx, startupPollInterval) {
			return status, err
		}
	}
}

func isLoadingFirstGeneration(status peer.Status) bool {
	if status.Generation > 0 || status.SwitchError != "" || status.OnHold {
		return false
	}
	hasHead := status.LatestGeneration != nil && *status.LatestGeneration > 0
	return status.IsStarting || hasHead && status.InRollout
}

func checkGeneration(status peer.Status) Finding {
	const swarmFileFix = "copy the distribution's swarm.toml again without a conversion, and restart the peer"
	lacksGeneration := status.Generation == 0 && !isLoadingFirstGeneration(status)
	switch nameErr := index.CheckNameForm(status.Swarm); {
	case lacksGeneration && nameErr != nil:
		return Finding{"daemon", Failure, "the peer has no generation, and " + nameErr.Error(), swarmFileFix}
	case lacksGeneration && status.SignatureError != "":
		message := "no received state matches the name and the root key in swarm.toml: " + status.SignatureError
		return Finding{"daemon", Failure, message, swarmFileFix}
	case status.ConflictingGeneration > 0:
		message := fmt.Sprintf("the origin has signed two heads of generation %d", status.ConflictingGeneration)
		return Finding{"daemon", Failure, message, "tell the archive's operator"}
	case status.SwitchError != "":
		return Finding{"daemon", Failure, "the newest generation cannot be applied: " + status.SwitchError,
			"remove that cause; the peer retries by itself"}
	case status.OnHold:
		message := fmt.Sprintf("the peer is on hold at generation %d, so apt sees no updates", status.Generation)
		return Finding{"daemon", Warning, message, `run "pkgswarm unhold"`}
	case !status.InRollout:
		return Finding{"daemon", Warning, "this machine is outside the rollout, so apt uses its mirror",
			"wait until the archive's operator raises the rollout percentage"}
	case isLoadingFirstGeneration(status):
		return Finding{"daemon", Warning, "the peer is still downloading its first generation",
			`wait; "pkgswarm status --watch" shows the progress`}
	case status.Generation == 0:
		return Finding{"daemon", Failure, "the peer has no generation yet",
			"allow outbound connections to a tracker or mirror in swarm.toml, and check that the archive is published"}
	case status.LatestGeneration != nil && *status.LatestGeneration > status.Generation:
		message := fmt.Sprintf("the peer is on generation %d, and is still downloading generation %d",
			status.Generation, *status.LatestGeneration)
		return Finding{"daemon", Warning, message, `wait; "pkgswarm status --watch" shows the progress`}
	case status.ReplicaError != "":
		return Finding{"daemon", Warning, "the replica is incomplete: " + status.ReplicaError,
			`remove any cause that the message names, and follow "pkgswarm status --watch"`}
	}
	return Finding{"daemon", OK, fmt.Sprintf("the peer is on generation %d", status.Generation), ""}
}

func checkDownloads(status peer.Status) Finding {
	stall := status.LongestStall
	if stall == nil {
		return Finding{"downloads", OK, fmt.Sprintf("%d running, none stalled", status.DownloadCount), ""}
	}
	message := fmt.Sprintf("%d stalled; %s has received nothing for %d s (%s)",
		status.StalledDownloadCount, stall.Path, stall.Seconds, stall.Cause)
	if stall.Error != "" {
		message += ": " + stall.Error
	}
	return Finding{"downloads", Failure, message, stall.Fix}
}

func checkStore(status peer.Status) Finding {
	if !status.StoreFull {
		return Finding{"store", OK, humanize.Bytes(uint64(status.StoreBytes)) + " in use", ""}
	}
	cause, fix, hasFix := strings.Cut(status.StoreFullReason, "; ")
	if !hasFix {
		fix = "free disk space"
	}
	return Finding{"store", Warning, "apt takes new packages from its mirror: " + cause, fix}
}
