package deltaplan

import (
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/origin/changeset"
)

// ExplainMissingDeltas maps the path of each new package without a delta to the reason. Those are the packages that
// changes adds to the catalog's generation or, if there are none, the ones that were published last.
func (p *Planner) ExplainMissingDeltas(changes *changeset.Set) (map[string]string, error) {
	if p.ThreadCount == 0 {
		return nil, errDeltasDisabled
	}
	inventory, _, err := p.readInventory(changes)
	if err != nil {
		return nil, err
	}
	reasons, isPending, hasDelta := map[string]string{}, p.Builder.ListPending(), inventory.ListDeltaTargets()
	for _, target := range inventory.ListNewestPackages() {
		pairs := inventory.ListPairs(target)
		switch {
		case hasDelta[deltapath.Shorten(target.SHA256)]:
		case len(pairs) == 0:
			reasons[target.Path] = "no lower version of the package is live or retained"
		case isPending[pairs[0].ID()]:
			reasons[target.Path] = "its delta is being built"
		default:
			if reason := p.Builder.ExplainResult(pairs[0]); reason != "" {
				reasons[target.Path] = reason
			}
		}
	}
	return reasons, nil
}
