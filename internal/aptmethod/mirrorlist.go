package aptmethod

import (
	"net/url"
	"slices"
	"strings"

	"pkgswarm/internal/aptconfig"
)

// maxAlternateMirrorCount bounds the stock methods that a long mirror list starts.
const maxAlternateMirrorCount = 8

// listAlternateURIs returns the locations of d at the other mirrors of its source's local mirror list.
func (d *download) listAlternateURIs() (uris []string) {
	mirrorURIs := aptconfig.ListLocations(d.acquire.lookupValue("Target-Repo-URI"))[1:]
	for _, mirrorURI := range mirrorURIs {
		isAllowed := strings.HasPrefix(mirrorURI, "https:") ||
			strings.HasPrefix(mirrorURI, "http:") && d.allowsClearText()
		// apt encodes "+", which some servers read as a space.
		escapedPath := strings.ReplaceAll((&url.URL{Path: d.Path}).EscapedPath(), "+", "%2b")
		uri := strings.TrimRight(mirrorURI, "/") + "/" + escapedPath
		isRequested := aptconfig.ArchiveURLs{uri}.ContainsSource(d.uri())
		if d.Path != "" && isAllowed && !isRequested && !slices.Contains(uris, uri) {
			uris = append(uris, uri)
		}
	}
	return uris[:min(len(uris), maxAlternateMirrorCount)]
}

// fetchFromAlternateMirror sends acquire to stock methods that serve only its host. They start
// after the process has dropped its privileges, so they may lack the credentials of auth.conf.
func (m *method) fetchFromAlternateMirror(acquire message) message {
	target, err := url.Parse(acquire.lookupValue("URI"))
	if err != nil {
		return ""
	}
	// The exit of such a method must not end this process: the request to the origin still gives apt a result.
	newPool := &stockPool{
		configuration: m.originStocks.configuration, firstMessage: m.originStocks.firstMessage, onExit: func() {},
	}
	pool, _ := m.alternateStocks.LoadOrStore(target.Host, newPool)
	return m.fetchWithRedirects(acquire, 0, pool.(*stockPool).selectClient)
}

func (m *method) stopAlternateMethods() {
	for _, pool := range m.alternateStocks.Range {
		pool.(*stockPool).stop()
	}
}
