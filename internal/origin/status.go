package origin

import (
	"context"
	"sync/atomic"
	"time"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/origin/report"
	"pkgswarm/internal/origin/restore"
	"pkgswarm/internal/origin/upstream"
	"pkgswarm/internal/replication"
)

// Status is the origin's response to [control.StatusMethod].
type Status struct {
	Role            string    `json:"role"`
	Swarm           string    `json:"swarm"`
	Generation      uint64    `json:"generation"`
	NextPieceNumber uint64    `json:"next_piece_number"`
	HeadTime        time.Time `json:"head_time,omitzero"`
	// Synchronized reports that the last request to a tracker majority confirmed Generation.
	Synchronized   bool  `json:"synchronized"`
	RolloutPercent int   `json:"rollout_percent"`
	WithdrawnCount int   `json:"withdrawn_count"`
	StoreBytes     int64 `json:"store_bytes"`
	// BytesUploaded counts content sent over HTTP and to neighbors.
	BytesUploaded       int64 `json:"bytes_uploaded"`
	NeighborCount       int   `json:"neighbor_count"`
	RefusedRequestTotal int64 `json:"refused_request_total"`
	PublishTotal        int64 `json:"publish_total"`
	FailedPublishTotal  int64 `json:"failed_publish_total"`
	// ConflictingGeneration is not zero after two heads have contradicted each other.
	ConflictingGeneration uint64 `json:"conflicting_generation"`
	DeltaTotal            int64  `json:"delta_total"`
	// BytesSavedWithDeltas sums [DeltaSummary.DeltaSavedBytes]: the saving of a peer that uses every delta once.
	BytesSavedWithDeltas int64 `json:"bytes_saved_with_deltas"`
	PendingDeltaCount    int   `json:"pending_delta_count"`
	// Restoring reports that lost files are being fetched.
	Restoring bool `json:"restoring"`
	restore.LostFiles
	replication.Status
	Report report.Metrics `json:"report"`
	// Upstream is nil unless the origin follows one.
	Upstream *upstream.Status `json:"upstream,omitempty"`
}

// statistics holds the mutable values of a [Status].
type statistics struct {
	isSynchronized      atomic.Bool
	synchronizationTime atomic.Pointer[time.Time]
	// indexLossTime is since when no server has had the index of the trackers' head, or nil.
	indexLossTime atomic.Pointer[time.Time]
	// lastDecided is the result of [replication.Source.ReadLastDecided].
	lastDecided        atomic.Uint64
	publishCount       atomic.Int64
	failedPublishCount atomic.Int64
	deltaCount         atomic.Int64
	deltaSavedBytes    atomic.Int64
}

func (o *origin) buildStatus(ctx context.Context, _ control.Empty, _ control.ProgressFunc) (Status, error) {
	copies := o.replicas.CheckStatus(ctx)
	head, _ := o.catalog.Head()
	roster, exchangeStats := o.states.Roster(), o.exchange.Stats()
	return Status{
		Role: "origin", Swarm: o.swarm.Name,
		Generation: head.Generation, NextPieceNumber: head.NextPieceNumber, HeadTime: head.Time,
		Synchronized:          o.statistics.isSynchronized.Load(),
		RolloutPercent:        roster.RolloutPercent,
		WithdrawnCount:        len(roster.Withdrawn),
		StoreBytes:            o.store.UsedBytes(),
		BytesUploaded:         exchangeStats.BytesUploaded + o.server.SentBytes(),
		NeighborCount:         exchangeStats.NeighborCount,
		RefusedRequestTotal:   o.server.RefusedRequestCount(),
		PublishTotal:          o.statistics.publishCount.Load(),
		FailedPublishTotal:    o.statistics.failedPublishCount.Load(),
		ConflictingGeneration: o.states.ConflictingGeneration(),
		DeltaTotal:            o.statistics.deltaCount.Load(),
		BytesSavedWithDeltas:  o.statistics.deltaSavedBytes.Load(),
		PendingDeltaCount:     max(o.deltas.CountPending(), o.lateDeltas.CountPending()),
		Restoring:             o.restorer.IsRestoring(),
		LostFiles:             o.restorer.LostFiles(),
		Status:                copies,
		Report:                o.reporter.ReadMetrics(),
		Upstream:              o.follower.ReadStatus(),
	}, nil
}
