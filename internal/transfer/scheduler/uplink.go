package scheduler

import (
	"net/netip"
	"time"

	"pkgswarm/internal/transfer/pacer"
)

const (
	// An offer's credit is creditTime of the uplink, and at least minCredit.
	creditTime = 40 * time.Millisecond
	minCredit  = 32 << 10
	// minOriginRate keeps the sessions of a content server above minProgressRate while other traffic fills its link.
	minOriginRate = 3 * minProgressRate
)

// linkClass separates traffic that crosses the uplink from traffic on the LAN.
type linkClass int

const (
	wideAreaLink linkClass = iota
	localLink
)

// queuedPiece is an accepted piece that waits for the pacer.
type queuedPiece struct {
	neighbor *neighbor
	transfer
}

// uplink is the queue of accepted pieces and the pacer of all sessions of a link class.
type uplink struct {
	pacer.Pacer
	queue        []queuedPiece
	queuedBytes  int
	offeredBytes int // credit of unanswered offers
	// basesCheckedAt is when the neighbors were last searched for paths without a delay base.
	basesCheckedAt time.Duration
	// acceptance is the average share of offered credit that is accepted. Less than minAcceptance is not expected.
	acceptance, minAcceptance float64
}

func newUplink(isOrigin bool) uplink {
	if isOrigin {
		// The window sustains about 2 Gbit/s over the Internet. Most subscribers
		// decline, because they accept only what they can forward.
		limits := pacer.Limits{MaxWindow: 48 << 20, MinRate: minOriginRate, MaxDelaySamples: 64}
		return uplink{Pacer: pacer.New(limits), acceptance: 1, minAcceptance: 0.2}
	}
	limits := pacer.Limits{MaxWindow: 24 << 20, MaxDelaySamples: 8}
	return uplink{Pacer: pacer.New(limits), acceptance: 1, minAcceptance: 0.6}
}

// needsOffer reports whether the queue could run empty before the next answer.
func (u *uplink) needsOffer(now time.Duration) bool {
	return float64(u.queuedBytes)+float64(u.offeredBytes)*max(u.acceptance, u.minAcceptance) < u.TargetBacklog(now)
}

func (u *uplink) computeCredit(now time.Duration) int {
	rate := u.PredictRate(now)
	return int(min(max(rate*creditTime.Seconds(), minCredit), rate, maxCredit))
}

// SetNetwork follows each connection to a tracker. rememberedRate is the rate of the uplink that was measured
// on network before, in bytes per second, or zero. It applies only if the network has changed.
func (s *Scheduler) SetNetwork(network netip.Prefix, rememberedRate int64) {
	u := &s.uplinks[wideAreaLink]
	if network != s.network && rememberedRate > 0 {
		u.SetMeasuredRate(float64(min(rememberedRate, maxUploadRate)))
	}
	s.network = network
	// The tracker weighs holders by their rate, which every announce carries.
	s.spare.needsReport = s.spare.needsReport || u.PeakRate() > 0
}

// DescribeUplink returns the current network, and the uplink's rate in bytes per second or zero.
func (s *Scheduler) DescribeUplink() (network netip.Prefix, rate int64) {
	return s.network, int64(s.uplinks[wideAreaLink].PeakRate())
}

// uploadLimit is the configured upload policy.
type uploadLimit struct {
	UploadPolicy
	nextSendTime time.Duration
}

func (l *uploadLimit) charge(now time.Duration, size int) {
	if l.MaxRate > 0 {
		l.nextSendTime = pacer.AdvanceSendTime(l.nextSendTime, now, size, float64(l.MaxRate))
	}
}

// UploadPolicy restricts uploads. A MaxRate, in bytes per second, of zero means no limit.
// A node with any restriction relays nothing.
type UploadPolicy struct {
	Enabled bool
	MaxRate int64
	// LANOnly is set if the caller adds only sessions of the local network.
	LANOnly bool
}

func (p UploadPolicy) isRestricted() bool { return p != UploadPolicy{Enabled: true} }

// SetUploadPolicy replaces the upload policy.
func (s *Scheduler) SetUploadPolicy(policy UploadPolicy) { s.uploadLimit.UploadPolicy = policy }
