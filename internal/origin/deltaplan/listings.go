package deltaplan

import (
	"maps"
	"slices"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archive"
	"pkgswarm/internal/origin/deltabuild"
)

// listIndexChanges compares listings with the Packages files of the catalog's generation. cachedListings may be nil.
func (p *Planner) listIndexChanges(
	cachedListings *map[string]archive.Listing, listings map[string]archive.Listing,
) (changes []deltabuild.IndexChange) {
	for _, indexPath := range slices.Sorted(maps.Keys(listings)) {
		listing := listings[indexPath]
		record, isPublished, err := p.Catalog.Lookup(indexPath)
		if err != nil || !isPublished || record.SHA256 == listing.IndexHash {
			continue
		}
		var previous archive.Listing
		if cachedListings != nil {
			previous = (*cachedListings)[indexPath]
		}
		if previous.IndexHash != record.SHA256 {
			previous.Packages = p.readStoredListing(record.Entry)
		}
		changes = append(changes, deltabuild.NewIndexChange(previous.Packages, listing.Packages))
	}
	return changes
}

// readStoredListing returns the packages that it can read. A missing one only loses its preference as a base.
func (p *Planner) readStoredListing(entry index.Entry) (packages []deltapath.ShortHash) {
	file, isStored := p.Store.AcquireHash(entry.SHA256)
	if !isStored {
		return nil
	}
	defer file.Release()
	if err := archive.ReadPoolFiles(file.NewReader(), entry.Path, func(error) {},
		func(listed debian.File, _ string) error {
			packages = append(packages, deltapath.Shorten(listed.SHA256))
			return nil
		}); err != nil {
		p.Logger.Warn("the bases of deltas may not follow their suite", "path", entry.Path, "error", err)
	}
	return packages
}
