package debian

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"path"
	"path/filepath"
	"strconv"
	"strings"

	"pkgswarm/internal/format/index"
)

// File is a file that a Release, Packages or Sources file lists.
type File struct {
	// Path is clean and stays inside the directory that it is relative to.
	Path string
	Size int64
	// SHA256 is zero if it is not listed.
	SHA256 index.Hash
	OtherHashes
}

// Package is one paragraph of a Packages file. Its Path is relative to the archive's root.
type Package struct {
	Name, Version, Architecture string
	// IsPhased reports that apt defers the package on some machines.
	IsPhased bool
	// IsStandard reports a Priority of standard or higher, with which a default installation has the package.
	IsStandard bool
	File
}

// InstalledPackage is a package that dpkg's status database lists as installed.
type InstalledPackage struct {
	Name, Version, Architecture string
	// Size is the Installed-Size in bytes, or zero.
	Size int64
	// Held reports that the package is on hold, so apt does not upgrade it.
	Held bool
}

// IndexReader reads Packages and Sources files. The zero value refuses an index with an unusable entry.
type IndexReader struct {
	// OnDefect, unless nil, makes the reader as tolerant as apt: it gets the error of each unusable entry, which is
	// then skipped, and a path may have leading slashes.
	OnDefect func(error)
}

// ReportDefect returns defect, unless r.OnDefect takes it.
func (r IndexReader) ReportDefect(defect error) error {
	if r.OnDefect == nil {
		return defect
	}
	r.OnDefect(defect)
	return nil
}

func (r IndexReader) parseFile(name string, size, hexHash []byte) (File, error) {
	if r.OnDefect != nil {
		name = strings.TrimLeft(name, "/")
	}
	return parseFile(name, size, hexHash)
}

// ReadPackages is that of the zero [IndexReader].
func ReadPackages(content io.Reader, visit func(Package) error) error {
	return IndexReader{}.ReadPackages(content, visit)
}

// ReadPackages calls visit for each paragraph of an uncompressed Packages file.
func (r IndexReader) ReadPackages(content io.Reader, visit func(Package) error) error {
	fieldNames := []string{
		"Package", "Version", "Architecture", "Filename", "Size", "SHA256", "SHA512", "SHA1", "MD5sum",
		"Phased-Update-Percentage", "Priority",
	}
	return scanParagraphs(content, fieldNames, func(values [][]byte) error {
		file, err := r.parseFile(string(values[3]), values[4], values[5])
		if err != nil {
			return r.ReportDefect(err)
		}
		file.OtherHashes = OtherHashes{SHA512: string(values[6]), SHA1: string(values[7]), MD5: string(values[8])}
		return visit(Package{
			Name: string(values[0]), Version: string(values[1]), Architecture: string(values[2]), File: file,
			IsPhased: len(values[9]) > 0 && string(values[9]) != "100",
			IsStandard: string(values[10]) == "required" || string(values[10]) == "important" ||
				string(values[10]) == "standard",
		})
	})
}

// ReadSources calls visit for each file that an uncompressed Sources file lists with a SHA-256 or SHA-512 hash.
func (r IndexReader) ReadSources(content io.Reader, visit func(File) error) error {
	fieldNames := []string{"Directory", "Checksums-Sha256", "Checksums-Sha512"}
	return scanParagraphs(content, fieldNames, func(values [][]byte) error {
		if len(values[1]) == 0 {
			return scanChecksums(values[2], func(hexHash, size []byte, name string) error {
				file, err := r.parseFile(path.Join(string(values[0]), name), size, nil)
				if err != nil {
					return r.ReportDefect(err)
				}
				file.SHA512 = string(hexHash)
				return visit(file)
			})
		}
		return scanChecksums(values[1], func(hexHash, size []byte, name string) error {
			file, err := r.parseFile(path.Join(string(values[0]), name), size, hexHash)
			if err != nil {
				return r.ReportDefect(err)
			}
			return visit(file)
		})
	})
}

// ReadInstalled calls visit for each installed package in dpkg's status file.
func ReadInstalled(content io.Reader, visit func(InstalledPackage) error) error {
	return scanParagraphs(content, []string{"Package", "Version", "Architecture", "Status", "Installed-Size"},
		func(values [][]byte) error {
			if !isInstalledStatus(values[3]) {
				return nil
			}
			kibibytes, _ := strconv.ParseUint(string(values[4]), 10, 40) // dpkg does not require the field.
			return visit(InstalledPackage{
				Name: string(values[0]), Version: string(values[1]), Architecture: string(values[2]),
				Size: int64(kibibytes) << 10, Held: string(bytes.Fields(values[3])[0]) == "hold",
			})
		})
}

func isInstalledStatus(value []byte) bool {
	status := bytes.Fields(value) // selection, error flag, state
	return len(status) == 3 && string(status[2]) != "not-installed" && string(status[2]) != "config-files"
}

// scanChecksums calls visit for each "HASH SIZE NAME" line of a checksum field.
func scanChecksums(field []byte, visit func(hexHash, size []byte, name string) error) error {
	for line := range bytes.Lines(field) {
		columns := bytes.Fields(line)
		if len(columns) == 0 {
			continue
		}
		if len(columns) != 3 {
			return fmt.Errorf("%w: checksum line %.200q has %d columns, expected 3", ErrMalformed, line, len(columns))
		}
		if err := visit(columns[0], columns[1], string(columns[2])); err != nil {
			return err
		}
	}
	return nil
}

func parseFile(name string, size, hexHash []byte) (File, error) {
	if !filepath.IsLocal(name) {
		return File{}, fmt.Errorf("%w: path %.300q is empty or leaves the archive", ErrMalformed, name)
	}
	file := File{Path: path.Clean(name)}
	var err error
	file.Size, err = strconv.ParseInt(string(size), 10, 64)
	if err != nil || file.Size < 0 {
		return File{}, fmt.Errorf("%w: %s has the invalid size %.40q", ErrMalformed, file.Path, size)
	}
	if len(hexHash) > 0 {
		if decoded, err := hex.AppendDecode(file.SHA256[:0], hexHash); err != nil || len(decoded) != len(file.SHA256) {
			return File{}, fmt.Errorf("%w: %s has the invalid SHA-256 hash %.80q", ErrMalformed, file.Path, hexHash)
		}
	}
	return file, nil
}
