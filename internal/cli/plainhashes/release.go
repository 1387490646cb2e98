package plainhashes

import (
	"bytes"
	"crypto"
	_ "crypto/md5" // For the fields of a Release file.
	_ "crypto/sha1"
	_ "crypto/sha512"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/plainlist"
)

// retainedByHashCount is the number of by-hash versions of a list.
const retainedByHashCount = 3

// checksumAlgorithms is keyed by the name of a Release file's field, which is also that of its by-hash directory.
var checksumAlgorithms = map[string]crypto.Hash{
	"MD5Sum": crypto.MD5, "SHA1": crypto.SHA1, "SHA256": crypto.SHA256, "SHA512": crypto.SHA512,
}

var byHashPattern = regexp.MustCompile(`(?mi)^Acquire-By-Hash:(.*)$`)

// writeFiles writes files, then their by-hash copies, and then the Release file, if the suite has one.
func writeFiles(suiteDirectory string, files []indexFile) (hasRelease bool, _ error) {
	releasePath := filepath.Join(suiteDirectory, "Release")
	release, err := os.ReadFile(releasePath)
	if hasRelease = err == nil; !hasRelease && !errors.Is(err, os.ErrNotExist) {
		return false, err
	}
	updated, fieldNames := replaceChecksums(string(release), files)
	if hasRelease && (len(fieldNames) == 0 || strings.HasPrefix(updated, "-----BEGIN PGP")) {
		return true, fmt.Errorf("%s: expected an unsigned file with a checksum field", releasePath)
	}
	if match := byHashPattern.FindSubmatch(release); match == nil || !debian.IsTrue(string(match[1])) {
		fieldNames = nil
	}
	for _, file := range files {
		filePath := filepath.Join(suiteDirectory, file.path)
		if err := replaceFile(filePath, file.content); err != nil {
			return hasRelease, err
		}
		for _, fieldName := range fieldNames {
			directory := filepath.Join(filepath.Dir(filePath), "by-hash", fieldName)
			if err := addByHashFile(directory, computeChecksum(fieldName, file.content), file.content); err != nil {
				return hasRelease, err
			}
		}
	}
	if !hasRelease {
		return false, nil
	}
	return true, replaceFile(releasePath, []byte(updated))
}

// replaceFile keeps an unchanged file, so that a publish and the mirrors do not read it again.
func replaceFile(filePath string, content []byte) error {
	if previous, err := os.ReadFile(filePath); err == nil && bytes.Equal(previous, content) {
		return nil
	}
	return durable.WriteFile(filePath, content, 0o644)
}

func computeChecksum(fieldName string, content []byte) string {
	hasher := checksumAlgorithms[fieldName].New()
	hasher.Write(content)
	return fmt.Sprintf("%x", hasher.Sum(nil))
}

// replaceChecksums returns release with files as the only lists in each checksum field, and the names of those fields.
func replaceChecksums(release string, files []indexFile) (_ string, fieldNames []string) {
	var output strings.Builder
	isInChecksums := false
	for line := range strings.Lines(release) {
		words := strings.Fields(line)
		if strings.HasPrefix(line, " ") {
			isList := len(words) == 3 && path.Base(words[2]) == aptconfig.PlainListName
			if !isInChecksums || !isList {
				output.WriteString(line)
			}
			continue
		}
		output.WriteString(strings.TrimSuffix(line, "\n") + "\n")
		fieldName := strings.TrimSuffix(strings.TrimSpace(line), ":")
		if _, isInChecksums = checksumAlgorithms[fieldName]; isInChecksums {
			fieldNames = append(fieldNames, fieldName)
			for _, file := range files {
				fmt.Fprintf(&output, " %s %d %s\n",
					computeChecksum(fieldName, file.content), len(file.content), file.path)
			}
		}
	}
	return output.String(), fieldNames
}

// addByHashFile writes content to directory, and deletes the oldest lists there. It keeps all other files.
func addByHashFile(directory, checksum string, content []byte) error {
	if err := durable.MkdirAllPublic(directory); err != nil {
		return err
	}
	if err := replaceFile(filepath.Join(directory, checksum), content); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	var otherLists []os.FileInfo
	for _, entry := range entries {
		info, err := entry.Info()
		if err == nil && info.Mode().IsRegular() && entry.Name() != checksum &&
			isList(filepath.Join(directory, entry.Name())) {
			otherLists = append(otherLists, info)
		}
	}
	slices.SortFunc(otherLists, func(a, b os.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, info := range otherLists[min(retainedByHashCount-1, len(otherLists)):] {
		err = errors.Join(err, os.Remove(filepath.Join(directory, info.Name())))
	}
	return err
}

// isList reports whether the file starts with the header of a list.
func isList(filePath string) bool {
	file, err := os.Open(filePath)
	if err != nil {
		return false
	}
	defer file.Close()
	start, _ := io.ReadAll(io.LimitReader(file, int64(len(plainlist.FirstLine))))
	return string(start) == plainlist.FirstLine
}
