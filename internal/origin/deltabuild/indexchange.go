package deltabuild

import (
	"slices"

	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
)

// IndexChange holds the packages of one Packages file before and after a publish.
type IndexChange struct {
	previous, current map[deltapath.ShortHash]bool
}

// NewIndexChange takes the packages in any order.
func NewIndexChange(previous, current []deltapath.ShortHash) IndexChange {
	return IndexChange{createSet(previous), createSet(current)}
}

func createSet(hashes []deltapath.ShortHash) map[deltapath.ShortHash]bool {
	set := make(map[deltapath.ShortHash]bool, len(hashes))
	for _, shortHash := range hashes {
		set[shortHash] = true
	}
	return set
}

// listSuiteBases returns, for each changed index that lists target, the best of bases that it listed before.
// It returns nil if only the first of bases was live before this publish, because that is then the only choice.
func (i *Inventory) listSuiteBases(target index.Entry, bases []rankedBase) (suiteBases []index.Entry) {
	if i.ListIndexChanges == nil || len(bases) < 2 || target.Generation != 0 ||
		!slices.ContainsFunc(bases[1:], func(base rankedBase) bool { return base.RetiredGeneration == 0 }) {
		return nil
	}
	for _, change := range i.ListIndexChanges() {
		if !change.current[deltapath.Shorten(target.SHA256)] {
			continue
		}
		if baseIndex := slices.IndexFunc(bases, func(base rankedBase) bool {
			return base.rank == bases[0].rank && change.previous[deltapath.Shorten(base.SHA256)]
		}); baseIndex >= 0 {
			suiteBases = append(suiteBases, bases[baseIndex].Entry)
		}
	}
	return suiteBases
}
