package upstream

import (
	"slices"
	"strings"
	"testing"

	"pkgswarm/internal/format/debian"
)

func TestSelectIndexesCopiesOnlyTheSelection(t *testing.T) {
	release := &signedRelease{Release: &debian.Release{}}
	for filePath := range strings.FieldsSeq(`Release contrib/binary-amd64/Packages main/Contents-amd64.gz
		main/Contents-source.gz main/Contents-udeb-amd64.gz main/binary-all/Packages main/binary-amd64/Packages
		main/binary-amd64/Packages.diff/Index main/binary-amd64/Packages.diff/T-1.gz main/binary-amd64/Packages.xz
		main/binary-i386/Packages main/debian-installer/binary-amd64/Packages main/i18n/Translation-en
		main/installer-amd64/current/images/SHA256SUMS main/source/Sources`) {
		release.Files = append(release.Files, debian.File{Path: filePath, Size: 1})
	}
	// "!" marks a required index. No index means a refusal.
	for _, testCase := range []struct {
		selection Selection
		expected  string
	}{
		{Selection{}, `!contrib/binary-amd64/Packages main/Contents-amd64 !main/binary-all/Packages
			!main/binary-amd64/Packages main/binary-amd64/Packages.diff/Index !main/binary-i386/Packages
			main/i18n/Translation-en`},
		{Selection{[]string{"i386", "source"}, []string{"main"}}, `main/Contents-source !main/binary-all/Packages
			!main/binary-i386/Packages main/i18n/Translation-en !main/source/Sources`},
		{Selection{Architectures: []string{"all"}}, "!main/binary-all/Packages main/i18n/Translation-en"},
		{Selection{Architectures: []string{"amd46"}}, ""},
		{Selection{Components: []string{"mai"}}, ""},
	} {
		indexes, err := testCase.selection.selectIndexes(release)
		var actual []string
		for _, selected := range indexes {
			actual = append(actual, map[bool]string{true: "!"}[selected.isRequired]+selected.path)
		}
		expected := slices.Sorted(strings.FieldsSeq(testCase.expected))
		if slices.Sort(actual); !slices.Equal(actual, expected) || (err != nil) != (expected == nil) {
			t.Errorf("%v: expected %q, actual %q with error %v", testCase.selection, expected, actual, err)
		}
	}
}
