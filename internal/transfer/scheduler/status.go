package scheduler

import (
	"slices"
	"time"

	"pkgswarm/internal/format/index"
)

// Resources counts what downloads and uploads hold. Every count is zero on an idle node.
type Resources struct {
	DownloadCount      int
	ServerRequestCount int
	// InboundBytes were accepted from neighbors and have not arrived.
	InboundBytes int
	// ReservedBytes are left to a local source.
	ReservedBytes int64
	// UploadBytes are queued for neighbors or await their receipts.
	UploadBytes int
}

// CountResources returns the resources in use.
func (s *Scheduler) CountResources() Resources {
	resources := Resources{
		DownloadCount:      len(s.downloads.values),
		ServerRequestCount: len(s.servers.requests),
		InboundBytes:       s.downlink.inboundBytes,
	}
	for _, d := range s.downloads.values {
		resources.ReservedBytes += d.reservedBytes
	}
	for class := range s.uplinks {
		resources.UploadBytes += s.uplinks[class].InFlightBytes() + s.uplinks[class].queuedBytes
	}
	return resources
}

// StallCause is the reason for which a download receives nothing.
type StallCause string

// The causes of a stall.
const (
	// StallServersFail means that the last requests to the mirrors and the origin failed, and no retry hangs.
	StallServersFail StallCause = "servers_fail"
	// StallServersSilent means that server requests are outstanding and deliver nothing.
	StallServersSilent StallCause = "servers_silent"
	// StallNoSource means that the download waits for sessions that deliver nothing.
	StallNoSource StallCause = "no_source"
)

// Stall describes a download that does not progress.
type Stall struct {
	Key      index.BlobKey
	Duration time.Duration
	Cause    StallCause
}

// ListStalls returns the downloads that have received no piece for minDuration. It omits
// relays, prefetches that defer their fallback, and downloads that only wait for their turn while others progress.
func (s *Scheduler) ListStalls(minDuration time.Duration) (stalls []Stall) {
	for _, d := range s.downloads.values {
		stall := Stall{Key: d.Key, Duration: s.now - max(d.startedAt, d.lastPieceAt), Cause: StallNoSource}
		switch {
		case d.relay.active || d.ended || d.countNetworkBytes() == 0 || stall.Duration < minDuration:
			continue
		case d.servers.failingSince != 0 && !s.hasSilentRequest(d):
			stall.Cause = StallServersFail
		case d.servers.failingSince != 0:
			stall.Cause = StallServersSilent
		case s.now-s.downlink.lastPieceAt < minDuration || s.defersFallback(d) || s.awaitsRetry(d):
			continue
		case len(s.servers.requests) > 0:
			stall.Cause = StallServersSilent
		}
		stalls = append(stalls, stall)
	}
	return stalls
}

// hasSilentRequest reports whether a server request of d has been open for stallThreshold.
func (s *Scheduler) hasSilentRequest(d *download) bool {
	return slices.ContainsFunc(s.servers.requests, func(request *ServerRequest) bool {
		return request.download == d && s.now-request.sentAt >= stallThreshold
	})
}

// HasPeerSource reports whether the download of key has a holder, or a peer has offered a piece that it lacks.
func (s *Scheduler) HasPeerSource(key index.BlobKey) bool {
	d := s.downloads.get(key)
	return d != nil && (d.request.holderCount > 0 || d.hasOfferedMissingPiece())
}

// DescribeDownload returns log attributes that explain the speed of the download of key.
func (s *Scheduler) DescribeDownload(key index.BlobKey) []any {
	d, u := s.downloads.get(key), &s.uplinks[wideAreaLink]
	return []any{
		"size", d.Size, "duration", s.now - d.startedAt,
		"holders", d.request.holderCount, "downloaders", d.request.downloaderCount,
		"subscribers", d.peakSubscriberCount, "sources", len(d.sources), "neighbors", len(s.neighbors.values),
		"piece_latency", s.downlink.pieceLatency, "upload_rate", int(u.PeakRate()), "level", d.level,
	}
}
