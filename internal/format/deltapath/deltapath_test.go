package deltapath

import (
	"strings"
	"testing"

	"pkgswarm/internal/format/index"
)

func TestParseAcceptsOnlyFormattedPaths(t *testing.T) {
	target := index.Hash{0xab, 1}
	name := Name{Target: Shorten(target), Base: index.Hash{2}, Installed: HashIdentity("bash", "5.2-1", "amd64")}
	for _, name.Format = range []int{12, 3, 2, 1} {
		name.Segment = (name.Format - 1) % index.MaxDeltaSegmentCount
		path := name.Path()
		if actual, isValid := Parse(path); !isValid || actual != name {
			t.Errorf("path %s: expected %v, actual %v, %t", path, name, actual, isValid)
		}
		if prefix := FormatTargetPrefix(target); !strings.HasPrefix(path, prefix) {
			t.Errorf("path %s: expected the prefix %s", path, prefix)
		}
	}
	path := name.Path()
	for _, invalidPath := range []string{
		Prefix, path + "00", path[:len(path)-2], path[len(Prefix):],
		strings.Replace(path, "ab", "AB", 1), strings.Replace(path, "-", "", 1),
		strings.Replace(path, "-", "-v1-", 1), strings.Replace(path, "-", "-v02-", 1),
		strings.Replace(path, "-", "-vx-", 1),
	} {
		if _, isValid := Parse(invalidPath); isValid {
			t.Errorf("path %s: expected a refusal", invalidPath)
		}
	}
}
