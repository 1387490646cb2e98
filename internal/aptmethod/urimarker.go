package aptmethod

import (
	"net/url"
	"slices"
	"strings"

	"pkgswarm/internal/aptmethod/child"
)

// uriMarker is a query parameter that one method process appends to a URI for the process to which apt passes it.
// That process removes it, so no server receives it.
type uriMarker string

const (
	// markerAfterMirrors marks the alternate URI that follows every mirror.
	markerAfterMirrors uriMarker = "pkgswarm-fallback"
	// markerAfterServers marks the URI of a lagging mirror, which follows the origin and the replicas.
	markerAfterServers uriMarker = "pkgswarm-mirror"
	// markerServer and markerLastServer mark a URI of the origin or a replica.
	// The value is the archive path if the URI is that of an object, and otherwise empty.
	markerServer     uriMarker = "pkgswarm-server"
	markerLastServer uriMarker = "pkgswarm-last-server"
)

func appendMarker(uri string, marker uriMarker, archivePath string) string {
	separator := "?"
	if strings.Contains(uri, "?") {
		separator = "&"
	}
	value := strings.ReplaceAll(url.QueryEscape(archivePath), "%2F", "/")
	return uri + separator + strings.TrimSuffix(string(marker)+"="+value, "=")
}

// escapeMarkers returns received, a message of apt's own method, with an equivalent URI in place of each target
// that has a marker. Only pkgswarm may set one, not a server or a mirror list.
func escapeMarkers(received child.Message) child.Message {
	if !received.HasStatus(child.StatusRedirect) {
		return received
	}
	for _, name := range []string{"New-URI", "Alternate-URIs"} {
		uris := received.LookupLines(name)
		for uriIndex, uri := range uris {
			if prefix, marker, _ := cutMarker(uri); marker != "" {
				uris[uriIndex] = prefix + strings.Replace(uri[len(prefix):], "-", "%2D", 1)
			}
		}
		received = received.ReplaceLines(name, uris)
	}
	return received
}

// cutMarker reverses appendMarker. marker is empty if markedURI has none.
func cutMarker(markedURI string) (uri string, marker uriMarker, archivePath string) {
	separatorIndex := strings.LastIndexAny(markedURI, "?&")
	name, value, _ := strings.Cut(markedURI[separatorIndex+1:], "=")
	archivePath, err := url.QueryUnescape(value)
	marker = uriMarker(name)
	markers := []uriMarker{markerAfterMirrors, markerAfterServers, markerServer, markerLastServer}
	if separatorIndex < 0 || err != nil || !slices.Contains(markers, marker) {
		return markedURI, "", ""
	}
	return markedURI[:separatorIndex], marker, archivePath
}
