package delta

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pkgswarm/internal/delta/deltatest"
)

var updatesGoldenFiles = flag.Bool("update", false, "write the files in testdata for a new FormatVersion")

func formatGoldenPaths(version int) (paths []string) {
	for _, name := range []string{"old.package", "new.package", "delta"} {
		paths = append(paths, filepath.Join("testdata", fmt.Sprint("version", version), name))
	}
	return paths
}

func readGoldenFiles(t testing.TB, version int) (oldDeb, newDeb, encoded []byte) {
	t.Helper()
	var contents [][]byte
	for _, path := range formatGoldenPaths(version) {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		contents = append(contents, content)
	}
	return contents[0], contents[1], contents[2]
}

func writeGoldenFiles(t *testing.T) {
	old, upgraded := newGzipPackages(3000)
	kernel := newKernelPackage(4000)
	kernel.Files = kernel.Files[len(kernel.Files)-4:]
	text, err := os.ReadFile("delta.go")
	requireNoError(t, err)
	kernel.Files = append(kernel.Files, deltatest.File{Path: "usr/src/delta.go", Content: text})
	old.Files = append(old.Files, kernel.Files...)
	upgraded.Files = append(upgraded.Files, kernel.Upgrade("2.0", 2).Files...)
	// Both versions of the program have the same records, which end in calls to moved functions.
	var oldCode, newCode []byte
	for index := range 100 {
		record := deltatest.NewContent(uint64(index), 60)
		call := func(address, position int) []byte {
			return binary.LittleEndian.AppendUint32([]byte{0xe8}, uint32(address-position))
		}
		oldCode = slices.Concat(oldCode, record, call(index%7*4096, len(oldCode)))
		newCode = slices.Concat(newCode, record, call(index%7*4112, len(newCode)))
		if index%10 == 0 {
			newCode = slices.Concat(newCode, newRandomBytes(byte(index), 3*index), call(4112, len(newCode)))
		}
	}
	old.Files = append(old.Files, deltatest.File{Path: "usr/bin/program", Content: oldCode})
	upgraded.Files = append(upgraded.Files, deltatest.File{Path: "usr/bin/program", Content: newCode})
	oldDeb, newDeb := buildWithDpkg(t, old, "-Zxz"), buildWithDpkg(t, upgraded, "-Zxz")
	for index, content := range [][]byte{oldDeb, newDeb, generateDelta(t, oldDeb, newDeb)} {
		path := formatGoldenPaths(FormatVersion)[index]
		requireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o644)))
	}
}

// If this test fails after a change to a model, published deltas have become undecodable: increment FormatVersion.
func TestPublishedDeltaRemainsDecodable(t *testing.T) {
	if *updatesGoldenFiles {
		writeGoldenFiles(t)
	}
	for version := 1; version <= FormatVersion; version++ {
		oldDeb, newDeb, encoded := readGoldenFiles(t, version)
		d := openDelta(t, encoded)
		if d.Version != version {
			t.Errorf("expected version %d, actual %d", version, d.Version)
		}
		requireExactRebuild(t, d, openPackageBase(t, oldDeb), newDeb)
	}
}

func TestChainMayStartWithVersion1(t *testing.T) {
	t.Parallel()
	oldDeb, middleDeb, encoded := readGoldenFiles(t, 1)
	base, err := NewPatchedBase(openDelta(t, encoded), openPackageBase(t, oldDeb), t.TempDir())
	requireNoError(t, err)
	defer base.Close()
	requireExactRebuild(t, openDelta(t, generateDelta(t, middleDeb, oldDeb)), base, oldDeb)
}

func TestDeltaDoesNotDependOnWorkerCount(t *testing.T) {
	t.Parallel()
	oldDeb, newDeb, _ := readGoldenFiles(t, FormatVersion)
	var sequential bytes.Buffer
	requireNoError(t, Generate(t.Context(), &sequential, newSectionReader(oldDeb), newSectionReader(newDeb), 1))
	if !bytes.Equal(sequential.Bytes(), generateDelta(t, oldDeb, newDeb)) {
		t.Error("one worker and two workers generated different deltas")
	}
}
