package aptconfig

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pkgswarm/internal/format/debian"
)

// pinsPath is relative to a system's root. It sorts early, because the first pin that matches a version applies.
const pinsPath = "etc/apt/preferences.d/00-pkgswarm-withdrawals"

// KeptPackage is a package whose upgrade needs a withdrawn file.
type KeptPackage struct {
	// Name has an architecture only if that is foreign.
	Name string
	// InstalledVersion is empty for a new essential package, which every full upgrade would install.
	InstalledVersion string
	// CandidateHash is the hexadecimal SHA-256 hash of the upgrade, which need not be withdrawn itself.
	CandidateHash    string
	candidateVersion string
	// otherVersions is in descending order.
	otherVersions []listedVersion
}

// KeepVersions pins each installed package whose upgrade needs a file that satisfies isWithdrawn, which takes a
// hexadecimal SHA-256 hash. It replaces the earlier pins. The new ones exclude the other versions that apt's lists have
// now, so that they cannot block a later fix, even if pkgswarm never runs again. After an error there are no pins.
func (s System) KeepVersions(ctx context.Context, isWithdrawn func(string) bool) ([]KeptPackage, error) {
	keptPackages, pins, err := s.computePins(ctx, isWithdrawn)
	if err != nil || pins == "" {
		return nil, errors.Join(err, removeInOrder(s.resolvePath(pinsPath)))
	}
	content := "# Written by pkgswarm after each update. These versions need a withdrawn file.\n" + pins
	if previous, _ := os.ReadFile(s.resolvePath(pinsPath)); string(previous) == content {
		return keptPackages, nil // A write would make the peer compute its prefetch again.
	}
	return keptPackages, writePublicFile(s.resolvePath(pinsPath), content, 0o644)
}

// formatPin returns the preferences that exclude version.
func formatPin(name, installedVersion, version string) string {
	// The hook compares the first line with dpkg's status.
	bareName, _, _ := strings.Cut(name, ":")
	return fmt.Sprintf("\n# %s installed %s\nPackage: %s\nPin: version %s\nPin-Priority: -1\n",
		bareName, installedVersion, name, version)
}

// computePins excludes every other version of each package whose candidate is blocked. Of another installed package
// it excludes only the withdrawn upgrades, which a frontend that is limited to some suites would select.
func (s System) computePins(
	ctx context.Context, isWithdrawn func(string) bool,
) (keptPackages []KeptPackage, pins string, err error) {
	planner, err := s.newUpgradePlanner(ctx)
	if err != nil {
		return nil, "", err
	}
	defer os.RemoveAll(planner.directory)
	graph, err := planner.readGraph(ctx)
	if err != nil {
		return nil, "", err
	}
	graph.blockCandidates(isWithdrawn)
	var keptNames, upgradableNames []string
	for _, state := range graph.relevantPackages {
		if state.isBlocked && (state.installed != nil || state.candidate.IsEssential) {
			keptNames = append(keptNames, state.name)
		} else if state.installed != nil && state.hasNewCandidate() {
			upgradableNames = append(upgradableNames, state.name)
		}
	}
	if len(upgradableNames) > 0 {
		err = planner.readPackages(ctx, func(listed *debian.RelatedPackage) {
			state := graph.packages[graph.formatName(listed)]
			if isWithdrawn(listed.SHA256) && state != nil && state.installed != nil &&
				listed.Version != state.candidate.Version &&
				debian.CompareVersions(listed.Version, state.installed.Version) > 0 {
				pins += formatPin(state.name, state.installed.Version, listed.Version)
			}
		}, append([]string{"show", "--all-versions"}, upgradableNames...)...)
	}
	if err != nil || len(keptNames) == 0 {
		return nil, pins, err
	}
	if keptPackages, err = planner.readVersions(ctx, slices.Sorted(slices.Values(keptNames))); err != nil {
		return nil, "", err
	}
	for i, kept := range keptPackages {
		if state := graph.packages[kept.Name]; state != nil && state.isBlocked {
			keptPackages[i].CandidateHash = state.candidate.SHA256
		}
		for _, other := range kept.otherVersions {
			pins += formatPin(kept.Name, kept.InstalledVersion, other.version)
		}
	}
	return keptPackages, pins, planner.checkPins(ctx, pins, keptPackages)
}

// checkPins returns an error unless pins keep keptPackages and do no harm.
func (p upgradePlanner) checkPins(ctx context.Context, pins string, keptPackages []KeptPackage) error {
	pinsCopyPath := filepath.Join(p.directory, filepath.Base(pinsPath))
	if err := os.WriteFile(pinsCopyPath, []byte(pins), 0o600); err != nil {
		return err
	}
	pinned, err := p.planUpgrade(ctx)
	if err = cmp.Or(err, os.Remove(pinsCopyPath)); err != nil {
		return err
	}
	for _, kept := range keptPackages {
		if slices.Contains(pinned.downloadedNames, kept.Name) {
			return fmt.Errorf("another pin of %s has precedence", kept.Name)
		}
		if version := kept.findIndependentUpgrade(); version != "" {
			return fmt.Errorf("a pin would hide version %s of %s, which another suite offers", version, kept.Name)
		}
	}
	if len(pinned.removedNames) == 0 {
		return nil
	}
	original, err := p.planUpgrade(ctx)
	if names := pinned.listNewRemovals(original); err == nil && len(names) > 0 {
		return fmt.Errorf("with pins, a full upgrade would remove %s", strings.Join(names, ", "))
	}
	return err
}

// findIndependentUpgrade returns an upgrade from an index that lacks the candidate, or "". A frontend that is limited
// to some suites, such as unattended-upgrade, selects that version whether or not the candidate is withdrawn.
func (k KeptPackage) findIndependentUpgrade() string {
	// manualPriority is that of a suite such as backports, from which apt takes a package only on request.
	const manualPriority = 100
	var candidateIndexes []string
	for _, other := range k.otherVersions {
		if other.version == k.candidateVersion {
			candidateIndexes = other.indexes
		}
	}
	lacksCandidate := func(index string) bool { return !slices.Contains(candidateIndexes, index) }
	for _, other := range k.otherVersions {
		if other.isUpgrade && other.priority > manualPriority && slices.ContainsFunc(other.indexes, lacksCandidate) {
			return other.version
		}
	}
	return ""
}
