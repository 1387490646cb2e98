package simulator

import (
	"time"

	"pkgswarm/internal/format/discovery"
)

// RecordedAnnounce is one announce of a machine.
type RecordedAnnounce struct {
	// Time counts from the start of the trace.
	Time time.Duration
	discovery.Announce
}

// recordAnnounce keeps announce for [Result.Announces]. It is called as an event of n.
func (n *node) recordAnnounce(announce discovery.Announce) {
	if n.result.Announces != nil && !n.isContentServer {
		announces := &n.result.Announces[n.id-2]
		*announces = append(*announces, RecordedAnnounce{max(n.now-epoch, 0), announce})
	}
}

// startRecording gives each machine an announce of the blobs that it stores before the run.
func (s *simulation) startRecording() {
	s.result.Announces = make([][]RecordedAnnounce, len(s.trace.Machines))
	for _, n := range s.nodes {
		n.recordAnnounce(n.buildHoldingsAnnounce())
	}
}
