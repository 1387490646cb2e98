package retention

import (
	"context"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
)

var heldIndexRetries = backoff.Policy{Initial: time.Second, Max: time.Hour}

// listMissingHeldObjects returns the objects of the held head that a later request may need and that the
// peer neither stores nor can regenerate: the snapshots of the unloaded sections, and the retired lists.
func (r *Regenerator) listMissingHeldObjects() (objects []index.Location) {
	head := r.config.Local.State().HeldHead
	if head == nil {
		return nil
	}
	loadedSections := r.config.Catalog.LoadedSections()
	for _, section := range head.Sections {
		if !slices.Contains(loadedSections, section.Name) {
			objects = append(objects, index.LocateObject(section.Snapshot, section.Generation))
			if section.Retired.Size > 0 {
				objects = append(objects, index.LocateObject(section.Retired, section.Generation))
			}
		}
	}
	return slices.DeleteFunc(append(objects, r.config.Catalog.ListUnappliedRetiredLists()...),
		func(object index.Location) bool { return r.config.Store.IsComplete(object.SHA256) })
}

// runHeldIndexFetches stores the rest of a held generation's index, which other nodes delete within minutes
// after the next publish.
func (r *Regenerator) runHeldIndexFetches(ctx context.Context) {
	var objects []index.Location
	hasMissingObjects := func() bool {
		objects = r.listMissingHeldObjects()
		return len(objects) > 0
	}
	for attemptCount := 1; r.changes.WaitUntil(ctx, hasMissingObjects) == nil && ctx.Err() == nil; attemptCount++ {
		generation := r.config.Catalog.Generation()
		err := content.FetchEach(ctx, objects, r.config.FetchObject)
		if err != nil && attemptCount == 1 && ctx.Err() == nil {
			r.config.Logger.Warn("cannot fetch the held index of the other architectures", "error", err)
		}
		hasSwitched := func() bool { return r.config.Catalog.Generation() != generation }
		if r.changes.WaitWithTimeout(ctx, heldIndexRetries.ComputeDelay(attemptCount), hasSwitched) {
			attemptCount = 0
		}
	}
}
