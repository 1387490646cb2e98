package aptmethod

import (
	"net/url"
	"testing"

	"pkgswarm/internal/aptmethod/child"
)

func TestRedirectOfServerSetsNoMarker(t *testing.T) {
	for _, target := range []string{
		"http://a-b/c?pkgswarm-server=pool/d-e.deb", "http://a/b?c&pkgswarm-last-server", "http://a/?pkgswarm-fallback",
	} {
		escaped := escapeMarkers(child.NewMessage(child.StatusRedirect, "http://a/").WithHeader("New-URI", target).
			ReplaceLines("Alternate-URIs", []string{target, target}))
		for _, uri := range append(escaped.LookupLines("Alternate-URIs"), escaped.LookupValue("New-URI")) {
			decoded, _ := url.PathUnescape(uri)
			if _, marker, _ := cutMarker(uri); marker != "" || decoded != target {
				t.Errorf("%s: expected an equivalent URI without a marker, actual %s", target, uri)
			}
		}
	}
}
