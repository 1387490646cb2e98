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
	header, err := encodeHeader(parts, 1)
	requireNoError(t, err)
	controlPatch, controlHints := parts[0].Patch.slice(encoded), parts[0].Hints.slice(encoded)
	patches := slices.Concat(controlPatch, replacement[0], replacement[1])
	supplement := parts[1].Supplement.slice(encoded)
	return openDelta(t, slices.Concat(header, patches, controlHints, replacement[2], supplement))
}

// golden is the stored delta of one format version.
type golden struct {
	encoded []byte
	base    Base
	forms   map[Form][]byte
}

// loadGoldens returns one element for each format version.
func loadGoldens(t testing.TB) (goldens []golden) {
	for version := 1; version <= FormatVersion; version++ {
		oldDeb, newDeb, encoded := readGoldenFiles(t, version)
		goldens = append(goldens, golden{encoded, openPackageBase(t, oldDeb), listForms(t, newDeb)})
	}
	return goldens
}

func (g golden) splitDataPart(t fataler) sections {
	return splitPart(g.encoded, openDelta(t, g.encoded).Parts[1])
}

func (g golden) requireExactOrRefused(t fataler, replacement sections, form Form) {
	t.Helper()
	var output bytes.Buffer
	d := replaceDataPart(t, g.encoded, replacement)
	err := d.RebuildPart(t.Context(), 1, form, g.base, &output)
	expected := d.Parts[1].Output(form).slice(g.forms[form])
	switch {
	case err == nil && bytes.Equal(output.Bytes(), expected):
	case err == nil && d.Version == 1 && form == FormPlain && output.Len() == len(expected):
		// Version 1 has no checksum of the compressed modules other than that of the published form.
	case errors.Is(err, ErrBaseMismatch) && output.Len() == 0:
	case errors.Is(err, ErrCorrupt) && output.Len() <= len(expected):
	default:
		t.Fatalf("rebuild wrote %d bytes for a range of %d and returned %v", output.Len(), len(expected), err)
	}
}

func TestDamagedDeltaIsRefused(t *testing.T) {
	t.Parallel()
	for _, g := range loadGoldens(t) {
		testDamagedDelta(t, g.encoded[:openDelta(t, g.encoded).SupplementOffset], g.base, g.forms[FormPublished])
	}
}

func testDamagedDelta(t *testing.T, encoded []byte, base Base, newDeb []byte) {
	intact := openDelta(t, encoded)
	headerSize := int(intact.HeaderSize)
	for offset := range encoded {
		d, err := Open(bytes.NewReader(encoded[:offset]), int64(offset))
		if err == nil && int64(offset) == intact.PatchSize {
			err = d.Rebuild(t.Context(), FormPublished, base, make(sliceWriter, len(newDeb)), 1)
		}
		if !errors.Is(err, ErrCorrupt) {
			t.Errorf("truncation at offset %d: expected error %v, actual %v", offset, ErrCorrupt, err)
		}
		if offset >= headerSize && offset%50 != 0 {
			continue
		}
		damaged := bytes.Clone(encoded)
		damaged[offset] ^= 0x10
		d, err = Open(bytes.NewReader(damaged), int64(len(damaged)))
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
	oldDeb, _, encoded := readGoldenFiles(t, FormatVersion)
	d, base := openDelta(t, encoded), openPackageBase(t, oldDeb)
	for name, modify := range map[string]func(*manifest){
		"parent directory":      func(m *manifest) { m.files[0].path = "../secret" },
		"absolute path":         func(m *manifest) { m.files[0].path = "/secret" },
		"too many files":        func(m *manifest) { m.files = make([]baseFile, maxFileCount+1) },
		"oversized file":        func(m *manifest) { m.files[0].Size = maxBaseSize + 1 },
		"oversized module":      func(m *manifest) { m.modules[0].basePlainSize = maxModuleSize + 1 },
		"undeclared size":       func(m *manifest) { m.modules[0].plainSize++ },
		"overlapping modules":   func(m *manifest) { m.modules[1].Offset = m.modules[0].Offset },
		"module outside block":  func(m *manifest) { m.modules[3].Offset = d.Parts[1].block.End() },
		"unknown base module":   func(m *manifest) { m.modules[0].fileIndex = len(m.files) },
		"oversized gzip file":   func(m *manifest) { m.requiredGzip.files[0].openedSize = maxGzipSize + 1 },
		"gzip beyond the block": func(m *manifest) { m.requiredGzip.files[0].size = d.Parts[1].block.Size + 1 },
		"gzip outside the root": func(m *manifest) { m.optionalGzip.files[0].base.path = "../secret.gz" },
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
	random := rand.New(rand.NewPCG(1, 1))
	for _, g := range loadGoldens(t) {
		for iteration := range 90 {
			replacement := g.splitDataPart(t)
			section := replacement[iteration%len(replacement)]
			section[random.IntN(len(section))] = byte(random.Uint32())
			g.requireExactOrRefused(t, replacement, Form(iteration%2))
		}
	}
}

// The fuzzer's selector chooses the format version and the form.
func FuzzRebuildPart(f *testing.F) {
	goldens := loadGoldens(f)
	for selector := range uint8(2 * len(goldens)) {
		seed := goldens[selector/2].splitDataPart(f)
		f.Add(selector, seed[0], seed[1], seed[2])
	}
	f.Fuzz(func(t *testing.T, selector uint8, manifest, patch, hints []byte) {
		g := goldens[int(selector/2)%len(goldens)]
		g.requireExactOrRefused(t, sections{manifest, patch, hints}, Form(selector%2))
	})
}

func FuzzHeader(f *testing.F) {
	goldens := loadGoldens(f)
	for index, g := range goldens {
		f.Add(uint8(2*index), g.encoded[:openDelta(f, g.encoded).HeaderSize-checksumSize])
	}
	f.Fuzz(func(t *testing.T, selector uint8, header []byte) {
		g := goldens[int(selector/2)%len(goldens)]
		modified := slices.Concat(appendChecksum(bytes.Clone(header)), g.encoded[openDelta(t, g.encoded).HeaderSize:])
		d, err := Open(bytes.NewReader(modified), int64(len(modified)))
		if err == nil {
			err = d.RebuildPart(t.Context(), len(d.Parts)-1, Form(selector%2), g.base, io.Discard)
		}
		isCause := func(cause error) bool { return errors.Is(err, cause) }
		if !slices.ContainsFunc([]error{nil, ErrCorrupt, ErrUnsupported, ErrBaseMismatch}, isCause) {
			t.Fatalf("unclassified error: %v", err)
		}
	})
}

func FuzzGenerate(f *testing.F) {
	oldDeb, newDeb, _ := readGoldenFiles(f, FormatVersion)
	f.Add(oldDeb, newDeb)
	f.Fuzz(func(t *testing.T, oldDeb, newDeb []byte) {
		var encoded bytes.Buffer
		err := Generate(t.Context(), &encoded, newSectionReader(oldDeb), newSectionReader(newDeb), 1)
		if errors.Is(err, ErrUnsupported) {
			return
		}
		requireNoError(t, err)
		// The codec ignores the checks of xz blocks, without which a package has no plain form.
		d, actual := openDelta(t, encoded.Bytes()), make(sliceWriter, len(newDeb))
		if d.TargetSize == 0 {
			requireExactRebuild(t, d, openPackageBase(t, oldDeb), newDeb)
		} else if err := d.Rebuild(t.Context(), FormPublished, openPackageBase(t, oldDeb), actual, 1); err != nil ||
			!bytes.Equal(actual, newDeb) {
			t.Fatalf("the rebuilt package differs, with error %v", err)
		}
	})
}
