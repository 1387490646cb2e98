package origin

import (
	"time"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archive"
	"pkgswarm/internal/origin/policy"
	"pkgswarm/internal/storage/catalog"
)

// changeSet is the difference between the current generation and an archive.
type changeSet struct {
	// entries are new or replace a live entry. Those with new content have Generation zero until assignNumbers.
	entries      []index.Entry
	removedPaths []string
	summary      ChangeSummary
}

// ChangeSummary counts the changes of a generation. Content that several paths share counts once in pieces and bytes.
type ChangeSummary struct {
	FileCount         int    `json:"file_count"`
	ChangedFileCount  int    `json:"changed_file_count"`
	RemovedFileCount  int    `json:"removed_file_count"`
	AddedBytes        int64  `json:"added_bytes"`
	AddedPieceCount   uint64 `json:"added_piece_count"`
	RetiredPieceCount uint64 `json:"retired_piece_count"`
	// Deltas count in AddedBytes and AddedPieceCount, but not as files.
	DeltaSummary
}

// computeChanges compares source, whose indexes have patches, with the generation that view shows.
func computeChanges(
	view catalog.Reader,
	source *archive.Archive,
	patches map[string][]index.Patch,
) (*changeSet, error) {
	changes := &changeSet{}
	displaced := map[index.Hash]index.Blob{}
	files := source.Files
	addNextFile := func(live index.Entry) {
		entry := createEntry(files[0], live, patches[files[0].Path])
		// The publish policy reads a Release file's Date from its ModTime.
		if release, isRelease := source.Releases[entry.Path]; isRelease && !keepsFileModTime(entry, source) {
			entry.ModTime = policy.ConvertDateToModTime(release.Date)
		}
		if !entry.Equal(live) {
			changes.entries = append(changes.entries, entry)
			displaced[live.SHA256] = live.Blob
		}
		files = files[1:]
	}
	for live, err := range view.Entries("") {
		if err != nil {
			return nil, err
		}
		if deltapath.IsDelta(live.Path) {
			continue
		}
		for len(files) > 0 && files[0].Path < live.Path {
			addNextFile(index.Entry{})
		}
		if len(files) > 0 && files[0].Path == live.Path {
			addNextFile(live)
		} else {
			changes.removedPaths = append(changes.removedPaths, live.Path)
			displaced[live.SHA256] = live.Blob
		}
	}
	for len(files) > 0 {
		addNextFile(index.Entry{})
	}

	changes.summary = ChangeSummary{
		FileCount:        len(source.Files),
		ChangedFileCount: len(changes.entries),
		RemovedFileCount: len(changes.removedPaths),
	}
	for _, file := range source.Files {
		delete(displaced, file.SHA256)
	}
	for _, blob := range displaced {
		changes.summary.RetiredPieceCount += uint64(blob.PieceCount())
	}
	return changes, changes.applyHistory(view)
}

// keepsFileModTime reports whether entry is an InRelease file with a plausible ModTime, whose Date the Release
// file beside it records. apt sends that ModTime to its mirror, which answers 304 only if it is the file's.
func keepsFileModTime(entry index.Entry, source *archive.Archive) bool {
	const maxSigningDelay = 24 * time.Hour
	release, hasRelease := source.Releases[policy.FormatReleasePath(entry.Path)]
	if !hasRelease || entry.Path == policy.FormatReleasePath(entry.Path) {
		return false
	}
	signingDelay := entry.ModTime.Sub(release.Date)
	return signingDelay >= 0 && signingDelay < maxSigningDelay
}

// createEntry describes file, whose path has the entry live or, if it is new, the zero entry.
func createEntry(file archive.File, live index.Entry, patches []index.Patch) index.Entry {
	entry := index.Entry{Path: file.Path, Blob: file.Blob, Section: file.Section, Patches: patches}
	// HTTP treats time zero as unknown and has no use for a date in the future.
	entry.ModTime = time.Unix(max(1, min(file.ModTime.Unix(), time.Now().Unix())), 0)
	if live.SHA256 == file.SHA256 {
		entry.Key, entry.Generation, entry.ModTime = live.Key, live.Generation, live.ModTime
		if !file.IsListed {
			entry.Section = live.Section
		}
	}
	return entry
}

// applyHistory gives live or retained content its existing numbers, and counts the new content.
func (c *changeSet) applyHistory(view catalog.Reader) error {
	isCounted := map[index.Hash]bool{}
	for entryIndex := range c.entries {
		entry := &c.entries[entryIndex]
		if entry.Generation != 0 {
			continue
		}
		if err := advanceModTime(view, entry); err != nil {
			return err
		}
		known, found, err := view.LookupHash(entry.SHA256)
		if err != nil {
			return err
		}
		if found {
			entry.Key, entry.Generation = known.Key, known.Generation
		} else if !isCounted[entry.SHA256] {
			isCounted[entry.SHA256] = true
			c.summary.AddedBytes += entry.Size
			c.summary.AddedPieceCount += uint64(entry.PieceCount())
		}
	}
	return nil
}

// advanceModTime gives new bytes under a published path a later ModTime, by which apt validates a resumed download.
func advanceModTime(view catalog.Reader, entry *index.Entry) error {
	previous, found, err := view.Lookup(entry.Path)
	if err != nil || !found {
		return err
	}
	if previous.SHA256 == entry.SHA256 {
		// The file's own time may be that of an earlier version.
		if entry.ModTime.Before(previous.ModTime) && !debian.IsSuiteReleasePath(entry.Path) {
			entry.ModTime = previous.ModTime
		}
		return nil
	}
	// No node resumes a Release file.
	if !entry.ModTime.After(previous.ModTime) && !debian.IsSuiteReleasePath(entry.Path) {
		entry.ModTime = previous.ModTime.Add(time.Second)
	}
	return nil
}

func (c *changeSet) isEmpty() bool { return len(c.entries)+len(c.removedPaths) == 0 }

// assignNumbers gives each new content a range of piece numbers, in path order.
func (c *changeSet) assignNumbers(generation, firstPieceNumber uint64) {
	keys := map[index.Hash]index.BlobKey{}
	nextKey := index.BlobKey(firstPieceNumber)
	for entryIndex := range c.entries {
		entry := &c.entries[entryIndex]
		if entry.Generation != 0 {
			continue
		}
		if keys[entry.SHA256] == 0 && entry.Size > 0 {
			keys[entry.SHA256] = nextKey
			nextKey += index.BlobKey(entry.PieceCount())
		}
		entry.Key, entry.Generation = keys[entry.SHA256], generation
	}
}
