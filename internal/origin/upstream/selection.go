package upstream

import (
	"cmp"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/origin/archive"
)

// installerPattern matches the indexes and images that only Debian's installer uses.
var installerPattern = regexp.MustCompile(`/(?:debian-installer/|installer-[a-z0-9-]+/|Contents-udeb)`)

// Selection names the parts of each suite to copy. An empty list selects every component, or every architecture
// except [debian.SourceSection].
type Selection struct {
	Architectures, Components []string
}

// aptIndex is one index of a suite.
type aptIndex struct {
	// path is the archive path of the uncompressed form.
	path string
	// forms holds the listed compressions, with archive paths, in the order in which a publish prefers them. The
	// uncompressed form is the last.
	forms []debian.File
	// isRequired is set for a package index, unless it is empty, because apt then skips it.
	isRequired bool
}

// containsIndex takes a path relative to the suite's directory.
func (s Selection) containsIndex(relativePath string) bool {
	isInComponent := func(component string) bool { return strings.HasPrefix(relativePath, component+"/") }
	// A peer patches the indexes itself, and needs only the pdiff index to tell apt so.
	isPdiff := strings.Contains(relativePath, ".diff/") && path.Base(relativePath) != "Index"
	if isPdiff || installerPattern.MatchString("/"+relativePath) || debian.IsSuiteReleasePath(relativePath) ||
		len(s.Components) > 0 && !slices.ContainsFunc(s.Components, isInComponent) {
		return false
	}
	section := debian.FindIndexSection("/" + relativePath)
	return section == "" || slices.Contains(s.Architectures, section) ||
		len(s.Architectures) == 0 && section != debian.SourceSection
}

// selectIndexes returns an error if release has no package index for the selection, as after a misspelled name.
func (s Selection) selectIndexes(release *signedRelease) ([]*aptIndex, error) {
	var indexes []*aptIndex
	indexesByPath := map[string]*aptIndex{}
	var hasArchitecture, hasSelectedArchitecture, hasSelectedPackages bool
	for _, form := range release.Files {
		isSelected, isPoolIndex := s.containsIndex(form.Path), archive.IsPoolIndex(form.Path)
		section := debian.FindIndexSection("/" + form.Path)
		hasArchitecture = hasArchitecture || isPoolIndex && section != "" && section != debian.SourceSection
		if !isSelected {
			continue
		}
		hasSelectedPackages = hasSelectedPackages || isPoolIndex
		hasSelectedArchitecture = hasSelectedArchitecture || isPoolIndex && section != ""
		form.Path = path.Join(release.directory, form.Path)
		indexPath := debian.TrimCompression(form.Path)
		if indexesByPath[indexPath] == nil {
			indexesByPath[indexPath] = &aptIndex{path: indexPath}
			indexes = append(indexes, indexesByPath[indexPath])
		}
		indexesByPath[indexPath].forms = append(indexesByPath[indexPath].forms, form)
	}
	if !hasSelectedPackages || hasArchitecture && !hasSelectedArchitecture && !slices.Contains(s.Architectures, "all") {
		return nil, fmt.Errorf("the release lists no package index for the architectures %q and the components %q; "+
			"its architectures are %q", s.Architectures, s.Components, release.Architectures)
	}
	for _, selected := range indexes {
		rankForm := func(form debian.File) uint {
			return uint(slices.Index(debian.CompressionExtensions, strings.TrimPrefix(form.Path, selected.path)))
		}
		slices.SortFunc(selected.forms, func(a, b debian.File) int { return cmp.Compare(rankForm(a), rankForm(b)) })
		selected.isRequired = archive.IsPoolIndex(selected.path) && selected.forms[len(selected.forms)-1].Size > 0
	}
	return indexes, nil
}
