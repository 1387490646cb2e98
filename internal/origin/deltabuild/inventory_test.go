package deltabuild

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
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

func TestNewPackageGetsDirectAndSiblingDeltas(t *testing.T) {
	var inventory Inventory
	for stem, generation := range map[string]uint64{
		"a_1_all": 1, "a_2_all": 2, "a_3_all": 3, "a_4_all": 4, "a_5_all": 0,
		"earlier_1_all": 1, "earlier_2_all": 2, "earlier_3_all": 3,
		"libweb2-4.1_1_all": 1, "libweb2-4.1_2_all": 0, "libweb-6.0_1_all": 1, "libweb-6.0_2_all": 0,
		"libweb-dev_1_all": 1, "libweb-dev_2_all": 0,
	} {
		entry := newEntry(stem, generation)
		entry.Size = minSiblingSize
		inventory.AddPackage(Package{Entry: entry, IsLive: generation == 0 || stem == "earlier_3_all"})
	}
	var actual []string
	for _, pair := range inventory.ListMissingPairs() {
		description := fmt.Sprintln(pair.Base.Path, pair.Target.Path, pair.IsAlternative)
		actual = append(actual, strings.NewReplacer("pool/", "", "_all.deb", "", "\n", "").Replace(description))
	}
	expected := []string{
		"a_2 a_5 true", "a_3 a_5 true", "a_4 a_5 false", "earlier_2 earlier_3 false",
		"libweb-6.0_1 libweb-6.0_2 false", "libweb-6.0_2 libweb2-4.1_2 true", "libweb-dev_1 libweb-dev_2 false",
		"libweb2-4.1_1 libweb2-4.1_2 false",
	}
	if slices.Sort(actual); !slices.Equal(expected, actual) {
		t.Errorf("pairs: expected %q, actual %q", expected, actual)
	}
}

func TestDirectDeltaReplacesAChainOnlyOnceItIsBuilt(t *testing.T) {
	first, second, third := newEntry("a_1_all", 1), newEntry("a_2_all", 2), newEntry("a_3_all", 3)
	inventory := Inventory{Deltas: []index.Entry{newDelta(first, second, 1e3), newDelta(second, third, 1e3)}}
	inventory.AddPackage(Package{Entry: third, IsLive: true})
	if actual := inventory.ListObsoletePaths([]Pair{{Base: first, Target: third}}); len(actual) > 0 {
		t.Errorf("with a pending direct delta: expected no obsolete path, actual %q", actual)
	}
	inventory.Deltas = append(inventory.Deltas, newDelta(first, third, 1e3))
	if actual := inventory.ListObsoletePaths(nil); !slices.Equal(actual, []string{inventory.Deltas[0].Path}) {
		t.Errorf("expected the obsolete path %s, actual %q", inventory.Deltas[0].Path, actual)
	}
}

func TestQueueHasTheMostDemandedFirstAndAlternativesLast(t *testing.T) {
	newPair := func(demand int64, isAlternative bool) Pair {
		return Pair{Target: index.Entry{Blob: index.Blob{Size: demand}}, IsAlternative: isAlternative}
	}
	pairs := []Pair{newPair(8, true), newPair(1, false), newPair(9, true), newPair(2, false)}
	sortPairs(pairs, func(pair Pair) int { return int(pair.Target.Size) })
	var actual []int64
	for _, pair := range pairs {
		actual = append(actual, pair.Target.Size)
	}
	if expected := []int64{2, 1, 9, 8}; !slices.Equal(expected, actual) {
		t.Errorf("demands: expected %v, actual %v", expected, actual)
	}
}
