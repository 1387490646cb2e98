// Package prefetch predicts the files that a machine's next "apt upgrade" downloads.
package prefetch

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"strings"

	"pault.ag/go/debian/version"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
)

// ReadFunc fetches entry and passes its content to read.
type ReadFunc func(ctx context.Context, entry index.Entry, read func(io.Reader) error) error

// Suite holds the indexes of one suite that a prediction reads.
type Suite struct {
	Release  index.Entry
	Packages []index.Entry
}

// SelectSuites returns the suites and Packages indexes among usedPaths, the
// paths that apt has requested. Before apt has requested any, it returns every
// loaded Packages index of an archive that has only one suite.
func SelectSuites(generation catalog.Reader, usedPaths []string) ([]Suite, error) {
	usedDirectories := map[string]bool{}
	for _, usedPath := range usedPaths {
		if IsPackagesPath(usedPath) {
			usedDirectories[path.Dir(usedPath)] = true
		}
	}
	// Both maps are keyed by directory. Path order puts InRelease before Release,
	// and Packages, which has patches, before its compressed forms.
	releases, packageIndexes := map[string]index.Entry{}, map[string]index.Entry{}
	releaseHashes := map[index.Hash]bool{}
	for entry, err := range generation.Entries(debian.DistsDirectory + "/") {
		if err != nil {
			return nil, err
		}
		directory := path.Dir(entry.Path)
		_, hasRelease := releases[directory]
		_, hasPackages := packageIndexes[directory]
		if debian.IsSuiteReleasePath(entry.Path) && !hasRelease {
			releases[directory], releaseHashes[entry.SHA256] = entry, true
		}
		if IsPackagesPath(entry.Path) && !hasPackages && (len(usedDirectories) == 0 || usedDirectories[directory]) {
			packageIndexes[directory] = entry
		}
	}
	// A suite and its code name have the same Release file.
	if len(usedDirectories) == 0 && len(releaseHashes) > 1 {
		return nil, nil
	}
	var suites []Suite
	for suiteDirectory, release := range releases {
		suite := Suite{Release: release}
		for directory, entry := range packageIndexes {
			if strings.HasPrefix(directory, suiteDirectory+"/") {
				suite.Packages = append(suite.Packages, entry)
			}
		}
		if len(suite.Packages) > 0 {
			suites = append(suites, suite)
		}
	}
	return suites, nil
}

// IsPackagesPath reports whether archivePath is a Packages index, compressed or not.
func IsPackagesPath(archivePath string) bool {
	return path.Base(debian.TrimCompression(archivePath)) == "Packages"
}

// candidate is the highest version found so far of one installed package.
type candidate struct {
	architecture string
	version      version.Version
	// path is empty while the installed version is the highest.
	path string
}

// ListUpgrades returns the archive path of the highest version in suites of each
// package that the dpkg status file at statusPath lists with a lower one. It
// skips held packages, phased updates and NotAutomatic suites, and does not read apt's pins.
func ListUpgrades(ctx context.Context, statusPath string, suites []Suite, readEntry ReadFunc) ([]string, error) {
	candidates, err := readInstalled(statusPath)
	if err != nil {
		return nil, fmt.Errorf("read dpkg status %s: %w", statusPath, err)
	}
	for _, suite := range suites {
		var header debian.ReleaseHeader
		if err := readEntry(ctx, suite.Release, func(content io.Reader) (err error) {
			header, err = debian.ReadReleaseHeader(content)
			return err
		}); err != nil {
			return nil, err
		}
		if header.NotAutomatic {
			continue
		}
		err := suite.visitPackages(ctx, readEntry, func(available debian.Package) {
			updateCandidates(candidates[available.Name], available)
		})
		if err != nil {
			return nil, err
		}
	}
	paths := map[string]bool{}
	for _, sameName := range candidates {
		for _, selected := range sameName {
			paths[selected.path] = true
		}
	}
	delete(paths, "")
	return slices.Sorted(maps.Keys(paths)), nil
}

// readInstalled returns the candidates by package name, one for each installed architecture.
func readInstalled(statusPath string) (map[string][]*candidate, error) {
	status, err := os.Open(statusPath)
	if err != nil {
		return nil, err
	}
	defer status.Close()
	candidates := map[string][]*candidate{}
	return candidates, debian.ReadInstalled(status, func(installed debian.InstalledPackage) error {
		if installedVersion, err := version.Parse(installed.Version); err == nil && !installed.Held {
			candidates[installed.Name] = append(candidates[installed.Name],
				&candidate{architecture: installed.Architecture, version: installedVersion})
		}
		return nil
	})
}

// updateCandidates offers available to the candidates of its name.
func updateCandidates(candidates []*candidate, available debian.Package) {
	for _, current := range candidates {
		// A package may change between "all" and a native architecture.
		if available.Architecture != current.architecture && available.Architecture != "all" &&
			current.architecture != "all" {
			continue
		}
		availableVersion, err := version.Parse(available.Version)
		if err == nil && !available.IsPhased && version.Compare(availableVersion, current.version) > 0 {
			current.version, current.path = availableVersion, available.Path
		}
	}
}
