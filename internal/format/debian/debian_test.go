package debian

import (
	"bytes"
	"errors"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

var (
	hexHash      = strings.Repeat("ab", 32)
	packagesText = "Package: a\nProvides: " + strings.Repeat("x", 80_000) + "\nVersion: 1:2\nArchitecture: all\n" +
		"Description: text\n Filename: continuation\nFilename: ./pool/a_1%3a2_all.deb\nsize: 7\nSHA256: " + hexHash +
		"\n\n\nPackage: b\nFilename: pool/b.deb\nSize: 0"
	releaseText = "Date: Fri, 8 Jan 2027 03:00:00 UTC\nValid-Until: Sat, 09 Jan 2027 03:00:00 +0000\nSHA256:\n " +
		hexHash + "   5 main/binary-amd64/Packages\nSHA512:\n " + hexHash + hexHash + " 5 main/binary-amd64/Packages\n"
	inReleaseText = "-----BEGIN PGP SIGNED MESSAGE-----\nHash: SHA256\n\n" + releaseText +
		"-----BEGIN PGP SIGNATURE-----\n\nAAAA\n-----END PGP SIGNATURE-----\n"
)

func collectAll[Item any](read func(io.Reader, func(Item) error) error, text string) (items []Item, err error) {
	err = read(strings.NewReader(text), func(item Item) error {
		items = append(items, item)
		return nil
	})
	return items, err
}

func TestReadPackagesHandlesLongLinesAndRelativePaths(t *testing.T) {
	expected := []Package{
		{
			"a", "1:2", "all", false, false,
			File{Path: "pool/a_1%3a2_all.deb", Size: 7, SHA256: [32]byte(bytes.Repeat([]byte{0xab}, 32))},
		},
		{Name: "b", File: File{Path: "pool/b.deb"}},
	}
	if actual, err := collectAll(ReadPackages, packagesText); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("expected %v, actual %v with error %v", expected, actual, err)
	}
}

func TestReadPackagesRejectsMalformedParagraphs(t *testing.T) {
	for _, text := range []string{
		"Filename: ../a.deb\nSize: 1", "Filename: /a.deb\nSize: 1", "Package: a\nSize: 1", "Filename: a\nSize: -1",
		"Filename: a", "Filename: a\nSize: 1\nSHA256: abcd", "Filename: a\nSize: 1\nSHA256: " + hexHash + "00",
		"<html>",
	} {
		if _, err := collectAll(ReadPackages, text); !errors.Is(err, ErrMalformed) {
			t.Errorf("input %q: expected error %v, actual %v", text, ErrMalformed, err)
		}
	}
}

func TestReadSourcesJoinsDirectoryAndName(t *testing.T) {
	files, err := collectAll(IndexReader{}.ReadSources,
		"Checksums-Sha256:\n "+hexHash+" 3 a.dsc\n "+hexHash+" 4 a.tar.xz\nDirectory: pool/a\n")
	if err != nil || len(files) != 2 || files[1].Path != "pool/a/a.tar.xz" || files[1].Size != 4 {
		t.Errorf("expected 2 files under pool/a, actual %v with error %v", files, err)
	}
}

func TestReadInstalledOmitsRemovedPackages(t *testing.T) {
	text := "Package: a\nStatus: install ok installed\nVersion: 1\n\nPackage: b\nStatus: deinstall ok config-files\n" +
		"\nPackage: c\nStatus: hold ok installed\n"
	expected := []InstalledPackage{{Name: "a", Version: "1"}, {Name: "c", Held: true}}
	if actual, err := collectAll(ReadInstalled, text); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("expected %v, actual %v with error %v", expected, actual, err)
	}
}

func TestReadReleaseParsesSignedAndUnsignedFiles(t *testing.T) {
	expectedDate := time.Date(2027, 1, 8, 3, 0, 0, 0, time.UTC)
	expectedPaths := []string{
		"main/binary-amd64/by-hash/SHA256/" + hexHash, "main/binary-amd64/by-hash/SHA512/" + hexHash + hexHash,
	}
	for _, text := range []string{releaseText, inReleaseText} {
		release, err := ReadRelease(strings.NewReader(text))
		if err != nil {
			t.Fatal(err)
		}
		if !release.Date.Equal(expectedDate) || release.ValidUntil.Sub(expectedDate) != 24*time.Hour ||
			!slices.Equal(release.ListByHashPaths(release.Files[0]), expectedPaths) {
			t.Errorf("input %q: expected date %v and paths %v, actual %+v", text, expectedDate, expectedPaths, release)
		}
	}
}

func TestReadReleaseRejectsEveryTruncationOfInRelease(t *testing.T) {
	for length := range len(inReleaseText) - 1 {
		if _, err := ReadRelease(strings.NewReader(inReleaseText[:length])); !errors.Is(err, ErrMalformed) {
			t.Errorf("length %d: expected error %v, actual %v", length, ErrMalformed, err)
		}
	}
}

func TestFindIndexSection(t *testing.T) {
	for relativePath, expected := range map[string]string{
		"InRelease": "", "main/binary-all/Packages": "", "main/i18n/Translation-en.xz": "",
		"main/dep11/icons-64x64.tar.gz": "",
		"main/binary-amd64/Packages.xz": "amd64", "main/binary-hurd-i386/by-hash/SHA256/ab": "hurd-i386",
		"main/Contents-udeb-arm64.gz": "arm64", "Contents-i386": "i386", "main/dep11/Components-arm64.yml.gz": "arm64",
		"main/installer-s390x/current/images/MANIFEST": "s390x", "main/source/Sources.gz": "source",
		"main/Contents-source.gz": "source",
	} {
		if actual := FindIndexSection("dists/stable/" + relativePath); actual != expected {
			t.Errorf("%s: expected section %q, actual %q", relativePath, expected, actual)
		}
	}
}

func TestDecompressReadsTheOutputOfEachCompressor(t *testing.T) {
	for extension, program := range map[string]string{
		"": "cat", ".gz": "gzip", ".xz": "xz", ".bz2": "bzip2", ".zst": "zstd",
	} {
		t.Run(program, func(t *testing.T) {
			command := exec.CommandContext(t.Context(), program)
			command.Stdin = strings.NewReader(packagesText)
			compressed, err := command.Output()
			if errors.Is(err, exec.ErrNotFound) {
				t.Skip(err)
			}
			content, err := Decompress("Packages"+extension, bytes.NewReader(compressed))
			if err != nil {
				t.Fatal(err)
			}
			defer content.Close()
			if actual, err := io.ReadAll(content); err != nil || string(actual) != packagesText {
				t.Errorf("expected the %d original bytes, actual %d with error %v", len(packagesText), len(actual), err)
			}
		})
	}
}

func FuzzReadersReturnOnlyLocalPaths(f *testing.F) {
	for _, seed := range []string{
		packagesText[80_022:], releaseText, inReleaseText, "Directory: a\nChecksums-Sha256:\n " + hexHash + " 1 b",
		"Status: a b c", "Directory: /../a\nChecksums-Sha256:\n " + hexHash + " 1 b",
		"Package: a\nFilename: /../a\nSize: 1\n\nPackage: b\nFilename: //b\nSize: -1\n\nno colon",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		_, _ = collectAll(ReadInstalled, text)
		files, _ := collectAll(IndexReader{}.ReadSources, text)
		packages, _ := collectAll(ReadPackages, text)
		tolerantReader := IndexReader{OnDefect: func(error) {}}
		tolerantFiles, _ := collectAll(tolerantReader.ReadSources, text)
		tolerantPackages, _ := collectAll(tolerantReader.ReadPackages, text)
		files = append(files, tolerantFiles...)
		for _, listed := range append(packages, tolerantPackages...) {
			files = append(files, listed.File)
		}
		if release, err := ReadRelease(strings.NewReader(text)); err == nil {
			files = append(files, release.Files...)
		}
		for _, file := range files {
			if !filepath.IsLocal(file.Path) || file.Size < 0 {
				t.Errorf("input %q: expected a local path and a valid size, actual %+v", text, file)
			}
		}
	})
}
