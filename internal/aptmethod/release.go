package aptmethod

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/aptmethod/ahead"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/foreignfile"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/debian"
)

// Until the method has selected one of them, the two release files have these suffixes after apt's Filename.
const (
	peerSuffix   = ".peer"
	mirrorSuffix = ".mirror"
)

// releaseRequest is the part of a download that only a release file has.
type releaseRequest struct {
	// peerEvents receives the result of each request to the peer.
	peerEvents chan event
	// signature is the Release.gpg file that came with the peer's Release file, or nil.
	signature []byte
	// queryIndexes returns the result of [method.queryIndexes] for the peer's file, which it computes once.
	queryIndexes func() map[string]aptprotocol.Availability
	// redirect is the mirror's last answer that the comparison has followed, or "".
	redirect child.Message
}

// startRelease requests the release file d from the peer and from apt's mirror, concurrently.
func (m *method) startRelease(d *download) {
	rememberKeyring(d)
	d.release = &releaseRequest{peerEvents: make(chan event, 1)}
	mirrorResults, startTime := make(chan child.Message, 1), time.Now()
	startComparison := sync.OnceFunc(func() {
		if d.childResult != "" {
			mirrorResults <- d.childResult
		} else {
			m.requestComparison(d, mirrorResults)
		}
	})
	if !m.hold.IsActive() {
		startComparison()
	}
	m.transfers.scheduleTransfer(m.identifyPeerSource(), func() { m.gateway.downloads <- d })
	go func() {
		peerEvent := <-d.release.peerEvents
		if peerEvent == eventDelivered && m.gateway.isPeerOnHold.Load() {
			update := m.describeUpdate(d)
			if update.IsOnHold = true; m.offerPeerRelease(d, update) {
				return
			}
			os.Remove(d.outputPath() + peerSuffix)
			peerEvent = eventFailed
		}
		if peerEvent == eventAnswered || peerEvent != eventDelivered && m.refuseHeld(d, "") {
			return
		}
		startComparison()
		var firstResult child.Message
		if peerEvent == eventDelivered && d.position == positionLast {
			if firstResult = m.waitForMirror(mirrorResults, startTime); firstResult == "" && m.bypassSilentMirror(d) {
				return
			}
		}
		if firstResult == "" {
			firstResult = <-mirrorResults
		}
		if peerEvent == eventDelivered || peerEvent == eventDeferred {
			m.selectRelease(d, peerEvent, firstResult)
		} else {
			m.deliverMirrorRelease(d, peerEvent, firstResult)
		}
	}()
}

// offerPeerRelease gives apt the peer's release file d if update permits that, and reports whether it did.
// It is the only path by which apt gets that file. warnings precede it.
func (m *method) offerPeerRelease(d *download, update ahead.Update, warnings ...string) bool {
	if !update.UsesPeerRelease() {
		return false
	}
	m.recordAhead(d, update.Mirror)
	os.Remove(d.outputPath() + mirrorSuffix)
	// apt sends this time in If-Modified-Since, so a later one than the signed Date would hide the mirror's updates.
	signedTime := unix.NsecToTimeval(cmp.Or(update.Peer.Date, time.Unix(1, 0)).UnixNano())
	_ = unix.Lutimes(d.outputPath()+peerSuffix, []unix.Timeval{signedTime, signedTime}) // The rename then fails too.
	m.servedSignatures.Store(d.Path+".gpg", d.release.signature)
	for _, text := range warnings {
		m.sendToApt(d, child.NewMessage(child.StatusWarning, d.uri()).WithHeader("Message", text))
	}
	m.sendToApt(d, m.moveRelease(d, d.peerResult))
	return true
}

// bypassSilentMirror is like offerPeerRelease while the comparison still waits.
func (m *method) bypassSilentMirror(d *download) bool {
	update := m.describeUpdate(d)
	update.HasMirrorFailed = true
	return m.offerPeerRelease(d, update, "the mirror does not answer, so this file is the pkgswarm peer's")
}

// formatComparison returns apt's request for d, with another output path.
func (m *method) formatComparison(d *download) child.Message {
	acquire := d.acquire.ReplaceHeader("Filename", d.outputPath()+mirrorSuffix)
	if _, isAhead := m.aheadRecords.Read(d.outputPath()); isAhead {
		// The time of apt's list is not the mirror's, and "not modified" would not show that the mirror has caught up.
		return acquire.ReplaceHeader("Last-Modified", "")
	}
	return acquire
}

// requestComparison makes apt's own method request d. It sends the result to results, which it returns.
func (m *method) requestComparison(d *download, results chan child.Message) chan child.Message {
	acquire := m.formatComparison(d)
	os.Remove(acquire.LookupValue("Filename"))
	m.transfers.scheduleTransfer(childSource, func() {
		m.child.SendRequest(acquire, func(received child.Message) {
			if received.HasStatus(child.StatusWarning) {
				m.sendToApt(d, received)
			} else if received.IsResult() {
				results <- received
				m.transfers.finishTransfer()
			}
		})
	})
	return results
}

// selectRelease completes the comparison, and gives apt the release file that [ahead.Update] selects.
func (m *method) selectRelease(d *download, peerEvent event, firstResult child.Message) {
	result := m.completeComparison(d, firstResult)
	mirrorRelease := m.readMirrorRelease(d, result)
	if result.LookupValue("FailReason") == "HttpError404" {
		mirrorRelease = m.fetchDetachedRelease(d)
	}
	hasMirrorFailed := mirrorRelease.Date.IsZero() && (!result.HasStatus(child.StatusDone) || isCorrupt(d, result))
	if peerEvent == eventDeferred && hasMirrorFailed && d.position != positionBeforeAlternate {
		d.SourceTimeout = 0
		m.repeatAtPeer(d)
		peerEvent = <-d.release.peerEvents
	}
	if peerEvent == eventAnswered {
		return
	}
	if peerEvent == eventDelivered && (!hasMirrorFailed || d.position != positionBeforeAlternate) {
		update := m.describeUpdate(d)
		if update.Mirror, update.HasMirrorFailed = mirrorRelease, hasMirrorFailed; m.offerPeerRelease(d, update) {
			return
		}
	}
	switch {
	case d.release.redirect != "" && result.HasStatus(child.StatusDone) && result.LookupValue("IMS-Hit") != "true" &&
		mirrorRelease.TextHash != ahead.ReadRelease(d.outputPath()+peerSuffix).TextHash:
		// The peer lacks the indexes of this file. apt takes them from the mirror to which it was redirected for it.
		_ = m.aheadRecords.ObserveMirror(d.outputPath(), mirrorRelease) // The record serves only later commands.
		m.deliverMirrorRelease(d, peerEvent, d.release.redirect)
	case result.HasStatus(child.StatusDone) || result.HasStatus(child.StatusFailure):
		m.deliverMirrorRelease(d, peerEvent, result)
	default:
		m.deliverMirrorRelease(d, peerEvent, firstResult) // apt reports the redirect that was not followed.
	}
}

// completeComparison follows the redirects in result. It also makes apt's retries, unless apt will return to the method
// after them. Each URI has one budget of retries in this process, so that apt's own do not multiply it.
func (m *method) completeComparison(d *download, result child.Message) child.Message {
	for d.childResult == "" {
		d.release.redirect = ""
		if targetURI := result.LookupValue("New-URI"); child.IsRedirectAllowed(d.uri(), targetURI) {
			d.release.redirect = result
			result = m.FetchWithRedirects(m.ReplaceURI(m.formatComparison(d), targetURI), m.selectChild)
		}
		if !isTransientFailure(result) || d.position != positionLast {
			break
		}
		failureCount, _ := m.transientFailureCounts.LoadOrStore(d.uri(), new(atomic.Int64))
		delay, isAllowed := m.retryPolicy.ComputeDelay(failureCount.(*atomic.Int64).Add(1))
		if !isAllowed {
			break
		}
		time.Sleep(delay)
		result = <-m.requestComparison(d, make(chan child.Message, 1))
	}
	return result
}

// isCorrupt reports whether done reports content that lacks the Date and the name that the peer's release file d has.
func isCorrupt(d *download, done child.Message) bool {
	release := ahead.ReadRelease(done.LookupValue("Filename"))
	return done.LookupValue("IMS-Hit") != "true" && release.Date.IsZero() && release.Suite+release.Codename == "" &&
		!ahead.ReadRelease(d.outputPath()+peerSuffix).Date.IsZero()
}

// readMirrorRelease describes the release file that result reports. It returns zero without one.
func (m *method) readMirrorRelease(d *download, result child.Message) debian.ReleaseIdentity {
	switch {
	case !result.HasStatus(child.StatusDone):
		return debian.ReleaseIdentity{}
	case result.LookupValue("IMS-Hit") == "true":
		return ahead.ReadRelease(m.lists.LocateList(d.outputPath()))
	default:
		return ahead.ReadRelease(d.outputPath() + mirrorSuffix)
	}
}

// fetchDetachedRelease is like readMirrorRelease for the Release file that apt would request after a 404 for d.
func (m *method) fetchDetachedRelease(d *download) debian.ReleaseIdentity {
	directoryURI, isInRelease := strings.CutSuffix(d.uri(), "/InRelease")
	if !isInRelease || d.position == positionBeforeAlternate {
		return debian.ReleaseIdentity{}
	}
	acquire := m.formatComparison(d).ReplaceHeader("URI", directoryURI+"/Release").ReplaceHeader("Last-Modified", "")
	defer os.Remove(d.outputPath() + mirrorSuffix)
	return m.readMirrorRelease(d, m.FetchWithRedirects(acquire, m.selectChild))
}

// deliverMirrorRelease passes result, which is that of a comparison, to apt.
func (m *method) deliverMirrorRelease(d *download, peerEvent event, result child.Message) {
	os.Remove(d.outputPath() + peerSuffix)
	defer os.Remove(d.outputPath() + mirrorSuffix)
	if result.HasStatus(child.StatusDone) {
		// The record serves only later commands.
		_ = m.aheadRecords.ObserveMirror(d.outputPath(), m.readMirrorRelease(d, result))
		result = m.moveRelease(d, result)
	}
	if peerEvent == eventMissingInRelease && result.HasStatus(child.StatusFailure) &&
		d.position != positionBeforeAlternate && result.LookupValue("FailReason") != "HttpError404" {
		// After another failure of InRelease, apt would not request the Release file, which the peer has.
		result = newFailure(d.uri(), "404  Not Found").WithHeader("FailReason", "HttpError404")
	}
	m.forwardResult(d, result)
}

// moveRelease moves the file that done reports to apt's Filename, and returns the result for apt.
func (m *method) moveRelease(d *download, done child.Message) child.Message {
	if done.LookupValue("IMS-Hit") != "true" {
		if err := os.Rename(done.LookupValue("Filename"), d.outputPath()); err != nil {
			return newFailure(d.uri(), "pkgswarm: "+err.Error())
		}
		size := cmp.Or(done.LookupValue("Size"), "0")
		m.sendToApt(d, child.NewMessage(child.StatusStart, d.uri()).WithHeader("Size", size))
	}
	return done.ReplaceHeader("Filename", d.outputPath())
}

// deliverSignature answers a request for Release.gpg with the signature that came with the peer's Release file.
// A separate request could reach another generation or the mirror. It reports whether it has answered.
func (m *method) deliverSignature(d *download) bool {
	value, _ := m.servedSignatures.Load(d.Path)
	signature, _ := value.([]byte)
	if len(signature) == 0 || foreignfile.WriteFile(d.outputPath(), signature, 0o644) != nil {
		return false
	}
	size, hash := strconv.Itoa(len(signature)), fmt.Sprintf("%x", sha256.Sum256(signature))
	m.sendToApt(d, child.NewMessage(child.StatusStart, d.uri()).WithHeader("Size", size))
	done := child.NewMessage(child.StatusDone, d.uri()).WithHeader("Filename", d.outputPath()).WithHeader("Size", size)
	m.sendToApt(d, done.WithHeader("SHA256-Hash", hash).WithHeader("Checksum-FileSize-Hash", size))
	return true
}
