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
	// Generation is the generation that the peer shows, and LatestGeneration the newest that it knows.
	Generation       uint64    `json:"generation"`
	LatestGeneration uint64    `json:"latest_generation"`
	HeadTime         time.Time `json:"head_time,omitzero"`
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
		LatestGeneration: max(head.Generation, p.states.StateVersion().Generation),
		HeadTime:         head.Time,
		OnHold:           p.local.getState().HeldHead != nil,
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
	if failure := p.switcher.lastFailure.Load(); failure != nil && p.needsSwitch() {
		status.SwitchError = failure.err.Error()
	}
	return status, nil
}

func (p *peer) countDownloadedBytes() trackerclient.DownloadedBytes {
	stats := p.exchange.Stats()
	return trackerclient.DownloadedBytes{FromPeers: stats.BytesFromPeers, FromMirrors: stats.BytesFromMirrors, FromOrigin: stats.BytesFromOrigin}
}
