package doctor

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/peer"
	"pkgswarm/internal/peer/listing"
)

// checkSuites names the suites of apt's sources that the peer's generation lacks. It returns no finding for a failed
// query, whose cause another check reports.
func checkSuites(ctx context.Context, system aptconfig.System, stateDirectory string, status peer.Status) []Finding {
	configuration, err := system.ReadConfiguration(ctx)
	if err != nil || status.Generation == 0 {
		return nil
	}
	targets, _ := system.ListIndexTargets(ctx)
	archiveURLs, isSelected := configuration.Settings().ArchiveURLs, map[string]bool{}
	for _, target := range targets {
		if indexPath, isFound := archiveURLs.FindPath(target.RepositoryURI, target.URI); isFound {
			if directory := strings.TrimSuffix(indexPath, "/"+target.MetaKey); debian.IsIndexPath(directory) {
				isSelected[parseSuiteName(directory)] = true
			}
		}
	}
	if len(isSelected) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	isPublished := map[string]bool{}
	err = control.CallStream(ctx, stateDirectory, peer.ListMethod, control.Empty{}, func(file listing.File) error {
		if debian.IsSuiteReleasePath(file.Path) {
			isPublished[parseSuiteName(path.Dir(file.Path))] = true
		}
		return nil
	})
	absent := slices.Sorted(maps.Keys(isSelected))
	absent = slices.DeleteFunc(absent, func(name string) bool { return isPublished[name] })
	if err != nil || len(absent) == 0 {
		return nil
	}
	message := fmt.Sprintf("apt takes the indexes of %q from its mirror, because the swarm has only %q",
		absent, slices.Sorted(maps.Keys(isPublished)))
	if len(absent) < len(isSelected) {
		return []Finding{{"suites", OK, message, ""}}
	}
	return []Finding{{"suites", Warning, message, "use the same suite names in apt's sources and on the server"}}
}

func parseSuiteName(directory string) string {
	return strings.TrimPrefix(directory, debian.DistsDirectory+"/")
}
