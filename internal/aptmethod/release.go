package aptmethod

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"pkgswarm/internal/format/debian"
)

const (
	// MaxFutureDate bounds the Date of a mirror's release file. apt would reject a later one.
	MaxFutureDate = time.Hour
	// mirrorResponseTimeout limits the wait for the start of the mirror's response in a comparison.
	mirrorResponseTimeout = 10 * time.Second
	// listComparisonTimeout is the time after which a comparison tries no further mirror of a list.
	listComparisonTimeout = 30 * time.Second
)

// reportRelease passes done, which describes the peer's release file, to apt.
// If header asks for a comparison and apt's mirror is ahead, apt gets the mirror's file instead.
// If that mirror fails and its list has another one, apt gets the failure.
func (m *method) reportRelease(d *download, done message, header http.Header) {
	go func() {
		if header.Get(CompareHeader) != "" && m.mustUseMirror(d, header.Get("Last-Modified")) {
			os.Remove(d.acquire.lookupValue("Filename"))
			m.useStockMethod(d)
			return
		}
		signature, _ := base64.StdEncoding.DecodeString(header.Get(DetachedSignatureHeader)) // apt verifies it.
		m.servedReleases.Store(d.Path, signature)
		m.toApt.writeMessage(done)
	}()
}

// deliverSignature answers a request for Release.gpg with the signature that came with the peer's Release file.
// A separate request could reach another generation or the mirror. It reports whether it has answered.
func (m *method) deliverSignature(d *download) bool {
	releasePath, isSignature := strings.CutSuffix(d.Path, ".gpg")
	value, _ := m.servedReleases.Load(releasePath)
	signature, _ := value.([]byte)
	outputPath := d.acquire.lookupValue("Filename")
	if !isSignature || len(signature) == 0 || os.WriteFile(outputPath, signature, 0o644) != nil {
		return false
	}
	size, hash := strconv.Itoa(len(signature)), fmt.Sprintf("%x", sha256.Sum256(signature))
	m.toApt.writeMessage(newMessage(statusStart, d.uri()).withHeader("Size", size))
	done := newMessage(statusDone, d.uri()).withHeader("Filename", outputPath).withHeader("Size", size)
	m.toApt.writeMessage(done.withHeader("SHA256-Hash", hash).withHeader("Checksum-FileSize-Hash", size))
	return true
}

// mustUseMirror reports whether apt's mirror has a later Date than the saved file of d, which has lastModified,
// or fails while a later mirror of its list may have one. It stores such a failure in d.
// The stock method makes the request, because only it has apt's proxy and credentials.
func (m *method) mustUseMirror(d *download, lastModified string) bool {
	peerPath := d.acquire.lookupValue("Filename")
	peerDate := readReleaseDate(peerPath)
	if peerDate.IsZero() {
		return false
	}
	if d.stockFailure != "" {
		return m.isNextMirrorAhead(d, peerDate)
	}
	mirrorPath := peerPath + ".mirror"
	os.Remove(mirrorPath)
	defer os.Remove(mirrorPath)
	acquire := d.acquire.replaceHeader("Filename", mirrorPath).replaceHeader("Last-Modified", lastModified)
	selectStock := func(usesTLS bool) (*stockClient, error) {
		if usesTLS {
			return m.tlsStock, nil
		}
		return m.stock, nil
	}
	if !m.failover.queryState(d).hasNextPeerRequest {
		// A failure that apt would repeat must not hide the mirror's update.
		for {
			result := m.fetchWithRedirects(acquire, mirrorResponseTimeout, selectStock)
			if result.hasStatus(statusDone) {
				break
			}
			delay, isAllowed := m.consumeRetry(d, result)
			if !isAllowed {
				return isDateAhead(readReleaseDate(mirrorPath), peerDate) || m.isNextMirrorAhead(d, peerDate)
			}
			time.Sleep(delay)
		}
	} else if result := m.fetchWithRedirects(acquire, 0, selectStock); !result.hasStatus(statusDone) {
		if result.hasStatus(statusFailure) {
			d.stockFailure = result.replaceHeader("URI", d.uri())
		}
		return true
	}
	return isDateAhead(readReleaseDate(mirrorPath), peerDate)
}

// isNextMirrorAhead reports whether the first remaining mirror of the list that has the release file d is ahead of
// peerDate. apt cannot be left to try those mirrors, because it would not return to the peer if they fail too.
func (m *method) isNextMirrorAhead(d *download, peerDate time.Time) bool {
	deadline := time.Now().Add(listComparisonTimeout)
	for mirrorIndex, mirrorURI := range m.failover.queryState(d).remainingURIs {
		outputPath := fmt.Sprint(d.acquire.lookupValue("Filename"), ".mirror", mirrorIndex)
		acquire := d.acquire.replaceHeader("URI", strings.TrimSuffix(mirrorURI, "/")+"/"+d.Path).
			replaceHeader("Filename", outputPath).replaceHeader("Last-Modified", "")
		stocks := newTemporaryPool(m.firstMessage)
		var mirrorDate time.Time
		hasDate := m.fetchFile(acquire, mirrorResponseTimeout, stocks, m.redirectStocks, func(releasePath string) bool {
			mirrorDate = readReleaseDate(releasePath)
			return !mirrorDate.IsZero()
		})
		stocks.interruptProcesses()
		os.Remove(outputPath)
		if hasDate || time.Now().After(deadline) {
			return isDateAhead(mirrorDate, peerDate)
		}
	}
	return false
}

func isDateAhead(mirrorDate, peerDate time.Time) bool {
	return mirrorDate.After(peerDate) && time.Until(mirrorDate) < MaxFutureDate
}

// readReleaseDate returns the Date of the release file at path, or zero.
func readReleaseDate(path string) time.Time {
	file, err := os.Open(path)
	if err != nil {
		return time.Time{}
	}
	defer file.Close()
	header, _ := debian.ReadReleaseHeader(file)
	return header.Date
}
