package debian

import (
	"bytes"
	"cmp"
	"crypto/sha512"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"time"
)

// MaxReleaseSize limits a Release or InRelease file. It is apt's own limit.
const MaxReleaseSize = 10_000_000

// Release is the content of a suite's Release or InRelease file.
type Release struct {
	// Date and ValidUntil are zero if their fields are absent.
	Date, ValidUntil time.Time
	// DateError is set if Date is malformed, which apt treats as absent.
	DateError     error
	Architectures []string
	// HasByHashPaths is the field Acquire-By-Hash.
	HasByHashPaths bool
	// Files lists the suite's index files that have a SHA-256 or SHA-512 hash, relative to the suite's directory.
	Files []File
}

// readSignedText returns the result of [SplitClearsigned] for a Release or InRelease file.
func readSignedText(content io.Reader) (text, signature []byte, err error) {
	text, err = io.ReadAll(io.LimitReader(content, MaxReleaseSize+1))
	if err != nil {
		return nil, nil, fmt.Errorf("read Release file: %w", err)
	}
	if len(text) > MaxReleaseSize {
		return nil, nil, fmt.Errorf("%w: size exceeds %d bytes", ErrMalformed, MaxReleaseSize)
	}
	return SplitClearsigned(text)
}

// ReadRelease parses a Release or InRelease file. It does not verify the signature.
func ReadRelease(content io.Reader) (*Release, error) {
	text, _, err := readSignedText(content)
	if err != nil {
		return nil, err
	}
	var release *Release
	fieldNames := []string{
		"Date", "Valid-Until", "Architectures", "SHA256", "SHA512", "SHA1", "MD5Sum", "Acquire-By-Hash",
	}
	err = scanParagraphs(bytes.NewReader(text), fieldNames, func(values [][]byte) (err error) {
		if release != nil {
			return nil // apt reads only the first paragraph.
		}
		release = &Release{Architectures: strings.Fields(string(values[2])), HasByHashPaths: IsTrue(string(values[7]))}
		release.Date, release.DateError = parseDate(string(values[0]))
		release.ValidUntil, err = parseDate(string(values[1]))
		if err != nil {
			return fmt.Errorf("field Valid-Until: %w", err)
		}
		release.Files, err = parseFileLists(values[3], values[4], values[5], values[6])
		return err
	})
	if err != nil {
		return nil, err
	}
	if release == nil {
		return nil, fmt.Errorf("%w: the file is empty", ErrMalformed)
	}
	return release, nil
}

// parseFileLists joins the checksum fields of a Release file by path.
func parseFileLists(sha256Field, sha512Field, sha1Field, md5Field []byte) ([]File, error) {
	filesByPath := map[string]*File{}
	sha256Err := scanChecksums(sha256Field, func(hexHash, size []byte, name string) error {
		file, err := parseFile(name, size, hexHash)
		filesByPath[file.Path] = &file
		return err
	})
	sha512Err := scanChecksums(sha512Field, func(hexHash, size []byte, name string) error {
		decoded, err := hex.AppendDecode(nil, hexHash)
		if err != nil || len(decoded) != sha512.Size {
			return fmt.Errorf("%w: %s has the invalid SHA-512 hash %.140q", ErrMalformed, name, hexHash)
		}
		file, err := parseFile(name, size, nil)
		filesByPath[file.Path] = cmp.Or(filesByPath[file.Path], &file)
		if otherSize := filesByPath[file.Path].Size; err == nil && otherSize != file.Size {
			return fmt.Errorf("%w: %s is listed with the sizes %d and %d", ErrMalformed, name, otherSize, file.Size)
		}
		filesByPath[file.Path].SHA512 = hex.EncodeToString(decoded)
		return err
	})
	sha1Err := scanChecksums(sha1Field, func(hexHash, _ []byte, name string) error {
		cmp.Or(filesByPath[path.Clean(name)], &File{}).SHA1 = string(hexHash)
		return nil
	})
	md5Err := scanChecksums(md5Field, func(hexHash, _ []byte, name string) error {
		cmp.Or(filesByPath[path.Clean(name)], &File{}).MD5 = string(hexHash)
		return nil
	})
	var files []File
	for _, filePath := range slices.Sorted(maps.Keys(filesByPath)) {
		files = append(files, *filesByPath[filePath])
	}
	return files, errors.Join(sha256Err, sha512Err, sha1Err, md5Err)
}

// ListByHashPaths returns the by-hash paths under which apt may request file, relative to the suite's directory.
func (*Release) ListByHashPaths(file File) []string {
	paths := []string{FormatByHashPath(file.Path, file.SHA256)}
	if file.SHA512 != "" {
		paths = append(paths, path.Join(path.Dir(file.Path), "by-hash/SHA512", file.SHA512))
	}
	return paths
}
