package dirscan

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/format/index"
)

func runScript(t *testing.T, directory, script string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "sh", "-ec", script)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("script %q: %v: %s", script, err, output)
	}
}

func scanNewTree(t *testing.T, script string) (*Tree, error) {
	t.Helper()
	root := t.TempDir()
	runScript(t, root, "mkdir d private; echo 1 >d/file; echo 2 >private/key; "+script)
	return Scan(t.Context(), root, func(filePath string, _ bool) bool { return filePath == "private" })
}

func TestScanExpandsSymlinksInsideTheTree(t *testing.T) {
	scanned, err := scanNewTree(t, `ln -s d alias; ln -s "$PWD/d/file" absolute; ln -s alias/file chained`)
	if err != nil {
		t.Fatal(err)
	}
	var actual []string
	for _, file := range scanned.Files {
		err := scanned.ReadFile(t.Context(), file, func(content io.Reader) error {
			data, err := io.ReadAll(content)
			actual = append(actual, file.Path+"="+string(data))
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	expected := []string{"absolute=1\n", "alias/file=1\n", "chained=1\n", "d/file=1\n"}
	if !slices.Equal(actual, expected) {
		t.Errorf("expected %q, actual %q", expected, actual)
	}
}

func TestScanRefusesUnsupportedPathsByName(t *testing.T) {
	for script, cause := range map[string]string{
		"ln -s .. bad": "leaves the tree", "ln -s " + t.TempDir() + " bad": "leaves the tree",
		"ln -s missing bad": "does not resolve", "ln -s bad bad": "does not resolve",
		"ln -s . bad": "cycle", "mkdir e; ln -s ../e d/bad; ln -s ../d e/bad": "cycle",
		"ln -s private/key bad": "not published", "mkfifo bad": "not a regular file",
		`touch "$(printf 'bad\377')"`: "UTF-8",
	} {
		_, err := scanNewTree(t, script)
		if !errors.Is(err, ErrUnsupported) || !strings.Contains(err.Error(), "bad") ||
			!strings.Contains(err.Error(), cause) {
			t.Errorf("script %q: expected the path and %q, actual error %v", script, cause, err)
		}
	}
}

func TestEveryKindOfChangeIsDetected(t *testing.T) {
	const rewriteInPlace = "touch -r d/file private/time; echo 3 >d/file; touch -r private/time d/file"
	for _, script := range []string{
		rewriteInPlace, "echo 3 >>d/file", "rm d/file", "cp -p d/file private/new; mv private/new d/file",
	} {
		scanned, err := scanNewTree(t, "true")
		if err != nil {
			t.Fatal(err)
		}
		duringRead := scanned.ReadFile(t.Context(), scanned.Files[0], func(io.Reader) error {
			runScript(t, scanned.Root, script)
			return nil
		})
		if strings.Contains(script, "echo") && !errors.Is(duringRead, ErrChanged) {
			t.Errorf("script %q during a read: expected error %v, actual %v", script, ErrChanged, duringRead)
		}
		beforeRead := scanned.ReadFile(t.Context(), scanned.Files[0], func(io.Reader) error { return nil })
		for _, err := range []error{beforeRead, scanned.CheckUnchanged(t.Context())} {
			if !errors.Is(err, ErrChanged) || !strings.Contains(err.Error(), "d/file") {
				t.Errorf("script %q: expected error %v for d/file, actual %v", script, ErrChanged, err)
			}
		}
	}
}

func TestHashCacheSurvivesRestartButNotDamage(t *testing.T) {
	files := []File{{resolvedPath: "retained"}, {resolvedPath: "removed"}}
	var cache HashCache
	for _, file := range files {
		cache.Add(file, ContentRecord, index.Hash{7})
	}
	cache.Retain(files[:1])
	cachePath := filepath.Join(t.TempDir(), "cache")
	if err := cache.Save(cachePath); err != nil {
		t.Fatal(err)
	}
	loaded := LoadHashCache(cachePath)
	if actual, _ := loaded.Lookup(files[0], ContentRecord); actual != (index.Hash{7}) || len(loaded.hashes) != 1 {
		t.Fatalf("expected only the retained record, actual %v", loaded.hashes)
	}
	encoded, _ := os.ReadFile(cachePath)
	for offset := range encoded {
		corrupt := slices.Clone(encoded)
		corrupt[offset] ^= 1
		for _, damaged := range [][]byte{corrupt, encoded[:offset]} {
			if err := os.WriteFile(cachePath, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			if actual := LoadHashCache(cachePath).hashes; len(actual) != 0 {
				t.Errorf("damage at offset %d: expected an empty cache, actual %v", offset, actual)
			}
		}
	}
}

func TestCachedScanEqualsAnUncachedOneAfterEveryKindOfChange(t *testing.T) {
	root, listings := t.TempDir(), &ListingCache{}
	runScript(t, root, "mkdir -p p/a p/a-b p/c; for d in p/*; do echo 1 >$d/file; done")
	var previous *Tree
	for _, script := range []string{
		"true", "echo 2 >p/a/new", "touch -r p/a/file time; echo 3 >p/a/file; touch -r time p/a/file; rm time",
		"touch -r p/a time; rm p/a/new; touch -r time p/a; rm time", "mv p/c p/d", "ln -s d p/alias",
		"mv p/a p/old; mv p/a-b p/a", "rm p/a/file; mkdir p/a/file; echo 4 >p/a/file/inner", "ln -s file p/old/link",
	} {
		runScript(t, root, script)
		if previous != nil {
			if err := previous.CheckUnchanged(t.Context()); !errors.Is(err, ErrChanged) {
				t.Errorf("script %q: expected error %v, actual %v", script, ErrChanged, err)
			}
		}
		// A directory that has just changed is not cached.
		time.Sleep(2 * kernelTick)
		expected, err := Scan(t.Context(), root, nil)
		for range 2 {
			var cachedErr error
			previous, cachedErr = ScanWithCache(t.Context(), root, nil, listings)
			if err := errors.Join(err, cachedErr); err != nil {
				t.Fatal(err)
			}
			if !slices.Equal(previous.Files, expected.Files) {
				t.Fatalf("script %q: expected %v, actual %v", script, expected.Files, previous.Files)
			}
		}
	}
}

func TestListingIsCachedOnlyIfALaterChangeMustAlterItsKey(t *testing.T) {
	changeTime := time.Unix(1000, 1)
	key := directoryKey{fingerprint: fingerprint{changeTime: changeTime.UnixNano()}}
	for _, test := range []struct {
		age            time.Duration
		fileSystemType uint32
		expected       bool
	}{
		{time.Second, unix.XFS_SUPER_MAGIC, true},
		{kernelTick, unix.XFS_SUPER_MAGIC, false},
		{-time.Hour, unix.XFS_SUPER_MAGIC, false},
		{time.Second, unix.NFS_SUPER_MAGIC, false},
	} {
		var cache ListingCache
		table := cache.beginScan()
		table.addNames(key, []string{"file"}, changeTime.Add(test.age), test.fileSystemType)
		cache.endScan(table, true)
		if _, actual := cache.beginScan().lookupNames(key); actual != test.expected {
			t.Errorf("%+v: actual %t", test, actual)
		}
	}
}
