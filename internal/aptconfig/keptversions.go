package aptconfig

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// pinsPath is relative to a system's root. It sorts early, because the first pin that matches a version applies.
const pinsPath = "etc/apt/preferences.d/00-pkgswarm-withdrawals"

// KeptPackage is an installed package whose upgrade needs a withdrawn file.
type KeptPackage struct {
	// Name has an architecture only if that is foreign.
	Name             string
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
	keptPackages, err := s.findKeptPackages(ctx, isWithdrawn)
	if err != nil || len(keptPackages) == 0 {
		return nil, errors.Join(err, removeInOrder(s.resolvePath(pinsPath)))
	}
	content := formatPins(keptPackages)
	if previous, _ := os.ReadFile(s.resolvePath(pinsPath)); string(previous) == content {
		return keptPackages, nil // A write would make the peer compute its prefetch again.
	}
	return keptPackages, writePublicFile(s.resolvePath(pinsPath), content, 0o644)
}

func formatPins(keptPackages []KeptPackage) string {
	content := "# Written by pkgswarm after each update. The upgrades of these packages need a withdrawn file.\n"
	for _, kept := range keptPackages {
		name, _, _ := strings.Cut(kept.Name, ":")
		content += fmt.Sprintf("\n# %s installed %s\n", name, kept.InstalledVersion) // The hook compares this line.
		for _, other := range kept.otherVersions {
			content += fmt.Sprintf("Package: %s\nPin: version %s\nPin-Priority: -1\n\n", kept.Name, other.version)
		}
	}
	return content
}

// findKeptPackages compares apt's full upgrade with one that must not use the withdrawn files. Pinning only their
// own packages would let apt remove those, in order to upgrade a package on whose installed version they depend.
func (s System) findKeptPackages(ctx context.Context, isWithdrawn func(string) bool) ([]KeptPackage, error) {
	planner, err := s.newUpgradePlanner(ctx)
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(planner.directory)
	original, err := planner.planUpgrade(ctx)
	if err != nil || !slices.ContainsFunc(slices.Collect(maps.Values(original.downloads)), isWithdrawn) {
		return nil, err
	}
	packages, err := planner.readVersions(ctx, slices.Sorted(maps.Keys(original.downloads)))
	if err != nil {
		return nil, err
	}
	var constraints []string
	for i, planned := range packages {
		packages[i].CandidateHash = original.downloads[planned.Name]
		if isWithdrawn(packages[i].CandidateHash) {
			constraints = append(constraints, planned.formatConstraint())
		}
	}
	constrained, err := planner.planWithoutNewRemovals(ctx, original, constraints)
	if err != nil {
		return nil, err
	}
	packages = slices.DeleteFunc(packages, func(planned KeptPackage) bool {
		_, isUpgraded := constrained.downloads[planned.Name]
		return isUpgraded || planned.InstalledVersion == ""
	})
	if len(packages) == 0 {
		return nil, nil
	}
	return packages, planner.checkPins(ctx, original, packages)
}

// formatConstraint returns the argument of apt-get that leaves the package as it is.
func (k KeptPackage) formatConstraint() string {
	if k.InstalledVersion == "" {
		return k.Name + "-"
	}
	return k.Name + "=" + k.InstalledVersion
}

// planWithoutNewRemovals adds a constraint for each package that apt would remove only because of the constraints.
func (p upgradePlanner) planWithoutNewRemovals(
	ctx context.Context, original upgradePlan, constraints []string,
) (upgradePlan, error) {
	// maxPlanCount limits the time that the hook adds to an update.
	const maxPlanCount = 8
	for planCount := 1; ; planCount++ {
		plan, err := p.planUpgrade(ctx, constraints...)
		names := plan.listNewRemovals(original)
		if err != nil || len(names) == 0 || planCount == maxPlanCount {
			return plan, err
		}
		removedPackages, err := p.readVersions(ctx, names)
		if err != nil {
			return plan, err
		}
		for _, removed := range removedPackages {
			constraints = append(constraints, removed.formatConstraint())
		}
	}
}

// checkPins returns an error unless the pins of keptPackages keep those packages and do no harm.
func (p upgradePlanner) checkPins(ctx context.Context, original upgradePlan, keptPackages []KeptPackage) error {
	pinsCopyPath := filepath.Join(p.directory, filepath.Base(pinsPath))
	if err := os.WriteFile(pinsCopyPath, []byte(formatPins(keptPackages)), 0o600); err != nil {
		return err
	}
	pinned, err := p.planUpgrade(ctx)
	if err != nil {
		return err
	}
	if names := pinned.listNewRemovals(original); len(names) > 0 {
		return fmt.Errorf("with pins, a full upgrade would remove %s", strings.Join(names, ", "))
	}
	for _, kept := range keptPackages {
		if _, isUpgraded := pinned.downloads[kept.Name]; isUpgraded {
			return fmt.Errorf("another pin of %s has precedence", kept.Name)
		}
		if version := kept.findIndependentUpgrade(); version != "" {
			return fmt.Errorf("a pin would hide version %s of %s, which another suite offers", version, kept.Name)
		}
	}
	return nil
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
