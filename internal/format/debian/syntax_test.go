package debian

import (
	"strings"
	"testing"
	"testing/iotest"
)

func TestPackagesSyntaxIsCheckedAsAptDoes(t *testing.T) {
	for field, expected := range map[string]bool{
		"Depends: a, b:any (>= 1:2.0~rc1-1) | c(<<3),\n d (= 1),": true,
		"Provides:\n a (= 1)":          true,
		"Description: a\n # b":         true,
		"# comment":                    false,
		"Depends: libc6 (>= 2.36":      false,
		"Depends: a (> = 1), b (1), c": true,
		"#Depends: a (":                true,
		"Depends: a (=1)":              false,
		"Depends: a (>= ), b":          false,
		"\n# paragraph: comment":       false,
		"Breaks: a b":                  false,
		"Depends: a, , b":              false,
		"Recommends: a [amd64]":        false,
		"Depends: a (>= 1) <!nocheck>": false,
	} {
		err := CheckPackagesSyntax(iotest.OneByteReader(strings.NewReader("Package: p\n" + field + "\n")))
		if actual := err == nil; actual != expected {
			t.Errorf("%q: expected acceptance %t, actual error %v", field, expected, err)
		}
	}
}

func TestReleaseWithTwoSizesOfOneFileIsMalformed(t *testing.T) {
	release := "SHA256:\n " + strings.Repeat("a", 64) + " 1 Packages\nSHA512:\n " + strings.Repeat("a", 128) +
		" 2 Packages\n"
	if _, err := ReadRelease(strings.NewReader(release)); err == nil {
		t.Fatal("expected an error for the sizes 1 and 2")
	}
}
