package delta

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"pkgswarm/internal/delta/deltatest"
)

var (
	updatesGoldenFiles = flag.Bool("update", false, "write the files in testdata for a new FormatVersion")
	goldenFileNames    = []string{"old.package", "new.package", "version1.delta"}
)

func readGoldenFiles(t testing.TB) (oldDeb, newDeb, encoded []byte) {
	t.Helper()
	var contents [][]byte
	for _, name := range goldenFileNames {
		content, err := os.ReadFile(filepath.Join("testdata", name))
		requireNoError(t, err)
		contents = append(contents, content)
	}
	return contents[0], contents[1], contents[2]
}

// If this test fails after a change to a model, published deltas have become undecodable: increment FormatVersion.
func TestPublishedDeltaRemainsDecodable(t *testing.T) {
	if *updatesGoldenFiles {
		old := newKernelPackage(4000)
		text, err := os.ReadFile("delta.go")
		requireNoError(t, err)
		old.Files = append(old.Files, deltatest.File{Path: "usr/src/delta.go", Content: text})
		oldDeb, newDeb := buildWithDpkg(t, old, "-Zxz"), buildWithDpkg(t, old.Upgrade("2.0", 2), "-Zxz")
		for index, content := range [][]byte{oldDeb, newDeb, generateDelta(t, oldDeb, newDeb)} {
			requireNoError(t, os.WriteFile(filepath.Join("testdata", goldenFileNames[index]), content, 0o644))
		}
	}
	oldDeb, newDeb, encoded := readGoldenFiles(t)
	requireExactRebuild(t, openDelta(t, encoded), openPackageBase(t, oldDeb), newDeb)
}

func TestDeltaDoesNotDependOnWorkerCount(t *testing.T) {
	t.Parallel()
	oldDeb, newDeb, _ := readGoldenFiles(t)
	var sequential bytes.Buffer
	requireNoError(t, Generate(t.Context(), &sequential, newSectionReader(oldDeb), newSectionReader(newDeb), 1))
	if !bytes.Equal(sequential.Bytes(), generateDelta(t, oldDeb, newDeb)) {
		t.Error("one worker and two workers generated different deltas")
	}
}
