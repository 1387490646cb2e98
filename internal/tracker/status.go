package tracker

import (
	"bufio"
	"maps"
	"slices"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/quorum"
	"pkgswarm/internal/tracker/sourcetable"
)

// maxGenerationCount limits Status.PeersByGeneration.
const maxGenerationCount = 32

// statisticsTimeout limits the lifetime of a statistics connection.
const statisticsTimeout = 10 * time.Second

// Status is the response to the status method. It holds aggregates only.
type Status struct {
	Role       string    `json:"role"`
	Generation uint64    `json:"generation"`
	HeadTime   time.Time `json:"head_time,omitzero"`
	// TrackerCount is the number of trackers in the roster.
	TrackerCount int `json:"tracker_count"`
	// IsUnlisted is set while the roster lacks this tracker's key.
	IsUnlisted bool `json:"unlisted"`
	// PeersByGeneration counts the connected peers. Its lowest generation includes all older ones.
	PeersByGeneration map[uint64]int `json:"peers_by_generation"`
	// These counters sum the downloads that peers have reported to this tracker.
	BytesFromPeers   uint64 `json:"bytes_from_peers"`
	BytesFromMirrors uint64 `json:"bytes_from_mirrors"`
	BytesFromOrigin  uint64 `json:"bytes_from_origin"`
	// ShedAnnouncesTotal counts the announces whose background requests got a retry time.
	ShedAnnouncesTotal uint64 `json:"shed_announces_total"`
	// PendingReportCount counts the peers' usage reports that the origin has not fetched.
	PendingReportCount int `json:"pending_report_count"`
	sourcetable.Statistics
	quorum.VoterStatus
}

func (s *server) buildStatus() Status {
	state := s.state.Load()
	status := Status{
		Role: "tracker", Generation: state.Version().Generation, TrackerCount: len(s.listTrackers()),
		PeersByGeneration: map[uint64]int{}, VoterStatus: s.voter.Status(),
		BytesFromPeers: s.downloads.fromPeers.Load(), BytesFromMirrors: s.downloads.fromMirrors.Load(),
		BytesFromOrigin: s.downloads.fromOrigin.Load(),
	}
	_, isListed := s.findTracker(s.identity.PublicKey())
	status.IsUnlisted, status.PendingReportCount = !isListed, s.usage.CountPending()
	if status.Generation > 0 {
		status.HeadTime = state.Head.Time
	}
	status.Statistics, status.ShedAnnouncesTotal = s.table.Statistics(), s.admission.shedCount.Load()
	for c := range s.clients.Values() {
		status.PeersByGeneration[min(c.generation.Load(), status.Generation)]++
	}
	generations := slices.Sorted(maps.Keys(status.PeersByGeneration))
	for ; len(generations) > maxGenerationCount; generations = generations[1:] {
		status.PeersByGeneration[generations[1]] += status.PeersByGeneration[generations[0]]
		delete(status.PeersByGeneration, generations[0])
	}
	return status
}

// serveStatistics sends peer and holder counts to the owner of the signing key, and closes conn.
func (s *server) serveStatistics(conn *transport.Conn) error {
	defer conn.Close()
	if !s.hasSigningKey(conn) {
		return transport.ErrUnexpectedIdentity
	}
	statistics := &trackerpb.Statistics{PeersByGeneration: map[uint64]uint32{}}
	for generation, peerCount := range s.buildStatus().PeersByGeneration {
		statistics.PeersByGeneration[generation] = uint32(peerCount)
	}
	if err := conn.SetDeadline(time.Now().Add(statisticsTimeout)); err != nil {
		return err
	}
	if err := wire.WriteMessage(conn, statistics); err != nil {
		return err
	}
	var query trackerpb.HolderQuery
	if err := wire.ReadMessage(bufio.NewReader(conn), &query, trackerwire.MaxClientMessageSize); err != nil {
		return err
	}
	return wire.WriteMessage(conn, &trackerpb.Statistics{
		HoldersByKey: s.countHolders(query.Keys), LateDeltas: s.lateDeltas.listBuiltDocuments(query.LateDeltaIds),
	})
}

func (s *server) countHolders(encodedKeys []uint64) map[uint64]uint32 {
	holderCounts := map[uint64]uint32{}
	for key := range discovery.DecodeKeys(encodedKeys) {
		if holderCount := s.table.CountHolders(key); holderCount > 0 {
			holderCounts[uint64(key)] = uint32(holderCount)
		}
	}
	return holderCounts
}
