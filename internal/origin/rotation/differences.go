package rotation

import (
	"fmt"
	"maps"
	"slices"

	"pkgswarm/internal/format/index"
)

// ListUnsafeChanges describes the changes from own to other with which a thief could keep control of a swarm:
// all of them, except added withdrawals and their reasons.
func ListUnsafeChanges(own, other index.Roster) (changes []string) {
	if own.OriginURL != other.OriginURL {
		changes = append(changes, fmt.Sprintf("the origin is %q instead of %q", other.OriginURL, own.OriginURL))
	}
	if own.RolloutPercent != other.RolloutPercent {
		changes = append(changes,
			fmt.Sprintf("the rollout is %d%% instead of %d%%", other.RolloutPercent, own.RolloutPercent))
	}
	changes = slices.Concat(changes,
		describeListChanges("tracker", own.Trackers, other.Trackers, func(t index.Tracker) string { return t.Address }),
		describeListChanges("replica", own.Replicas, other.Replicas, func(r index.Replica) string { return r.Address }),
		describeListChanges("mirror", own.Mirrors, other.Mirrors, func(mirrorURL string) string { return mirrorURL }))
	if !maps.Equal(own.MirrorRates, other.MirrorRates) {
		changes = append(changes, "the rates of the mirrors differ")
	}
	if own.StrictSpeedFloor != other.StrictSpeedFloor {
		changes = append(changes, "the speed floors differ")
	}
	if ended := slices.DeleteFunc(slices.Clone(own.Withdrawn), other.IsWithdrawn); len(ended) > 0 {
		changes = append(changes, fmt.Sprintf("%d withdrawals have ended, such as that of %s", len(ended), ended[0]))
	}
	return changes
}

func describeListChanges[Server comparable](
	kind string, own, other []Server, formatName func(Server) string,
) (changes []string) {
	for _, server := range own {
		if !slices.Contains(other, server) {
			changes = append(changes, fmt.Sprintf("%s %q is removed", kind, formatName(server)))
		}
	}
	for _, server := range other {
		if !slices.Contains(own, server) {
			changes = append(changes, fmt.Sprintf("%s %q is added", kind, formatName(server)))
		}
	}
	return changes
}
