package prefetch

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/format/aptprotocol"
)

// ErrNoAptSource reports that apt cannot tell what to prefetch. [ListUpgrades] can.
var ErrNoAptSource = errors.New("apt has no source for the archive")

// Plan is what to prefetch, and under which of apt's restrictions.
type Plan struct {
	Paths []string
	// InstalledSize is the declared size of the unpacked packages, or 0 if it is unknown.
	InstalledSize int64
	// RequiresTLS is set if one of the archive's sources uses https.
	RequiresTLS bool
	// MaxRate is apt's Dl-Limit in bytes per second, or 0.
	MaxRate int64
}

// AptQuery asks a system's apt what "apt full-upgrade" would download after an update to the peer's generation.
// It changes nothing in that system, and needs no privileges and no network.
type AptQuery struct {
	System aptconfig.System
	// ArchiveURLs identifies the archive's sources, besides the URLs of "pkgswarm apt enable".
	ArchiveURLs aptconfig.ArchiveURLs
	// Swarm has the name and the root key by which the query finds the peer's archive among those of apt.
	Swarm aptprotocol.Overrides
	// GatewayURL is the URL of the peer's gateway. If RequiresUse is set, the plan is empty unless apt is enabled
	// or the source names that URL.
	GatewayURL  string
	RequiresUse bool
	// ListsDirectory is an absolute path that holds a private set of package lists during the query.
	ListsDirectory string
	// CopyFile writes a file of the generation to outputPath. It returns [fs.ErrNotExist] if there is none.
	CopyFile func(ctx context.Context, archivePath, outputPath string) error
}

// Run returns the plan. With [ErrNoAptSource], that has only the restrictions.
func (q AptQuery) Run(ctx context.Context) (Plan, error) {
	configuration, err := q.System.ReadConfiguration(ctx)
	if errors.Is(err, exec.ErrNotFound) {
		return Plan{}, ErrNoAptSource
	} else if err != nil {
		return Plan{}, err
	}
	configuration = q.selectOwnArchive(configuration)
	q.ArchiveURLs = slices.Concat(q.ArchiveURLs, []string{q.GatewayURL}, configuration.Settings().ArchiveURLs)
	targets, err := q.System.ListIndexTargets(ctx)
	if err != nil {
		return Plan{}, err
	}
	unknownTargets := slices.DeleteFunc(slices.Clone(targets), func(target aptconfig.IndexTarget) bool {
		return !hasUnknownMirrors(target.RepositoryURI)
	})
	targets = slices.DeleteFunc(targets, func(target aptconfig.IndexTarget) bool { return !q.needsTarget(target) })
	if len(targets) == 0 {
		// The archive's source may be unreadable, or be one of unknownTargets.
		// Those and the URLs of "pkgswarm apt enable" decide the restrictions.
		targets = unknownTargets
		for _, archiveURL := range configuration.Settings().ArchiveURLs {
			targets = append(targets, aptconfig.IndexTarget{RepositoryURI: archiveURL})
		}
		return q.buildPlan(configuration, targets, nil), ErrNoAptSource
	}
	if q.RequiresUse && configuration.Settings().GatewayAddress == "" {
		targets = slices.DeleteFunc(targets, func(target aptconfig.IndexTarget) bool {
			return !aptconfig.ArchiveURLs{q.GatewayURL}.ContainsSource(target.RepositoryURI)
		})
		if len(targets) == 0 {
			return Plan{}, nil
		}
	}
	defer os.RemoveAll(q.ListsDirectory)
	if err := q.createLists(ctx, targets); err != nil {
		return Plan{}, err
	}
	archivesPath := filepath.Join(q.ListsDirectory, "archives")
	if err := linkCachedPackages(configuration.ArchivesDirectory(), archivesPath); err != nil {
		return Plan{}, err
	}
	uris, err := q.System.ListUpgradeURIs(ctx, q.ListsDirectory, archivesPath)
	plan := q.buildPlan(configuration, targets, uris)
	if len(plan.Paths) > 0 {
		plan.InstalledSize = aptprotocol.ReadInstalledSizes(q.ListsDirectory).SumSizes(uris)
	}
	return plan, err
}

// linkCachedPackages fills the new directory outputPath with symbolic links to the packages in cachePath. In the cache
// itself, a query by root would delete the plain packages that a running apt is about to install.
func linkCachedPackages(cachePath, outputPath string) error {
	err := os.MkdirAll(filepath.Join(outputPath, "partial"), 0o700)
	entries, _ := os.ReadDir(cachePath) // An unreadable cache counts as empty.
	for _, entry := range entries {
		if name := entry.Name(); err == nil && filepath.Ext(name) == ".deb" {
			err = os.Symlink(filepath.Join(cachePath, name), filepath.Join(outputPath, name))
		}
	}
	return err
}

// selectOwnArchive selects the archive of the peer's swarm, or else one whose swarm is unknown and whose gateway
// is the peer's. The default archive may be the peer's with any gateway, such as that of a container's host.
func (q AptQuery) selectOwnArchive(configuration aptconfig.Configuration) aptconfig.Configuration {
	name := aptconfig.NoArchive
	for _, archive := range configuration.ListArchives() {
		selection := configuration.SelectArchive(archive.Name)
		recorded := aptprotocol.LoadOverrides(selection)
		if recorded.IsSameSwarm(q.Swarm) {
			return selection
		}
		if recorded.SwarmName == "" && (archive.Name == "" || "http://"+archive.GatewayAddress == q.GatewayURL) {
			name = archive.Name
		}
	}
	return configuration.SelectArchive(name)
}

// needsTarget reports whether target is a Packages index of the archive that apt downloads.
func (q AptQuery) needsTarget(target aptconfig.IndexTarget) bool {
	if strings.Contains(target.MetaKey, "/binary-all/") {
		// Most archives repeat these packages in each architecture's index, and apt then skips this one.
		if paths, _ := filepath.Glob(target.ListPath + "*"); len(paths) == 0 {
			return false
		}
	}
	return target.Identifier == "Packages" && q.ArchiveURLs.ContainsSource(target.RepositoryURI)
}

// createLists writes targets and their release files, and links the system's lists of all other suites.
func (q AptQuery) createLists(ctx context.Context, targets []aptconfig.IndexTarget) error {
	if err := os.RemoveAll(q.ListsDirectory); err != nil {
		return err
	}
	if err := os.Mkdir(q.ListsDirectory, 0o700); err != nil {
		return err
	}
	var suitePrefixes []string
	for _, target := range targets {
		suitePrefix, err := q.copyTarget(ctx, target)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if suitePrefix != "" {
			suitePrefixes = append(suitePrefixes, suitePrefix)
		}
	}
	systemListPaths, err := filepath.Glob(filepath.Join(filepath.Dir(targets[0].ListPath), "*_*"))
	for _, listPath := range systemListPaths {
		name := filepath.Base(listPath)
		if !slices.ContainsFunc(suitePrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			err = errors.Join(err, os.Symlink(listPath, filepath.Join(q.ListsDirectory, name)))
		}
	}
	return err
}

// copyTarget writes target and its release file, and returns the start of the names of its suite's lists.
// suitePrefix is empty only if the release file was not written.
func (q AptQuery) copyTarget(ctx context.Context, target aptconfig.IndexTarget) (suitePrefix string, err error) {
	archivePath, _ := q.ArchiveURLs.FindPath(target.RepositoryURI, target.URI)
	suiteDirectory := strings.TrimSuffix(archivePath, target.MetaKey)
	suitePrefix = strings.TrimSuffix(filepath.Base(target.ListPath), aptconfig.FormatListName(target.MetaKey))
	copySuiteFile := func(relativePath string) error {
		outputPath := filepath.Join(q.ListsDirectory, suitePrefix+aptconfig.FormatListName(relativePath))
		return q.CopyFile(ctx, suiteDirectory+relativePath, outputPath)
	}
	err = copySuiteFile("InRelease")
	if errors.Is(err, fs.ErrNotExist) {
		err = copySuiteFile("Release")
	}
	if err != nil {
		return "", err
	}
	return suitePrefix, copySuiteFile(target.MetaKey)
}

func (q AptQuery) buildPlan(
	configuration aptconfig.Configuration, targets []aptconfig.IndexTarget, uris []string,
) Plan {
	var plan Plan
	scheme := "http"
	isSameSource := func(a, b aptconfig.IndexTarget) bool { return a.RepositoryURI == b.RepositoryURI }
	for _, target := range slices.CompactFunc(targets, isSameSource) {
		for _, uri := range uris {
			if archivePath, isFound := q.ArchiveURLs.FindPath(target.RepositoryURI, uri); isFound {
				plan.Paths = append(plan.Paths, archivePath)
			}
		}
		for _, location := range aptconfig.ListLocations(target.RepositoryURI) {
			if hasUnknownMirrors(location) || strings.Contains(location, "https:") {
				scheme = "https"
			}
		}
	}
	slices.Sort(plan.Paths)
	plan.Paths = slices.Compact(plan.Paths)
	plan.RequiresTLS = scheme == "https"
	plan.MaxRate = configuration.DownloadLimit(scheme)
	return plan
}

// hasUnknownMirrors reports whether repositoryURI is a remote or unreadable mirror list, whose mirrors may use https.
func hasUnknownMirrors(repositoryURI string) bool {
	return strings.HasPrefix(repositoryURI, "mirror") && len(aptconfig.ListLocations(repositoryURI)) == 1
}
