package trackerload

import (
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/workload"
)

// Latencies describes the times from an announce's recorded time until every file has its reply or is complete.
type Latencies struct {
	Count           int     `json:"count"`
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
	MaxMilliseconds float64 `json:"max_ms"`
}

// Result holds the measurements of one run.
type Result struct {
	PeerCount          int     `json:"peer_count"`
	WaitingCount       int     `json:"waiting_count"`
	ReachablePeerCount int     `json:"reachable_peer_count"`
	ConnectSeconds     float64 `json:"connect_seconds"`
	// HeadDeliverySeconds runs from the start of the publish until the last peer has the head.
	HeadDeliverySeconds float64 `json:"head_delivery_seconds"`

	// Awaited covers the announces for a client that waits, and Background the others.
	Awaited    Latencies `json:"awaited"`
	Background Latencies `json:"background"`
	// UnansweredCount counts the announces that lacked a reply at the end.
	UnansweredCount  int     `json:"unanswered_count"`
	AnnouncesPerPeer float64 `json:"announces_per_peer"`
	ContactsPerPeer  float64 `json:"contacts_per_peer"`
	// LeaseRatio is the leased bytes over the bytes of the requested files that no peer held.
	LeaseRatio float64 `json:"lease_ratio"`
	// HeldFileLeaseCount counts the leases of files that a peer held before the publish.
	HeldFileLeaseCount int `json:"held_file_lease_count"`
	// DisconnectCount counts the times that a peer found no tracker.
	DisconnectCount int `json:"disconnect_count"`
	// DialsPerPeer counts the connections that peers have opened since the publish.
	DialsPerPeer float64 `json:"dials_per_peer"`
	// ReconnectSeconds runs from the fault until the last new connection.
	ReconnectSeconds float64 `json:"reconnect_seconds,omitzero"`

	// The traffic from trackers to peers includes TLS framing, but no TCP or IP headers.
	PeerBytesPerPeer float64 `json:"tracker_bytes_per_peer"`
	ReadsPerPeer     float64 `json:"reads_per_peer"`
	// LinkBytesPerPeer is the traffic between trackers. It is measured only with multiplexed peers.
	LinkBytesPerPeer float64 `json:"link_bytes_per_peer,omitzero"`

	// The kernel's counters: the largest peak of a tracker, the sum of the CPU times, and the most cores
	// that one tracker used during one second.
	TrackerPeakResidentBytes   int64   `json:"tracker_peak_resident_bytes"`
	TrackerMicrosecondsPerPeer float64 `json:"tracker_cpu_us_per_peer"`
	TrackerPeakCoreCount       float64 `json:"tracker_peak_core_count"`
	// GeneratorPeakCoreCount shows whether the generator had spare cores.
	GeneratorPeakCoreCount float64 `json:"generator_peak_core_count"`
}

// mapFileSizes returns the size of each file that peers request, and zero for each that one of them holds.
func mapFileSizes(peers []*peer) map[index.BlobKey]int64 {
	sizes := map[index.BlobKey]int64{}
	for _, p := range peers {
		for _, announce := range p.machine.Announces {
			for _, request := range announce.Requests {
				sizes[p.keys.mapKey(request.Key, p.copyIndex)] = request.Size
			}
		}
	}
	for _, p := range peers {
		for key := range p.listHeldKeys() {
			sizes[key] = 0
		}
	}
	return sizes
}

func (r *Result) addPeerMeasurements(peers []*peer, sizes map[index.BlobKey]int64, faultAt time.Time) {
	var awaited, background []time.Duration
	var leasedBytes, compulsoryBytes int64
	for _, p := range peers {
		r.UnansweredCount += p.stopDownloads()
		if p.client.Status().Self.Reachable {
			r.ReachablePeerCount++
		}
		p.runLocked(func() {
			awaited, background = append(awaited, p.awaitedLatencies...), append(background, p.backgroundLatencies...)
			r.DisconnectCount += p.disconnectCount
			r.ReconnectSeconds = max(r.ReconnectSeconds, p.connectedAt.Sub(faultAt).Seconds())
			r.AnnouncesPerPeer += float64(p.announceCount)
			r.ContactsPerPeer += float64(p.contactCount)
			for key, size := range p.leases {
				leasedBytes += size
				if sizes[key] == 0 {
					r.HeldFileLeaseCount++
				}
			}
		})
	}
	for _, size := range sizes {
		compulsoryBytes += size
	}
	r.AnnouncesPerPeer /= float64(len(peers))
	r.ContactsPerPeer /= float64(len(peers))
	r.LeaseRatio = float64(leasedBytes) / float64(max(compulsoryBytes, 1))
	r.Awaited, r.Background = summarizeLatencies(awaited), summarizeLatencies(background)
}

func summarizeLatencies(latencies []time.Duration) Latencies {
	if len(latencies) == 0 {
		return Latencies{}
	}
	computeMilliseconds := func(percent int) float64 {
		return float64(workload.ComputePercentile(latencies, percent).Microseconds()) / 1e3
	}
	return Latencies{len(latencies), computeMilliseconds(50), computeMilliseconds(99), computeMilliseconds(100)}
}
