// Package changeset computes the difference between the current generation and an archive, and numbers its new
// content.
package changeset

import (
	"cmp"
	"slices"
	"time"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archive"
	"pkgswarm/internal/origin/policy"
	"pkgswarm/internal/storage/catalog"
)

// Set is the difference between the current generation and an archive.
type Set struct {
	// Entries are new or replace a live entry. Those with new content have Generation zero until AssignNumbers.
	Entries      []index.Entry
	RemovedPaths []string
	Summary      Summary
	// Listings is [archive.Archive.Listings].
	Listings map[string]archive.Listing
}

// Summary counts the changes of a generation. Content that several paths share counts once in pieces and bytes.
type Summary struct {
	FileCount         int    `json:"file_count"`
	ChangedFileCount  int    `json:"changed_file_count"`
	RemovedFileCount  int    `json:"removed_file_count"`
	AddedBytes        int64  `json:"added_bytes"`
	AddedPieceCount   uint64 `json:"added_piece_count"`
	RetiredPieceCount uint64 `json:"retired_piece_count"`
	// Deltas count in AddedBytes and AddedPieceCount, but not as files.
	DeltaSummary
}

// DeltaSummary counts new deltas.
type DeltaSummary struct {
	DeltaCount int   `json:"delta_count"`
	DeltaBytes int64 `json:"delta_bytes"`
	// DeltaSavedBytes is the size of their targets minus DeltaBytes.
	DeltaSavedBytes int64 `json:"delta_saved_bytes"`
}

// AddDelta counts one delta.
func (s *DeltaSummary) AddDelta(deltaSize, targetSize int64) {
	s.DeltaCount++
	s.DeltaBytes += deltaSize
	s.DeltaSavedBytes += targetSize - deltaSize
}

// Compute compares source, whose indexes have patches, with the generation that view shows.
func Compute(
	view catalog.Reader,
	source *archive.Archive,
	patches map[string][]index.Patch,
) (*Set, error) {
	changes := &Set{Listings: source.Listings}
	displaced := map[index.Hash]index.Blob{}
	files := source.Files
	addNextFile := func(live index.Entry) {
		entry := createEntry(files[0], live, patches[files[0].Path])
		// The publish policy reads a Release file's Date from its ModTime.
		if release, isRelease := source.Releases[entry.Path]; isRelease && !keepsFileModTime(entry, source) {
			entry.ModTime = policy.ConvertDateToModTime(release.Date)
		}
		if !entry.Equal(live) {
			changes.Entries = append(changes.Entries, entry)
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
			changes.RemovedPaths = append(changes.RemovedPaths, live.Path)
			displaced[live.SHA256] = live.Blob
		}
	}
	for len(files) > 0 {
		addNextFile(index.Entry{})
	}

	changes.Summary = Summary{
		FileCount:        len(source.Files),
		ChangedFileCount: len(changes.Entries),
		RemovedFileCount: len(changes.RemovedPaths),
	}
	for _, file := range source.Files {
		delete(displaced, file.SHA256)
	}
	for _, blob := range displaced {
		changes.Summary.RetiredPieceCount += uint64(blob.PieceCount())
	}
	return changes, changes.ApplyHistory(view)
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

// ApplyHistory gives live or retained content its existing numbers, and counts the new content.
func (c *Set) ApplyHistory(view catalog.Reader) error {
	isCounted := map[index.Hash]bool{}
	for entryIndex := range c.Entries {
		entry := &c.Entries[entryIndex]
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
			c.Summary.AddedBytes += entry.Size
			c.Summary.AddedPieceCount += uint64(entry.PieceCount())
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

// IsEmpty reports whether the archive equals the current generation.
func (c *Set) IsEmpty() bool { return len(c.Entries)+len(c.RemovedPaths) == 0 }

// AssignNumbers gives each new content a range of piece numbers, in path order.
func (c *Set) AssignNumbers(generation, firstPieceNumber uint64) {
	keys := map[index.Hash]index.BlobKey{}
	nextKey := index.BlobKey(firstPieceNumber)
	for entryIndex := range c.Entries {
		entry := &c.Entries[entryIndex]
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

// AddDeltas adds the entries of deltas, its removals of other paths, and its new bytes and pieces.
func (c *Set) AddDeltas(deltas *Set) {
	c.Entries = append(c.Entries, deltas.Entries...)
	comparePaths := func(a, b index.Entry) int { return cmp.Compare(a.Path, b.Path) }
	slices.SortFunc(c.Entries, comparePaths)
	for _, removedPath := range deltas.RemovedPaths {
		if _, isAdded := slices.BinarySearchFunc(c.Entries, index.Entry{Path: removedPath}, comparePaths); !isAdded {
			c.RemovedPaths = append(c.RemovedPaths, removedPath)
		}
	}
	slices.Sort(c.RemovedPaths)
	c.Summary.AddedBytes += deltas.Summary.AddedBytes
	c.Summary.AddedPieceCount += deltas.Summary.AddedPieceCount
}
