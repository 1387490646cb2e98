package exchange

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/transfer/mirror"
	"pkgswarm/internal/transfer/scheduler"
)

const (
	// minStallDuration is the time without a piece after which a download counts as stalled.
	minStallDuration   = 10 * time.Second
	stallCheckInterval = time.Second
)

// StallDiskBlocked means that a write, sync or rename in the store does not return.
const StallDiskBlocked scheduler.StallCause = "disk_blocked"

// Stats holds an exchange's counters since its start and its current sizes.
type Stats struct {
	// BytesFromPeers are the bytes that this node needed, and that no server had to send.
	BytesFromPeers int64
	// BytesFromMirrors includes the sessions of exporting peers, and BytesFromOrigin the replicas.
	// Both count all content that those servers sent, also if it was a duplicate or only relayed.
	BytesFromMirrors, BytesFromOrigin int64
	// BytesFromSpareMirrors is the part of BytesFromMirrors that only shortened a client's wait.
	BytesFromSpareMirrors int64
	// BytesFromExportingPeers is the part of BytesFromMirrors that arrived in sessions.
	BytesFromExportingPeers int64
	ServerBytes             scheduler.ServerBytes
	BytesUploaded           int64
	// BytesRelayed were received only to be forwarded.
	BytesRelayed int64
	// BytesDuplicate were received when they were no longer needed.
	BytesDuplicate int64
	NeighborCount  int
	BannedCount    int
	// LANNeighborCount is the part of NeighborCount on the LAN or at the site.
	LANNeighborCount int
	// UplinkRate, in bytes per second, was measured on Network. It is zero while it is unknown.
	Network    netip.Prefix
	UplinkRate int64

	// The remaining fields are zero on an idle node.
	DownloadCount  int
	RemainingBytes int64
	// Resources is what the scheduler holds.
	Resources scheduler.Resources
	// DownloadSlotCount counts the downloads that are neither relays nor queued.
	DownloadSlotCount int
	// ServerTransferCount counts the server requests whose goroutine still runs.
	ServerTransferCount int
	// ReservationCount counts the keys that have reserved pieces.
	ReservationCount int
	// Stalls lists the stalled downloads, the longest first. The caller must not modify it.
	Stalls []Stall
}

// countPiece counts a piece of size bytes that has arrived in the session source.
func (s *Stats) countPiece(source *session, size int64, isNew, isRelayed bool) {
	if isRelayed {
		s.BytesRelayed += size
	}
	switch {
	case source.isContentServer:
		s.BytesFromOrigin += size
	case source.isMirror:
		s.BytesFromMirrors += size
		s.BytesFromExportingPeers += size
	case isNew && !isRelayed:
		s.BytesFromPeers += size
	}
}

// Stall describes a download that has received nothing for at least minStallDuration.
type Stall struct {
	Path     string
	Duration time.Duration
	Cause    scheduler.StallCause
	// Error describes the failure of the download's last server request. It may be empty.
	Error string
}

// DescribeFix returns the action that ends the stall.
func (s Stall) DescribeFix() string {
	switch s.Cause {
	case StallDiskBlocked:
		return "check the disk of the state directory, and read 'dmesg'"
	case scheduler.StallServersFail:
		return "check the network and the proxy settings; if the servers lack the file, run 'apt update'"
	case scheduler.StallServersSilent:
		return "check the network, and any firewall or proxy between this machine and the mirrors"
	default:
		return "check the network, and allow outbound connections to the mirrors in swarm.toml"
	}
}

func (e *Exchange) publishStats() {
	e.stats.NeighborCount = e.scheduler.NeighborCount()
	e.stats.RemainingBytes = e.scheduler.RemainingBytes()
	e.stats.ServerBytes = e.scheduler.ServerBytes()
	e.stats.Network, e.stats.UplinkRate = e.scheduler.DescribeUplink()
	e.stats.Resources = e.scheduler.CountResources()
	e.stats.DownloadCount = len(e.downloads)
	e.stats.DownloadSlotCount = e.slots.usedCount
	e.stats.ReservationCount = len(e.reservations)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.publishedStats = e.stats
}

// Stats returns the current counters, including the bytes fetched from servers.
func (e *Exchange) Stats() Stats {
	e.mutex.Lock()
	stats := e.publishedStats
	e.mutex.Unlock()
	stats.BytesUploaded = e.bytesUploaded.Load()
	stats.BannedCount = e.bans.countBanned()
	if e.config.Servers != nil {
		stats.BytesFromSpareMirrors = e.config.Servers.SpareBytesReceived()
		stats.BytesFromMirrors += e.config.Servers.BytesReceived(mirror.Mirrors)
		stats.BytesFromOrigin += e.config.Servers.BytesReceived(mirror.ContentServers)
	}
	return stats
}

// CountBytesByServer divides BytesFromMirrors and BytesFromOrigin, except BytesFromExportingPeers, among URLs.
func (e *Exchange) CountBytesByServer() map[string]int64 {
	counts := e.sessionBytesByServer.Counts()
	if e.config.Servers != nil {
		for serverURL, byteCount := range e.config.Servers.CountBytesByServer() {
			counts[serverURL] += byteCount
		}
	}
	return counts
}

// ReceivedBytes returns the content bytes from all sessions and servers, without the event loop's delay.
func (e *Exchange) ReceivedBytes() int64 { return e.bytesFromSessions.Load() + e.countServerBytes() }

// HasPeerSource is [scheduler.Scheduler.HasPeerSource] with a delay of up to stallCheckInterval.
func (e *Exchange) HasPeerSource(key index.BlobKey) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	d := e.downloads[key]
	return d != nil && d.hasPeerSource.Load()
}

// checkStalls updates and logs the stalls, and returns the time of its next call.
func (e *Exchange) checkStalls(now time.Duration) time.Duration {
	if len(e.downloads) == 0 {
		e.stats.Stalls = nil
		return math.MaxInt64
	}
	if now < e.stallCheckAt {
		return e.stallCheckAt
	}
	e.stallCheckAt = now + stallCheckInterval
	for key, d := range e.downloads {
		d.hasPeerSource.Store(e.scheduler.HasPeerSource(key))
	}
	var stalls, newStalls []Stall
	for _, found := range e.findStalls() {
		d := e.downloads[found.Key]
		stall := d.describeStall(found)
		stalls = append(stalls, stall)
		if d.loggedCause != stall.Cause {
			d.loggedCause = stall.Cause
			newStalls = append(newStalls, stall)
		}
	}
	slices.SortFunc(stalls, func(a, b Stall) int {
		return cmp.Or(cmp.Compare(b.Duration, a.Duration), cmp.Compare(a.Path, b.Path))
	})
	e.stats.Stalls = stalls
	if len(newStalls) > 0 {
		first := newStalls[0]
		e.config.Logger.Warn("a download is stalled", "stalled_count", len(stalls),
			"path", first.Path, "cause", first.Cause, "error", first.Error, "fix", first.DescribeFix())
	}
	return e.stallCheckAt
}

// findStalls attributes every stall to the disk while that is blocked, because the scheduler sees only silent sources.
func (e *Exchange) findStalls() (stalls []scheduler.Stall) {
	blockedTime := e.config.Store.MeasureBlockedTime()
	if blockedTime < minStallDuration-2*stallCheckInterval {
		return e.scheduler.ListStalls(minStallDuration)
	}
	for key, d := range e.downloads {
		if d.hasSlot {
			stalls = append(stalls, scheduler.Stall{Key: key, Duration: blockedTime, Cause: StallDiskBlocked})
		}
	}
	return stalls
}

func (d *download) describeStall(found scheduler.Stall) Stall {
	stall := Stall{Path: index.FormatObjectPath(d.location.SHA256), Duration: found.Duration, Cause: found.Cause}
	if len(d.location.Paths) > 0 {
		stall.Path = d.location.Paths[0]
	}
	if d.serverErr != nil {
		stall.Error = d.serverErr.Error()
	}
	return stall
}
