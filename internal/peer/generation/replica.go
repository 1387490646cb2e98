package generation

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

var optionalFileRetries = backoff.Policy{Initial: 5 * time.Second, Max: 10 * time.Minute}

// maxAwaitedDeltaFailures is the number of failed package deltas after which a switch or a refresh leaves the other
// deltas to retryOptionalFiles. Each failure may take a download's whole timeout.
const maxAwaitedDeltaFailures = 16

// replicateGeneration stores every file of generation, and those of its patches, package deltas
// and index objects that are available.
func (s *Switcher) replicateGeneration(ctx context.Context, generation catalog.Reader) error {
	err := s.fetchGeneration(ctx, generation, maxAwaitedDeltaFailures)
	if err != nil || !s.mayLackExportedEntries(generation) {
		return err
	}
	// Only the export has the files of the generations that the catalog skips. A full store would evict them.
	if err := s.config.Exporter.RestoreRetiredFiles(ctx, generation); !errors.Is(err, store.ErrNoSpace) {
		return err
	}
	return nil
}

// mayLackExportedEntries reports whether the export may have retired files that generation has no entries for.
func (s *Switcher) mayLackExportedEntries(generation catalog.Reader) bool {
	return generation.LacksRetired() && s.readExportedGeneration() > s.config.Catalog.Generation()
}

// recordRetiredPackages stages the entries of the retired packages that replicateGeneration has kept. A file without
// an entry cannot be linked again after a loss of the store or the export. It reads only stored retired lists.
func (s *Switcher) recordRetiredPackages(ctx context.Context, incoming *catalog.Incoming) error {
	if !s.mayLackExportedEntries(incoming.Reader) {
		return nil
	}
	openObject := content.NewStoredObjectOpener(s.config.Store)
	// An entry would shorten the retention of an apt index in a rebuilt catalog.
	includesIndexes := s.config.Catalog.Generation() > 0
	return incoming.AddRetiredEntries(ctx, openObject, func(entry index.Entry) bool {
		isIncluded := !debian.IsIndexPath(entry.Path) || includesIndexes && debian.IsImmutablePath(entry.Path)
		return isIncluded && s.config.Store.IsComplete(entry.SHA256)
	})
}

// fetchGeneration implements replicateGeneration. It cancels the package deltas after maxDeltaFailures have failed.
func (s *Switcher) fetchGeneration(ctx context.Context, generation catalog.Reader, maxDeltaFailures int64) error {
	// The store must not refuse a file whose withdrawal expired with the state of this generation.
	s.config.ApplyWithdrawals()
	if s.readExportedGeneration() > 0 {
		if err := s.config.Exporter.RestoreStore(ctx, generation); err != nil {
			return err
		}
	}
	// Only keys are collected: an open catalog transaction must not wait for the network.
	var fileKeys, patchKeys []index.BlobKey
	// A lookup by key may find an index's by-hash alias, which has no patches.
	patchedEntries := map[index.BlobKey]index.Entry{}
	for entry, err := range generation.Entries("") {
		if err == nil && entry.Size == 0 {
			err = s.fetchUnlessWithdrawn(ctx, entry)
		} else if err == nil && !s.config.Store.IsComplete(entry.SHA256) {
			fileKeys = append(fileKeys, entry.Key)
		}
		if err != nil {
			return err
		}
		for _, patch := range entry.Patches {
			patchKeys, patchedEntries[entry.Key] = append(patchKeys, patch.Key), entry
		}
	}

	// A client that misses a patch or delta has other ways to the same content, so the pass succeeds without it.
	var optionalFetches sync.WaitGroup
	defer optionalFetches.Wait()
	logFailure := func(err error) {
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("the replica lacks an index object or a delta", "error", err)
			s.replica.lacksOptionalFiles.Store(true)
			s.changes.NotifyAll()
		}
	}
	optionalFetches.Go(func() {
		head, _ := generation.Head()
		objects, err := catalog.ListObjects(ctx, head, s.config.Fetcher.OpenObject)
		logFailure(err)
		s.protectHistoryObjects(head.Generation, objects)
		for _, key := range sortUniqueKeys(patchKeys) {
			if object, isFound, _ := generation.LocateKey(key); isFound {
				objects = append(objects, object)
			}
		}
		for _, object := range objects {
			s.restoreObject(ctx, object.Blob)
		}
		logFailure(content.FetchEach(ctx, objects, s.config.Fetcher.FetchObject))
	})

	var deltaFailureCount atomic.Int64
	deltaContext, cancelDeltas := context.WithCancel(ctx)
	defer cancelDeltas()
	// All replicas fetch in key order, so they exchange the same files at the same time.
	return content.FetchEach(ctx, sortUniqueKeys(fileKeys), func(ctx context.Context, key index.BlobKey) error {
		if entry, hasPatches := patchedEntries[key]; hasPatches {
			return s.fetchUnlessWithdrawn(ctx, entry)
		}
		record, isFound, err := generation.LookupKey(key)
		if err != nil || !isFound || record.Retired {
			return err
		}
		if !deltapath.IsDelta(record.Path) {
			return s.fetchUnlessWithdrawn(ctx, record.Entry)
		}
		if deltaContext.Err() != nil {
			return ctx.Err()
		}
		fetchContext, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(deltaContext, cancel)()
		if err := s.fetchUnlessWithdrawn(fetchContext, record.Entry); err != nil && fetchContext.Err() == nil {
			logFailure(err)
			if deltaFailureCount.Add(1) == maxDeltaFailures {
				cancelDeltas()
			}
		}
		return ctx.Err()
	})
}

// retryOptionalFiles fetches the files that a complete replica has left out, and adds them to the export.
func (s *Switcher) retryOptionalFiles(ctx context.Context) {
	for failureCount := 0; s.changes.WaitUntil(ctx, s.replica.lacksOptionalFiles.Load) == nil; {
		if !notify.WaitForDelay(ctx, optionalFileRetries.ComputeDelay(failureCount+1)) {
			return
		}
		if _, err := s.CheckReplica(); err != nil || s.IsPending() || !s.config.IsInRollout() {
			continue
		}
		s.replica.lacksOptionalFiles.Store(false)
		earlierCount := s.countStoredBlobs()
		// A refresh handles the loss of a required file.
		_ = s.fetchGeneration(ctx, s.config.Catalog.Reader, math.MaxInt64)
		if failureCount++; !s.replica.lacksOptionalFiles.Load() {
			failureCount = 0
		}
		if failureCount == 0 || s.countStoredBlobs() != earlierCount {
			s.replica.removalCount.Add(1)
			s.changes.NotifyAll()
		}
	}
}

func (s *Switcher) countStoredBlobs() (blobCount int) {
	for range s.config.Store.RecordedHashes() {
		blobCount++
	}
	return blobCount
}

// protectHistoryObjects records the index objects of generation, and forgets those of outdated generations.
func (s *Switcher) protectHistoryObjects(generation uint64, objects []index.Location) {
	hashes := map[index.Hash]bool{}
	for _, object := range objects {
		hashes[object.SHA256] = true
	}
	s.replica.historyObjects.Store(generation, hashes)
	newest, current := s.Newest().Generation(), s.config.Catalog.Generation()
	for recorded := range s.replica.historyObjects.Range {
		if recorded != current && recorded.(uint64) < newest {
			s.replica.historyObjects.Delete(recorded)
		}
	}
}

// IsReplicatedObject reports whether contentHash is an index object that a replica fetches again after its deletion.
func (s *Switcher) IsReplicatedObject(contentHash index.Hash) bool {
	for generation, hashes := range s.replica.historyObjects.Range {
		if generation.(uint64) >= s.config.Catalog.Generation() && hashes.(map[index.Hash]bool)[contentHash] {
			return true
		}
	}
	return false
}

func sortUniqueKeys(keys []index.BlobKey) []index.BlobKey {
	slices.Sort(keys)
	return slices.Compact(keys)
}
