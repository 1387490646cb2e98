package plainhashes

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pkgswarm/internal/delta/deltatest"
	"pkgswarm/internal/delta/plainform"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/plainlist"
	"pkgswarm/internal/testing/testcheck"
)

const listPath = "main/binary-amd64/Plain-Hashes"

// suite is an archive whose Release file has two checksum fields and by-hash indexes.
type suite struct {
	*testing.T
	Options
}

func newSuite(t *testing.T, packages ...[]byte) suite {
	s := suite{t, Options{filepath.Join(t.TempDir(), "dists/stable"), t.TempDir(), 2}}
	s.writePackages(packages...)
	return s
}

func (s suite) writeFile(relativePath string, content []byte) {
	path := filepath.Join(s.SuiteDirectory, relativePath)
	testcheck.RequireNoError(s, os.MkdirAll(filepath.Dir(path), 0o755))
	testcheck.RequireNoError(s, os.WriteFile(path, content, 0o644))
}

func (s suite) readFile(relativePath string) []byte {
	content, err := os.ReadFile(filepath.Join(s.SuiteDirectory, relativePath))
	testcheck.RequireNoError(s, err)
	return content
}

func (s suite) writePackages(packages ...[]byte) {
	var stanzas []byte
	for packageIndex, content := range packages {
		s.writeFile(fmt.Sprintf("../../pool/%d.deb", packageIndex), content)
		stanzas = fmt.Appendf(stanzas, "Package: p\nFilename: pool/%d.deb\nSize: %d\nSHA256: %x\n\n",
			packageIndex, len(content), sha256.Sum256(content))
	}
	s.writeFile("main/binary-amd64/Packages", stanzas)
	s.writeFile("Release", fmt.Appendf(nil, "MD5Sum:\nSHA256:\n %x %d main/binary-amd64/Packages\nAcquire-By-Hash: yes",
		sha256.Sum256(stanzas), len(stanzas)))
}

func (s suite) writeLists() Summary {
	summary, err := WriteLists(s.Context(), s.Options)
	testcheck.RequireNoError(s, err)
	return summary
}

// buildPackage returns a package and its plain form.
func buildPackage(t *testing.T, seed uint64) (published, plain []byte) {
	published = deltatest.NewPackage("app", seed, 2000).Build()
	var output bytes.Buffer
	testcheck.RequireNoError(t,
		plainform.Write(&output, io.NewSectionReader(bytes.NewReader(published), 0, int64(len(published)))))
	return published, output.Bytes()
}

func TestListHasOnlyCompressedPackagesAndIgnoresAnEarlierList(t *testing.T) {
	published, plain := buildPackage(t, 1)
	s := newSuite(t, published, plain, []byte("no package"))
	expected := plainlist.Encode(map[index.Hash]plainlist.Form{
		sha256.Sum256(published): {SHA256: sha256.Sum256(plain), Size: int64(len(plain))},
	})
	for _, expectedComputedCount := range []int{3, 0} {
		s.writeFile(listPath, plainlist.Encode(map[index.Hash]plainlist.Form{sha256.Sum256(published): {Size: 1}}))
		summary := s.writeLists()
		actual := s.readFile(listPath)
		if !bytes.Equal(actual, expected) || summary.ComputedCount != expectedComputedCount {
			t.Errorf("expected %q and %d computed, actual %q and %+v", expected, expectedComputedCount, actual, summary)
		}
	}
	release, err := debian.ReadRelease(bytes.NewReader(s.readFile("Release")))
	testcheck.RequireNoError(t, err)
	if lineCount := bytes.Count(s.readFile("Release"), []byte(listPath)); len(release.Files) != 2 || lineCount != 2 {
		t.Fatalf("expected Packages, and the list in two fields, actual %s", s.readFile("Release"))
	}
	for _, file := range release.Files[1:] {
		for _, path := range []string{file.Path, debian.FormatByHashPath(file.Path, file.SHA256)} {
			if actualHash := index.Hash(sha256.Sum256(s.readFile(path))); actualHash != file.SHA256 {
				t.Errorf("SHA-256 of %s: expected %s, actual %s", path, file.SHA256, actualHash)
			}
		}
	}
}

func TestPackageThatDiffersFromItsIndexChangesNothing(t *testing.T) {
	published, _ := buildPackage(t, 1)
	other, _ := buildPackage(t, 2)
	s := newSuite(t, published)
	release := s.readFile("Release")
	s.writeFile("../../pool/0.deb", other)
	_, err := WriteLists(t.Context(), s.Options)
	testcheck.RequireError(t, err, index.ErrHashMismatch)
	_, err = os.Stat(filepath.Join(s.SuiteDirectory, listPath))
	testcheck.RequireError(t, err, os.ErrNotExist)
	if actual := s.readFile("Release"); !bytes.Equal(actual, release) {
		t.Errorf("Release: expected %q, actual %q", release, actual)
	}
}

func TestCacheThatOthersCanWriteIsRefused(t *testing.T) {
	published, _ := buildPackage(t, 1)
	s := newSuite(t, published)
	s.writeLists()
	testcheck.RequireNoError(t, os.Chmod(filepath.Join(s.CacheDirectory, cacheName), 0o664))
	for directory, expected := range map[string]string{
		s.CacheDirectory: "that only user", filepath.Join(s.SuiteDirectory, "../../cache"): "is inside the archive",
	} {
		s.CacheDirectory = directory
		if _, err := WriteLists(t.Context(), s.Options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("cache in %s: expected an error with %q, actual %v", directory, expected, err)
		}
	}
}

func TestTruncatedCacheEntryIsComputedAgain(t *testing.T) {
	published, _ := buildPackage(t, 1)
	s := newSuite(t, published)
	s.writeLists()
	expected := s.readFile(listPath)
	testcheck.RequireNoError(t,
		os.Truncate(filepath.Join(s.CacheDirectory, cacheName), int64(len(expected)-len(plainlist.Header)-2)))
	for _, expectedComputedCount := range []int{1, 0} {
		if summary := s.writeLists(); summary.ComputedCount != expectedComputedCount ||
			!bytes.Equal(s.readFile(listPath), expected) {
			t.Errorf("expected the same list and %d computed, actual %+v", expectedComputedCount, summary)
		}
	}
}

func TestOnlyOldListsAreDeletedFromByHash(t *testing.T) {
	s := newSuite(t)
	const directory = "main/binary-amd64/by-hash/SHA256/"
	s.writeFile(directory+"other", []byte("Package: p\n"))
	for seed := range uint64(5) {
		published, _ := buildPackage(t, seed)
		s.writePackages(published)
		s.writeLists()
	}
	s.readFile(directory + "other")
	s.readFile(fmt.Sprintf("%s%x", directory, sha256.Sum256(s.readFile(listPath))))
	if entries, _ := os.ReadDir(filepath.Join(s.SuiteDirectory, directory)); len(entries) != retainedByHashCount+1 {
		t.Errorf("by-hash files: expected %d, actual %d", retainedByHashCount+1, len(entries))
	}
}

func TestNestedSuiteGetsNoList(t *testing.T) {
	published, _ := buildPackage(t, 1)
	s := newSuite(t, published)
	for _, directory := range []string{"main", "main/binary-amd64", "snapshots/one"} {
		s.writeFile(directory+"/Release", nil)
	}
	s.writeFile("snapshots/one/main/binary-amd64/Packages", nil)
	if actual := s.writeLists().ListPaths; len(actual) != 1 || actual[0] != listPath {
		t.Errorf("lists: expected only %s, actual %v", listPath, actual)
	}
}

func TestEveryBooleanOfAptEnablesByHashCopies(t *testing.T) {
	for value, expected := range map[string]bool{"yes": true, "True": true, "1": true, "on": true, "no": false} {
		s := newSuite(t)
		s.writeFile("Release", bytes.Replace(s.readFile("Release"), []byte("yes"), []byte(value), 1))
		s.writeLists()
		release, err := debian.ReadRelease(bytes.NewReader(s.readFile("Release")))
		testcheck.RequireNoError(t, err)
		_, err = os.Stat(filepath.Join(s.SuiteDirectory, "main/binary-amd64/by-hash"))
		if (err == nil) != expected || release.HasByHashPaths != expected {
			t.Errorf("Acquire-By-Hash %q: expected %t, actual %t, and the error %v for the copies",
				value, expected, release.HasByHashPaths, err)
		}
	}
}

func TestCacheOfRelease030IsDiscarded(t *testing.T) {
	published, plain := buildPackage(t, 1)
	s := newSuite(t, published)
	line := plainlist.FormatLine(sha256.Sum256(published), plainlist.Form{Size: 1})
	testcheck.RequireNoError(t, os.WriteFile(filepath.Join(s.CacheDirectory, "plain-hashes-1"), []byte(line), 0o600))
	s.writeLists()
	actual := plainlist.Lookup(s.readFile(listPath), sha256.Sum256(published))
	if actual.SHA256 != sha256.Sum256(plain) {
		t.Errorf("plain form: expected the hash %x, actual %+v", sha256.Sum256(plain), actual)
	}
}
