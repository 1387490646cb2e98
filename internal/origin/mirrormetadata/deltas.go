package mirrormetadata

import (
	"context"
	"path"
	"slices"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archiveaccess"
)

// writeDeltas makes the archive's directory of deltas hold those of deltas that roster does not withdraw.
func (u update) writeDeltas(ctx context.Context, roster index.Roster, deltas []index.Entry) error {
	deltas = slices.DeleteFunc(deltas, func(entry index.Entry) bool { return roster.IsWithdrawn(entry.SHA256) })
	isExpected := map[string]bool{}
	for _, entry := range deltas {
		isExpected[entry.Path] = true
	}
	existing, err := u.scanDirectory(ctx, deltapath.Prefix)
	if err != nil {
		return err
	}
	defer u.deltaHashes.Retain(existing.Files)
	for _, file := range existing.Files {
		if isExpected[deltapath.Prefix+file.Path] {
			continue
		}
		if err := u.removePath(ctx, deltapath.Prefix+file.Path); err != nil {
			return err
		}
	}
	return parallel.ForEach(ctx, deltas, func(ctx context.Context, entry index.Entry) error {
		defer archiveaccess.RecordProgress(ctx)
		if hasContent(ctx, existing, &u.deltaHashes, path.Base(entry.Path), entry.SHA256) {
			return nil
		}
		return u.writeStoredBlob(ctx, entry.Path, entry.SHA256)
	})
}
