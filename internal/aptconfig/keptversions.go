package aptconfig

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// pinsPath is relative to a system's root. It sorts early, because the first pin that matches a version applies.
const pinsPath = "etc/apt/preferences.d/00-pkgswarm-withdrawals"

// securityIndexPattern matches apt's description of an index whose suite's name ends with "-security".
var securityIndexPattern = regexp.MustCompile(`^\S+ \S+-security/`)

// ExcludedVersion is a version that apt must not select.
type ExcludedVersion struct{ Name, Version, InstalledVersion string }

func formatPins(excludedVersions []ExcludedVersion) string {
	content := "# Written by pkgswarm after each update. These versions need a withdrawn file.\n"
	for _, excluded := range excludedVersions {
		name, _, _ := strings.Cut(excluded.Name, ":")
		content += fmt.Sprintf("\n# %s installed %s\n", name, excluded.InstalledVersion) // The hook compares this line.
		content += fmt.Sprintf("Package: %s\nPin: version %s\nPin-Priority: -1\n", excluded.Name, excluded.Version)
	}
	return content
}

// WritePins replaces the pins, unless it fails. The new ones exclude excludedVersions, and the other versions that
// apt's lists have now of each of keptNames. So they cannot block a later fix, even if pkgswarm never runs again.
func (p UpgradePlanner) WritePins(ctx context.Context, keptNames []string, excludedVersions []ExcludedVersion) error {
	if len(keptNames) > 0 {
		keptPackages, err := p.readVersions(ctx, keptNames)
		if err != nil {
			return err
		}
		for _, kept := range keptPackages {
			for _, other := range kept.otherVersions {
				excludedVersions = append(excludedVersions,
					ExcludedVersion{kept.name, other.version, kept.installedVersion})
			}
		}
		if err := p.checkPins(ctx, formatPins(excludedVersions), keptPackages); err != nil {
			return err
		}
	}
	path, content := p.system.resolvePath(pinsPath), formatPins(excludedVersions)
	if len(excludedVersions) == 0 {
		return removeInOrder(path)
	}
	if previous, _ := os.ReadFile(path); string(previous) == content {
		return nil // A write would make the peer compute its prefetch again.
	}
	return writePublicFile(path, content, 0o644)
}

// checkPins returns an error unless pins keep keptPackages and do no harm.
func (p UpgradePlanner) checkPins(ctx context.Context, pins string, keptPackages []packagePolicy) error {
	pinsCopyPath := filepath.Join(p.directory, filepath.Base(pinsPath))
	if err := os.WriteFile(pinsCopyPath, []byte(pins), 0o600); err != nil {
		return err
	}
	pinned, err := p.planUpgrade(ctx)
	if err = cmp.Or(err, os.Remove(pinsCopyPath)); err != nil {
		return err
	}
	for _, kept := range keptPackages {
		if slices.Contains(pinned.downloadedNames, kept.name) {
			return fmt.Errorf("another pin of %s has precedence", kept.name)
		}
		if version := kept.findIndependentUpgrade(); version != "" {
			return fmt.Errorf("a pin would hide version %s of %s, which another suite offers", version, kept.name)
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
// No such frontend omits a security suite, so a candidate from there has no independent upgrade.
func (k packagePolicy) findIndependentUpgrade() string {
	// manualPriority is that of a suite such as backports, from which apt takes a package only on request.
	const manualPriority = 100
	var candidateIndexes []string
	for _, other := range k.otherVersions {
		if other.version == k.candidateVersion {
			candidateIndexes = other.indexes
		}
	}
	if slices.ContainsFunc(candidateIndexes, securityIndexPattern.MatchString) {
		return ""
	}
	lacksCandidate := func(index string) bool { return !slices.Contains(candidateIndexes, index) }
	for _, other := range k.otherVersions {
		if other.isUpgrade && other.priority > manualPriority && slices.ContainsFunc(other.indexes, lacksCandidate) {
			return other.version
		}
	}
	return ""
}
