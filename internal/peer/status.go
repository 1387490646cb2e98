package peer

import (
	"cmp"
	"context"
	"time"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/peer/rebuild"
	"pkgswarm/internal/peer/usagemeter"
	"pkgswarm/internal/transfer/exchange"
	"pkgswarm/internal/transfer/scheduler"
	"pkgswarm/internal/transfer/trackerclient"
)

// Status is the response of the status method. Byte counters start at zero with the process.
type Status struct {
	Role  string `json:"role"`
	Swarm string `json:"swarm"`
	// Generation is the generation that the peer serves.
	Generation uint64 `json:"generation"`
	// IsGenerationConfirmed is false from the start until a source has answered and the peer has switched to its head.
	// Until then Generation is that of the disk, which may have been replaced with an older copy.
	IsGenerationConfirmed bool `json:"generation_confirmed"`
	// LatestGeneration is the newest generation that the peer knows. Scripts take equal numbers to
	// mean a complete export, so it is omitted while it equals Generation and the export is incomplete.
	LatestGeneration *uint64 `json:"latest_generation,omitempty"`
	// ExportedGeneration is omitted without an export directory, and zero while the export is incomplete.
	ExportedGeneration *uint64 `json:"exported_generation,omitempty"`
	// ReplicaError is the reason why a replica or its export lacks files of Generation.
	ReplicaError string    `json:"replica_error,omitempty"`
	HeadTime     time.Time `json:"head_time,omitzero"`
	// ConflictingGeneration, unless zero, is a number for which the origin has signed two heads.
	ConflictingGeneration uint64 `json:"conflicting_generation"`
	// IsStarting is set until the first head query after the start has ended.
	IsStarting bool `json:"starting"`
	// SignatureError is the reason why the last received state was refused, while no state has verified.
	SignatureError string `json:"signature_error,omitempty"`
	// SwitchError is the reason why the last generation switch failed.
	SwitchError        string   `json:"switch_error,omitempty"`
	OnHold             bool     `json:"on_hold"`
	InRollout          bool     `json:"in_rollout"`
	TrackerConnected   bool     `json:"tracker_connected"`
	TrackerAddress     string   `json:"tracker_address,omitempty"`
	TrackerMayBeBehind bool     `json:"tracker_may_be_behind"`
	Reachable          bool     `json:"reachable"`
	ListenAddress      string   `json:"listen_address"`
	GatewayAddress     string   `json:"gateway_address"`
	Sharing            Sharing  `json:"sharing"`
	Prefetch           Prefetch `json:"prefetch"`

	// LANNeighborCount is the part of NeighborCount on the LAN or at the site.
	LANNeighborCount int `json:"lan_neighbor_count"`
	// SiteCache is omitted without that setting. SiteCacheError is the reason why its last dial failed.
	SiteCache      string `json:"site_cache,omitempty"`
	SiteCacheError string `json:"site_cache_error,omitempty"`

	// ReplicaStatus is nil without a key.
	*ReplicaStatus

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
	// BytesFromSpareMirrors is the part of BytesFromMirrors that only shortened a client's wait.
	BytesFromSpareMirrors int64 `json:"bytes_from_spare_mirrors"`
	// BytesFromExportingPeers is the part of BytesFromMirrors that arrived in sessions.
	BytesFromExportingPeers int64 `json:"bytes_from_exporting_peers"`
	// ServerBytesByReason counts only the verified pieces in BytesFromMirrors and BytesFromOrigin.
	ServerBytesByReason map[string]int64 `json:"server_bytes_by_reason"`
	rebuild.Statistics
	// Lifetime survives restarts.
	Lifetime usagemeter.Totals `json:"lifetime"`

	StalledDownloadCount int                          `json:"stalled_download_count"`
	StallsByCause        map[scheduler.StallCause]int `json:"stalls_by_cause,omitempty"`
	LongestStall         *StallStatus                 `json:"longest_stall,omitempty"`
	Resources            ResourceStatus               `json:"resources"`
}

// ResourceStatus counts what transfers hold. Every count is zero on an idle peer.
type ResourceStatus struct {
	ScheduledDownloadCount int   `json:"scheduled_download_count"`
	DownloadSlotCount      int   `json:"download_slot_count"`
	ServerRequestCount     int   `json:"server_request_count"`
	ServerTransferCount    int   `json:"server_transfer_count"`
	ReservationCount       int   `json:"reservation_count"`
	ReservedBytes          int64 `json:"reserved_bytes"`
	InboundBytes           int   `json:"inbound_bytes"`
	UploadBytes            int   `json:"upload_bytes"`
}

// StallStatus describes a download that receives nothing.
type StallStatus struct {
	Path    string               `json:"path"`
	Seconds int64                `json:"seconds"`
	Cause   scheduler.StallCause `json:"cause"`
	// Error describes the failure of the download's last server request.
	Error string `json:"error,omitempty"`
	Fix   string `json:"fix"`
}

func (p *peer) handleStatus(ctx context.Context, _ control.Empty, _ control.ProgressFunc) (Status, error) {
	p.waitForFirstSwitch(ctx)
	isConfirmed := p.isGenerationConfirmed() // It precedes the head, which a commit may replace meanwhile.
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
	status.IsGenerationConfirmed = isConfirmed
	status.IsStarting = !p.heads.IsFirstQueryDone()
	status.ConflictingGeneration = max(p.states.ConflictingGeneration(), p.findGenerationOfLostEpoch())
	status.TrackerMayBeBehind = connection.MayBeBehind
	status.addTransfers(stats)
	status.Statistics = p.rebuilder.Statistics()
	status.Lifetime = p.usage.Totals()
	status.LANNeighborCount = stats.LANNeighborCount
	status.SiteCache, status.SiteCacheError = p.config.SiteCache, p.siteCache.LastError()
	status.MappedPort = p.network.MappedPort()
	status.UploadPauseReason = p.restrictions.selectUploadPause()
	status.MonthlyUploadBytes = p.restrictions.quota.Usage().Bytes
	if err := p.heads.SignatureError(); err != nil {
		status.SignatureError = err.Error()
	}
	if err := p.switcher.LastError(); err != nil {
		status.SwitchError = err.Error()
	}
	if err := cmp.Or(p.store.CheckWritable(), p.store.CheckSpace()); err != nil {
		status.StoreFull = true
		status.StoreFullReason = err.Error()
	}
	status.StoreRefusalsTotal = p.store.RefusalCount()
	if p.config.Prefetch == PrefetchAll && head.Generation > 0 {
		p.addReplicaStatus(&status)
	}
	p.addReplicaRoleStatus(&status)
	return status, nil
}

func (p *peer) isGenerationConfirmed() bool {
	if p.heads.WasCurrent() && !p.switcher.IsPending() {
		p.hasCaughtUp.Store(true)
	}
	return p.heads.WasCurrent() && p.hasCaughtUp.Load()
}

func (s *Status) addTransfers(stats exchange.Stats) {
	s.BytesFromSpareMirrors = stats.BytesFromSpareMirrors
	s.BytesFromExportingPeers = stats.BytesFromExportingPeers
	s.ServerBytesByReason = stats.ServerBytes.MapByReason()
	s.Resources = ResourceStatus{
		ScheduledDownloadCount: stats.Resources.DownloadCount,
		DownloadSlotCount:      stats.DownloadSlotCount,
		ServerRequestCount:     stats.Resources.ServerRequestCount,
		ServerTransferCount:    stats.ServerTransferCount,
		ReservationCount:       stats.ReservationCount,
		ReservedBytes:          stats.Resources.ReservedBytes,
		InboundBytes:           stats.Resources.InboundBytes,
		UploadBytes:            stats.Resources.UploadBytes,
	}
	s.StalledDownloadCount = len(stats.Stalls)
	if len(stats.Stalls) == 0 {
		return
	}
	s.StallsByCause = map[scheduler.StallCause]int{}
	for _, stall := range stats.Stalls {
		s.StallsByCause[stall.Cause]++
	}
	longest := stats.Stalls[0]
	s.LongestStall = &StallStatus{
		Path: longest.Path, Seconds: int64(longest.Duration.Seconds()),
		Cause: longest.Cause, Error: longest.Error, Fix: longest.DescribeFix(),
	}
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
	return trackerclient.DownloadedBytes{
		FromPeers: stats.BytesFromPeers, FromMirrors: stats.BytesFromMirrors, FromOrigin: stats.BytesFromOrigin,
	}
}
