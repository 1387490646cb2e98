package peer

import (
	"slices"
	"sync"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/headsource"
	"pkgswarm/internal/transfer/exchange"
)

// policyState records which roster is in effect.
type policyState struct {
	mutex sync.Mutex
	// appliedRoster is the certificate serial and roster sequence, if isApplied.
	appliedRoster    index.StateVersion
	appliedWithdrawn []index.Hash
	isApplied        bool
}

// applyPolicy passes the newest roster and the upload policy to the components.
// Call it whenever the result of selectSharing may have changed.
func (p *peer) applyPolicy() {
	p.policy.mutex.Lock()
	defer p.policy.mutex.Unlock()
	// A returning peer uploads nothing until it has learned and applied the withdrawals that it missed.
	isStateCurrent := p.heads.IsCurrent()
	version := p.states.StateVersion()
	version.Generation = 0
	roster := p.states.Roster()
	withdrawn := p.updateWithdrawals(roster)
	isApplied := p.policy.isApplied && version == p.policy.appliedRoster
	if !isApplied || !slices.Equal(withdrawn, p.policy.appliedWithdrawn) {
		p.policy.isApplied = true
		p.policy.appliedRoster = version
		p.policy.appliedWithdrawn = withdrawn
		others := roster.OmitReplica(p.replicaKey)
		p.servers.SetServers(roster.Mirrors, others.ContentServerURLs())
		p.exchange.SetContentServers(others.ContentServers())
		p.servers.SetMirrorRates(roster.MirrorRates)
		p.exchange.SetMirrorPolicy(exchange.MirrorPolicy{
			HasStrictFloor: roster.StrictSpeedFloor, Rates: roster.ListMirrorRates(),
		})
		p.tracker.SetTrackers(roster.Trackers)
		if err := p.store.Withdraw(withdrawn); err != nil {
			p.logger.Error("cannot delete withdrawn files", "error", err)
		}
	}
	sharing := p.selectSharing()
	p.tracker.SetSharing(announcedSharing[sharing])
	isUploading := isStateCurrent && sharing != SharingOff && p.restrictions.allowsBackgroundTraffic()
	p.exchange.SetUploadPolicy(exchange.UploadPolicy{
		Enabled: isUploading, MaxRate: int64(p.config.MaxUploadRate), LANOnly: sharing == SharingLAN,
	})
}

// selectSharing returns the sharing mode that is in effect.
func (p *peer) selectSharing() Sharing {
	// A replica uploads through its own server. As a holder it would keep the trackers from issuing leases.
	if p.replica != nil || !p.isInRollout() || p.restrictions.selectUploadPause() != "" {
		return SharingOff
	}
	return p.config.Sharing
}

// isInRollout reports whether this peer uses the swarm. An exporting peer or a replica always
// does, because it is one of the servers to which the others are sent.
func (p *peer) isInRollout() bool {
	return p.exporter != nil || p.replica != nil || p.local.State().RolloutBucket < p.states.Roster().RolloutPercent
}

// gossip answers neighbors from the signed state, and passes their states to the head source.
type gossip struct {
	*index.StateHolder
	heads *headsource.Source
}

func (g gossip) Receive(encodedState []byte) error { return g.heads.Receive(encodedState) }
