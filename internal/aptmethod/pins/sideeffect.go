package pins

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"pkgswarm/internal/aptconfig"
)

// Transaction is what apt is about to pass to dpkg.
type Transaction struct {
	// Arguments and TargetRelease may be empty.
	Arguments     []string
	TargetRelease string
	// Changes have the form NAME=VERSION or NAME-, without an architecture.
	Changes []string
}

// FindSideEffect asks apt's resolver whether a change is only due to the pins of system: the removal of a package that
// it would otherwise upgrade, or another version than the withdrawn one of the target release. effect describes that
// change, or is empty. withdrawnHash is empty if the plan without pins has no file that satisfies isWithdrawn.
func FindSideEffect(
	ctx context.Context, system aptconfig.System, transaction Transaction, isWithdrawn func(string) bool,
) (effect, withdrawnHash string, err error) {
	pinnedNames, err := system.ListPinnedNames()
	if err != nil {
		return "", "", err
	}
	planner, err := system.NewUpgradePlanner(ctx)
	if err != nil {
		return "", "", err
	}
	defer planner.Close()
	release := transaction.TargetRelease
	// The pins were computed for the configured release.
	hasOtherRelease := release != "" && release != planner.Configuration.Lookup("APT::Default-Release")
	var removedNames, replacedNames, installations []string
	for _, change := range transaction.Changes {
		name, _, isInstallation := strings.Cut(change, "=")
		switch names := selectNames(pinnedNames, name); {
		case isInstallation && hasOtherRelease && len(names) > 0 && !slices.Contains(transaction.Arguments, change):
			replacedNames, installations = append(replacedNames, names...), append(installations, names...)
		case isInstallation:
			installations = append(installations, change)
		case !slices.Contains(transaction.Arguments, change):
			removedNames = append(removedNames, selectNames(pinnedNames, strings.TrimSuffix(change, "-"))...)
		}
	}
	// An installation that is not requested may replace the removed package, and so seem to justify the removal.
	for _, request := range [][]string{installations, transaction.selectRequested(installations)} {
		if len(request) == 0 || len(removedNames)+len(replacedNames) == 0 {
			break
		}
		downloads, err := planner.ListDownloads(ctx,
			append([]string{"install", "--option=APT::Default-Release=" + release}, request...)...)
		if err != nil && len(removedNames) > 0 {
			return "", "", fmt.Errorf("apt would remove %s, whose upgrade needs a withdrawn file; "+
				"if that is intended, remove it first: %w", removedNames[0], err)
		}
		for _, name := range replacedNames {
			if isWithdrawn(downloads[name]) {
				return fmt.Sprintf("install %s from another suite than %s", name, release), downloads[name], nil
			}
		}
		for _, name := range removedNames {
			if ownHash, isUpgraded := downloads[name]; isUpgraded {
				hashes := append([]string{ownHash}, slices.Sorted(maps.Values(downloads))...)
				if index := slices.IndexFunc(hashes, isWithdrawn); index >= 0 {
					withdrawnHash = hashes[index]
				}
				return "remove " + name + " instead of upgrading it", withdrawnHash, nil
			}
		}
	}
	return "", "", nil
}

// selectRequested returns those of installations whose package an argument names.
func (t Transaction) selectRequested(installations []string) []string {
	cutName := func(word string) string { return word[:strings.IndexAny(word+"=", "=/:")] }
	return slices.DeleteFunc(slices.Clone(installations), func(installation string) bool {
		name := cutName(installation)
		return !slices.ContainsFunc(t.Arguments, func(word string) bool { return cutName(word) == name })
	})
}

// selectNames returns those of fullNames that are name with or without an architecture.
func selectNames(fullNames []string, name string) []string {
	return slices.DeleteFunc(slices.Clone(fullNames), func(fullName string) bool {
		return fullName != name && !strings.HasPrefix(fullName, name+":")
	})
}
