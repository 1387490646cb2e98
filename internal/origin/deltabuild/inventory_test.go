package deltabuild

import (
	"crypto/sha256"
	"slices"
	"testing"

	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
)

func newEntry(stem string, generation uint64) index.Entry {
	blob := index.Blob{Size: 1e6, SHA256: sha256.Sum256([]byte(stem))}
	return index.Entry{Path: "pool/" + stem + ".deb", Blob: blob, Generation: generation}
}

func newDelta(base, target index.Entry, size int64) index.Entry {
	name := deltapath.Name{Target: deltapath.Shorten(target.SHA256), Base: base.SHA256}
	return index.Entry{Path: name.Path(), Blob: index.Blob{Size: size}, Generation: target.Generation}
}

func TestBaseIsHighestLowerVersionPublishedEarlier(t *testing.T) {
	var inventory Inventory
	for stem, generation := range map[string]uint64{
		"bash_5.9-1_amd64": 1, "bash_5.10-1_amd64": 2, "bash_5.11~rc1-1_arm64": 2, "bash_5.11-1_amd64": 3,
		"bash_6.0-1_amd64": 1, "linux-image-6.1.9-amd64_6.1.9-1_amd64": 1, "gcc-13_13.1-1_amd64": 1,
		"gcc-12_13.1-5_amd64": 1,
	} {
		inventory.AddPackage(Package{Entry: newEntry(stem, generation)})
	}
	for target, expected := range map[string]string{
		"bash_5.12-1_amd64":    "bash_5.10-1_amd64",
		"bash_1%3a5.9-2_amd64": "bash_5.9-1_amd64",
		"bash_5.8-1_amd64":     "",
		"bash":                 "",
		"dash_9-1_amd64":       "",
		"linux-image-6.1.10-amd64_6.1.10-1_amd64": "linux-image-6.1.9-amd64_6.1.9-1_amd64",
		"gcc-13_13.2-1_amd64":                     "gcc-13_13.1-1_amd64",
	} {
		base, isFound := inventory.SelectBase(newEntry(target, 3))
		if isFound != (expected != "") || isFound && base.Path != newEntry(expected, 0).Path {
			t.Errorf("base of %s: expected %q, actual %q", target, expected, base.Path)
		}
	}
}

func TestDeltaStaysWhileItsChainIsRecentAndSavesEnough(t *testing.T) {
	versions := []index.Entry{
		newEntry("a_1_all", 1), newEntry("a_2_all", 2), newEntry("a_3_all", 3), newEntry("a_4_all", 4),
	}
	for name, test := range map[string]struct {
		deltaSize     int64
		minGeneration uint64
		isLive        bool
		obsoleteCount int
	}{
		"small deltas":    {100e3, 1, true, 0},
		"large deltas":    {400e3, 1, true, 1},
		"old deltas":      {100e3, 4, true, 2},
		"removed package": {100e3, 1, false, 3},
	} {
		inventory := Inventory{MinGeneration: test.minGeneration}
		var paths []string
		for versionIndex, entry := range versions {
			inventory.AddPackage(Package{Entry: entry, IsLive: test.isLive && versionIndex == len(versions)-1})
			if versionIndex > 0 {
				delta := newDelta(versions[versionIndex-1], entry, test.deltaSize)
				inventory.Deltas, paths = append(inventory.Deltas, delta), append(paths, delta.Path)
			}
		}
		if actual := inventory.ListObsoletePaths(nil); !slices.Equal(actual, paths[:test.obsoleteCount]) {
			t.Errorf("%s: expected the obsolete paths %q, actual %q", name, paths[:test.obsoleteCount], actual)
		}
		if pairs := inventory.ListMissingPairs(); len(pairs) != 0 {
			t.Errorf("%s: expected no missing pair, actual %v", name, pairs)
		}
	}
}
