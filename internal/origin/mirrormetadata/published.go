package mirrormetadata

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/catalog"
)

// PublishedEntriesPath is the file that holds the concatenated digests of an archive's [PublishedEntries].
// No node serves or fetches it, so a signing key gives no means to change it.
const PublishedEntriesPath = index.MetadataDirectory + "/published-entries"

// PublishedEntries is the set of the entries that were live after a publish of one archive directory.
type PublishedEntries map[index.Hash]bool

// HasEntry reports whether the archive was published with the path, section, content and numbers of entry.
func (p PublishedEntries) HasEntry(entry index.Entry) bool { return p[computeEntryDigest(entry)] }

func computeEntryDigest(entry index.Entry) index.Hash {
	fields := fmt.Appendf(nil, "%s\x00%s\x00%d %d %x %x",
		entry.Path, entry.Section, uint64(entry.Key), entry.Size, entry.SHA256[:], entry.PieceRoot[:])
	if debian.IsSuiteReleasePath(entry.Path) {
		// ModTime is the suite's Date. A forged, later one would make the recovery from a theft refuse the archive.
		fields = fmt.Appendf(fields, " %d", entry.ModTime.Unix())
	}
	return sha256.Sum256(fields)
}

// ReadPublishedEntries returns the empty set if archiveDirectory has no such file. A damaged digest matches no entry.
func ReadPublishedEntries(archiveDirectory string) (PublishedEntries, error) {
	digests, err := readDigests(archiveDirectory)
	return DecodePublishedEntries(digests), err
}

func readDigests(archiveDirectory string) ([]byte, error) {
	digests, err := readFile(archiveDirectory, PublishedEntriesPath, math.MaxInt64)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return digests, err
}

// DecodePublishedEntries parses the content of the file.
func DecodePublishedEntries(digests []byte) PublishedEntries {
	published := make(PublishedEntries, len(digests)/sha256.Size)
	for ; len(digests) >= sha256.Size; digests = digests[sha256.Size:] {
		published[index.Hash(digests)] = true
	}
	return published
}

// encode returns the new content of the file of p, or nil if view adds no entry. view has just been published from
// the archive. The content has its live entries, and those of p that it retains. If p is empty, it also has the
// retired entries that view's catalog has built, because earlier releases recorded none. encode modifies p.
func (p PublishedEntries) encode(view catalog.Reader) ([]byte, error) {
	var digests []byte
	hasNewEntry, isNewFile := false, len(p) == 0
	for record, err := range view.Records("") {
		if err != nil {
			return nil, err
		}
		digest := computeEntryDigest(record.Entry)
		if !record.Retired || p[digest] || isNewFile && view.IsBuilt(record) {
			hasNewEntry = hasNewEntry || !p[digest]
			digests = append(digests, digest[:]...)
			delete(p, digest)
		}
	}
	if !hasNewEntry {
		return nil, nil
	}
	if view.LacksRetired() {
		for digest := range p {
			digests = append(digests, digest[:]...)
		}
	}
	return digests, nil
}

// Change lists the entries that a generation adds to its parent. The zero value describes no generation.
type Change struct {
	Parent, Generation uint64
	Entries            []index.Entry
}

// EntryEncoder updates one file of [PublishedEntries]. The zero value is ready, and safe for concurrent use.
type EntryEncoder struct {
	mutex sync.Mutex
	// The last result had checksum and the live entries of generation.
	generation uint64
	checksum   index.Hash
	// appendedSize is the part of it that was added without a removal of expired entries.
	appendedSize int
}

// Encode returns the successor of a file's content after a publish of view, or nil if the file needs no change.
// If content is the last result and change leads from its generation to view, Encode only appends digests,
// until those are a fifth of the file.
func (e *EntryEncoder) Encode(content []byte, view catalog.Reader, change Change) (encoded []byte, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.appendedSize += len(change.Entries) * sha256.Size
	if change.Generation == view.Generation() && change.Parent == e.generation && e.appendedSize < len(content)/5 &&
		sha256.Sum256(content) == e.checksum {
		encoded = slices.Clip(content)
		for _, entry := range change.Entries {
			digest := computeEntryDigest(entry)
			encoded = append(encoded, digest[:]...)
		}
	} else {
		e.generation, e.appendedSize = 0, 0
		if encoded, err = DecodePublishedEntries(content).encode(view); err != nil {
			return nil, err
		}
	}
	if encoded != nil {
		content = encoded
	}
	e.generation, e.checksum = view.Generation(), sha256.Sum256(content)
	return encoded, nil
}

func (u update) writePublishedEntries(ctx context.Context, change Change) error {
	content, err := readDigests(u.directory)
	if err != nil {
		return err
	}
	err = u.viewCatalog(ctx, func(view catalog.Reader) (err error) {
		content, err = u.entryEncoder.Encode(content, view, change)
		return err
	})
	if err != nil || content == nil {
		return err
	}
	return u.replaceFileDurably(ctx, PublishedEntriesPath, content)
}
