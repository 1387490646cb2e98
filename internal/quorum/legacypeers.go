package quorum

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/durable"
)

// A legacy peer, of release 0.2.0 or earlier, subtracts generation numbers to expire retired files.
// A jump of the generation would make it delete all of them.
const (
	// legacyPeerFileName holds the Unix time at which a legacy peer last connected.
	legacyPeerFileName = "legacy-peer-time"
	// legacyPeerTimeout is how long a legacy peer counts after that. It exceeds a peer's default retention.
	legacyPeerTimeout = 30 * 24 * time.Hour
	// legacyPeerSaveInterval separates two writes of the file.
	legacyPeerSaveInterval = time.Hour
)

func isLegacyPeerRecent(unixTime int64) bool {
	return unixTime != 0 && time.Since(time.Unix(unixTime, 0)) < legacyPeerTimeout
}

// RecordLegacyPeer reports that a peer of release 0.2.0 or earlier is connected. It does not wait for the disk.
func (v *Voter) RecordLegacyPeer() {
	v.legacyPeerTime.Store(time.Now().Unix())
	notify.SendSignal(v.legacyPeerSignal)
}

func (v *Voter) loadLegacyPeerTime() {
	content, _ := os.ReadFile(filepath.Join(v.config.Directory, legacyPeerFileName))
	unixTime, _ := strconv.ParseInt(string(content), 10, 64)
	v.legacyPeerTime.Store(unixTime)
}

func (v *Voter) saveLegacyPeerTime() {
	content := strconv.AppendInt(nil, v.legacyPeerTime.Load(), 10)
	if err := durable.WriteFile(filepath.Join(v.config.Directory, legacyPeerFileName), content, fileMode); err != nil {
		v.config.Logger.Warn("cannot save the time of the last peer of an earlier release", "error", err)
	}
}

func (v *Voter) runLegacyPeerLoop(ctx context.Context) {
	for waitForSignal(ctx, v.legacyPeerSignal); ctx.Err() == nil; waitForSignal(ctx, v.legacyPeerSignal) {
		v.saveLegacyPeerTime()
		notify.WaitForDelay(ctx, legacyPeerSaveInterval)
	}
}

// LegacyPeerTime returns the latest Unix time of a legacy peer that was configured or reported, or zero.
func (p *Proposer) LegacyPeerTime() int64 { return p.legacyPeerTime.Load() }

// HasLegacyPeers reports whether LegacyPeerTime is within legacyPeerTimeout.
func (p *Proposer) HasLegacyPeers() bool { return isLegacyPeerRecent(p.legacyPeerTime.Load()) }

// mergeLegacyPeerTime keeps the latest time, which a tracker may lose with its disk.
func (p *Proposer) mergeLegacyPeerTime(unixTime int64) {
	for known := p.legacyPeerTime.Load(); known < unixTime; known = p.legacyPeerTime.Load() {
		p.legacyPeerTime.CompareAndSwap(known, unixTime)
	}
}
