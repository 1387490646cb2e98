package policy

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archive"
	"pkgswarm/internal/storage/catalog"
)

// CheckPackagesUnchanged refuses new bytes under the path of a live or retained package. changedEntries are the
// entries of source that differ from those of view.
func CheckPackagesUnchanged(
	source *archive.Archive, changedEntries []index.Entry, view catalog.Reader, lookup LookupFunc,
) error {
	// An export may have removed dists/, while apt still has the lists of an earlier generation.
	hasSuite := sync.OnceValues(func() (bool, error) {
		if len(source.Releases) > 0 {
			return true, nil
		}
		return hasPublishedSuite(view)
	})
	for _, entry := range changedEntries {
		previous, isFound, err := lookup(entry.Path)
		if err != nil {
			return err
		}
		if !isFound || previous.SHA256 == entry.SHA256 || !isPackage(previous.Entry, source) {
			continue
		}
		if isDebianArchive, err := hasSuite(); err != nil || !isDebianArchive {
			return err
		}
		return fmt.Errorf("%s: the package was published with SHA256 hash %s and now has %s; "+
			"apt with older lists would fail, so give it a new version", entry.Path, previous.SHA256, entry.SHA256)
	}
	return nil
}

// hasPublishedSuite reports whether view has a live or retained Release or InRelease file of a suite.
func hasPublishedSuite(view catalog.Reader) (bool, error) {
	for record, err := range view.Records(debian.DistsDirectory + "/") {
		if err != nil || debian.IsSuiteReleasePath(record.Path) {
			return err == nil, err
		}
	}
	return false, nil
}

// isPackage reports whether a Packages or Sources file of source, or an earlier one, may list the hash of published.
func isPackage(published index.Entry, source *archive.Archive) bool {
	if debian.IsIndexPath(published.Path) {
		return false
	}
	// Only those indexes assign a section, except for the one that a path below dists/ implies.
	hasImpliedSection := strings.HasPrefix(published.Path, debian.DistsDirectory+"/") &&
		published.Section == debian.FindIndexSection(published.Path)
	if published.Section != "" && !hasImpliedSection || debian.HasPackageExtension(published.Path) {
		return true
	}
	fileIndex, isFound := slices.BinarySearchFunc(source.Files, published.Path,
		func(file archive.File, target string) int { return strings.Compare(file.Path, target) })
	return isFound && source.Files[fileIndex].IsPackage
}
