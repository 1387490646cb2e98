package export

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
)

// Verify scans the export of generation again, so that the next export replaces its wrong and missing files, and
// returns their numbers. It does not read hard links into the store, which verifies those itself.
// A missing file that the last export had counts as wrong.
func (e *Exporter) Verify(
	ctx context.Context, generation catalog.Reader, selection Selection,
) (damagedCount, missingCount int, _ error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.markRemovedContents()
	earlier := e.exported
	if earlier == nil {
		earlier = &tree{}
	}
	e.exported, e.staging = nil, nil
	if err := e.claimDirectory(); err != nil {
		return 0, 0, err
	}
	if err := e.scanUnknownTrees(ctx, generation); err != nil {
		return 0, 0, err
	}
	for relativePath, file := range e.exported.files {
		expectedHash, isObject := parseObjectPath(relativePath)
		if isObject && e.isWrong(file, relativePath, expectedHash) {
			damagedCount++
		}
	}
	for entry, err := range generation.Entries("") {
		if err != nil || ctx.Err() != nil {
			return 0, 0, cmp.Or(err, context.Cause(ctx))
		}
		if !selection.IncludesSection(entry.Section) || !e.canHoldPath(entry.Path) ||
			!e.isWrong(e.exported.files[entry.Path], entry.Path, entry.SHA256) || !e.blobs.IsComplete(entry.SHA256) {
			continue
		}
		_, err := os.Lstat(e.exported.formatPath(entry.Path))
		if errors.Is(err, fs.ErrNotExist) && earlier.files[entry.Path].isStale() {
			missingCount++
		} else {
			damagedCount++
		}
	}
	return damagedCount, missingCount, nil
}

// isWrong reports whether the exported file at relativePath is missing or lacks expectedHash.
func (e *Exporter) isWrong(file treeFile, relativePath string, expectedHash index.Hash) bool {
	return file.contentHash != expectedHash && hashFileOnDisk(e.exported.formatPath(relativePath)) != expectedHash
}
