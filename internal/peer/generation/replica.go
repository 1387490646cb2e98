package generation

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/storage/catalog"
)

var optionalFileRetries = backoff.Policy{Initial: 5 * time.Second, Max: 10 * time.Minute}

// maxAwaitedDeltaFailures is the number of failed package deltas after which a switch or a refresh leaves the other
// deltas to retryOptionalFiles. Each failure may take a download's whole timeout.
const maxAwaitedDeltaFailures = 16

// replicateGeneration stores every selected file of generation, and those of its patches, package deltas
// and index objects that are available.
func (s *Switcher) replicateGeneration(ctx context.Context, generation catalog.Reader) error {
	return s.fetchGeneration(ctx, generation, s.selectUncheckedRecords(generation), maxAwaitedDeltaFailures)
}

// selectUncheckedRecords returns only the entries that generation adds if the current one is complete in an export.
// That has a link to each other file, which the next export checks. After any failure it returns all entries.
func (s *Switcher) selectUncheckedRecords(generation catalog.Reader) iter.Seq2[catalog.Record, error] {
	position := s.config.Catalog.Position() // It precedes CheckReplica, so that a commit can only add records.
	completeGeneration, err := s.CheckReplica()
	added, isKnown := generation.AddedRecords(position)
	if s.config.Exporter != nil && isKnown && err == nil && completeGeneration == s.config.Catalog.Generation() &&
		s.lastFailure.Load() == nil && s.replica.lastFailure.Load() == nil {
		return added
	}
	return generation.Records("")
}

// fetchGeneration implements replicateGeneration for records. It cancels the package deltas after maxDeltaFailures.
func (s *Switcher) fetchGeneration(
	ctx context.Context, generation catalog.Reader, records iter.Seq2[catalog.Record, error], maxDeltaFailures int64,
) error {
	// The store must not refuse a file whose withdrawal expired with the state of this generation.
	s.config.ApplyWithdrawals()
	hasExport := s.readExportedGeneration() > 0
	if hasExport {
		if err := s.config.Exporter.RestoreStore(ctx, generation); err != nil {
			return err
		}
	}
	missing, patchKeys, err := s.listMissingFiles(records)
	if err == nil && hasExport {
		err = s.config.Exporter.RestoreFiles(ctx, missing)
	}
	if err != nil {
		return err
	}
	var optionalFetches sync.WaitGroup
	defer optionalFetches.Wait()
	optionalFetches.Go(func() { s.fetchIndexObjects(ctx, generation, patchKeys) })
	return s.fetchFiles(ctx, missing, maxDeltaFailures)
}

// listMissingFiles returns one entry for each live content of records that is not stored, and the keys of the patches.
// The entries are in key order, so that all replicas exchange the same files at the same time.
func (s *Switcher) listMissingFiles(
	records iter.Seq2[catalog.Record, error],
) (missing []index.Entry, patchKeys []index.BlobKey, _ error) {
	for record, err := range records {
		if err != nil {
			return nil, nil, err
		} else if record.Retired || !s.config.Selection.IncludesSection(record.Section) {
			continue
		}
		if !s.config.Store.IsComplete(record.SHA256) {
			missing = append(missing, record.Entry)
		}
		for _, patch := range record.Patches {
			patchKeys = append(patchKeys, patch.Key)
		}
	}
	// An apt index precedes its by-hash alias, which has no patches.
	slices.SortStableFunc(missing, func(a, b index.Entry) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), len(b.Patches)-len(a.Patches))
	})
	slices.Sort(patchKeys)
	return slices.CompactFunc(missing, func(a, b index.Entry) bool { return a.Blob == b.Blob }),
		slices.Compact(patchKeys), nil
}

// recordOptionalFailure schedules the retry of an index object, patch or package delta. A client
// that misses one has other ways to the same content, so a generation is complete without it.
func (s *Switcher) recordOptionalFailure(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		s.config.Logger.Warn("the replica lacks an index object or a delta", "error", err)
		s.replica.lacksOptionalFiles.Store(true)
		s.changes.NotifyAll()
	}
}

// fetchIndexObjects stores the objects that the head of generation or its histories list, and its patches.
func (s *Switcher) fetchIndexObjects(ctx context.Context, generation catalog.Reader, patchKeys []index.BlobKey) {
	head, _ := generation.Head()
	objects, err := catalog.ListObjects(ctx, head, s.config.Fetcher.OpenObject)
	s.recordOptionalFailure(ctx, err)
	s.protectHistoryObjects(head.Generation, objects)
	for _, key := range patchKeys {
		if object, isFound, _ := generation.LocateKey(key); isFound {
			objects = append(objects, object)
		}
	}
	for _, object := range objects {
		s.restoreObject(ctx, object.Blob)
	}
	s.recordOptionalFailure(ctx, content.FetchEach(ctx, objects, s.config.Fetcher.FetchObject))
}

// fetchFiles stores entries. The failure of a package delta is no error, but maxDeltaFailures cancel the other deltas.
func (s *Switcher) fetchFiles(ctx context.Context, entries []index.Entry, maxDeltaFailures int64) error {
	var deltaFailureCount atomic.Int64
	deltaContext, cancelDeltas := context.WithCancel(ctx)
	defer cancelDeltas()
	return content.FetchEach(ctx, entries, func(ctx context.Context, entry index.Entry) error {
		if !deltapath.IsDelta(entry.Path) {
			return s.fetchUnlessWithdrawn(ctx, entry)
		}
		if deltaContext.Err() != nil {
			return ctx.Err()
		}
		fetchContext, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(deltaContext, cancel)()
		if err := s.fetchUnlessWithdrawn(fetchContext, entry); err != nil && fetchContext.Err() == nil {
			s.recordOptionalFailure(ctx, err)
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
		_ = s.fetchGeneration(ctx, s.config.Catalog.Reader, s.config.Catalog.Records(""), math.MaxInt64)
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
