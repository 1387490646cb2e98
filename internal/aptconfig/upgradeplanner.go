package aptconfig

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"pkgswarm/internal/format/debian"
)

var (
	// downloadPattern matches a line of --print-uris: the package's name and its architecture.
	downloadPattern = regexp.MustCompile(`' ([^ _]+)_[^ _]+_([^ _.]+)\.\w+ \d+`)
	// versionPattern matches a row of the version table of "apt-cache policy". The asterisks mark the installed one.
	versionPattern = regexp.MustCompile(`^ (\*\*\*|   ) (\S+) (-?\d+)`)
	// indexPattern matches a row below it, which has the priority and the description of an index.
	indexPattern = regexp.MustCompile(`^ {6,}-?\d+ (.+)`)
)

// upgradePlanner runs apt's queries with the preferences in directory.
type upgradePlanner struct {
	System
	configuration Configuration
	directory     string
}

// upgradePlan is the effect of a full upgrade.
type upgradePlan struct{ downloadedNames, removedNames []string }

// listedVersion is a version of a package that is not installed.
type listedVersion struct {
	version   string
	priority  int
	isUpgrade bool
	indexes   []string
}

// newUpgradePlanner creates a directory, which the caller deletes.
func (s System) newUpgradePlanner(ctx context.Context) (upgradePlanner, error) {
	configuration, err := s.ReadConfiguration(ctx)
	if err != nil {
		return upgradePlanner{}, err
	}
	directory, err := os.MkdirTemp(s.resolvePath(cacheDirectory), "pkgswarm-")
	if err != nil {
		directory, err = os.MkdirTemp("", "pkgswarm-")
	}
	if err != nil {
		return upgradePlanner{}, err
	}
	// apt must see neither the earlier pins nor its cached packages, which --print-uris omits.
	for _, path := range listDirectory(configuration.resolveDirectory("Dir::Etc::preferencesparts")) {
		if name := filepath.Base(path); name != filepath.Base(pinsPath) {
			if err := os.Symlink(path, filepath.Join(directory, name)); err != nil {
				return upgradePlanner{}, errors.Join(err, os.RemoveAll(directory))
			}
		}
	}
	return upgradePlanner{System: s, configuration: configuration, directory: directory}, nil
}

// readPackages passes each paragraph that apt-cache prints to visit.
func (p upgradePlanner) readPackages(
	ctx context.Context, visit func(*debian.RelatedPackage), arguments ...string,
) error {
	return p.streamQuery(ctx, func(output io.Reader) error { return debian.ReadRelatedPackages(output, visit) },
		"apt-cache", append(arguments, "--option=Dir::Etc::preferencesparts="+p.directory)...)
}

// readGraph returns the installed version and the candidate of every package.
func (p upgradePlanner) readGraph(ctx context.Context) (*packageGraph, error) {
	graph := newPackageGraph(p.configuration.Lookup("APT::Architecture"),
		!p.configuration.isFalse("APT::Install-Recommends"))
	statusFile, err := os.Open(p.configuration.resolveDirectory("Dir::State::status"))
	if err != nil {
		return nil, err
	}
	defer statusFile.Close()
	err = debian.ReadRelatedPackages(statusFile, func(version *debian.RelatedPackage) {
		if version.IsInstalled {
			graph.addVersion(version)
		}
	})
	return graph, cmp.Or(err, p.readPackages(ctx, graph.addVersion, "dumpavail"))
}

func (p upgradePlanner) planUpgrade(ctx context.Context) (upgradePlan, error) {
	lines, err := p.runQuery(ctx, "apt-get",
		"dist-upgrade", "--print-uris", "--quiet=1", "--yes", "--allow-downgrades", "--allow-remove-essential",
		"--allow-unauthenticated",
		// These fix the format of the list of removals.
		"--verbose-versions=false", "--purge=false", "--option=APT::Output-Version=0",
		"--option=Dir::Etc::preferencesparts="+p.directory,
		"--option=Dir::Cache::archives="+p.directory+"/archives",
	)
	plan, heading, nativeArchitecture := upgradePlan{}, "", p.configuration.Lookup("APT::Architecture")
	for _, line := range lines {
		if match := downloadPattern.FindStringSubmatch(line); match != nil {
			name, _ := url.PathUnescape(match[1])
			if architecture := match[2]; architecture != "all" && architecture != nativeArchitecture {
				name += ":" + architecture
			}
			plan.downloadedNames = append(plan.downloadedNames, name)
		} else if !strings.HasPrefix(line, " ") {
			heading = line
		} else if heading == "The following packages will be REMOVED:" {
			plan.removedNames = append(plan.removedNames, strings.Fields(line)...)
		}
	}
	return plan, err
}

func (p upgradePlan) listNewRemovals(original upgradePlan) []string {
	return slices.DeleteFunc(slices.Clone(p.removedNames), func(name string) bool {
		return slices.Contains(original.removedNames, name)
	})
}

func (p upgradePlanner) readVersions(ctx context.Context, names []string) (packages []KeptPackage, err error) {
	lines, err := p.runQuery(ctx, "apt-cache", append([]string{
		"policy", "--option=Dir::Etc::preferencesparts=" + p.directory,
	}, names...)...)
	var current *listedVersion // It is nil below the installed version.
	for _, line := range lines {
		if name, isHeader := strings.CutSuffix(line, ":"); isHeader && !strings.HasPrefix(line, " ") {
			packages, current = append(packages, KeptPackage{Name: name}), nil
		}
		if len(packages) == 0 {
			continue
		}
		last := &packages[len(packages)-1]
		if version, isCandidate := strings.CutPrefix(line, "  Candidate: "); isCandidate {
			last.candidateVersion = version
		} else if match := versionPattern.FindStringSubmatch(line); match != nil && match[1] == "***" {
			last.InstalledVersion, current = match[2], nil
		} else if match != nil {
			priority, _ := strconv.Atoi(match[3])
			last.otherVersions = append(last.otherVersions,
				listedVersion{version: match[2], priority: priority, isUpgrade: last.InstalledVersion == ""})
			current = &last.otherVersions[len(last.otherVersions)-1]
		} else if match := indexPattern.FindStringSubmatch(line); match != nil && current != nil {
			current.indexes = append(current.indexes, match[1])
		}
	}
	return packages, err
}
