package index

import (
	"crypto/sha256"
	"encoding/binary"
	"time"
)

// MaxSectionCount is the limit on the sections of one head.
const MaxSectionCount = 64

// Delta describes the object that lists one generation's changes to a section.
type Delta struct {
	// Base is the key of the snapshot to which the changes apply.
	Base BlobKey
	// BaseGeneration is the generation that published that snapshot.
	BaseGeneration uint64
	Blob
}

// Section commits to the entries whose Section is Name. A generation that does
// not change a section repeats its description.
type Section struct {
	// Name is "" for the section that every peer loads, otherwise an architecture.
	Name string
	// Generation is the last generation that changed the section.
	Generation uint64
	// Snapshot lists every entry.
	Snapshot Blob
	// Delta leads to Snapshot from its predecessor. Its Size is zero if there is none.
	Delta Delta
	// History lists the deltas before Delta. Its Size is zero if there is none.
	History Blob
	// HistoryGeneration is the BaseGeneration of the oldest delta in History.
	HistoryGeneration uint64
	// Retired lists the retired entries that the publisher retains. Its Size is zero if there are none.
	Retired Blob
}

// Head commits to the whole index of one generation.
type Head struct {
	// Generation is at least 1. It increases with each publish and may have gaps.
	Generation uint64
	// Parent is the hash of the previous head, or zero for the first.
	Parent Hash
	// NextPieceNumber exceeds every piece number issued so far.
	NextPieceNumber uint64
	// Time is the time of the publish. It is encoded in whole seconds.
	Time time.Time
	// Sections is sorted by name.
	Sections []Section
}

// Hash identifies the head. It excludes the signature, so it stays the same
// when a new signing key signs the head again.
func (h Head) Hash() Hash { return sha256.Sum256(EncodeHead(h)) }

// FindSection returns the section called name.
func (h Head) FindSection(name string) (Section, bool) {
	for _, section := range h.Sections {
		if section.Name == name {
			return section, true
		}
	}
	return Section{}, false
}

// Objects returns the snapshots, deltas, histories and retired lists that the head names directly.
func (h Head) Objects() []Location {
	var objects []Location
	for _, section := range h.Sections {
		for _, blob := range []Blob{section.Snapshot, section.Delta.Blob, section.History, section.Retired} {
			if blob.Size > 0 {
				objects = append(objects, LocateObject(blob, section.Generation))
			}
		}
	}
	return objects
}

// LocateObject returns the location of an unnumbered object that generation published.
func LocateObject(blob Blob, generation uint64) Location {
	return Location{Blob: blob, Paths: []string{FormatObjectPath(blob.SHA256)}, Generation: generation}
}

// EncodeHead returns the canonical encoding of head, without a signature.
func EncodeHead(head Head) []byte {
	var output encoder
	output.writeUint(FormatVersion)
	output.writeUint(head.Generation)
	output.writeFixed(head.Parent[:])
	output.writeUint(head.NextPieceNumber)
	output.writeTime(head.Time)
	output.writeCount(len(head.Sections))
	for _, section := range head.Sections {
		output.writeString(section.Name)
		output.writeUint(section.Generation)
		writeContent(&output, &output, section.Snapshot)
		output.writeBool(section.Delta.Size > 0)
		if section.Delta.Size > 0 {
			writeDelta(&output, section.Delta)
		}
		output.writeBool(section.History.Size > 0)
		if section.History.Size > 0 {
			writeContent(&output, &output, section.History)
			output.writeUint(section.HistoryGeneration)
		}
		output.writeBool(section.Retired.Size > 0)
		if section.Retired.Size > 0 {
			writeContent(&output, &output, section.Retired)
		}
	}
	return output.data
}

// DecodeHead is the inverse of EncodeHead.
func DecodeHead(payload []byte) (Head, error) {
	input := decoder{data: payload}
	input.readVersion()
	head := Head{Generation: input.readCounter("generation")}
	if head.Generation == 0 {
		input.setError("generation is 0")
	}
	input.readFixed("parent hash", head.Parent[:])
	head.NextPieceNumber = input.readCounter("next piece number")
	head.Time = input.readTime("head time")
	for sectionIndex := range input.readCount("section count", MaxSectionCount) {
		section := Section{
			Name:       input.readString("section name length", MaxNameLength),
			Generation: input.readUint("section generation", head.Generation),
			Snapshot:   readContent(&input, &input),
		}
		if input.readBool("delta flag") {
			section.Delta = readDelta(&input)
			if section.Delta.Size == 0 {
				input.setError("delta of section %q is empty", section.Name)
			}
		}
		if input.readBool("history flag") {
			section.History = readContent(&input, &input)
			if section.History.Size == 0 {
				input.setError("history of section %q is empty", section.Name)
			}
			section.HistoryGeneration = input.readCounter("history generation")
		}
		if input.readBool("retired list flag") {
			section.Retired = readContent(&input, &input)
			if section.Retired.Size == 0 {
				input.setError("retired list of section %q is empty", section.Name)
			}
		}
		if sectionIndex > 0 && section.Name <= head.Sections[sectionIndex-1].Name {
			input.setError("section %q is repeated or out of order", section.Name)
		}
		head.Sections = append(head.Sections, section)
	}
	return head, input.checkEnd()
}

func writeDelta(output *encoder, delta Delta) {
	output.data = binary.BigEndian.AppendUint64(output.data, uint64(delta.Base))
	output.writeUint(delta.BaseGeneration)
	writeContent(output, output, delta.Blob)
}

func readDelta(input *decoder) Delta {
	var base [8]byte
	input.readFixed("delta base", base[:])
	return Delta{
		Base:           BlobKey(binary.BigEndian.Uint64(base[:])),
		BaseGeneration: input.readCounter("delta base generation"),
		Blob:           readContent(input, input),
	}
}
