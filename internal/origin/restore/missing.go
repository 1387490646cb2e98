package restore

import (
	"cmp"
	"context"
	"slices"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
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
	roster, lastExpired := r.config.States.Roster(), uint64(0)
	if len(candidates) > 0 && r.config.FindLastExpired != nil {
		lastExpired = r.config.FindLastExpired()
	}
	isListed := map[index.BlobKey]bool{}
	var missing []index.Location
	var lost LostFiles
	for _, candidate := range candidates {
		if isListed[candidate.Key] || roster.IsWithdrawn(candidate.SHA256) {
			continue
		}
		isListed[candidate.Key] = true
		if candidate.file == nil {
			missing = append(missing, *cmp.Or(candidate.object, new(index.LocateObject(candidate.Blob, 0))))
			continue
		}
		missing = append(missing, index.Location{Blob: candidate.Blob, Paths: []string{candidate.file.Path}})
		if candidate.file.Retired && candidate.file.RetiredGeneration <= lastExpired {
			continue
		}
		if lost.Count++; lost.Count <= maxListedLostFiles {
			lost.Paths = append(lost.Paths, candidate.file.Path)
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
	// file is set for a file, and object for an index object.
	file   *catalog.Record
	object *index.Location
}

// selectUnstored returns the referenced blobs that the store lacks under their key, in the catalog's order.
func (r *Restorer) selectUnstored(ctx context.Context) (unstored []referencedBlob, _ error) {
	snapshot, err := r.config.Store.TakeCheckedSnapshot(ctx, func() {})
	if err != nil {
		return nil, err
	}
	isStored := func(blob index.Blob) bool {
		if snapshot.HasBlob(blob) {
			return true
		}
		_, isComplete := r.config.Store.LookupComplete(blob.Key)
		return (isComplete || blob.Size == 0) && r.config.Store.IsComplete(blob.SHA256)
	}
	for _, object := range slices.Concat(r.config.ListIndexObjects(ctx), r.config.Catalog.ListUnappliedRetiredLists()) {
		if !isStored(object.Blob) {
			unstored = append(unstored, referencedBlob{Blob: object.Blob, object: new(object)})
		}
	}
	for record, err := range r.config.Catalog.Records("") {
		if err != nil {
			return nil, err
		}
		// Peers request only live deltas, and the next generation retires a lost one.
		if (!record.Retired || !deltapath.IsDelta(record.Path)) && !isStored(record.Blob) {
			unstored = append(unstored, referencedBlob{Blob: record.Blob, file: new(record)})
		}
		for _, patch := range record.Patches {
			if !record.Retired && !isStored(patch.Blob) {
				unstored = append(unstored, referencedBlob{Blob: patch.Blob})
			}
		}
	}
	return unstored, nil
}
