package aptmethod

import (
	"os"
	"slices"
	"time"

	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/format/aptprotocol"
)

// startDownload makes the first request for d.
func (m *method) startDownload(d *download) {
	for archiveName, check := range m.withdrawals {
		check.Start(m.describeFile(d, archiveName))
	}
	switch {
	case m.restorePlainFile(d):
		go m.reportDone(d)
	case d.isAtServer():
		// The time of apt's list says nothing about the version with the expected hash.
		d.state, d.acquire = stateAtServer, d.acquire.ReplaceHeader("Last-Modified", "")
		m.requestFromChild(d)
	case !m.usesHTTP():
		m.applyEvent(d, eventMissing)
	case m.isUselessPlainList(d):
		m.sendToApt(d, newFailure(d.uri(), "pkgswarm does not use this index"))
	case m.deliverSignature(d):
	case d.Path != "" && d.isReleaseFile():
		m.startRelease(d)
	case !d.hasExpectedHash() || d.Path == "" && !m.settings.ArchiveURLs.ContainsSource(d.repositoryURI()):
		m.applyEvent(d, eventMissing)
	case d.Path == "" || d.SHA256 == "":
		m.applyEvent(d, eventFailed) // The peer needs both.
	default:
		m.transfers.scheduleTransfer(m.identifyPeerSource(), func() { m.gateway.downloads <- d })
	}
}

// applyEvent performs the transition of d for result.
func (m *method) applyEvent(d *download, result event) {
	var next action
	d.state, next = computeTransition(d.state, d.position, result)
	switch next {
	case actionNone:
	case actionRequestFromPeer:
		m.repeatAtPeer(d)
	case actionRequestFromPeerAfterDelay:
		d.childResult, d.connectionFailureCount = "", 0
		time.AfterFunc(outageRetryDelay, func() { m.repeatAtPeer(d) })
	case actionRequestFromPeerWithoutLimits:
		d.SourceTimeout = 0
		m.repeatAtPeer(d)
	case actionRequestFromMirror:
		m.requestFromMirror(d)
	case actionRequestFromChild:
		m.requestFromChild(d)
	case actionRequestFromChildAfterDelay:
		delay, _ := m.retryPolicy.ComputeDelay(d.busyCount)
		time.AfterFunc(delay, func() { m.requestFromChild(d) })
	case actionRestartAtChild:
		d.removeOutput()
		go m.requestFromChild(d)
	case actionReportDone:
		m.reportDone(d)
	case actionForwardResult:
		m.forwardResult(d, d.childResult)
	case actionFailPermanently:
		m.failPermanently(d)
	case actionRedirectWithReturn:
		m.sendToApt(d, appendAlternates(d.childResult, appendMarker(d.uri(), markerAfterMirrors, "")))
	case actionRedirectToServers, actionRedirectToAnsweringServer:
		go m.redirectToServers(d, next == actionRedirectToAnsweringServer)
	case actionRedirectToArchivePath:
		m.redirectToArchivePath(d)
	case actionFollowServerRedirect:
		targetURI := appendMarker(d.childResult.LookupValue("New-URI"), d.marker, d.Path)
		m.sendToApt(d, d.childResult.ReplaceHeader("New-URI", targetURI))
	}
}

// repeatAtPeer queues d for the peer without blocking.
func (m *method) repeatAtPeer(d *download) {
	m.transfers.scheduleTransfer(m.identifyPeerSource(), func() { m.gateway.repeatDownload(d) })
}

// handlePeerResult passes the result of a request to the peer to the owner of d.
func (m *method) handlePeerResult(d *download, result event) {
	if d.release != nil {
		d.release.peerEvents <- result
	} else {
		m.applyEvent(d, result)
	}
	m.transfers.finishTransfer()
}

// requestFromChild passes d to apt's own method, unless a withdrawal or a hold forbids that.
func (m *method) requestFromChild(d *download) {
	if m.refuseWithdrawn(d, "") || m.refuseHeld(d, "") {
		return
	}
	m.transfers.scheduleTransfer(childSource, func() {
		m.child.SendRequest(d.acquire, func(received child.Message) {
			if !received.IsResult() {
				m.sendToApt(d, received)
				return
			}
			d.childResult = received
			m.applyEvent(d, m.classifyChildResult(d))
			m.transfers.finishTransfer()
		})
	})
}

// classifyChildResult is like [download.classifyResult], but also finds the failures that may be repeated.
func (m *method) classifyChildResult(d *download) event {
	result := d.classifyResult(d.childResult)
	if d.state == stateAtServer && isServerBusy(d.childResult) {
		d.busyCount++
		if _, isAllowed := m.retryPolicy.ComputeDelay(d.busyCount); isAllowed {
			return eventBusy
		}
	}
	if result == eventFailed && m.outage.isRunning() {
		return eventOutage
	}
	return result
}

// isServerBusy reports whether result is for status 503. If that has a body and Retry-After, apt 3 gives it the
// reason of every transient status.
func isServerBusy(result child.Message) bool {
	reason := result.LookupValue("FailReason")
	return reason == "HttpError503" || reason == "TooManyRequests"
}

// reportDone reports the file of the peer, or else that of apt's own method, unless it is withdrawn or held by now.
func (m *method) reportDone(d *download) {
	if d.peerResult == "" {
		m.forwardResult(d, d.childResult)
	} else if !m.refuseWithdrawn(d, d.peerResult.LookupValue("Filename")) {
		m.sendToApt(d, d.peerResult)
	}
}

// forwardResult passes result, which is from apt's own method, to apt.
func (m *method) forwardResult(d *download, result child.Message) {
	contentPath := result.LookupValue("Filename")
	if result.HasStatus(child.StatusDone) && (m.refuseWithdrawn(d, contentPath) || m.refuseHeld(d, contentPath)) {
		return
	}
	if d.isDenied() && m.refuseWithdrawn(d, "") {
		return
	}
	if d.position == positionBeforeAlternate && result.HasStatus(child.StatusFailure) {
		m.mirrorFailures.Store(d.uri(), result)
	}
	m.sendToApt(d, m.explainAheadFailure(d, result))
}

func (m *method) failPermanently(d *download) {
	text := d.childResult.LookupValue("Message")
	if d.classifyResult(d.childResult) == eventMismatch {
		d.removeOutput()
		text = "Hash Sum mismatch"
	}
	m.forwardResult(d, newFailure(d.uri(), text))
}

// isDenied reports whether the origin or a replica lacks d, as it does after a withdrawal.
func (d *download) isDenied() bool {
	return d.isAtServer() && d.classifyResult(d.childResult) == eventMissing
}

// refuseWithdrawn fails d if it is withdrawn, and reports whether it did. contentPath is "" before the download.
func (m *method) refuseWithdrawn(d *download, contentPath string) bool {
	for archiveName, check := range m.withdrawals {
		file := m.describeFile(d, archiveName)
		file.ContentPath, file.IsDenied = contentPath, d.isDenied()
		if reason, isWithdrawn := check.FindWithdrawal(file); isWithdrawn {
			m.reportWithdrawal(d, reason)
			return true
		}
	}
	return false
}

func (m *method) reportWithdrawal(d *download, reason string) {
	d.removeOutput()
	d.plainFile().Remove()
	m.sendToApt(d, newFailure(d.uri(), "pkgswarm: "+aptprotocol.WithdrawnError{Reason: reason}.Error()))
}

// refuseHeld answers d if a hold keeps it from apt, and reports whether it did. contentPath is "" before the download.
func (m *method) refuseHeld(d *download, contentPath string) bool {
	return slices.ContainsFunc(m.holdOwners, func(owner *method) bool {
		isPeerOnHold := owner.gateway.isPeerOnHold.Load()
		if owner.gateway.hasResponse.Load() && !isPeerOnHold {
			return false // The peer overrules a record that is unreadable or outdated.
		}
		answers := owner.hold.FindRefusal(d.acquire, contentPath, isPeerOnHold)
		for _, answer := range answers {
			m.sendToApt(d, answer)
		}
		return len(answers) > 0
	})
}

// sendToApt sends message, which is about d, under the URI that apt knows.
func (m *method) sendToApt(d *download, message child.Message) {
	message = m.skipAbsentIndex(d, message)
	if d.isPlainList() {
		message = m.maskListFailure(d, message)
	}
	if message.LookupValue("URI") != d.aptURI {
		message = message.ReplaceHeader("URI", d.aptURI)
	}
	m.toApt.WriteMessage(message)
}

// removeOutput deletes the partial file, which the next request would resume.
func (d *download) removeOutput() {
	d.hasPeerPrefix = false
	os.Remove(d.outputPath())
}
