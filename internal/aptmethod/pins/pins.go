// Package pins keeps each installed package whose upgrade needs a withdrawn file at its version, so that the other
// upgrades proceed.
package pins

import (
	"context"
	"io"
	"os"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/format/debian"
)

// KeptPackage is a package whose upgrade needs a withdrawn file.
type KeptPackage struct {
	// Name has an architecture only if that is foreign.
	Name string
	// InstalledVersion is empty for a new essential package, which every full upgrade would install.
	InstalledVersion string
	// CandidateHash is the hexadecimal SHA-256 hash of the upgrade, which need not be withdrawn itself.
	CandidateHash string
}

// KeepVersions replaces the pins of system. They exclude every other version of each package whose candidate needs a
// file that satisfies isWithdrawn, which takes a hexadecimal SHA-256 hash. Of another installed package they exclude
// only the withdrawn upgrades, which a frontend that is limited to some suites would select.
func KeepVersions(ctx context.Context, system aptconfig.System, isWithdrawn func(string) bool) ([]KeptPackage, error) {
	planner, err := system.NewUpgradePlanner(ctx)
	if err != nil {
		return nil, err
	}
	defer planner.Close()
	graph, err := readGraph(ctx, planner)
	if err != nil {
		return nil, err
	}
	// Without a plan, the graph assumes that apt selects the first available alternative.
	graph.plannedDownloads, _ = planner.ListDownloads(ctx, "dist-upgrade")
	graph.blockCandidates(isWithdrawn)
	var keptPackages []KeptPackage
	var keptNames, upgradableNames []string
	for _, state := range graph.relevantPackages {
		if state.isBlocked && (state.installed != nil || state.candidate.IsEssential) {
			kept := KeptPackage{Name: state.name, CandidateHash: state.candidate.SHA256}
			if state.installed != nil {
				kept.InstalledVersion = state.installed.Version
			}
			keptPackages, keptNames = append(keptPackages, kept), append(keptNames, state.name)
		} else if state.installed != nil && state.hasNewCandidate() {
			upgradableNames = append(upgradableNames, state.name)
		}
	}
	withdrawnUpgrades, err := listWithdrawnUpgrades(ctx, planner, graph, upgradableNames, isWithdrawn)
	if err != nil {
		return nil, err
	}
	return keptPackages, planner.WritePins(ctx, keptNames, withdrawnUpgrades)
}

// readGraph returns the installed version and the candidate of every package.
func readGraph(ctx context.Context, planner aptconfig.UpgradePlanner) (*packageGraph, error) {
	configuration := planner.Configuration
	graph := newPackageGraph(configuration.Lookup("APT::Architecture"), configuration.InstallsRecommends())
	graph.installsSuggests = configuration.InstallsSuggests()
	statusFile, err := os.Open(configuration.LocateStatus())
	if err != nil {
		return nil, err
	}
	defer statusFile.Close()
	err = debian.ReadRelatedPackages(statusFile, func(version *debian.RelatedPackage) {
		if version.IsInstalled {
			graph.addVersion(version)
		}
	})
	if err != nil {
		return nil, err
	}
	return graph, planner.QueryCache(ctx, func(output io.Reader) error {
		return debian.ReadRelatedPackages(output, graph.addVersion)
	}, "dumpavail")
}

// listWithdrawnUpgrades returns those of the installed packages with names, except for their candidates.
func listWithdrawnUpgrades(
	ctx context.Context, planner aptconfig.UpgradePlanner, graph *packageGraph, names []string,
	isWithdrawn func(string) bool,
) (upgrades []aptconfig.ExcludedVersion, err error) {
	if len(names) == 0 {
		return nil, nil
	}
	visit := func(listed *debian.RelatedPackage) {
		state := graph.packages[graph.formatName(listed)]
		if isWithdrawn(listed.SHA256) && state != nil && state.installed != nil && state.hasNewCandidate() &&
			listed.Version != state.candidate.Version &&
			debian.CompareVersions(listed.Version, state.installed.Version) > 0 {
			upgrades = append(upgrades, aptconfig.ExcludedVersion{Name: state.name, Version: listed.Version})
		}
	}
	err = planner.QueryCache(ctx, func(output io.Reader) error { return debian.ReadRelatedPackages(output, visit) },
		append([]string{"show", "--all-versions"}, names...)...)
	return upgrades, err
}
