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

	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/debian"
)

const (
	// mirrorResponseTimeout limits the wait for the start of the mirror's response in a comparison.
	mirrorResponseTimeout = 10 * time.Second
	// listComparisonTimeout is the time after which a comparison tries no further mirror of a list.
	listComparisonTimeout = 30 * time.Second
)

// reportRelease passes done, which describes the peer's release file, to apt.
// If header asks for a comparison and apt's mirror is ahead, apt gets the mirror's file instead.
// If that mirror fails and its list has another one, apt gets the failure.
func (m *method) reportRelease(d *download, done child.Message, header http.Header) {
	go func() {
		if header.Get(aptprotocol.CompareHeader) != "" && m.mustUseMirror(d, header.Get("Last-Modified")) {
			os.Remove(d.acquire.LookupValue("Filename"))
			m.useStockMethod(d)
			return
		}
		signature, _ := base64.StdEncoding.DecodeString(header.Get(aptprotocol.DetachedSignatureHeader)) // apt verifies it.
		m.servedReleases.Store(d.Path, signature)
		m.toApt.WriteMessage(done)
	}()
}

// deliverSignature answers a request for Release.gpg with the signature that came with the peer's Release file.
// A separate request could reach another generation or the mirror. It reports whether it has answered.
func (m *method) deliverSignature(d *download) bool {
	releasePath, isSignature := strings.CutSuffix(d.Path, ".gpg")
	value, _ := m.servedReleases.Load(releasePath)
	signature, _ := value.([]byte)
	outputPath := d.acquire.LookupValue("Filename")
	if !isSignature || len(signature) == 0 || os.WriteFile(outputPath, signature, 0o644) != nil {
		return false
	}
	size, hash := strconv.Itoa(len(signature)), fmt.Sprintf("%x", sha256.Sum256(signature))
	m.toApt.WriteMessage(child.NewMessage(child.StatusStart, d.uri()).WithHeader("Size", size))
	done := child.NewMessage(child.StatusDone, d.uri()).WithHeader("Filename", outputPath).WithHeader("Size", size)
	m.toApt.WriteMessage(done.WithHeader("SHA256-Hash", hash).WithHeader("Checksum-FileSize-Hash", size))
	return true
}

// mustUseMirror reports whether apt's mirror has a later Date than the saved file of d, which has lastModified,
// or fails while a later mirror of its list may have one. It stores such a failure in d.
// The stock method makes the request, because only it has apt's proxy and credentials.
func (m *method) mustUseMirror(d *download, lastModified string) bool {
	peerPath := d.acquire.LookupValue("Filename")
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
	acquire := d.acquire.ReplaceHeader("Filename", mirrorPath).ReplaceHeader("Last-Modified", lastModified)
	selectStock := func(usesTLS bool) (*child.Client, error) {
		if usesTLS {
			return m.tlsStock, nil
		}
		return m.stock, nil
	}
	if !m.failover.queryState(d).hasNextPeerRequest {
		// A failure that apt would repeat must not hide the mirror's update.
		for {
			result := m.FetchWithRedirects(acquire, mirrorResponseTimeout, selectStock)
			if result.HasStatus(child.StatusDone) {
				break
			}
			delay, isAllowed := m.consumeRetry(d, result)
			if !isAllowed {
				return isDateAhead(readReleaseDate(mirrorPath), peerDate) || m.isNextMirrorAhead(d, peerDate)
			}
			time.Sleep(delay)
		}
	} else if result := m.FetchWithRedirects(acquire, 0, selectStock); !result.HasStatus(child.StatusDone) {
		if result.HasStatus(child.StatusFailure) {
			d.stockFailure = result.ReplaceHeader("URI", d.uri())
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
		outputPath := fmt.Sprint(d.acquire.LookupValue("Filename"), ".mirror", mirrorIndex)
		acquire := d.acquire.ReplaceHeader("URI", strings.TrimSuffix(mirrorURI, "/")+"/"+d.Path).
			ReplaceHeader("Filename", outputPath).ReplaceHeader("Last-Modified", "")
		stocks := child.NewTemporaryPool(m.firstMessage)
		var mirrorDate time.Time
		hasDate := m.FetchFile(acquire, mirrorResponseTimeout, stocks, m.redirectStocks, func(releasePath string) bool {
			mirrorDate = readReleaseDate(releasePath)
			return !mirrorDate.IsZero()
		})
		stocks.InterruptProcesses()
		os.Remove(outputPath)
		if hasDate || time.Now().After(deadline) {
			return isDateAhead(mirrorDate, peerDate)
		}
	}
	return false
}

func isDateAhead(mirrorDate, peerDate time.Time) bool {
	return mirrorDate.After(peerDate) && time.Until(mirrorDate) < aptprotocol.MaxFutureDate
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
