package delta

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"pgregory.net/rapid"

	"pkgswarm/internal/delta/deltatest"
	"pkgswarm/internal/delta/plainform"
)

// fataler is the part of testing.TB that rapid.T also has.
type fataler interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Context() context.Context
	Cleanup(func())
}

func requireNoError(t fataler, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func generateDelta(t fataler, oldDeb, newDeb []byte) []byte {
	t.Helper()
	var encoded bytes.Buffer
	requireNoError(t, Generate(t.Context(), &encoded, newSectionReader(oldDeb), newSectionReader(newDeb), 2))
	return encoded.Bytes()
}

func openDelta(t fataler, encoded []byte) *Delta {
	t.Helper()
	d, err := Open(bytes.NewReader(encoded), int64(len(encoded)))
	requireNoError(t, err)
	return d
}

func openPackageBase(t fataler, deb []byte) Base {
	t.Helper()
	base, err := NewPackageBase(newSectionReader(deb), os.TempDir())
	requireNoError(t, err)
	t.Cleanup(func() { base.Close() })
	return base
}

func installPackage(t *testing.T, p deltatest.Package) (rootDirectory string, base Base) {
	t.Helper()
	rootDirectory = t.TempDir()
	requireNoError(t, p.Install(rootDirectory))
	base = NewInstalledBase(rootDirectory)
	t.Cleanup(func() { base.Close() })
	return rootDirectory, base
}

type sliceWriter []byte

func (w sliceWriter) WriteAt(data []byte, offset int64) (int, error) {
	return copy(w[offset:offset+int64(len(data))], data), nil
}

// listForms returns deb in each [Form] that a delta can yield.
func listForms(t fataler, deb []byte) map[Form][]byte {
	t.Helper()
	var plain bytes.Buffer
	requireNoError(t, plainform.Write(&plain, newSectionReader(deb)))
	if CheckPackage(newSectionReader(deb), FormPublished) != nil {
		return map[Form][]byte{FormPlain: plain.Bytes()}
	}
	return map[Form][]byte{FormPublished: deb, FormPlain: plain.Bytes()}
}

func requireExactRebuild(t fataler, d *Delta, base Base, newDeb []byte) {
	t.Helper()
	for form, expected := range listForms(t, newDeb) {
		actual := make(sliceWriter, d.OutputSize(form))
		requireNoError(t, d.Rebuild(t.Context(), form, base, actual, 3))
		if !bytes.Equal(actual, expected) {
			t.Fatalf("form %d: the %d rebuilt bytes differ from the %d expected ones", form, len(actual), len(expected))
		}
	}
}

func newRandomBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// newKernelPackage returns a package whose modules span block boundaries.
func newKernelPackage(moduleSize int) deltatest.Package {
	p := deltatest.NewPackage("kernel", 1, moduleSize/4)
	p.BlockSize = moduleSize
	for index := range uint64(4) {
		path := fmt.Sprintf("usr/lib/modules/1.0/driver%d.ko.xz", index)
		p.Files = append(p.Files, deltatest.File{Path: path, Content: deltatest.NewContent(100+index, moduleSize)})
	}
	return p
}

func TestOneDeltaRebuildsFromBothBases(t *testing.T) {
	t.Parallel()
	for _, old := range []deltatest.Package{deltatest.NewPackage("library", 1, 100_000), newKernelPackage(30_000)} {
		t.Run(old.Name, func(t *testing.T) {
			t.Parallel()
			oldDeb, newDeb := old.Build(), old.Upgrade("2.0", 2).Build()
			encoded := generateDelta(t, oldDeb, newDeb)
			if len(encoded) > len(newDeb)/2 {
				t.Errorf("delta has %d bytes, expected at most half of %d", len(encoded), len(newDeb))
			}
			_, installed := installPackage(t, old)
			requireExactRebuild(t, openDelta(t, encoded), installed, newDeb)
			requireExactRebuild(t, openDelta(t, encoded), openPackageBase(t, oldDeb), newDeb)
		})
	}
}

// buildWithDpkg repacks p with dpkg-deb.
func buildWithDpkg(t *testing.T, p deltatest.Package, flags ...string) []byte {
	t.Helper()
	directory := t.TempDir()
	debPath, tree := filepath.Join(directory, "package.deb"), filepath.Join(directory, "tree")
	runDpkg := func(arguments ...string) {
		if output, err := exec.CommandContext(t.Context(), "dpkg-deb", arguments...).CombinedOutput(); err != nil {
			t.Fatalf("dpkg-deb %v: %v: %s", arguments, err, output)
		}
	}
	requireNoError(t, os.WriteFile(debPath, p.Build(), 0o644))
	runDpkg("--raw-extract", debPath, tree)
	runDpkg(slices.Concat(flags, []string{"--root-owner-group", "--nocheck", "--build", tree, debPath})...)
	deb, err := os.ReadFile(debPath)
	requireNoError(t, err)
	return deb
}

func TestPackagesOfDpkgAreRebuiltOrRefused(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("dpkg-deb"); err != nil {
		t.Skip(err)
	}
	old := deltatest.NewPackage("library", 1, 40_000)
	upgraded := old.Upgrade("2.0", 2)
	// xz stores incompressible bytes in uncompressed chunks, and resets its state after them.
	upgraded.Files = append(upgraded.Files, deltatest.File{Path: "usr/lib/a", Content: newRandomBytes(1, 140_000)})
	oldDeb := buildWithDpkg(t, old, "-Zxz")
	for _, level := range []string{"-z1", "-z6"} {
		newDeb := buildWithDpkg(t, upgraded, "-Zxz", level)
		requireExactRebuild(t, openDelta(t, generateDelta(t, oldDeb, newDeb)), openPackageBase(t, oldDeb), newDeb)
	}
	for name, deb := range map[string][]byte{"truncated": oldDeb[:len(oldDeb)/2], "empty": nil} {
		generateErr := Generate(t.Context(), io.Discard, newSectionReader(oldDeb), newSectionReader(deb), 1)
		for _, err := range []error{CheckPackage(newSectionReader(deb), FormPublished), generateErr} {
			if !errors.Is(err, ErrUnsupported) {
				t.Errorf("%s package: expected error %v, actual %v", name, ErrUnsupported, err)
			}
		}
	}
}

func TestOtherCompressionsHaveDeltasForThePlainForm(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("dpkg-deb"); err != nil {
		t.Skip(err)
	}
	first := deltatest.NewPackage("library", 1, 100_000)
	second := first.Upgrade("2.0", 2)
	_, installed := installPackage(t, first)
	for _, flag := range []string{"-Zgzip", "-Zzstd", "-Znone"} {
		oldDeb, newDeb := buildWithDpkg(t, first, flag), buildWithDpkg(t, second, flag)
		d := openDelta(t, generateDelta(t, oldDeb, newDeb))
		if d.Size > int64(len(newDeb))/4 || d.OutputSize(FormPublished) != 0 {
			t.Errorf("%s: delta of %d bytes yields %d of %d published ones", flag, d.Size, d.TargetSize, len(newDeb))
		}
		if err := d.RebuildPart(t.Context(), 0, FormPublished, installed, io.Discard); !errors.Is(err, ErrUnsupported) {
			t.Errorf("%s: published form: expected error %v, actual %v", flag, ErrUnsupported, err)
		}
		requireExactRebuild(t, d, installed, newDeb)
		requireExactRebuild(t, d, openPackageBase(t, oldDeb), newDeb)

		// The next version has xz again.
		patched, err := NewPatchedBase(d, installed, t.TempDir())
		requireNoError(t, err)
		thirdDeb := second.Upgrade("3.0", 3).Build()
		requireExactRebuild(t, openDelta(t, generateDelta(t, newDeb, thirdDeb)), patched, thirdDeb)
		requireNoError(t, patched.Close())
	}
}

const changelogPath = "usr/share/doc/library/changelog.gz"

// newGzipPackages returns two versions with a changed and an unchanged gzip file each among the required files and the
// documentation.
func newGzipPackages(size int) (old, upgraded deltatest.Package) {
	old = deltatest.NewPackage("library", 1, 2*size)
	upgraded = old.Upgrade("2.0", 2)
	for index, path := range []string{"usr/lib/code.gz", changelogPath, "usr/lib/table.gz", "usr/share/man/lib.gz"} {
		content := deltatest.NewContent(uint64(50+index), size)
		old.Files = append(old.Files, deltatest.File{Path: path, Content: content})
		if index < 2 {
			content = slices.Concat([]byte("A new entry precedes the older ones.\n"), content)
		}
		upgraded.Files = append(upgraded.Files, deltatest.File{Path: path, Content: content})
	}
	return old, upgraded
}

func TestGzipFilesArePatchedOpened(t *testing.T) {
	t.Parallel()
	old, upgraded := newGzipPackages(60_000)
	newDeb := upgraded.Build()
	encoded := generateDelta(t, old.Build(), newDeb)
	d := openDelta(t, encoded[:openDelta(t, encoded).SupplementOffset])
	if d.PatchSize > int64(len(newDeb))/10 {
		t.Errorf("patches have %d bytes, expected at most a tenth of %d", d.PatchSize, len(newDeb))
	}
	_, installed := installPackage(t, old)
	requireExactRebuild(t, d, installed, newDeb)
	requireExactRebuild(t, d, openPackageBase(t, old.Build()), newDeb)
}

func TestSupplementReplacesMissingOrEditedDocumentation(t *testing.T) {
	t.Parallel()
	old, upgraded := newGzipPackages(10_000)
	newDeb := upgraded.Build()
	encoded := generateDelta(t, old.Build(), newDeb)
	d := openDelta(t, encoded)
	for name, damage := range map[string]func(path string) error{
		"missing": os.Remove,
		"edited": func(path string) error {
			content, err := os.ReadFile(path)
			content[len(content)/2]++
			return errors.Join(err, os.WriteFile(path, content, 0o644))
		},
	} {
		root, base := installPackage(t, old)
		requireNoError(t, damage(filepath.Join(root, changelogPath)))
		requireNoError(t, d.CheckPart(1, base))
		requireExactRebuild(t, d, base, newDeb)
		for _, partial := range [][]byte{encoded[:d.PatchSize], keepRanges(encoded, Range{Size: d.PatchSize})} {
			err := openDelta(t, partial).RebuildPart(t.Context(), 1, FormPlain, base, io.Discard)
			if !errors.Is(err, ErrBaseMismatch) {
				t.Errorf("file %s, without the supplement: expected error %v, actual %v", name, ErrBaseMismatch, err)
			}
		}
	}
}

func TestGroupsOfModulesAreRebuiltConcurrently(t *testing.T) {
	t.Parallel()
	old := deltatest.Package{Name: "kernel", Version: "1.0"}
	for index := range uint64(4) {
		content := append(deltatest.NewContent(index, 2000), make([]byte, groupPlainSize/2)...)
		old.Files = append(old.Files, deltatest.File{Path: fmt.Sprintf("lib/%d.ko.xz", index), Content: content})
	}
	upgraded := old
	upgraded.Version = "2.0"
	oldDeb, newDeb := old.Build(), upgraded.Build()
	d := openDelta(t, generateDelta(t, oldDeb, newDeb))
	d.Threads = NewThreadBudget(2)
	// Each group waits at its first module until the other has reached its own.
	var started sync.WaitGroup
	started.Add(2)
	base := &observedBase{openPackageBase(t, oldDeb), func(path string) {
		if path == "lib/0.ko.xz" || path == "lib/2.ko.xz" {
			started.Done()
			started.Wait()
		}
	}}
	var output bytes.Buffer
	requireNoError(t, d.RebuildPart(t.Context(), 1, FormPublished, base, &output))
	if !bytes.Equal(output.Bytes(), d.Parts[1].Target.slice(newDeb)) {
		t.Error("the rebuilt part differs from the package")
	}
}

type observedBase struct {
	Base
	onOpen func(path string)
}

func (b *observedBase) openFile(file baseFile) (openedFile, error) {
	b.onOpen(file.path)
	return b.Base.openFile(file)
}

// keepRanges returns a copy of encoded that is zero outside ranges.
func keepRanges(encoded []byte, ranges ...Range) []byte {
	kept := make([]byte, len(encoded))
	for _, current := range ranges {
		copy(current.slice(kept), current.slice(encoded))
	}
	return kept
}

func TestPartReadsOnlyItsOwnRanges(t *testing.T) {
	t.Parallel()
	old := newKernelPackage(10_000)
	newDeb := old.Upgrade("2.0", 2).Build()
	encoded := generateDelta(t, old.Build(), newDeb)
	_, base := installPackage(t, old)
	d := openDelta(t, encoded)
	for form, expected := range listForms(t, newDeb) {
		for index, part := range d.Parts {
			partial := openDelta(t, keepRanges(encoded, append(part.ListInputs(form), Range{Size: d.HeaderSize})...))
			var output bytes.Buffer
			requireNoError(t, partial.RebuildPart(t.Context(), index, form, base, &output))
			if !bytes.Equal(output.Bytes(), part.Output(form).slice(expected)) {
				t.Errorf("part %d differs from range %+v of form %d", index, part.Output(form), form)
			}
		}
	}
}

func TestChainNeedsNoHintsOfIntermediateVersions(t *testing.T) {
	t.Parallel()
	first := newKernelPackage(10_000)
	first.Files = append(first.Files, deltatest.File{Path: changelogPath, Content: deltatest.NewContent(8, 5000)})
	second := first.Upgrade("2.0", 2)
	// The first delta carries a new module compressed, and the second one uses it as a base.
	newModule := deltatest.File{Path: "usr/lib/new.ko.xz", Content: deltatest.NewContent(9, 9000)}
	second.Files = append(second.Files, newModule)
	third := second.Upgrade("3.0", 3)
	debs := [][]byte{first.Build(), second.Build(), third.Build(), third.Upgrade("4.0", 4).Build()}
	_, installed := installPackage(t, first)
	bases := []Base{installed, openPackageBase(t, debs[0])}
	for step := range 2 {
		encoded := generateDelta(t, debs[step], debs[step+1])
		patches := openDelta(t, keepRanges(encoded, Range{Size: openDelta(t, encoded).PatchSize}))
		for index, previous := range bases {
			base, err := NewPatchedBase(patches, previous, t.TempDir())
			requireNoError(t, err)
			defer base.Close()
			bases[index] = base
		}
	}
	last := openDelta(t, generateDelta(t, debs[2], debs[3]))
	for _, base := range bases {
		requireNoError(t, last.CheckPart(1, base))
		requireExactRebuild(t, last, base, debs[3])
	}
}

func TestDamagedBaseFileFailsOnlyItsParts(t *testing.T) {
	t.Parallel()
	old := deltatest.NewPackage("library", 1, 40_000)
	old.BlockSize = 12_000
	newDeb := old.Upgrade("2.0", 2).Build()
	d := openDelta(t, generateDelta(t, old.Build(), newDeb))
	library := old.Files[2]
	edited := bytes.Clone(library.Content)
	for offset := 0; offset < len(edited); offset += 1000 {
		edited[offset]++
	}
	outsidePath := filepath.Join(t.TempDir(), "library")
	requireNoError(t, os.WriteFile(outsidePath, library.Content, 0o644))
	for name, replaceFile := range map[string]func(path string) error{
		"missing":          func(string) error { return nil },
		"edited":           func(path string) error { return os.WriteFile(path, edited, 0o644) },
		"truncated":        func(path string) error { return os.WriteFile(path, library.Content[:100], 0o644) },
		"FIFO":             func(path string) error { return syscall.Mkfifo(path, 0o644) },
		"outside the root": func(path string) error { return os.Symlink(outsidePath, path) },
	} {
		root, base := installPackage(t, old)
		requireNoError(t, os.Remove(filepath.Join(root, library.Path)))
		requireNoError(t, replaceFile(filepath.Join(root, library.Path)))
		failedCount := 0
		for index, part := range d.Parts {
			var output bytes.Buffer
			err := d.RebuildPart(t.Context(), index, FormPublished, base, &output)
			if errors.Is(err, ErrBaseMismatch) && output.Len() == 0 {
				failedCount++
			} else if err != nil || !bytes.Equal(output.Bytes(), part.Target.slice(newDeb)) {
				t.Errorf("file %s: part %d wrote %d bytes and returned %v", name, index, output.Len(), err)
			}
			if checkErr := d.CheckPart(index, base); name != "edited" && (checkErr == nil) != (err == nil) {
				t.Errorf("file %s: part %d: CheckPart returned %v, RebuildPart %v", name, index, checkErr, err)
			}
		}
		if failedCount < 1 || failedCount > 2 {
			t.Errorf("file %s: expected 1 or 2 of %d parts to fail, actual %d", name, len(d.Parts), failedCount)
		}
	}
}

func TestConffilesAndMinorDocumentationAreNotNeeded(t *testing.T) {
	t.Parallel()
	old := deltatest.NewPackage("library", 1, 80_000)
	old.Conffiles = append(old.Conffiles, "opt/settings")
	for index, path := range []string{"opt/settings", "usr/share/doc/manual", "usr/share/locale/de/library.mo"} {
		old.Files = append(old.Files, deltatest.File{Path: path, Content: deltatest.NewContent(uint64(index), 3000)})
	}
	newDeb := old.Upgrade("2.0", 2).Build()
	root, base := installPackage(t, old)
	for _, directory := range []string{"etc", "opt", "usr/share"} {
		requireNoError(t, os.RemoveAll(filepath.Join(root, directory)))
	}
	requireExactRebuild(t, openDelta(t, generateDelta(t, old.Build(), newDeb)), base, newDeb)
}

func TestDocumentationPackageUsesItsDocumentation(t *testing.T) {
	t.Parallel()
	manual := deltatest.File{Path: "usr/share/doc/manual/manual.pdf", Content: newRandomBytes(1, 30_000)}
	deb := deltatest.Package{Name: "manual", Version: "1.0", Files: []deltatest.File{manual}}.Build()
	if size := len(generateDelta(t, deb, deb)); size > len(deb)/4 {
		t.Errorf("delta has %d bytes, expected at most a quarter of %d", size, len(deb))
	}
}

func TestCanceledRebuildLeavesBaseUsable(t *testing.T) {
	t.Parallel()
	oldDeb, newDeb, encoded := readGoldenFiles(t, FormatVersion)
	d, base := openDelta(t, encoded), openPackageBase(t, oldDeb)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := d.RebuildPart(ctx, 1, FormPublished, base, io.Discard); !errors.Is(err, context.Canceled) {
		t.Errorf("expected error %v, actual %v", context.Canceled, err)
	}
	requireExactRebuild(t, d, base, newDeb)
}

func TestArbitraryPairsAreRebuiltExactly(t *testing.T) {
	t.Parallel()
	fragmentGenerator := rapid.Custom(func(t *rapid.T) []byte {
		seed, size := rapid.Byte().Draw(t, "seed"), rapid.IntRange(0, 1500).Draw(t, "size")
		return rapid.SampledFrom([][]byte{
			newRandomBytes(seed, size),
			deltatest.NewContent(uint64(seed), size),
			bytes.Repeat(newRandomBytes(seed, 1+int(seed)%9), size/4),
		}).Draw(t, "fragment")
	})
	rapid.Check(t, func(t *rapid.T) {
		// Both versions consist of the same fragments, which therefore move, repeat, appear and disappear.
		fragments := rapid.SliceOfN(fragmentGenerator, 1, 6).Draw(t, "fragments")
		drawPackage := func() deltatest.Package {
			p := deltatest.Package{Name: "any", Version: "1.0"}
			p.BlockSize = rapid.IntRange(5000, 20_000).Draw(t, "blockSize")
			for _, path := range []string{"bin/any", "lib/any.ko.xz", "usr/share/doc/any", "usr/share/doc/any.gz"} {
				if content := rapid.SliceOfN(rapid.SampledFrom(fragments), 0, 5).Draw(t, path); len(content) > 0 {
					p.Files = append(p.Files, deltatest.File{Path: path, Content: slices.Concat(content...)})
				}
			}
			return p
		}
		oldDeb, newDeb := drawPackage().Build(), drawPackage().Upgrade("2.0", 1).Build()
		requireExactRebuild(t, openDelta(t, generateDelta(t, oldDeb, newDeb)), openPackageBase(t, oldDeb), newDeb)
	})
}

func TestDataMemberDoesNotNeedControlFiles(t *testing.T) {
	t.Parallel()
	old := deltatest.NewPackage("library", 1, 4000)
	root, base := installPackage(t, old)
	checksumsPath := filepath.Join(root, dpkgInfoDirectory, "library.md5sums")
	checksums, err := os.ReadFile(checksumsPath)
	requireNoError(t, errors.Join(err, os.Remove(checksumsPath)))
	upgraded := old.Upgrade("2.0", 2)
	upgraded.Files = append(upgraded.Files, deltatest.File{Path: "usr/lib/checksums", Content: checksums})
	requireNoError(t, openDelta(t, generateDelta(t, old.Build(), upgraded.Build())).CheckPart(1, base))
}
