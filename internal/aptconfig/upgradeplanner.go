package aptconfig

import (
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
)

var (
	// downloadPattern matches a line of --print-uris: the package's name, its architecture and its hash.
	downloadPattern = regexp.MustCompile(`' ([^ _]+)_[^ _]+_([^ _.]+)\.\w+ \d+(?: SHA256:(\w+))?`)
	// versionPattern matches a row of the version table of "apt-cache policy". The asterisks mark the installed one.
	versionPattern = regexp.MustCompile(`^ (\*\*\*|   ) (\S+) (-?\d+)`)
	// indexPattern matches a row below it, which has the priority and the description of an index.
	indexPattern = regexp.MustCompile(`^ {6,}-?\d+ (.+)`)
)

// UpgradePlanner runs apt's queries without the present pins.
type UpgradePlanner struct {
	Configuration Configuration
	system        System
	// directory has the preferences.
	directory string
}

// packagePolicy is the output of "apt-cache policy" for one package.
type packagePolicy struct {
	name, installedVersion, candidateVersion string
	installedPriority                        int
	// otherVersions is in descending order.
	otherVersions []listedVersion
}

// upgradePlan is the effect of an upgrade or an installation.
type upgradePlan struct {
	// downloads maps a package's name to its hexadecimal SHA-256 hash, which may be empty.
	downloads    map[string]string
	removedNames []string
}

// listedVersion is a version of a package that is not installed.
type listedVersion struct {
	version   string
	priority  int
	isUpgrade bool
	indexes   []string
}

// NewUpgradePlanner creates a directory, which [UpgradePlanner.Close] deletes.
func (s System) NewUpgradePlanner(ctx context.Context) (UpgradePlanner, error) {
	configuration, err := s.ReadConfiguration(ctx)
	if err != nil {
		return UpgradePlanner{}, err
	}
	directory, err := os.MkdirTemp(s.resolvePath(cacheDirectory), "pkgswarm-")
	if err != nil {
		directory, err = os.MkdirTemp("", "pkgswarm-")
	}
	if err != nil {
		return UpgradePlanner{}, err
	}
	// apt must see neither the earlier pins nor its cached packages, which --print-uris omits.
	for _, path := range listDirectory(configuration.resolveDirectory("Dir::Etc::preferencesparts")) {
		if name := filepath.Base(path); name != filepath.Base(pinsPath) {
			if err := os.Symlink(path, filepath.Join(directory, name)); err != nil {
				return UpgradePlanner{}, errors.Join(err, os.RemoveAll(directory))
			}
		}
	}
	return UpgradePlanner{system: s, Configuration: configuration, directory: directory}, nil
}

// Close deletes the planner's directory.
func (p UpgradePlanner) Close() { os.RemoveAll(p.directory) }

// QueryCache passes the output of apt-cache to readOutput.
func (p UpgradePlanner) QueryCache(ctx context.Context, readOutput func(io.Reader) error, arguments ...string) error {
	return p.system.streamQuery(ctx, readOutput, "apt-cache",
		append(arguments, "--option=Dir::Etc::preferencesparts="+p.directory)...)
}

// InstallsRecommends reports whether apt installs recommended packages.
func (c Configuration) InstallsRecommends() bool { return !c.isFalse("APT::Install-Recommends") }

// InstallsSuggests reports whether apt installs suggested packages.
func (c Configuration) InstallsSuggests() bool {
	return c.Lookup("APT::Install-Suggests") != "" && !c.isFalse("APT::Install-Suggests")
}

// LocateStatus returns the path of dpkg's status file.
func (c Configuration) LocateStatus() string { return c.resolveDirectory("Dir::State::status") }

// ListDownloads maps the name of each package that apt-get would download for arguments to its hexadecimal SHA-256
// hash, which may be empty. A name has an architecture only if that is foreign.
func (p UpgradePlanner) ListDownloads(ctx context.Context, arguments ...string) (map[string]string, error) {
	plan, err := p.planCommand(ctx, arguments...)
	if err != nil {
		return nil, err
	}
	return plan.downloads, nil
}

func (p UpgradePlanner) planCommand(ctx context.Context, arguments ...string) (upgradePlan, error) {
	lines, err := p.system.runQuery(ctx, "apt-get", append([]string{
		"--print-uris", "--quiet=1", "--yes", "--allow-downgrades", "--allow-remove-essential",
		"--allow-unauthenticated", "--option=Acquire::ForceHash=SHA256",
		// These fix the format of the list of removals.
		"--verbose-versions=false", "--purge=false", "--option=APT::Output-Version=0",
		"--option=Dir::Etc::preferencesparts=" + p.directory,
		"--option=Dir::Cache::archives=" + p.directory + "/archives",
	}, arguments...)...)
	plan := upgradePlan{downloads: map[string]string{}}
	heading, nativeArchitecture := "", p.Configuration.Lookup("APT::Architecture")
	for _, line := range lines {
		if match := downloadPattern.FindStringSubmatch(line); match != nil {
			name, _ := url.PathUnescape(match[1])
			if architecture := match[2]; architecture != "all" && architecture != nativeArchitecture {
				name += ":" + architecture
			}
			plan.downloads[name] = strings.ToLower(match[3])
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

func (p UpgradePlanner) readVersions(ctx context.Context, names []string) (packages []packagePolicy, err error) {
	var lines []string
	err = p.QueryCache(ctx, collectLines(&lines), append([]string{"policy"}, names...)...)
	var current *listedVersion // It is nil below the installed version.
	for _, line := range lines {
		if name, isHeader := strings.CutSuffix(line, ":"); isHeader && !strings.HasPrefix(line, " ") {
			packages, current = append(packages, packagePolicy{name: name}), nil
		}
		if len(packages) == 0 {
			continue
		}
		last := &packages[len(packages)-1]
		if version, isCandidate := strings.CutPrefix(line, "  Candidate: "); isCandidate {
			last.candidateVersion = version
		} else if match := versionPattern.FindStringSubmatch(line); match != nil && match[1] == "***" {
			last.installedVersion, current = match[2], nil
			last.installedPriority, _ = strconv.Atoi(match[3])
		} else if match != nil {
			priority, _ := strconv.Atoi(match[3])
			last.otherVersions = append(last.otherVersions,
				listedVersion{version: match[2], priority: priority, isUpgrade: last.installedVersion == ""})
			current = &last.otherVersions[len(last.otherVersions)-1]
		} else if match := indexPattern.FindStringSubmatch(line); match != nil && current != nil {
			current.indexes = append(current.indexes, match[1])
		}
	}
	return packages, err
}
