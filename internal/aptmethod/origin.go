package aptmethod

import (
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/format/index"
)

// The method waits for a busy origin with delays that double from the first value to the second, 31 s in all.
const (
	minOriginRetryDelay = time.Second
	maxOriginRetryDelay = 16 * time.Second
)

// missingFileReasons lists the stock method's reasons for a file that a mirror lacks, or has in another version.
var missingFileReasons = []string{"HttpError403", "HttpError404", "HttpError410", "MaximumSizeExceeded"}

// findOrigin returns the origin's URL, and whether d may be requested there.
func (m *method) findOrigin(d *download) (origin *url.URL, isAllowed bool) {
	origin, err := url.Parse(m.readOverrides().OriginURL)
	// An http source may have redirected to https.
	allowsClearText := !d.RequiresTLS || strings.HasPrefix(d.acquire.lookupValue("Target-Repo-URI"), "http:")
	return origin, err == nil && (origin.Scheme == "https" || origin.Scheme == "http" && allowsClearText)
}

// mustFollowMirror reports whether the release file d has to come from apt's mirror. The peer's lists could
// name files that the mirror lacks, and that neither a stopped peer nor a clear-text origin can supply.
func (m *method) mustFollowMirror(d *download) bool {
	overrides := m.readOverrides()
	_, isAllowed := m.findOrigin(d)
	return overrides.OriginURL != "" && !isAllowed && !overrides.IsOnHold
}

// findOriginURI returns the location of d at the origin, or "" if the origin is no source for it.
func (m *method) findOriginURI(d *download) string {
	origin, isAllowed := m.findOrigin(d)
	if !isAllowed || !d.hasExpectedHash() || d.isAbsentFromSwarm || !d.belongsTo(m.settings.ArchiveURLs) {
		return ""
	}
	// The hash also finds an earlier version, and a file whose path a redirect has hidden.
	originPath := d.Path
	if contentHash, err := index.ParseHash(d.SHA256); err == nil {
		originPath = index.FormatObjectPath(contentHash)
	} else if originPath == "" {
		return ""
	}
	origin.Path, origin.RawPath = path.Join("/", origin.Path, originPath), ""
	return origin.String()
}

// useOrigin asks the origin for a file that apt's mirror lacks, because lists from the peer can be ahead of
// that mirror. In every other case, and if the origin fails too, apt gets the mirror's result.
func (m *method) useOrigin(d *download) {
	uri := m.findOriginURI(d)
	isMissing := d.stockFailure.hasStatus(statusDone) ||
		slices.Contains(missingFileReasons, d.stockFailure.lookupValue("FailReason"))
	if uri == "" || !isMissing {
		m.toApt.writeMessage(d.stockFailure)
		return
	}
	// The stock method would resume the mirror's bytes.
	requestedPath := d.acquire.lookupValue("Filename")
	outputPath := requestedPath + ".origin"
	os.Remove(outputPath)
	acquire := d.acquire.replaceHeader("URI", uri).replaceHeader("Filename", outputPath)
	go func() {
		defer os.Remove(outputPath)
		result := m.fetchFromOrigin(acquire.replaceHeader("Last-Modified", ""))
		if !result.hasStatus(statusDone) || d.isMismatch(result) || os.Rename(outputPath, requestedPath) != nil {
			m.toApt.writeMessage(d.stockFailure)
			return
		}
		m.reportDone(d, result.replaceHeader("URI", d.uri()).replaceHeader("Filename", requestedPath))
	}()
}

// fetchFromOrigin repeats acquire while the origin is busy. apt cannot do that, because it treats a transient
// failure differently from the mirror's result.
func (m *method) fetchFromOrigin(acquire message) message {
	for delay := minOriginRetryDelay; ; delay *= 2 {
		result := fetchWithRedirects(acquire, 0, m.originStocks.selectClient)
		if result.lookupValue("FailReason") != "HttpError503" || delay > maxOriginRetryDelay {
			return result
		}
		time.Sleep(delay)
	}
}
