package mirrormetadata

import (
	"testing"
	"time"

	"pkgswarm/internal/format/index"
)

func TestPublishedEntriesExcludeReleaseFileWithForgedDate(t *testing.T) {
	for _, path := range []string{"dists/stable/Release", "dists/stable/InRelease"} {
		genuine := index.Entry{Path: path, ModTime: time.Unix(1000, 0)}
		forged := index.Entry{Path: path, ModTime: time.Unix(1001, 0)}
		published := PublishedEntries{computeEntryDigest(genuine): true}
		if !published.HasEntry(genuine) || published.HasEntry(forged) {
			t.Errorf("%s: expected only the genuine entry, actual genuine %t and forged %t",
				path, published.HasEntry(genuine), published.HasEntry(forged))
		}
	}
}
