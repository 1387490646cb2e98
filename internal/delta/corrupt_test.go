package delta

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"pkgswarm/internal/delta/entropy"
)

// sections holds the manifest, the patch and the hints of a part without their checksums.
type sections [3][]byte

// splitPart returns the sections of a part of the golden delta, in which part 0 is the control member and part 1 the
// data member.
func splitPart(encoded []byte, part Part) sections {
	patch := part.Patch.slice(encoded)
	result := sections{patch[:part.manifestSize], patch[part.manifestSize:], part.Hints.slice(encoded)}
	for index, section := range result {
		result[index] = bytes.Clone(section[:len(section)-checksumSize])
	}
	return result
}

// replaceDataPart returns the golden delta with other sections in part 1, and with valid checksums.
func replaceDataPart(t fataler, encoded []byte, replacement sections) *Delta {
	t.Helper()
	for index, section := range replacement {
		replacement[index] = appendChecksum(bytes.Clone(section))
	}
	parts := openDelta(t, encoded).Parts
	parts[1].manifestSize = int64(len(replacement[0]))
	parts[1].Patch.Size = int64(len(replacement[0]) + len(replacement[1]))
	parts[1].Hints.Size = int64(len(replacement[2]))
	header, err := encodeHeader(parts)
	requireNoError(t, err)
	controlPatch, controlHints := parts[0].Patch.slice(encoded), parts[0].Hints.slice(encoded)
	patches := slices.Concat(controlPatch, replacement[0], replacement[1])
	return openDelta(t, slices.Concat(header, patches, controlHints, replacement[2]))
}

func requireExactOrRefused(t fataler, d *Delta, base Base, newDeb []byte) {
	t.Helper()
	var output bytes.Buffer
	err := d.RebuildPart(t.Context(), 1, FormPublished, base, &output)
	expected := d.Parts[1].Target.slice(newDeb)
	switch {
	case err == nil && bytes.Equal(output.Bytes(), expected):
	case errors.Is(err, ErrBaseMismatch) && output.Len() == 0:
	case errors.Is(err, ErrCorrupt) && output.Len() <= len(expected):
	default:
		t.Fatalf("rebuild wrote %d bytes for a range of %d and returned %v", output.Len(), len(expected), err)
	}
}

func TestDamagedDeltaIsRefused(t *testing.T) {
	t.Parallel()
	oldDeb, newDeb, encoded := readGoldenFiles(t)
	base := openPackageBase(t, oldDeb)
	headerSize := int(openDelta(t, encoded).HeaderSize)
	for offset := range encoded {
		if _, err := Open(bytes.NewReader(encoded[:offset]), int64(offset)); !errors.Is(err, ErrCorrupt) {
			t.Errorf("truncation at offset %d: expected error %v, actual %v", offset, ErrCorrupt, err)
		}
		if offset >= headerSize && offset%50 != 0 {
			continue
		}
		damaged := bytes.Clone(encoded)
		damaged[offset] ^= 0x10
		d, err := Open(bytes.NewReader(damaged), int64(len(damaged)))
		if err == nil {
			err = d.Rebuild(t.Context(), FormPublished, base, make(sliceWriter, len(newDeb)), 1)
		}
		expectedErr := ErrCorrupt
		if offset == len(magic) {
			expectedErr = ErrUnsupported
		}
		if !errors.Is(err, expectedErr) {
			t.Errorf("damage at offset %d: expected error %v, actual %v", offset, expectedErr, err)
		}
	}
}

func TestManifestOutsideLimitsIsRefused(t *testing.T) {
	t.Parallel()
	oldDeb, _, encoded := readGoldenFiles(t)
	d, base := openDelta(t, encoded), openPackageBase(t, oldDeb)
	for name, modify := range map[string]func(*manifest){
		"parent directory":     func(m *manifest) { m.files[0].path = "../secret" },
		"absolute path":        func(m *manifest) { m.files[0].path = "/secret" },
		"too many files":       func(m *manifest) { m.files = make([]baseFile, maxFileCount+1) },
		"oversized file":       func(m *manifest) { m.files[0].Size = maxBaseSize + 1 },
		"oversized module":     func(m *manifest) { m.modules[0].basePlainSize = maxModuleSize + 1 },
		"undeclared size":      func(m *manifest) { m.modules[0].plainSize++ },
		"overlapping modules":  func(m *manifest) { m.modules[1].Offset = m.modules[0].Offset },
		"module outside block": func(m *manifest) { m.modules[3].Offset = d.Parts[1].block.End() },
		"unknown base module":  func(m *manifest) { m.modules[0].fileIndex = len(m.files) },
	} {
		m, err := d.readManifest(&d.Parts[1])
		requireNoError(t, err)
		modify(m)
		encoder := entropy.NewEncoder()
		_ = m.code(encoder, &d.Parts[1]) // The encoder reports the invalid value after it has written it.
		replacement := splitPart(encoded, d.Parts[1])
		replacement[0] = encoder.Finish()
		if err := replaceDataPart(t, encoded, replacement).CheckPart(1, base); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: expected error %v, actual %v", name, ErrCorrupt, err)
		}
	}
}

func TestModifiedSectionWithValidChecksumIsRefused(t *testing.T) {
	t.Parallel()
	oldDeb, newDeb, encoded := readGoldenFiles(t)
	part, base := openDelta(t, encoded).Parts[1], openPackageBase(t, oldDeb)
	random := rand.New(rand.NewPCG(1, 1))
	for iteration := range 90 {
		replacement := splitPart(encoded, part)
		section := replacement[iteration%len(replacement)]
		section[random.IntN(len(section))] = byte(random.Uint32())
		requireExactOrRefused(t, replaceDataPart(t, encoded, replacement), base, newDeb)
	}
}

func FuzzRebuildPart(f *testing.F) {
	oldDeb, newDeb, encoded := readGoldenFiles(f)
	base := openPackageBase(f, oldDeb)
	seed := splitPart(encoded, openDelta(f, encoded).Parts[1])
	f.Add(seed[0], seed[1], seed[2])
	f.Fuzz(func(t *testing.T, manifest, patch, hints []byte) {
		requireExactOrRefused(t, replaceDataPart(t, encoded, sections{manifest, patch, hints}), base, newDeb)
	})
}

func FuzzHeader(f *testing.F) {
	oldDeb, _, encoded := readGoldenFiles(f)
	base, headerSize := openPackageBase(f, oldDeb), openDelta(f, encoded).HeaderSize
	f.Add(encoded[:headerSize-checksumSize])
	f.Fuzz(func(t *testing.T, header []byte) {
		modified := slices.Concat(appendChecksum(bytes.Clone(header)), encoded[headerSize:])
		d, err := Open(bytes.NewReader(modified), int64(len(modified)))
		if err == nil {
			err = d.RebuildPart(t.Context(), len(d.Parts)-1, FormPublished, base, io.Discard)
		}
		isCause := func(cause error) bool { return errors.Is(err, cause) }
		if !slices.ContainsFunc([]error{nil, ErrCorrupt, ErrUnsupported, ErrBaseMismatch}, isCause) {
			t.Fatalf("unclassified error: %v", err)
		}
	})
}

func FuzzGenerate(f *testing.F) {
	oldDeb, newDeb, _ := readGoldenFiles(f)
	f.Add(oldDeb, newDeb)
	f.Fuzz(func(t *testing.T, oldDeb, newDeb []byte) {
		var encoded bytes.Buffer
		err := Generate(t.Context(), &encoded, newSectionReader(oldDeb), newSectionReader(newDeb), 1)
		if errors.Is(err, ErrUnsupported) {
			return
		}
		requireNoError(t, err)
		requireExactRebuild(t, openDelta(t, encoded.Bytes()), openPackageBase(t, oldDeb), newDeb)
	})
}
