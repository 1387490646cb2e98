package debian

import (
	"path"
	"regexp"
	"strings"

	"pkgswarm/internal/format/index"
)

const (
	// DistsDirectory holds the suites of an archive.
	DistsDirectory = "dists"
	// SourceSection is the index section of source packages and their indexes.
	SourceSection = "source"
)

// architecturePattern finds the architecture in a path under dists/.
var architecturePattern = regexp.MustCompile(
	`/(?:binary|installer)-([a-z0-9-]+)/|/(?:Contents(?:-udeb)?|Components|Commands)-([a-z0-9-]+)(?:\.|$)`)

// packageNamePattern matches the file name of a binary package, or of a part of a source package with its version.
var packageNamePattern = regexp.MustCompile(`\.[ud]?deb$|_[0-9][^/]*\.(?:dsc|diff\.gz|tar\.[a-z0-9]+(?:\.asc)?)$`)

// IsIndexPath reports whether archivePath is under dists/ and is not a package, which some archives keep there.
func IsIndexPath(archivePath string) bool {
	return strings.HasPrefix(archivePath, DistsDirectory+"/") && !packageNamePattern.MatchString(path.Base(archivePath))
}

// IsByHashPath reports whether archivePath is inside a by-hash directory of a suite.
func IsByHashPath(archivePath string) bool {
	return IsIndexPath(archivePath) && strings.Contains(archivePath, "/by-hash/")
}

// FormatByHashPath returns the SHA256 by-hash path of the index file at indexPath.
func FormatByHashPath(indexPath string, contentHash index.Hash) string {
	return path.Join(path.Dir(indexPath), "by-hash/SHA256", contentHash.String())
}

// FindIndexSection returns the index section of a path under dists/: an
// architecture, [SourceSection], or "" for a file that any machine may use.
func FindIndexSection(indexPath string) string {
	if match := architecturePattern.FindStringSubmatch(indexPath); match != nil {
		return FindArchitectureSection(match[1] + match[2])
	}
	if strings.Contains(indexPath, "/source/Sources") || strings.Contains(indexPath, "/source/by-hash/") {
		return SourceSection
	}
	return ""
}

// FindArchitectureSection returns the index section of a package built for architecture.
func FindArchitectureSection(architecture string) string {
	if architecture == "all" {
		return ""
	}
	return architecture
}

// HasPackageExtension reports whether archivePath is named like a binary package.
func HasPackageExtension(archivePath string) bool {
	extension := path.Ext(archivePath)
	return extension == ".deb" || extension == ".udeb" || extension == ".ddeb"
}
