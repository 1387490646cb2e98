package restore

import (
	"cmp"
	"context"
	"slices"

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

// ReportMissing starts the restore of a file that a request did not find in the store. It reports whether
// a source may still have the file. Requests for a known loss do not shorten the delay between attempts.
func (r *Restorer) ReportMissing(contentHash index.Hash) bool {
	missing, unrestored := r.missingHashes.Load(), r.unrestoredHashes.Load()
	isKnown := missing != nil && (*missing)[contentHash]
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
	roster := r.config.States.Roster()
	isListed := map[index.BlobKey]bool{}
	isNewlyMissing := func(blob index.Blob) bool {
		_, isComplete := r.config.Store.LookupComplete(blob.Key)
		if (isComplete || blob.Size == 0) && r.config.Store.IsComplete(blob.SHA256) || isListed[blob.Key] ||
			roster.IsWithdrawn(blob.SHA256) {
			return false
		}
		isListed[blob.Key] = true
		return true
	}
	objects := slices.Concat(r.config.ListIndexObjects(ctx), r.config.Catalog.ListUnappliedRetiredLists())
	missing := slices.DeleteFunc(objects, func(object index.Location) bool {
		return !isNewlyMissing(object.Blob)
	})
	var lost LostFiles
	for record, err := range r.config.Catalog.Records("") {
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
