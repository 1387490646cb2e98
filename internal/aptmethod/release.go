package aptmethod

import (
	"net/http"
	"os"
	"time"

	"pkgswarm/internal/format/debian"
)

const (
	// MaxFutureDate bounds the Date of a mirror's release file. apt would reject a later one.
	MaxFutureDate = time.Hour
	// mirrorResponseTimeout limits the wait for the start of the mirror's response in a comparison.
	mirrorResponseTimeout = 10 * time.Second
)

// reportRelease passes done, which describes the peer's release file, to apt.
// If header asks for a comparison and apt's mirror is ahead, apt gets the mirror's file instead.
func (m *method) reportRelease(d *download, done message, header http.Header) {
	go func() {
		needsComparison := header.Get(CompareHeader) != "" && d.stockFailure == ""
		if needsComparison && m.isMirrorAhead(d, header.Get("Last-Modified")) {
			os.Remove(d.acquire.lookupValue("Filename"))
			m.useStockMethod(d)
			return
		}
		m.servedReleasePaths.Store(d.Path, true)
		m.toApt.writeMessage(done)
	}()
}

// isMirrorAhead reports whether apt's mirror has a later Date than the saved file of d, which has lastModified.
// The stock method makes the request, because only it has apt's proxy and credentials.
func (m *method) isMirrorAhead(d *download, lastModified string) bool {
	peerPath := d.acquire.lookupValue("Filename")
	peerDate := readReleaseDate(peerPath)
	if peerDate.IsZero() {
		return false
	}
	mirrorPath := peerPath + ".mirror"
	os.Remove(mirrorPath)
	defer os.Remove(mirrorPath)
	acquire := d.acquire.replaceHeader("Filename", mirrorPath).replaceHeader("Last-Modified", lastModified)
	m.fetchWithStockMethod(acquire, mirrorResponseTimeout)
	mirrorDate := readReleaseDate(mirrorPath)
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
