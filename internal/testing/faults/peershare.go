package faults

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/testbed"
)

const (
	// minPeerShare is the share of the bytes that peers could supply which they must supply after all faults.
	minPeerShare = 0.5
	// While neighbors can fill the downlinks, servers may send maxServerCopies
	// of each required file, plus maxServerDemandShare of all received bytes.
	maxServerCopies      = 2
	maxServerDemandShare = 0.1
)

// byteCounts holds the bytes that peers have received.
type byteCounts struct {
	fromPeers, fromServers int64
	// fromSpareMirrors is the part of fromServers that waiting clients took from idle mirrors.
	fromSpareMirrors int64
}

func (c byteCounts) subtract(other byteCounts) byteCounts {
	return byteCounts{
		c.fromPeers - other.fromPeers, c.fromServers - other.fromServers, c.fromSpareMirrors - other.fromSpareMirrors,
	}
}

func sumDownloads(ctx context.Context, machines []*machine) (counts byteCounts, err error) {
	for _, m := range machines {
		current, err := m.fetchStatus(ctx)
		if err != nil {
			return counts, err
		}
		// The exporting peer is the swarm's seed: the limits apply to the roster's mirrors and the origin.
		counts.fromPeers += current.BytesFromPeers + current.BytesFromExportingPeers
		counts.fromServers += current.BytesFromMirrors - current.BytesFromExportingPeers + current.BytesFromOrigin
		counts.fromSpareMirrors += current.BytesFromSpareMirrors
	}
	return counts, nil
}

// sumRequiredBytes returns the sizes of the packages and of the indexes that the last version added and a peer needs.
func (r *run) sumRequiredBytes() (packageBytes, indexBytes int64) {
	version := r.publisher.Generation
	isInstalled := make(map[string]bool)
	for _, m := range r.machines {
		for _, file := range r.archive.ListChangedFiles(m.user.Installed, version-1, version) {
			isInstalled[r.archive.FormatPath(file)] = true
		}
	}
	isCounted := make(map[checker.Content]bool)
	for _, content := range r.recorder.Archive(version - 1) {
		isCounted[content] = true
	}
	for path, content := range r.recorder.Archive(version) {
		switch {
		case isCounted[content]:
		case !strings.HasPrefix(path, "pool/"):
			indexBytes += content.Size
		case isInstalled[path] || !r.schedule.LacksReplica:
			packageBytes += content.Size
		}
		isCounted[content] = true
	}
	return packageBytes, indexBytes
}

// measurePeerShare requires that the healed swarm supplies most of an upgrade again.
//
// P7 lets waiting clients use idle mirrors, so the first upgrade limits only the other server bytes. If
// it used idle mirrors, a second upgrade follows with the lowest signed mirror rates, and all server bytes count.
func (r *run) measurePeerShare(ctx context.Context, result *Result) error {
	spareBytes, err := r.checkServerBytes(ctx, result, false)
	if err == nil && spareBytes > 0 {
		for _, mirror := range r.cluster.Mirrors {
			if err := testbed.WaitUntil(ctx, recoveryTimeout, func(ctx context.Context) error {
				_, err := r.publisher.origin.node().RunCommand(ctx, "roster", "set-mirror-rate", mirror.URL(), "1")
				return err
			}); err != nil {
				return err
			}
		}
		_, err = r.checkServerBytes(ctx, result, true)
	}
	if err != nil {
		return err
	}
	return r.runOnMachines(ctx, (*machine).waitUntilIdle)
}

// checkServerBytes publishes and upgrades once, and returns the bytes that came from idle mirrors.
func (r *run) checkServerBytes(ctx context.Context, result *Result, countsSpareBytes bool) (int64, error) {
	beforePublish, err := sumDownloads(ctx, r.machines)
	if err := errors.Join(err, r.publishAndConverge(ctx)); err != nil {
		return 0, err
	}
	beforeUpgrade, beforeError := sumDownloads(ctx, r.machines)
	upgradeError := r.upgradeMachines(ctx)
	after, afterError := sumDownloads(ctx, r.machines)
	if err := errors.Join(beforeError, upgradeError, afterError); err != nil {
		return 0, err
	}
	upgrade, total := after.subtract(beforeUpgrade), after.subtract(beforePublish)
	packageBytes, indexBytes := r.sumRequiredBytes()
	r.logger.Info("received bytes", "upgrade", upgrade, "total", total, "required", packageBytes+indexBytes)
	if r.schedule.LacksReplica {
		upgrade.fromServers -= min(upgrade.fromServers, packageBytes) // No peer can supply the first copy.
	}
	upgradeBytes, totalBytes := upgrade.fromPeers+upgrade.fromServers, total.fromPeers+total.fromServers
	if !countsSpareBytes {
		upgrade.fromServers -= min(upgrade.fromServers, upgrade.fromSpareMirrors)
		total.fromServers -= total.fromSpareMirrors
	}
	result.PeerShare = 1 - float64(upgrade.fromServers)/float64(max(1, upgradeBytes))
	if result.PeerShare < minPeerShare {
		return 0, fmt.Errorf("share of bytes from peers: expected at least %.2f, actual %.2f",
			minPeerShare, result.PeerShare)
	}
	limit := maxServerCopies*(packageBytes+indexBytes) + int64(maxServerDemandShare*float64(totalBytes))
	if r.enforcesLimits && total.fromServers > limit {
		return 0, fmt.Errorf("bytes from servers: expected at most %d, actual %d", limit, total.fromServers)
	}
	return total.fromSpareMirrors, nil
}
