package aptconfig

import (
	"strings"
	"testing"
)

func TestSettingsRefuseControlCharacters(t *testing.T) {
	for _, text := range []string{"\x00", "\n", "\r", "\x1b", "\u0085", `"`} {
		for _, settings := range []Settings{
			{GatewayAddress: "a:1", ArchiveURLs: []string{"http://a/#" + text}},
			{GatewayAddress: "a:1", StateDirectory: "/a" + text},
		} {
			if content, err := (System{Root: "/"}).formatSettings("/pkgswarm", []Settings{settings}); err == nil {
				t.Errorf("%q: expected an error, actual %q", settings, content)
			}
		}
	}
}

func TestURLWithSpaceStaysOneSource(t *testing.T) {
	const archiveURL = "http://a/b http://c/\u00a0d"
	actual := ArchiveURLs(strings.Fields(formatURLs(ArchiveURLs{archiveURL})))
	if len(actual) != 1 || !actual.ContainsSource(archiveURL) {
		t.Errorf("expected one URL that matches %q, actual %q", archiveURL, actual)
	}
}
