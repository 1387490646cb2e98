package peer

import (
	"errors"
	"sync"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/transfer/exchange"
)

// policyState records which roster is in effect.
type policyState struct {
	mutex sync.Mutex
	// appliedRoster is the certificate serial and roster sequence, if isApplied.
	appliedRoster index.StateVersion
	isApplied     bool
}

// receiveState verifies a signed state from any source, and adopts its newer parts.
func (p *peer) receiveState(encodedState []byte) error {
	previous := p.states.State()
	if err := p.states.Receive(encodedState); errors.Is(err, index.ErrStateNotSaved) {
		p.logger.Warn("cannot save the signed state", "error", err)
	} else if err != nil {
		p.logger.Debug("ignoring an invalid signed state", "error", err)
		return err
	}
	if p.states.State() != previous {
		p.applyPolicy()
		p.changes.notifyAll()
		p.exchange.NotifyStateChanged()
		p.tracker.NotifyStateChanged()
	}
	return nil
}

func (p *peer) getRosterVersion() index.StateVersion {
	version := p.states.StateVersion()
	version.Generation = 0
	return version
}

// applyPolicy passes the newest roster and the upload policy to the components.
// Call it whenever the result of selectSharing may have changed.
func (p *peer) applyPolicy() {
	p.policy.mutex.Lock()
	defer p.policy.mutex.Unlock()
	// A returning peer uploads nothing until it has learned and applied the withdrawals that it missed.
	isStateCurrent := p.headQuery.isStateCurrent()
	if version := p.getRosterVersion(); !p.policy.isApplied || version != p.policy.appliedRoster {
		p.policy.appliedRoster, p.policy.isApplied = version, true
		roster := p.states.Roster()
		p.servers.SetServers(roster.Mirrors, roster.OriginURL)
		p.tracker.SetTrackers(roster.Trackers)
		if err := p.store.Withdraw(roster.Withdrawn); err != nil {
			p.logger.Error("cannot delete withdrawn files", "error", err)
		}
	}
	sharing := p.selectSharing()
	p.tracker.SetSharing(announcedSharing[sharing])
	isUploading := isStateCurrent && sharing != SharingOff && p.restrictions.allowsBackgroundTraffic()
	p.exchange.SetUploadPolicy(exchange.UploadPolicy{Enabled: isUploading, MaxRate: int64(p.config.MaxUploadRate), LANOnly: sharing == SharingLAN})
}

// selectSharing returns the sharing mode that is in effect.
func (p *peer) selectSharing() Sharing {
	if !p.isInRollout() || p.restrictions.selectUploadPause() != "" {
		return SharingOff
	}
	return p.config.Sharing
}

// isInRollout reports whether this peer uses the swarm. An exporting peer always
// does, because it is one of the mirrors to which the others are sent.
func (p *peer) isInRollout() bool {
	return p.exporter != nil || p.local.getState().RolloutBucket < p.states.Roster().RolloutPercent
}

// gossip exchanges the signed state with neighbors, each of which counts as a source of the head.
type gossip struct{ *peer }

func (g gossip) Version() []byte { return g.states.Version() }

func (g gossip) EncodeNewer(remoteVersion []byte) []byte {
	remote, err := index.DecodeStateVersion(remoteVersion)
	if err == nil && remote.Generation > 0 && !remote.HasNewerPart(g.states.StateVersion()) {
		g.recordAnswer()
	}
	return g.states.EncodeNewer(remoteVersion)
}

func (g gossip) Receive(encodedState []byte) error { return g.receiveAnswer(encodedState) }
