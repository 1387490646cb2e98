package peer

import (
	"context"
	"sync/atomic"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/peer/localstate"
	"pkgswarm/internal/peer/uploadpolicy"
)

// PauseReason names the condition that stops uploads. It is empty if there is none.
type PauseReason string

// The values of PauseReason. The first two stop prefetch too.
const (
	PauseMetered      PauseReason = "metered connection"
	PauseBattery      PauseReason = "battery power"
	PauseMonthlyLimit PauseReason = "monthly upload limit"
)

// restrictionState holds the inputs of selectUploadPause.
type restrictionState struct {
	quota *uploadpolicy.Quota
	// hostPause is nil until the host's conditions have been read.
	hostPause atomic.Pointer[PauseReason]
}

// allowsBackgroundTraffic reports whether the host is known to be neither metered nor on battery.
func (s *restrictionState) allowsBackgroundTraffic() bool {
	reason := s.hostPause.Load()
	return reason != nil && *reason == ""
}

func (s *restrictionState) selectUploadPause() PauseReason {
	if reason := s.hostPause.Load(); reason != nil && *reason != "" {
		return *reason
	}
	if s.quota.IsExhausted() {
		return PauseMonthlyLimit
	}
	return ""
}

func (p *peer) watchHostConditions(ctx context.Context) {
	uploadpolicy.WatchConditions(ctx, p.logger, func(conditions uploadpolicy.Conditions) {
		var reason PauseReason
		if conditions.IsMetered && p.config.PauseWhenMetered {
			reason = PauseMetered
		} else if conditions.IsOnBattery && p.config.PauseOnBattery {
			reason = PauseBattery
		}
		if previous := p.restrictions.hostPause.Swap(&reason); reason != "" {
			p.logger.Info("uploads and prefetch are paused", "reason", reason)
		} else if previous != nil && *previous != "" {
			p.logger.Info("the pause of uploads and prefetch has ended", "reason", *previous)
		}
		p.applyPolicy()
		p.changes.NotifyAll()
	})
}

func (p *peer) runUploadQuota(ctx context.Context) {
	wasExhausted := p.restrictions.quota.IsExhausted()
	p.restrictions.quota.Run(ctx, func() {
		// Another caller may have applied the start of a month, so wasExhausted does not describe the policy.
		p.applyPolicy()
		if p.restrictions.quota.IsExhausted() != wasExhausted {
			wasExhausted = !wasExhausted
			p.logger.Info("monthly upload limit", "reached", wasExhausted, "month", p.restrictions.quota.Usage().Month,
				"limit", p.config.MonthlyUploadLimit)
			p.changes.NotifyAll()
		}
	}, func(usage uploadpolicy.Usage) {
		p.local.UpdateOrLog(func(state *localstate.State) { state.UploadUsage = usage })
	})
}

// addSession counts all that the peer sends on session against the monthly limit, unless it stays on the LAN.
func (p *peer) addSession(session *transport.Conn) {
	// The exchange reports the contacts of inbound neighbors.
	if session.Outbound() {
		contact := discovery.Contact{ID: session.RemoteID(), Address: session.RemoteAddrPort(), Reachable: true}
		p.heads.AddContact(contact)
	}
	if !session.IsOnLAN() {
		session.Conn = p.restrictions.quota.CountWrites(session.Conn)
	}
	p.exchange.AddSession(session)
}
