package origin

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
func (o *origin) rebuildDeltasIfNothingElseIsMissing(ctx context.Context, missing []index.Location) error {
	if slices.ContainsFunc(missing, func(location index.Location) bool { return findDeltaPath(location) == "" }) {
		return nil
	}
	return o.rebuildDeltas(ctx, missing)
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
func (o *origin) rebuildDeltas(ctx context.Context, missing []index.Location) error {
	if o.DeltaThreadCount == 0 {
		return nil
	}
	buildResult := make(chan error, 1)
	go func() { buildResult <- o.buildMissingDeltas(ctx, missing) }()
	hasConsumedRequest := false
	for attempt := 1; ; attempt++ {
		select {
		case err := <-buildResult:
			if hasConsumedRequest {
				notify.SendSignal(o.restoreRequests) // The request still needs a whole pass of runRestoreLoop.
			}
			return err
		case <-o.restoreRequests:
			hasConsumedRequest, attempt = true, 0
		case <-time.After(restoreRetryPolicy.ComputeDelay(attempt)):
		}
		if err := o.restoreExceptDeltas(ctx); err != nil {
			o.Logger.Debug("files not restored during a delta build", "error", err)
		}
	}
}

// restoreExceptDeltas asks each source for the missing blobs that are no deltas.
func (o *origin) restoreExceptDeltas(ctx context.Context) error {
	isDelta := func(location index.Location) bool { return findDeltaPath(location) != "" }
	for _, restore := range append(o.listServerSources(), o.restoreFromPeers) {
		missing, err := o.findMissingBlobs(ctx)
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

func (o *origin) buildMissingDeltas(ctx context.Context, missing []index.Location) error {
	targets := map[deltapath.ShortHash]index.Entry{}
	for _, location := range missing {
		if name, isDelta := deltapath.Parse(findDeltaPath(location)); isDelta {
			targets[name.Target] = index.Entry{}
		}
	}
	for record, err := range o.catalog.Records("") {
		if err != nil {
			return err
		}
		if _, isTarget := targets[deltapath.Shorten(record.SHA256)]; isTarget {
			targets[deltapath.Shorten(record.SHA256)] = record.Entry
		}
	}
	return o.restoreEach(ctx, missing, func(location index.Location) error {
		name, isDelta := deltapath.Parse(findDeltaPath(location))
		if !isDelta {
			return nil
		}
		pair := deltabuild.Pair{Base: index.Entry{Blob: index.Blob{SHA256: name.Base}}, Target: targets[name.Target]}
		target, err := os.Open(o.store.FormatPath(pair.Target.SHA256))
		if err != nil {
			return err
		}
		defer target.Close()
		return o.restoreBlob(location.Blob, func(file *store.File) error {
			return o.deltas.RebuildResult(ctx, pair, target, file.WriteAll)
		})
	})
}
