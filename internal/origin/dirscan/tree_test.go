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
