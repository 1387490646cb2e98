package restore

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
)

// LostFiles describes the live or retained content that the origin's store lacks.
type LostFiles struct {
	Count int `json:"lost_file_count"`
	// Paths holds at most maxListedLostFiles paths.
	Paths []string `json:"lost_files,omitempty"`
}

// maxListedLostFiles keeps a status small.
const maxListedLostFiles = 100

// LostFiles returns the result of the last search for missing content.
func (r *Restorer) LostFiles() LostFiles { return *cmp.Or(r.lostFiles.Load(), &LostFiles{}) }

// RefreshLostFiles repeats that search if its result may have lost files, which a publish or a collection can end.
func (r *Restorer) RefreshLostFiles(ctx context.Context) (err error) {
	if r.IsRestoring() || r.LostFiles().Count > 0 {
		_, err = r.findMissingBlobs(ctx)
	}
	return err
}

// FindMissing checks the file of every live and retained content, and returns those that the store lacks.
// It starts the restore of a new loss.
func (r *Restorer) FindMissing(ctx context.Context) ([]index.Location, error) {
	known := r.ListKnownMissing()
	missing, err := r.findMissingBlobs(ctx)
	if slices.ContainsFunc(missing, func(location index.Location) bool { return !known[location.SHA256] }) {
		notify.SendSignal(r.config.Requests)
	}
	// A content may lack only its key.
	return slices.DeleteFunc(missing, func(location index.Location) bool {
		return r.config.Store.IsComplete(location.SHA256)
	}), err
}

// ListKnownMissing returns the hashes that the last search has found missing. The caller must not modify them.
func (r *Restorer) ListKnownMissing() map[index.Hash]bool {
	if hashes := r.missingHashes.Load(); hashes != nil {
		return *hashes
	}
	return nil
}

// ReportMissing starts the restore of a file that a request did not find in the store. It reports whether
// a source may still have the file. Requests for a known loss do not shorten the delay between attempts.
func (r *Restorer) ReportMissing(contentHash index.Hash) bool {
	isKnown, unrestored := r.ListKnownMissing()[contentHash], r.unrestoredHashes.Load()
	if isKnown && unrestored != nil && (*unrestored)[contentHash] {
		return false
	}
	record, isFile, _ := r.config.Catalog.LookupHash(contentHash)
	if !isFile || record.Revoked || record.Retired && deltapath.IsDelta(record.Path) ||
		r.config.States.Roster().IsWithdrawn(contentHash) {
		return false
	}
	if !isKnown {
		notify.SendSignal(r.config.Requests)
	}
	return true
}

// findMissingBlobs lists the referenced blobs that the store lacks under their key, and updates the status.
func (r *Restorer) findMissingBlobs(ctx context.Context) ([]index.Location, error) {
	r.lostFilesMutex.Lock()
	defer r.lostFilesMutex.Unlock()
	candidates, err := r.selectUnstored(ctx)
	if err != nil {
		return nil, err
	}
	roster := r.config.States.Roster()
	isListed := map[index.BlobKey]bool{}
	var missing []index.Location
	var lost LostFiles
	for _, candidate := range candidates {
		if isListed[candidate.Key] || roster.IsWithdrawn(candidate.SHA256) {
			continue
		}
		isListed[candidate.Key] = true
		if candidate.filePath == "" {
			missing = append(missing, *cmp.Or(candidate.object, new(index.LocateObject(candidate.Blob, 0))))
			continue
		}
		missing = append(missing, index.Location{Blob: candidate.Blob, Paths: []string{candidate.filePath}})
		if lost.Count++; lost.Count <= maxListedLostFiles {
			lost.Paths = append(lost.Paths, candidate.filePath)
		}
	}
	r.lostFiles.Store(&lost)
	missingHashes := map[index.Hash]bool{}
	for _, blob := range missing {
		missingHashes[blob.SHA256] = true
	}
	r.missingHashes.Store(&missingHashes)
	for missingIndex, blob := range missing {
		if location, found, _ := r.config.Catalog.LocateKey(blob.Key); found {
			missing[missingIndex] = location
		}
	}
	return missing, nil
}

// referencedBlob is a file, a patch or an index object.
type referencedBlob struct {
	index.Blob
	// filePath is set for a file, and object for an index object.
	filePath string
	object   *index.Location
}

// checkBatchSize is the number of blobs that one goroutine checks while the catalog is read.
const checkBatchSize = 512

// selectUnstored returns the referenced blobs that the store lacks under their key, in the catalog's order.
func (r *Restorer) selectUnstored(ctx context.Context) (unstored []referencedBlob, _ error) {
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	var results []*[]referencedBlob
	var batch []referencedBlob
	startCheck := func() {
		checked, result := batch, new([]referencedBlob)
		batch, results = make([]referencedBlob, 0, checkBatchSize), append(results, result)
		checks.Go(func() error {
			for _, blob := range checked {
				if !r.isStored(blob.Blob) {
					*result = append(*result, blob)
				}
			}
			return nil
		})
	}
	for _, object := range slices.Concat(r.config.ListIndexObjects(ctx), r.config.Catalog.ListUnappliedRetiredLists()) {
		batch = append(batch, referencedBlob{Blob: object.Blob, object: &object})
	}
	for record, err := range r.config.Catalog.Records("") {
		if err != nil {
			return nil, errors.Join(err, checks.Wait())
		}
		// Peers request only live deltas, and the next generation retires a lost one.
		if !record.Retired || !deltapath.IsDelta(record.Path) {
			batch = append(batch, referencedBlob{Blob: record.Blob, filePath: record.Path})
		}
		for _, patch := range record.Patches {
			if !record.Retired {
				batch = append(batch, referencedBlob{Blob: patch.Blob})
			}
		}
		if len(batch) >= checkBatchSize {
			startCheck()
		}
	}
	startCheck()
	err := checks.Wait()
	for _, result := range results {
		unstored = append(unstored, *result...)
	}
	return unstored, err
}

func (r *Restorer) isStored(blob index.Blob) bool {
	stored, isComplete := r.config.Store.LookupHash(blob.SHA256)
	if isComplete && stored.Key != blob.Key && blob.Size > 0 {
		_, isComplete = r.config.Store.LookupComplete(blob.Key)
	}
	return isComplete
}
