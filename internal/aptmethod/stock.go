package aptmethod

import (
	"sync/atomic"
	"time"

	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/aptmethod/withdrawal"
)

// useStockMethod gives apt the stock method's result for d. Every download that the peer does not deliver passes
// here, so the hold and the withdrawals apply. The latter cover every repository that has the same package.
func (m *method) useStockMethod(d *download) {
	switch reason, isWithdrawn := m.withdrawals.FindWithdrawal(d.describeFile(), withdrawal.PeerNotAsked); {
	case isWithdrawn:
		m.reportWithdrawal(d, reason)
	case m.isHeld(d):
		m.reportHold(d)
	case d.stockFailure != "":
		m.handleMirrorFailure(d)
	default:
		m.transfers.scheduleTransfer(mirrorSource, func() {
			m.stock.SendRequest(d.acquire, func(received child.Message) {
				m.handleMirrorMessage(d, received)
				if received.IsResult() {
					m.transfers.finishTransfer()
				}
			})
		})
	}
}

// consumeRetry reports whether to repeat the request for the release file d after result, and after which delay.
// Each URI has one budget in this process, so apt's own retries do not multiply it.
func (m *method) consumeRetry(d *download, result child.Message) (delay time.Duration, isAllowed bool) {
	if result.LookupValue("Transient-Failure") != "true" {
		return 0, false
	}
	failureCount, _ := m.transientFailureCounts.LoadOrStore(d.uri(), new(atomic.Int64))
	return m.retryPolicy.ComputeDelay(failureCount.(*atomic.Int64).Add(1))
}

func (m *method) handleMirrorMessage(d *download, received child.Message) {
	// A suite need not have every kind of release file.
	isAbsentReleaseFile := !d.hasExpectedHash() && received.LookupValue("FailReason") == "HttpError404"
	switch {
	case received.HasStatus(child.StatusDone) && !d.isMismatch(received):
		m.reportDone(d, received)
	case received.HasStatus(child.StatusDone) && d.hasPeerPrefix:
		// Only a download from offset 0 shows that the mirror has other content.
		d.removePeerPrefix()
		go m.useStockMethod(d)
	case m.isOutageFailure(d, received):
		m.scheduleOutageRetry(d)
	case received.HasStatus(child.StatusRedirect) && m.needsOwnRedirect(d):
		go m.followRedirect(d, received)
	case received.HasStatus(child.StatusRedirect) && d.usesMirrorList() && d.hasExpectedHash():
		// apt may reject the redirect, as in a loop, so a deferred request to the origin must precede it.
		d.stockFailure = received
		m.useOrigin(d)
	case received.HasStatus(child.StatusFailure) && (d.asksMirrorFirst || d.lacksPackageServer && !isAbsentReleaseFile):
		if m.failover.queryState(d).hasNextPeerRequest {
			m.toApt.WriteMessage(received)
			return
		}
		// After the last of its own retries, apt would not ask again.
		if delay, isAllowed := m.consumeRetry(d, received); isAllowed {
			time.AfterFunc(delay, func() { m.useStockMethod(d) })
			return
		}
		d.stockFailure, d.asksMirrorFirst = received, false
		m.repeatAtPeer(d)
	case !received.HasStatus(child.StatusFailure) && !received.HasStatus(child.StatusDone), isAbsentReleaseFile:
		m.toApt.WriteMessage(received)
	case d.isRetryable && received.HasStatus(child.StatusFailure), d.lacksIndexSpace:
		d.stockFailure = received
		m.retryAfterMirrorFailure(d)
	default:
		d.stockFailure = received
		m.handleMirrorFailure(d)
	}
}

// retryAfterMirrorFailure repeats d at the peer, without a source timeout. If d.lacksIndexSpace is set, it first asks
// the origin for the compressed index. It does not block.
func (m *method) retryAfterMirrorFailure(d *download) {
	d.SourceTimeout = 0
	if !d.lacksIndexSpace {
		m.repeatAtPeer(d)
		return
	}
	go func() {
		uri := m.findOriginURI(d, true)
		if uri == "" || !m.probeOrigin() || !m.deliverOriginFile(d, m.downloadOriginFile(d, uri, false)) {
			m.repeatAtPeer(d)
		}
	}()
}

// handleMirrorFailure finishes a download that neither the peer nor apt's mirror has delivered.
func (m *method) handleMirrorFailure(d *download) {
	if !d.isSuiteDetached || d.stockFailure.LookupValue("FailReason") == "HttpError404" {
		m.useOrigin(d)
		return
	}
	// After a transient failure of InRelease, apt would not request the Release file, which the peer has.
	failure := child.NewMessage(child.StatusFailure, d.uri()).WithHeader("Message", "404  Not Found")
	m.toApt.WriteMessage(failure.WithHeader("FailReason", "HttpError404"))
}
