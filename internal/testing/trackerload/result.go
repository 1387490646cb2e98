package trackerload

import (
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/workload"
)

// Result holds the measurements of one run.
type Result struct {
	PeerCount          int     `json:"peer_count"`
	ReachablePeerCount int     `json:"reachable_peer_count"`
	ConnectSeconds     float64 `json:"connect_seconds"`
	// HeadDeliverySeconds runs from the start of the publish until the last peer has the head.
	HeadDeliverySeconds float64 `json:"head_delivery_seconds"`

	AnnounceCount int `json:"announce_count"`
	// UnansweredCount counts the announces that lacked a reply when their upgrade ended.
	UnansweredCount int `json:"unanswered_count"`
	// Latency runs from an announce's scheduled time until every file has its reply.
	// An unanswered announce counts with the duration of its upgrade.
	LatencyP50Milliseconds float64 `json:"latency_p50_ms"`
	LatencyP99Milliseconds float64 `json:"latency_p99_ms"`
	LatencyMaxMilliseconds float64 `json:"latency_max_ms"`
	FilesPerAnnounce       float64 `json:"files_per_announce"`
	ContactsPerAnnounce    float64 `json:"contacts_per_announce"`
	// LeaseRatio is the leased bytes over the bytes of the requested files that no peer held.
	LeaseRatio float64 `json:"lease_ratio"`
	// DisconnectCount counts the times that a peer found no tracker during the announces.
	DisconnectCount int `json:"disconnect_count"`

	// The traffic from trackers to peers includes TLS framing, but no TCP or IP headers.
	PeerBytesPerAnnounce float64 `json:"tracker_bytes_per_announce"`
	PeerReadsPerAnnounce float64 `json:"peer_reads_per_announce"`

	// LinkBytesPerAnnounce is the traffic between trackers. It is measured only with multiplexed peers.
	LinkBytesPerAnnounce float64 `json:"link_bytes_per_announce,omitzero"`

	// The kernel's counters: the largest peak of a tracker, and the sum of the CPU times.
	TrackerPeakResidentBytes       int64   `json:"tracker_peak_resident_bytes"`
	TrackerMicrosecondsPerAnnounce float64 `json:"tracker_cpu_us_per_announce"`
}

// sumCompulsoryBytes returns the size of the files in upgrades that no peer holds yet.
func sumCompulsoryBytes(peers []*peer, upgrades []upgrade) (total int64) {
	seenKeys := map[index.BlobKey]bool{}
	for _, p := range peers {
		for key := range p.listHeldKeys() {
			seenKeys[key] = true
		}
	}
	for _, u := range upgrades {
		for _, request := range u.requests {
			if !seenKeys[request.Key] {
				seenKeys[request.Key], total = true, total+request.Size
			}
		}
	}
	return total
}

func (r *Result) addPeerMeasurements(peers []*peer, compulsoryBytes int64, upgradeDuration time.Duration) {
	var latencies []time.Duration
	var leasedBytes int64
	for _, p := range peers {
		if p.client.Status().Self.Reachable {
			r.ReachablePeerCount++
		}
		p.runLocked(func() {
			latencies = append(latencies, p.latencies...)
			r.DisconnectCount += p.disconnectCount
			r.ContactsPerAnnounce += float64(p.contactCount)
			for _, size := range p.leases {
				leasedBytes += size
			}
		})
	}
	r.ContactsPerAnnounce /= float64(r.AnnounceCount)
	r.LeaseRatio = float64(leasedBytes) / float64(compulsoryBytes)
	for r.UnansweredCount = r.AnnounceCount - len(latencies); len(latencies) < r.AnnounceCount; {
		latencies = append(latencies, upgradeDuration)
	}
	computeMilliseconds := func(percent int) float64 {
		return float64(workload.ComputePercentile(latencies, percent).Microseconds()) / 1e3
	}
	r.LatencyP50Milliseconds = computeMilliseconds(50)
	r.LatencyP99Milliseconds = computeMilliseconds(99)
	r.LatencyMaxMilliseconds = computeMilliseconds(100)
}
