package origin

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/patch"
	"pkgswarm/internal/origin/archiveaccess"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/mirror"
)

const (
	// maxConcurrentRestores limits the blobs that are fetched at once.
	maxConcurrentRestores = 256
	// While files are lost, the delay between attempts doubles within these limits.
	minRestoreDelay = 5 * time.Second
	maxRestoreDelay = time.Hour
)

var restoreRetryPolicy = backoff.Policy{Initial: minRestoreDelay, Max: maxRestoreDelay}

// runRestoreLoop fetches the live and retained content that the store lacks. It never blocks a publish.
func (o *origin) runRestoreLoop(ctx context.Context) {
	var retry <-chan time.Time
	// The archive and the mirrors need no tracker majority.
	notify.SendSignal(o.restoreRequests)
	_, stateChanged := o.states.Watch()
	withdrawn := o.states.Roster().Withdrawn
	for failureCount := 1; ; {
		select {
		case <-ctx.Done():
			return
		case <-stateChanged:
			// A withdrawal also ends through another origin, or through a command that fails afterward.
			_, stateChanged = o.states.Watch()
			roster := o.states.Roster()
			undone := slices.DeleteFunc(slices.Clone(withdrawn), roster.IsWithdrawn)
			if withdrawn = roster.Withdrawn; len(undone) == 0 {
				continue
			}
		case <-o.restoreRequests:
		case <-retry:
			failureCount++
		}
		o.statistics.isRestoring.Store(true)
		err := o.restoreContents(ctx)
		if err == nil {
			err = o.loadRestoredRetiredLists(ctx)
		}
		if o.statistics.isSynchronized.Load() {
			// The refresh loop reports and repeats a failure.
			_ = o.archive.Refresh(ctx)
		}
		o.statistics.isRestoring.Store(false)
		if lostCount := o.statistics.LostFiles().Count; (lostCount > 0 || err != nil) && ctx.Err() == nil {
			delay := restoreRetryPolicy.ComputeDelay(failureCount)
			o.Logger.Warn("restore is incomplete; see 'pkgswarm status'",
				"lost_file_count", lostCount, "retry_delay", delay, "error", err)
			retry = time.After(delay)
		} else {
			retry = nil
			failureCount = 1
		}
	}
}

// loadRestoredRetiredLists applies the retired lists that a synchronization did not find, and restores their files.
func (o *origin) loadRestoredRetiredLists(ctx context.Context) error {
	if !o.catalog.LacksRetired() {
		return nil
	}
	err := o.withGenerationLock(ctx, func() error { return o.catalog.LoadRetired(ctx, o.openObject) })
	notify.SendSignal(o.collectionRequests)
	return errors.Join(err, o.restoreContents(ctx))
}

// reportMissing starts the restore of a file that a request did not find in the store. It reports whether
// a source may still have the file. Requests for a known loss do not shorten the delay between attempts.
func (o *origin) reportMissing(contentHash index.Hash) bool {
	missing, unrestored := o.statistics.missingHashes.Load(), o.statistics.unrestoredHashes.Load()
	isKnown := missing != nil && (*missing)[contentHash]
	if isKnown && unrestored != nil && (*unrestored)[contentHash] {
		return false
	}
	record, isFile, _ := o.catalog.LookupHash(contentHash)
	if !isFile || record.Revoked || record.Retired && deltapath.IsDelta(record.Path) ||
		o.states.Roster().IsWithdrawn(contentHash) {
		return false
	}
	if !isKnown {
		notify.SendSignal(o.restoreRequests)
	}
	return true
}

// restoreFunc stores those of the missing blobs that one source has.
type restoreFunc func(ctx context.Context, missing []index.Location) error

// listServerSources returns the sources that need neither a peer nor a delta build, the cheapest first.
func (o *origin) listServerSources() []restoreFunc {
	return []restoreFunc{
		o.restoreFromTrackers, o.restoreFromArchiveExclusively, o.restoreFromReplicas, o.restoreFromMirrors,
		o.restoreFromFullCopies,
	}
}

// restoreContents tries each source in turn, the cheapest first, and then updates unrestoredHashes.
func (o *origin) restoreContents(ctx context.Context) error {
	sources := append(o.listServerSources(), o.rebuildDeltasIfNothingElseIsMissing, o.restoreFromPeers, o.rebuildDeltas)
	var unrestored map[index.Hash]bool
	isArchiveStalled := false
	for sourceIndex := 0; ; sourceIndex++ {
		missing, err := o.findMissingBlobs(ctx)
		if err != nil {
			return err
		}
		// The earlier sources were not asked for a blob that became missing during this call.
		remaining := map[index.Hash]bool{}
		for _, location := range missing {
			// A stalled archive may have the blob. A delta is optional, so no client should wait for it.
			isUndecided := isArchiveStalled && findDeltaPath(location) == ""
			if sourceIndex == 0 || unrestored[location.SHA256] && !isUndecided {
				remaining[location.SHA256] = true
			}
		}
		unrestored = remaining
		if len(missing) == 0 || sourceIndex == len(sources) {
			o.statistics.unrestoredHashes.Store(&unrestored)
			return nil
		}
		err = sources[sourceIndex](ctx, missing)
		isArchiveStalled = isArchiveStalled || errors.Is(err, archiveaccess.ErrStalled)
		if err := errors.Join(ignoreArchiveStall(err), ctx.Err()); err != nil {
			return err
		}
	}
}

// findMissingBlobs lists the referenced blobs that the store lacks under their key, and updates the status.
func (o *origin) findMissingBlobs(ctx context.Context) ([]index.Location, error) {
	o.lostFilesMutex.Lock()
	defer o.lostFilesMutex.Unlock()
	roster := o.states.Roster()
	isListed := map[index.BlobKey]bool{}
	isNewlyMissing := func(blob index.Blob) bool {
		_, isComplete := o.store.LookupComplete(blob.Key)
		if (isComplete || blob.Size == 0) && o.store.IsComplete(blob.SHA256) || isListed[blob.Key] ||
			roster.IsWithdrawn(blob.SHA256) {
			return false
		}
		isListed[blob.Key] = true
		return true
	}
	objects, _ := o.collector.ListIndexObjects(ctx)
	objects = slices.Concat(objects, o.catalog.ListUnappliedRetiredLists())
	missing := slices.DeleteFunc(objects, func(object index.Location) bool {
		return !isNewlyMissing(object.Blob)
	})
	var lost LostFiles
	for record, err := range o.catalog.Records("") {
		if err != nil {
			return nil, err
		}
		// Peers request only live deltas, and the next generation retires a lost one.
		isNeeded := !record.Retired || !deltapath.IsDelta(record.Path)
		if isNeeded && isNewlyMissing(record.Blob) {
			missing = append(missing, index.Location{Blob: record.Blob, Paths: []string{record.Path}})
			lost.Count++
			if lost.Count <= maxListedLostFiles {
				lost.Paths = append(lost.Paths, record.Path)
			}
		}
		for _, patch := range record.Patches {
			if !record.Retired && isNewlyMissing(patch.Blob) {
				missing = append(missing, index.LocateObject(patch.Blob, 0))
			}
		}
	}
	o.statistics.lostFiles.Store(&lost)
	missingHashes := map[index.Hash]bool{}
	for _, blob := range missing {
		missingHashes[blob.SHA256] = true
	}
	o.statistics.missingHashes.Store(&missingHashes)
	for missingIndex, blob := range missing {
		if location, found, _ := o.catalog.LocateKey(blob.Key); found {
			missing[missingIndex] = location
		}
	}
	return missing, nil
}

// restoreEach calls restore concurrently for each location. A failure leaves the blob to the next source.
func (o *origin) restoreEach(
	ctx context.Context, locations []index.Location, restore func(index.Location) error,
) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentRestores)
	for _, location := range locations {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			if err := restore(location); err != nil {
				o.Logger.Debug("blob not restored", "path", location.Paths[0], "error", err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (o *origin) restoreFromTrackers(ctx context.Context, _ []index.Location) error {
	head, _ := o.catalog.Head()
	return o.restoreEach(ctx, head.Objects(), func(object index.Location) error {
		return o.restoreBlob(object.Blob, func(file *store.File) error { return o.fetchFromTrackers(ctx, file) })
	})
}

func (o *origin) restoreFromReplicas(ctx context.Context, missing []index.Location) error {
	return o.restoreFromServers(ctx, mirror.ContentServers, missing)
}

func (o *origin) restoreFromMirrors(ctx context.Context, missing []index.Location) error {
	return o.restoreFromServers(ctx, mirror.Mirrors, missing)
}

func (o *origin) restoreFromServers(ctx context.Context, source mirror.Source, missing []index.Location) error {
	return o.restoreEach(ctx, missing, func(location index.Location) error {
		return o.restoreBlob(location.Blob, func(file *store.File) error {
			return o.mirrors.FetchPieces(ctx, mirror.Request{
				Source: source, Location: location, File: file, PieceCount: location.PieceCount(),
			})
		})
	})
}

// restoreFromFullCopies rebuilds the uncompressed indexes that no server has in that form.
func (o *origin) restoreFromFullCopies(ctx context.Context, missing []index.Location) error {
	return o.restoreEach(ctx, missing, func(location index.Location) error {
		for _, filePath := range location.Paths {
			record, _, err := o.catalog.Lookup(filePath)
			if err != nil {
				return err
			}
			copyIndex := slices.IndexFunc(record.Patches, index.Patch.IsFullCopy)
			if copyIndex >= 0 && record.SHA256 == location.SHA256 {
				return o.restoreBlob(location.Blob, func(file *store.File) error {
					return o.expandFullCopy(record.Patches[copyIndex], file)
				})
			}
		}
		return nil
	})
}

func (o *origin) expandFullCopy(fullCopy index.Patch, destination *store.File) error {
	compressed, err := o.openBlob(fullCopy.Blob)
	if err != nil {
		return err
	}
	defer compressed.Close()
	return o.bufferOnDisk(
		func(buffer io.Writer) error {
			return patch.Apply(buffer, patch.NewEmptyBase(), compressed, fullCopy.TargetSize)
		},
		func(content *io.SectionReader) error { return destination.WriteAll(content) })
}
