package peer

import (
	"context"
	"time"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/transfer/trackerclient"
)

// Status is the response of the status method. Byte counters start at zero with the process.
type Status struct {
	Role  string `json:"role"`
	Swarm string `json:"swarm"`
	// Generation is the generation that the peer shows.
	Generation uint64 `json:"generation"`
	// LatestGeneration is the newest generation that the peer knows. Scripts take equal numbers to
	// mean a complete export, so it is omitted while it equals Generation and the export is incomplete.
	LatestGeneration *uint64 `json:"latest_generation,omitempty"`
	// ExportedGeneration is omitted without an export directory, and zero while the export is incomplete.
	ExportedGeneration *uint64 `json:"exported_generation,omitempty"`
	// ReplicaError is the reason why a replica or its export lacks files of Generation.
	ReplicaError string    `json:"replica_error,omitempty"`
	HeadTime     time.Time `json:"head_time,omitzero"`
	// SwitchError is the reason why the last generation switch failed.
	SwitchError      string   `json:"switch_error,omitempty"`
	OnHold           bool     `json:"on_hold"`
	InRollout        bool     `json:"in_rollout"`
	TrackerConnected bool     `json:"tracker_connected"`
	TrackerAddress   string   `json:"tracker_address,omitempty"`
	Reachable        bool     `json:"reachable"`
	ListenAddress    string   `json:"listen_address"`
	GatewayAddress   string   `json:"gateway_address"`
	Sharing          Sharing  `json:"sharing"`
	Prefetch         Prefetch `json:"prefetch"`

	// MappedPort is the router's external port that forwards to this peer.
	MappedPort        uint32      `json:"mapped_port,omitempty"`
	UploadPauseReason PauseReason `json:"upload_pause_reason,omitempty"`
	// MonthlyUploadBytes survives restarts.
	MonthlyUploadBytes int64 `json:"monthly_upload_bytes"`

	NeighborCount  int   `json:"neighbor_count"`
	BannedCount    int   `json:"banned_count"`
	DownloadCount  int   `json:"download_count"`
	RemainingBytes int64 `json:"remaining_bytes"`
	StoreBytes     int64 `json:"store_bytes"`
	// StoreFull is set while the file that the store refused last would not fit.
	StoreFull          bool   `json:"store_full"`
	StoreFullReason    string `json:"store_full_reason,omitempty"`
	StoreRefusalsTotal int64  `json:"store_refusals_total"`

	BytesFromPeers   int64 `json:"bytes_from_peers"`
	BytesFromMirrors int64 `json:"bytes_from_mirrors"`
	BytesFromOrigin  int64 `json:"bytes_from_origin"`
	BytesUploaded    int64 `json:"bytes_uploaded"`
	BytesRelayed     int64 `json:"bytes_relayed"`
	BytesDuplicate   int64 `json:"bytes_duplicate"`
}

func (p *peer) handleStatus(context.Context, control.Empty, control.ProgressFunc) (Status, error) {
	head, _ := p.catalog.Head()
	connection, stats := p.tracker.Status(), p.exchange.Stats()
	status := Status{
		Role:             "peer",
		Swarm:            p.swarm.Name,
		Generation:       head.Generation,
		LatestGeneration: new(max(head.Generation, p.states.StateVersion().Generation)),
		HeadTime:         head.Time,
		OnHold:           p.local.State().HeldHead != nil,
		InRollout:        p.isInRollout(),
		TrackerConnected: connection.Connected,
		TrackerAddress:   connection.TrackerAddress,
		Reachable:        connection.Self.Reachable,
		ListenAddress:    p.endpoint.Address().String(),
		GatewayAddress:   p.gatewayAddress,
		Sharing:          p.selectSharing(),
		Prefetch:         p.config.Prefetch,
		NeighborCount:    stats.NeighborCount,
		BannedCount:      stats.BannedCount,
		DownloadCount:    stats.DownloadCount,
		RemainingBytes:   stats.RemainingBytes,
		StoreBytes:       p.store.UsedBytes(),
		BytesFromPeers:   stats.BytesFromPeers,
		BytesFromMirrors: stats.BytesFromMirrors,
		BytesFromOrigin:  stats.BytesFromOrigin,
		BytesUploaded:    stats.BytesUploaded,
		BytesRelayed:     stats.BytesRelayed,
		BytesDuplicate:   stats.BytesDuplicate,
	}
	status.MappedPort = p.network.mappedPort.Load()
	status.UploadPauseReason, status.MonthlyUploadBytes = p.restrictions.selectUploadPause(), p.restrictions.quota.Usage().Bytes
	if err := p.switcher.LastError(); err != nil {
		status.SwitchError = err.Error()
	}
	if err := p.store.CheckSpace(); err != nil {
		status.StoreFull = true
		status.StoreFullReason = err.Error()
	}
	status.StoreRefusalsTotal = p.store.RefusalCount()
	if p.config.Prefetch == PrefetchAll && head.Generation > 0 {
		p.addReplicaStatus(&status)
	}
	return status, nil
}

func (p *peer) addReplicaStatus(status *Status) {
	completeGeneration, err := p.switcher.CheckReplica()
	if err != nil {
		status.ReplicaError = err.Error()
	}
	if p.exporter == nil {
		return
	}
	status.ExportedGeneration = &completeGeneration
	if err != nil && *status.LatestGeneration == status.Generation {
		status.LatestGeneration = nil
	}
}

func (p *peer) countDownloadedBytes() trackerclient.DownloadedBytes {
	stats := p.exchange.Stats()
	return trackerclient.DownloadedBytes{FromPeers: stats.BytesFromPeers, FromMirrors: stats.BytesFromMirrors, FromOrigin: stats.BytesFromOrigin}
}
