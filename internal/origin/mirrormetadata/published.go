package mirrormetadata

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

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
	root, err := os.OpenRoot(archiveDirectory)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	file, err := root.OpenFile(PublishedEntriesPath, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if errors.Is(err, os.ErrNotExist) {
		return PublishedEntries{}, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	digests, err := io.ReadAll(file)
	published := make(PublishedEntries, len(digests)/sha256.Size)
	for ; len(digests) >= sha256.Size; digests = digests[sha256.Size:] {
		published[index.Hash(digests)] = true
	}
	return published, err
}

// UpdatePublishedEntries adds the live entries of view, which has just been published from archiveDirectory, and
// removes those that view no longer retains. A new file also gets the retired entries that view's catalog has built,
// because earlier releases recorded none.
func UpdatePublishedEntries(archiveDirectory string, view catalog.Reader) error {
	remaining, err := ReadPublishedEntries(archiveDirectory)
	if err != nil {
		return err
	}
	var digests bytes.Buffer
	hasNewEntry, isNewFile := false, len(remaining) == 0
	for record, err := range view.Records("") {
		if err != nil {
			return err
		}
		digest := computeEntryDigest(record.Entry)
		if !record.Retired || remaining[digest] || isNewFile && view.IsBuilt(record) {
			hasNewEntry = hasNewEntry || !remaining[digest]
			digests.Write(digest[:])
			delete(remaining, digest)
		}
	}
	if !hasNewEntry {
		return nil
	}
	if view.LacksRetired() {
		for digest := range remaining {
			digests.Write(digest[:])
		}
	}
	root, err := os.OpenRoot(archiveDirectory)
	if err != nil {
		return err
	}
	defer root.Close()
	return replaceFileDurably(root, PublishedEntriesPath, &digests)
}
