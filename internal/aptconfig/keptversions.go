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

// manualPriority is that of a suite such as backports, from which apt takes a package only on request. dpkg's status
// file has it too.
const manualPriority = 100

// ExcludedVersion is a version that apt must not select.
type ExcludedVersion struct{ Name, Version string }

// formatPin returns the paragraph that gives priority to version. The hooks compare its comment.
func (k packagePolicy) formatPin(version string, priority int) string {
	name, _, _ := strings.Cut(k.name, ":")
	return fmt.Sprintf("\n# %s installed %s\nPackage: %s\nPin: version %s\nPin-Priority: %d\n",
		name, k.installedVersion, k.name, version, priority)
}

// formatPins returns the paragraphs that exclude each version that satisfies isExcluded. A manual upgrade gets none,
// because a pin has precedence over --target-release.
func (k packagePolicy) formatPins(isExcluded func(version string) bool) (pins string) {
	candidate, needsInstalledPin := k.findCandidate(), false
	for _, other := range k.otherVersions {
		switch {
		case k.installedVersion != "" && other.isUpgrade && other.priority <= manualPriority &&
			other.priority < candidate.priority:
			needsInstalledPin = needsInstalledPin || other.priority >= k.installedPriority
		case isExcluded(other.version):
			pins += k.formatPin(other.version, -1)
		}
	}
	if needsInstalledPin && isExcluded(k.candidateVersion) {
		// Otherwise the manual upgrade would become the candidate. A later version of the candidate's suite still does.
		pins += k.formatPin(k.installedVersion, manualPriority+1)
	}
	return pins
}

// findCandidate returns the zero value if the candidate is installed.
func (k packagePolicy) findCandidate() listedVersion {
	for _, other := range k.otherVersions {
		if other.version == k.candidateVersion {
			return other
		}
	}
	return listedVersion{}
}

// ListPinnedNames returns the packages that have a pin. A name has an architecture only if that is foreign.
func (s System) ListPinnedNames() (names []string, err error) {
	content, err := os.ReadFile(s.resolvePath(pinsPath))
	for line := range strings.Lines(string(content)) {
		if name, isName := strings.CutPrefix(strings.TrimSpace(line), "Package: "); isName {
			names = append(names, name)
		}
	}
	return slices.Compact(names), err
}

// WritePins replaces the pins, unless it fails. The new ones exclude excludedVersions, and the other versions that
// apt's lists have now of each of keptNames. So they cannot block a later fix, even if pkgswarm never runs again.
func (p UpgradePlanner) WritePins(ctx context.Context, keptNames []string, excludedVersions []ExcludedVersion) error {
	names := slices.Clone(keptNames)
	for _, excluded := range excludedVersions {
		names = append(names, excluded.Name)
	}
	if len(names) == 0 {
		return removeInOrder(p.system.resolvePath(pinsPath))
	}
	packages, err := p.readVersions(ctx, slices.Compact(slices.Sorted(slices.Values(names))))
	if err != nil {
		return err
	}
	var keptPackages []packagePolicy
	var pins string
	for _, policy := range packages {
		isKept := slices.Contains(keptNames, policy.name)
		if isKept {
			keptPackages = append(keptPackages, policy)
		}
		pins += policy.formatPins(func(version string) bool {
			return isKept || slices.Contains(excludedVersions, ExcludedVersion{policy.name, version})
		})
	}
	if len(keptPackages) > 0 {
		if err := p.checkPins(ctx, pins, keptPackages); err != nil {
			return err
		}
	}
	path := p.system.resolvePath(pinsPath)
	if pins == "" {
		return removeInOrder(path)
	}
	content := "# Written by pkgswarm after each update. The versions of priority -1 need a withdrawn file.\n" + pins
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
	pinned, err := p.planCommand(ctx, "dist-upgrade")
	if err = cmp.Or(err, os.Remove(pinsCopyPath)); err != nil {
		return err
	}
	for _, kept := range keptPackages {
		if _, isUpgraded := pinned.downloads[kept.name]; isUpgraded {
			return fmt.Errorf("another pin of %s has precedence", kept.name)
		}
		if version := kept.findIndependentUpgrade(); version != "" {
			return fmt.Errorf("a pin would hide version %s of %s, which another suite offers", version, kept.name)
		}
	}
	if len(pinned.removedNames) == 0 {
		return nil
	}
	original, err := p.planCommand(ctx, "dist-upgrade")
	if names := pinned.listNewRemovals(original); err == nil && len(names) > 0 {
		return fmt.Errorf("with pins, a full upgrade would remove %s", strings.Join(names, ", "))
	}
	return err
}

// findIndependentUpgrade returns an upgrade from an index that lacks the candidate, or "". A frontend that is limited
// to some suites, such as unattended-upgrade, selects that version whether or not the candidate is withdrawn.
// No such frontend omits a security suite, so a candidate from there has no independent upgrade.
func (k packagePolicy) findIndependentUpgrade() string {
	candidateIndexes := k.findCandidate().indexes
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
