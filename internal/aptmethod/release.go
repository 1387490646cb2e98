package aptmethod

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"pkgswarm/internal/aptmethod/child"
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
}

// startRelease requests the release file d from the peer and from apt's mirror, concurrently.
func (m *method) startRelease(d *download) {
	rememberKeyring(d)
	d.release = &releaseRequest{peerEvents: make(chan event, 1)}
	mirrorResults := make(chan child.Message, 1)
	fetchFirstResult := func() child.Message { return <-mirrorResults }
	switch {
	case d.childResult != "":
		mirrorResults <- d.childResult
	case m.hold.IsActive():
		fetchFirstResult = func() child.Message { return <-m.requestComparison(d, mirrorResults) }
	default:
		m.requestComparison(d, mirrorResults)
	}
	m.transfers.scheduleTransfer(m.identifyPeerSource(), func() { m.gateway.downloads <- d })
	go func() {
		peerEvent := <-d.release.peerEvents
		switch {
		case peerEvent == eventDelivered && m.gateway.isPeerOnHold.Load():
			if m.isAuthentic(d) {
				m.deliverPeerRelease(d)
			} else if os.Remove(d.outputPath() + peerSuffix); !m.refuseHeld(d, "") {
				m.deliverMirrorRelease(d, eventFailed, fetchFirstResult())
			}
		case peerEvent == eventAnswered, peerEvent != eventDelivered && m.refuseHeld(d, ""):
		case peerEvent == eventDelivered, peerEvent == eventDeferred:
			m.selectRelease(d, peerEvent, fetchFirstResult())
		default:
			m.deliverMirrorRelease(d, peerEvent, fetchFirstResult())
		}
	}()
}

// formatComparison returns apt's request for d, with another output path.
func (m *method) formatComparison(d *download) child.Message {
	acquire := d.acquire.ReplaceHeader("Filename", d.outputPath()+mirrorSuffix)
	if m.lists.IsRecordedAhead(d.outputPath()) {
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

// selectRelease gives apt the later of the two release files. It uses the peer's without a comparison only after
// every mirror has failed, and while a mirror answers only if the lists may be ahead of it.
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
	var usesPeer bool
	switch {
	case peerEvent == eventAnswered:
		return
	case peerEvent != eventDelivered:
	case hasMirrorFailed:
		present := readRelease(m.lists.LocateList(d.outputPath()))
		usesPeer = d.position != positionBeforeAlternate && m.isAuthentic(d) &&
			(present.TextHash == "" || present.IsSameSuite(readRelease(d.outputPath()+peerSuffix)))
	case isLaterVersion(readRelease(d.outputPath()+peerSuffix), mirrorRelease):
		usesPeer = m.isAuthentic(d) && m.mayBeAhead(d)
	}
	if usesPeer {
		// The update must not fail for the record, which serves only later commands.
		_ = m.lists.RecordAhead(d.outputPath(), d.Path, d.peerResult.LookupValue("SHA256-Hash"))
		m.deliverPeerRelease(d)
	} else if result.HasStatus(child.StatusDone) || result.HasStatus(child.StatusFailure) {
		m.deliverMirrorRelease(d, peerEvent, result)
	} else {
		m.deliverMirrorRelease(d, peerEvent, firstResult) // apt reports the redirect that was not followed.
	}
}

// completeComparison follows the redirects in result. It also makes apt's retries, unless apt will return to the method
// after them. Each URI has one budget of retries in this process, so that apt's own do not multiply it.
func (m *method) completeComparison(d *download, result child.Message) child.Message {
	for d.childResult == "" {
		if targetURI := result.LookupValue("New-URI"); child.IsRedirectAllowed(d.uri(), targetURI) {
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
	release := readRelease(done.LookupValue("Filename"))
	return done.LookupValue("IMS-Hit") != "true" && release.Date.IsZero() && release.Suite+release.Codename == "" &&
		!readRelease(d.outputPath()+peerSuffix).Date.IsZero()
}

// isLaterVersion reports whether candidate has a later Date than other, and nothing shows that it belongs to another
// suite or archive.
func isLaterVersion(candidate, other debian.ReleaseIdentity) bool {
	return candidate.IsLaterVersionOf(other)
}

// readMirrorRelease describes the release file that result reports. It returns zero without one.
func (m *method) readMirrorRelease(d *download, result child.Message) debian.ReleaseIdentity {
	switch {
	case !result.HasStatus(child.StatusDone):
		return debian.ReleaseIdentity{}
	case result.LookupValue("IMS-Hit") == "true":
		return readRelease(m.lists.LocateList(d.outputPath()))
	default:
		return readRelease(d.outputPath() + mirrorSuffix)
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

func (m *method) deliverPeerRelease(d *download) {
	os.Remove(d.outputPath() + mirrorSuffix)
	// apt sends this time in If-Modified-Since, so a later one than the signed Date would hide the mirror's updates.
	signedTime := cmp.Or(readRelease(d.outputPath()+peerSuffix).Date, time.Unix(1, 0))
	_ = os.Chtimes(d.outputPath()+peerSuffix, signedTime, signedTime) // If the file is gone, the rename fails.
	m.servedSignatures.Store(d.Path+".gpg", d.release.signature)
	m.sendToApt(d, m.moveRelease(d, d.peerResult))
}

// deliverMirrorRelease passes result, which is that of a comparison, to apt.
func (m *method) deliverMirrorRelease(d *download, peerEvent event, result child.Message) {
	os.Remove(d.outputPath() + peerSuffix)
	defer os.Remove(d.outputPath() + mirrorSuffix)
	if result.HasStatus(child.StatusDone) {
		if m.lists.IsRecordedAhead(d.outputPath()) &&
			!isLaterVersion(readRelease(m.lists.LocateList(d.outputPath())), m.readMirrorRelease(d, result)) {
			m.lists.ForgetAhead(d.outputPath())
		}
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
	if len(signature) == 0 || os.WriteFile(d.outputPath(), signature, 0o644) != nil {
		return false
	}
	size, hash := strconv.Itoa(len(signature)), fmt.Sprintf("%x", sha256.Sum256(signature))
	m.sendToApt(d, child.NewMessage(child.StatusStart, d.uri()).WithHeader("Size", size))
	done := child.NewMessage(child.StatusDone, d.uri()).WithHeader("Filename", d.outputPath()).WithHeader("Size", size)
	m.sendToApt(d, done.WithHeader("SHA256-Hash", hash).WithHeader("Checksum-FileSize-Hash", size))
	return true
}

// readRelease describes the release file at path. It returns zero if that is unreadable.
func readRelease(path string) (release debian.ReleaseIdentity) {
	if file, err := os.Open(path); err == nil {
		defer file.Close()
		release, _ = debian.ReadReleaseIdentity(file)
	}
	return release
}
