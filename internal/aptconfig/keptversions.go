package aptconfig

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// pinsPath is relative to a system's root. It sorts early, because the first pin that matches a version applies.
const pinsPath = "etc/apt/preferences.d/00-pkgswarm-withdrawals"

var (
	// downloadPattern matches a line of --print-uris: the package's name, its architecture and its hash.
	downloadPattern = regexp.MustCompile(`' ([^ _]+)_[^ _]+_([^ _.]+)\.\w+ \d+ (?:SHA256:(\w+))?`)
	// versionPattern matches a row of the version table of "apt-cache policy". The asterisks mark the installed one.
	versionPattern = regexp.MustCompile(`^ (\*\*\*|   ) (\S+) -?\d+`)
)

// KeptPackage is an installed package whose upgrade needs a withdrawn file.
type KeptPackage struct {
	// Name has an architecture only if that is foreign.
	Name             string
	InstalledVersion string
	otherVersions    []string
}

// KeepVersions pins each installed package whose upgrade needs a file that satisfies isWithdrawn, which takes a
// hexadecimal SHA-256 hash. It replaces the earlier pins. The new ones exclude the other versions that apt's lists have
// now, so that they cannot block a later fix, even if pkgswarm never runs again.
func (s System) KeepVersions(ctx context.Context, isWithdrawn func(string) bool) ([]KeptPackage, error) {
	keptPackages, err := s.findKeptPackages(ctx, isWithdrawn)
	if len(keptPackages) == 0 {
		return nil, errors.Join(err, removeInOrder(s.resolvePath(pinsPath)))
	}
	content := "# Written by pkgswarm after each update. The upgrades of these packages need a withdrawn file.\n"
	for _, kept := range keptPackages {
		name, _, _ := strings.Cut(kept.Name, ":")
		content += fmt.Sprintf("\n# %s installed %s\n", name, kept.InstalledVersion) // The hook compares this line.
		for _, version := range kept.otherVersions {
			content += fmt.Sprintf("Package: %s\nPin: version %s\nPin-Priority: -1\n\n", kept.Name, version)
		}
	}
	if previous, _ := os.ReadFile(s.resolvePath(pinsPath)); string(previous) == content {
		return keptPackages, nil // A write would make the peer compute its prefetch again.
	}
	return keptPackages, writePublicFile(s.resolvePath(pinsPath), content, 0o644)
}

// findKeptPackages compares apt's full upgrade with one that must not use the withdrawn files. Pinning only their
// own packages would let apt remove those, in order to upgrade a package on whose installed version they depend.
func (s System) findKeptPackages(ctx context.Context, isWithdrawn func(string) bool) ([]KeptPackage, error) {
	configuration, err := s.ReadConfiguration(ctx)
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(s.resolvePath(cacheDirectory), "pkgswarm-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	// apt must see neither the earlier pins nor its cached packages, which --print-uris omits.
	for _, path := range listDirectory(configuration.resolveDirectory("Dir::Etc::preferencesparts")) {
		if name := filepath.Base(path); name != filepath.Base(pinsPath) {
			if err := os.Symlink(path, filepath.Join(directory, name)); err != nil {
				return nil, err
			}
		}
	}
	planner := upgradePlanner{System: s, architecture: configuration.Lookup("APT::Architecture"), directory: directory}
	downloads, err := planner.listDownloads(ctx)
	if err != nil || !slices.ContainsFunc(slices.Collect(maps.Values(downloads)), isWithdrawn) {
		return nil, err
	}
	packages, err := planner.readVersions(ctx, slices.Sorted(maps.Keys(downloads)))
	if err != nil {
		return nil, err
	}
	var constraints []string
	for _, planned := range packages {
		switch {
		case !isWithdrawn(downloads[planned.Name]):
		case planned.InstalledVersion == "":
			constraints = append(constraints, planned.Name+"-")
		default:
			constraints = append(constraints, planned.Name+"="+planned.InstalledVersion)
		}
	}
	remaining, err := planner.listDownloads(ctx, constraints...)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(packages, func(planned KeptPackage) bool {
		_, isUpgraded := remaining[planned.Name]
		return isUpgraded || planned.InstalledVersion == ""
	}), nil
}

// upgradePlanner runs apt's queries with the preferences in directory.
type upgradePlanner struct {
	System
	architecture, directory string
}

// listDownloads maps the name of each package that a full upgrade installs to its SHA-256 hash, or to "".
func (p upgradePlanner) listDownloads(ctx context.Context, constraints ...string) (map[string]string, error) {
	lines, err := p.runQuery(ctx, "apt-get", append([]string{
		"dist-upgrade", "--print-uris", "-qq", "--allow-downgrades", "--allow-remove-essential",
		"--allow-unauthenticated", "--option=Acquire::ForceHash=SHA256",
		"--option=Dir::Etc::preferencesparts=" + p.directory,
		"--option=Dir::Cache::archives=" + p.directory + "/archives",
	}, constraints...)...)
	downloads := map[string]string{}
	for _, line := range lines {
		if match := downloadPattern.FindStringSubmatch(line); match != nil {
			name, _ := url.PathUnescape(match[1])
			if architecture := match[2]; architecture != "all" && architecture != p.architecture {
				name += ":" + architecture
			}
			downloads[name] = match[3]
		}
	}
	return downloads, err
}

func (p upgradePlanner) readVersions(ctx context.Context, names []string) (packages []KeptPackage, err error) {
	lines, err := p.runQuery(ctx, "apt-cache", append([]string{"policy"}, names...)...)
	for _, line := range lines {
		if name, isHeader := strings.CutSuffix(line, ":"); isHeader && !strings.HasPrefix(line, " ") {
			packages = append(packages, KeptPackage{Name: name})
		} else if match := versionPattern.FindStringSubmatch(line); match != nil && len(packages) > 0 {
			if last := &packages[len(packages)-1]; match[1] == "***" {
				last.InstalledVersion = match[2]
			} else {
				last.otherVersions = append(last.otherVersions, match[2])
			}
		}
	}
	return packages, err
}
