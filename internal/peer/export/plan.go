package export

import (
	"crypto/sha256"
	"log/slog"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
)

// expectedFile is a path that a tree should have.
type expectedFile struct {
	path string
	blob index.Blob
	// content is nil for a link into the store.
	content []byte
	// isRequired makes the update fail if blob is not stored.
	isRequired bool
}

func newWrittenFile(relativePath string, content []byte) expectedFile {
	return expectedFile{path: relativePath, blob: index.Blob{SHA256: sha256.Sum256(content)}, content: content}
}

func newObjectFile(object index.Blob) expectedFile {
	return expectedFile{path: index.FormatObjectPath(object.SHA256), blob: object}
}

// updatePlan lists the files that a tree lacks.
type updatePlan struct {
	live []expectedFile
	// retired files never replace another file or a directory.
	retired []expectedFile
}

// planUpdate compares generation with the record of target, and marks the paths to keep. It reads no file of target.
func (e *Exporter) planUpdate(target *tree, generation Generation) (plan updatePlan, err error) {
	target.updateCount++
	for _, object := range generation.Objects {
		plan.live = target.appendIfChanged(plan.live, newObjectFile(object.Blob))
	}
	err = generation.Catalog.View(func(view catalog.Reader) error {
		for record, err := range view.NewestRecords() {
			file := expectedFile{path: record.Path, blob: record.Blob}
			switch {
			case err != nil:
				return err
			case !generation.Selection.IncludesSection(record.Section):
			case !e.canHoldPath(record.Path):
				slog.Warn("the export omits a path that exceeds PATH_MAX", "path", record.Path)
			case !record.Retired:
				file.isRequired = !generation.AllowsMissingFiles && !deltapath.IsDelta(record.Path)
				plan.live = target.appendIfChanged(plan.live, file)
				for _, patch := range record.Patches {
					plan.live = target.appendIfChanged(plan.live, newObjectFile(patch.Blob))
				}
			case debian.IsImmutablePath(record.Path):
				plan.retired = target.appendIfChanged(plan.retired, file)
			}
		}
		for _, file := range e.listUnlistedFiles(target, view) {
			plan.retired = target.appendIfChanged(plan.retired, file)
		}
		return nil
	})
	return plan, err
}

// canHoldPath reports whether relativePath stays below PATH_MAX in both trees.
func (e *Exporter) canHoldPath(relativePath string) bool {
	return max(len(e.directory), len(e.stagingDirectory))+len("/"+relativePath) < unix.PathMax
}

// listUnlistedFiles returns the exported packages and by-hash files that generation does not list, because its catalog
// was rebuilt or restored. They stay exported for as long as they are stored. It follows the marking of target.
func (e *Exporter) listUnlistedFiles(target *tree, generation catalog.Reader) (files []expectedFile) {
	if !e.hasEpochOf(generation) {
		return nil
	}
	for relativePath, exported := range e.exported.files {
		if target.files[relativePath].lastUpdate == target.updateCount || !debian.IsImmutablePath(relativePath) ||
			generation.IsReferenced(exported.contentHash) {
			continue
		}
		_, isListed, err := generation.Lookup(relativePath)
		if blob, isStored := e.blobs.LookupHash(exported.contentHash); isStored && !isListed && err == nil {
			files = append(files, expectedFile{path: relativePath, blob: blob})
		}
	}
	return files
}

// hasEpochOf is false for the tree of an earlier epoch, whose unlisted files may be those of a thief.
func (e *Exporter) hasEpochOf(generation catalog.Reader) bool {
	return index.ComputeEpoch(e.readMarker()) == index.ComputeEpoch(generation.Generation())
}

// appendIfChanged marks the path of file, and appends file unless t has its content and its piece hash list.
func (t *tree) appendIfChanged(files []expectedFile, file expectedFile) []expectedFile {
	if t.markPath(file.path) == file.blob.SHA256 && (!file.blob.NeedsPieceHashes() ||
		t.markPath(index.FormatObjectPath(file.blob.PieceRoot)) == file.blob.PieceRoot) {
		return files
	}
	return append(files, file)
}

// markPath keeps relativePath in the current update. It returns its content, or zero if it is missing or stale.
func (t *tree) markPath(relativePath string) index.Hash {
	file, isFound := t.files[relativePath]
	if isFound {
		file.lastUpdate = t.updateCount
		t.files[relativePath] = file
	}
	return file.contentHash
}
