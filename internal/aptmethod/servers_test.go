package aptmethod

import (
	"slices"
	"strings"
	"testing"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/format/aptprotocol"
)

func TestMarkerSurvivesEncoding(t *testing.T) {
	const archivePath = "pool/a b+%3a?&=\n.deb"
	for _, expected := range []string{"http://origin.example/a", "https://cdn.example/a?token=1&pkgswarm"} {
		if uri, marker, _ := cutMarker(expected); uri != expected || marker != "" {
			t.Errorf("%s: expected no marker, actual %q and %q", expected, uri, marker)
		}
		uri, marker, actualPath := cutMarker(appendMarker(expected, markerServer, archivePath))
		if uri != expected || marker != markerServer || actualPath != archivePath {
			t.Errorf("%s: expected %q and %q, actual %q, %q and %q",
				expected, markerServer, archivePath, uri, marker, actualPath)
		}
	}
}

func TestServerURIsNameTheObjectOrElseTheArchivePath(t *testing.T) {
	hash := strings.Repeat("ab", 32)
	for sha256, expected := range map[string][]string{
		hash: {
			"https://replica.example/debian/.pkgswarm/objects/ab/" + hash + "?pkgswarm-server=pool/a%253a.deb",
			"http://origin.example/.pkgswarm/objects/ab/" + hash + "?pkgswarm-last-server=pool/a%253a.deb",
		},
		"": {
			"https://replica.example/debian/pool/a%253a.deb?pkgswarm-server",
			"http://origin.example/pool/a%253a.deb?pkgswarm-last-server",
		},
	} {
		actual := formatServerURIs([]string{"https://replica.example/debian/", "http://origin.example"},
			aptprotocol.Request{Path: "pool/a%3a.deb", SHA256: sha256}, markerLastServer)
		if !slices.Equal(actual, expected) {
			t.Errorf("hash %q: expected %q, actual %q", sha256, expected, actual)
		}
	}
}

func TestListGetsOneAlternateAfterItsEntries(t *testing.T) {
	const listURI = "mirror+http://list.example/"
	configuration := aptconfig.ParseConfiguration([]string{
		"Acquire::pkgswarm::Archive-URLs=http://a.example http://b.example",
		"Dir::Bin::Methods::http=/etc/apt/pkgswarm-methods/http",
		"Dir::Bin::Methods::https=/etc/apt/pkgswarm-methods/https",
	})
	for entries, expectedReturn := range map[string]string{
		"http://a.example http://b.example file:/mnt http://other.example": "http://b.example",
		"http://a.example https://b.example":                               "http://a.example",
		"https://a.example":                                                "https://a.example",
		"http://other.example file:/mnt":                                   "",
	} {
		var uris []string
		for entry := range strings.FieldsSeq(entries) {
			uris = append(uris, entry+"/InRelease")
		}
		acquire := child.NewMessage(child.StatusAcquire, listURI+"InRelease").WithHeader("Target-Repo-URI", listURI).
			WithHeader("Filename", "/lists/partial/list_InRelease")
		redirect := child.Message(child.StatusRedirect+"\nAlternate-URIs: "+strings.Join(uris[1:], "\n ")+"\n").
			WithHeader("New-URI", uris[0])
		if expectedReturn != "" {
			uris = append(uris, expectedReturn+"/InRelease?pkgswarm-fallback")
		}
		redirect = appendReturn(configuration, newDownload(aptprotocol.Request{}, acquire), redirect)
		actual := append(redirect.ListValues("New-URI"), redirect.LookupLines("Alternate-URIs")...)
		if !slices.Equal(actual, uris) {
			t.Errorf("%s: expected %q, actual %q", entries, uris, actual)
		}
	}
}
