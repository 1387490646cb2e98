package restore

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/deltabuild"
	"pkgswarm/internal/storage/store"
)

// rebuildDeltasIfNothingElseIsMissing keeps builds, which can take hours, from delaying irreplaceable content.
func (r *Restorer) rebuildDeltasIfNothingElseIsMissing(ctx context.Context, missing []index.Location) error {
	if slices.ContainsFunc(missing, func(location index.Location) bool { return findDeltaPath(location) == "" }) {
		return nil
	}
	return r.rebuildDeltas(ctx, missing)
}

// findDeltaPath returns the empty string if location is not that of a delta.
func findDeltaPath(location index.Location) string {
	if pathIndex := slices.IndexFunc(location.Paths, deltapath.IsDelta); pathIndex >= 0 {
		return location.Paths[pathIndex]
	}
	return ""
}

// rebuildDeltas builds the missing deltas again from their packages. No copy of a delta survives a withdrawal.
// Builds can take hours, so it restores the other missing blobs meanwhile. Only runRestoreLoop may call it.
func (r *Restorer) rebuildDeltas(ctx context.Context, missing []index.Location) error {
	if r.config.RebuildDelta == nil {
		return nil
	}
	buildResult := make(chan error, 1)
	go func() { buildResult <- r.buildMissingDeltas(ctx, missing) }()
	hasConsumedRequest := false
	for attempt := 1; ; attempt++ {
		select {
		case err := <-buildResult:
			if hasConsumedRequest {
				notify.SendSignal(r.config.Requests) // The request still needs a whole pass of runRestoreLoop.
			}
			return err
		case <-r.config.Requests:
			hasConsumedRequest, attempt = true, 0
		case <-time.After(restoreRetryPolicy.ComputeDelay(attempt)):
		}
		if err := r.restoreExceptDeltas(ctx); err != nil {
			r.config.Logger.Debug("files not restored during a delta build", "error", err)
		}
	}
}

// restoreExceptDeltas asks each source for the missing blobs that are no deltas.
func (r *Restorer) restoreExceptDeltas(ctx context.Context) error {
	isDelta := func(location index.Location) bool { return findDeltaPath(location) != "" }
	for _, restore := range append(r.listServerSources(), r.config.FetchFromPeers) {
		missing, err := r.findMissingBlobs(ctx)
		missing = slices.DeleteFunc(missing, isDelta)
		if err != nil || len(missing) == 0 {
			return err
		}
		if err := errors.Join(ignoreArchiveStall(restore(ctx, missing)), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (r *Restorer) buildMissingDeltas(ctx context.Context, missing []index.Location) error {
	targets := map[deltapath.ShortHash]index.Entry{}
	for _, location := range missing {
		if name, isDelta := deltapath.Parse(findDeltaPath(location)); isDelta {
			targets[name.Target] = index.Entry{}
		}
	}
	for record, err := range r.config.Catalog.Records("") {
		if err != nil {
			return err
		}
		if _, isTarget := targets[deltapath.Shorten(record.SHA256)]; isTarget {
			targets[deltapath.Shorten(record.SHA256)] = record.Entry
		}
	}
	return restoreEach(ctx, r.config.Logger, missing, func(location index.Location) error {
		name, isDelta := deltapath.Parse(findDeltaPath(location))
		if !isDelta {
			return nil
		}
		pair := deltabuild.Pair{Base: index.Entry{Blob: index.Blob{SHA256: name.Base}}, Target: targets[name.Target]}
		target, err := os.Open(r.config.Store.FormatPath(pair.Target.SHA256))
		if err != nil {
			return err
		}
		defer target.Close()
		return r.restoreBlob(location.Blob, func(file *store.File) error {
			return r.config.RebuildDelta(ctx, pair, name.Segment, target, file.WriteAll)
		})
	})
}
