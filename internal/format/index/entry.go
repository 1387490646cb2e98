package index

import (
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"
)

// Limits of an entry.
const (
	MaxPathLength = 4096
	MaxPatchCount = 256
)

// Patch describes an unnumbered object that rebuilds the content Target from
// the content Base. A zero Base marks a compressed full copy.
type Patch struct {
	Base, Target Hash
	TargetSize   int64
	Blob
}

// IsFullCopy reports whether p needs no base.
func (p Patch) IsFullCopy() bool { return p.Base == Hash{} }

// Entry describes one published file.
type Entry struct {
	// Path is clean, slash-separated and relative to the archive's root.
	Path string
	Blob
	// Generation is the generation that first published the content.
	Generation uint64
	// ModTime is encoded in whole seconds.
	ModTime time.Time
	// Section is "" for a file that every peer indexes, otherwise an architecture.
	Section string
	Patches []Patch
}

// ValidatePath returns an error unless path can be the Path of an entry.
func ValidatePath(path string) error {
	if len(path) > MaxPathLength || path == "." || !fs.ValidPath(path) || strings.ContainsRune(path, 0) {
		return fmt.Errorf("path %q must be clean, relative, valid UTF-8 and at most %d bytes long", path, MaxPathLength)
	}
	return nil
}

// Validate returns an error that names the first invalid field.
func (e Entry) Validate() error {
	if e.Size < 0 || e.Size > MaxBlobSize {
		return fmt.Errorf("%s: size %d is outside the range 0 to %d", e.Path, e.Size, int64(MaxBlobSize))
	}
	if !e.Key.IsNumbered() || (e.Key == 0) != (e.Size == 0) {
		return fmt.Errorf("%s: first piece number %d is invalid for size %d", e.Path, e.Key, e.Size)
	}
	if len(e.Section) > MaxNameLength {
		return fmt.Errorf("%s: section name %q is longer than %d bytes", e.Path, e.Section, MaxNameLength)
	}
	if len(e.Patches) > MaxPatchCount {
		return fmt.Errorf("%s: patch count %d exceeds the limit %d", e.Path, len(e.Patches), MaxPatchCount)
	}
	return ValidatePath(e.Path)
}

// Equal reports whether all fields are equal, comparing ModTime in whole seconds.
func (e Entry) Equal(other Entry) bool {
	return e.Path == other.Path && e.Blob == other.Blob && e.Generation == other.Generation &&
		encodeTime(e.ModTime) == encodeTime(other.ModTime) && e.Section == other.Section &&
		slices.Equal(e.Patches, other.Patches)
}

// AppendEntry appends a self-contained encoding of entry to buffer.
func AppendEntry(buffer []byte, entry Entry) []byte {
	output := encoder{data: buffer}
	output.writeString(entry.Path)
	output.writeString(entry.Section)
	writeEntryFields(&output, &output, entry)
	return output.data
}

// DecodeEntry is the inverse of AppendEntry. The result does not alias encoded.
func DecodeEntry(encoded []byte) (Entry, error) {
	input := decoder{data: encoded}
	path := input.readString("path length", MaxPathLength)
	section := input.readString("section name length", MaxNameLength)
	entry := readEntryFields(&input, &input)
	entry.Path, entry.Section = path, section
	return entry, input.checkEnd()
}

// writeEntryFields encodes all of entry except its path and section.
func writeEntryFields(numbers, hashes *encoder, entry Entry) {
	writeContent(numbers, hashes, entry.Blob)
	numbers.writeUint(uint64(entry.Key))
	numbers.writeUint(entry.Generation)
	numbers.writeTime(entry.ModTime)
	numbers.writeCount(len(entry.Patches))
	for _, patch := range entry.Patches {
		hashes.writeFixed(patch.Base[:])
		hashes.writeFixed(patch.Target[:])
		numbers.writeUint(uint64(patch.TargetSize))
		writeContent(numbers, hashes, patch.Blob)
	}
}

func readEntryFields(numbers, hashes *decoder) Entry {
	entry := Entry{Blob: readContent(numbers, hashes)}
	entry.Key = BlobKey(numbers.readCounter("first piece number"))
	entry.Generation = numbers.readCounter("entry generation")
	entry.ModTime = numbers.readTime("modification time")
	for range numbers.readCount("patch count", MaxPatchCount) {
		var patch Patch
		hashes.readFixed("patch base", patch.Base[:])
		hashes.readFixed("patch target", patch.Target[:])
		patch.TargetSize = int64(numbers.readUint("patch target size", MaxBlobSize))
		patch.Blob = readContent(numbers, hashes)
		entry.Patches = append(entry.Patches, patch)
	}
	return entry
}
