package debian

import (
	"strings"
	"testing"
	"time"
)

func TestPathConventions(t *testing.T) {
	type properties struct {
		section                     string
		isImmutable, isSuiteRelease bool
	}
	for path, expected := range map[string]properties{
		"pool/main/a/a_1.0+b1_arm64.deb":                   {"arm64", true, false},
		"a_1_all.deb":                                      {"", true, false},
		"pool/main/a/a_1.orig.tar.xz":                      {SourceSection, true, false},
		"dists/stable/InRelease":                           {"", false, true},
		"dists/stable/Release":                             {"", false, true},
		"dists/stable/Release.gpg":                         {"", false, false},
		"dists/stable/main/binary-i386/Release":            {"i386", false, false},
		"dists/stable/main/binary-i386/by-hash/SHA256/abc": {"i386", true, false},
		"README": {"", false, false},
	} {
		actual := properties{InferSection(path), IsImmutablePath(path), IsSuiteReleasePath(path)}
		if actual != expected {
			t.Errorf("%s: expected %+v, actual %+v", path, expected, actual)
		}
	}
}

func FuzzReleaseHeaderIgnoresATruncatedLine(f *testing.F) {
	f.Add("Date: Tue, 6 Jan 2026 10:00:00 UTC")
	f.Fuzz(func(t *testing.T, text string) {
		const header = "-----BEGIN PGP SIGNED MESSAGE-----\nHash: SHA512\n\nDate: Mon, 5 Jan 2026 10:00:00 +0000\r\n" +
			"NotAutomatic: yes\n"
		actual, err := ReadReleaseHeader(strings.NewReader(header + text))
		expected := ReleaseHeader{Date: time.Date(2026, 1, 5, 10, 0, 0, 0, time.UTC), NotAutomatic: true}
		if err != nil || !strings.Contains(text, "\n") && actual != expected {
			t.Errorf("expected %+v, actual %+v with error %v", expected, actual, err)
		}
	})
}
