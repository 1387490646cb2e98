// Package plainhashes writes the Plain-Hashes indexes of a suite, on the side that signs the archive.
//
// The archive's signature makes apt install what these indexes list. They therefore depend only on the packages that
// the suite's Packages indexes name, and on a cache that nobody else can write. Earlier Plain-Hashes files and the
// origin's state are never inputs.
package plainhashes

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/delta/plainform"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/plainlist"
)

// Options describes one run of [WriteLists].
type Options struct {
	// SuiteDirectory is ARCHIVE/dists/SUITE.
	SuiteDirectory string
	CacheDirectory string
	ThreadCount    int
}

// Summary is the result of [WriteLists]. The counts are those of distinct packages.
type Summary struct {
	// ListPaths are relative to the suite's directory.
	ListPaths   []string `json:"lists"`
	ListedCount int      `json:"listed_count"`
	// OmittedCount counts the packages that have no plain form, or are not compressed.
	OmittedCount int `json:"omitted_count"`
	// ComputedCount counts the packages that were not in the cache.
	ComputedCount int `json:"computed_count"`
	// HasRelease is set if the suite has a Release file, which now has the lists and needs a new signature.
	HasRelease bool `json:"release_updated"`
}

// indexFile is a file to write, whose path is relative to the suite's directory.
type indexFile struct {
	path    string
	content []byte
}

// WriteLists writes Plain-Hashes beside each Packages index of a suite, and adds them to its Release file if that
// exists. It changes nothing in the archive unless it has the hash of every package.
func WriteLists(ctx context.Context, options Options) (summary Summary, _ error) {
	suiteDirectory, err := filepath.Abs(options.SuiteDirectory)
	if err != nil {
		return summary, err
	}
	distsOffset := strings.LastIndex(suiteDirectory, "/"+debian.DistsDirectory+"/")
	if distsOffset < 0 {
		return summary, fmt.Errorf("suite directory: expected ARCHIVE/dists/SUITE, actual %s", suiteDirectory)
	}
	archiveDirectory := suiteDirectory[:distsOffset+1]
	indexes, err := readIndexes(suiteDirectory)
	if err != nil {
		return summary, err
	}
	cache, err := openCache(options.CacheDirectory, archiveDirectory)
	if err != nil {
		return summary, err
	}
	defer cache.close()
	packages := listDistinctFiles(indexes)
	missing := slices.DeleteFunc(slices.Clone(packages), func(file debian.File) bool {
		return cache.contains(file.SHA256)
	})
	err = parallel.ForEachLimited(ctx, options.ThreadCount, missing,
		func(_ context.Context, _ int, file debian.File) error {
			form, err := hashPackage(archiveDirectory, file)
			if err != nil {
				return fmt.Errorf("%s: %w", file.Path, err)
			}
			return cache.addForm(file.SHA256, form)
		})
	if err != nil {
		return summary, err
	}
	summary.ComputedCount, summary.ListedCount = len(missing), len(cache.selectForms(packages))
	summary.OmittedCount = len(packages) - summary.ListedCount
	var files []indexFile
	for _, current := range indexes {
		listPath := path.Join(current.directory, aptconfig.PlainListName)
		list := plainlist.Encode(cache.selectForms(current.files))
		files = append(files, indexFile{listPath, list})
		summary.ListPaths = append(summary.ListPaths, listPath)
	}
	summary.HasRelease, err = writeFiles(suiteDirectory, files)
	return summary, err
}

// packagesIndex is the content of one Packages index. directory is relative to the suite's.
type packagesIndex struct {
	directory string
	files     []debian.File
}

// readIndexes returns the Packages indexes of the suite's components, without those of the installer.
func readIndexes(suiteDirectory string) (indexes []packagesIndex, _ error) {
	suite := os.DirFS(suiteDirectory)
	err := fs.WalkDir(suite, ".", func(directory string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || !entry.IsDir():
			return err
		case entry.Name() == "debian-installer" || isNestedSuite(suite, directory):
			return fs.SkipDir
		case !strings.HasPrefix(entry.Name(), "binary-"):
			return nil
		}
		for _, extension := range append([]string{""}, debian.CompressionExtensions...) {
			files, err := readPackages(suite, directory+"/Packages"+extension)
			if err == nil {
				indexes = append(indexes, packagesIndex{directory, files})
				break
			} else if !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%s/Packages%s: %w", directory, extension, err)
			}
		}
		return fs.SkipDir
	})
	if err == nil && len(indexes) == 0 {
		err = errors.New("no file matches COMPONENT/binary-ARCHITECTURE/Packages")
	}
	if err != nil {
		return nil, fmt.Errorf("read the suite %s: %w", suiteDirectory, err)
	}
	return indexes, nil
}

// isNestedSuite reports whether directory is another suite, such as a snapshot of reprepro. The directory of a
// component or an architecture may have a Release file too, but no components.
func isNestedSuite(suite fs.FS, directory string) bool {
	if _, err := fs.Stat(suite, directory+"/Release"); err != nil || directory == "." {
		return false
	}
	indexDirectories, _ := fs.Glob(suite, directory+"/*/binary-*")
	return len(indexDirectories) > 0
}

// readPackages omits the packages without a SHA-256 hash, by which the method could find them.
func readPackages(suite fs.FS, indexPath string) (files []debian.File, _ error) {
	file, err := suite.Open(indexPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := debian.Decompress(indexPath, file)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	err = debian.ReadPackages(content, func(listed debian.Package) error {
		if listed.SHA256 != (index.Hash{}) {
			files = append(files, listed.File)
		}
		return nil
	})
	return files, err
}

func listDistinctFiles(indexes []packagesIndex) (files []debian.File) {
	isListed := map[index.Hash]bool{}
	for _, current := range indexes {
		for _, file := range current.files {
			if !isListed[file.SHA256] {
				isListed[file.SHA256], files = true, append(files, file)
			}
		}
	}
	return files
}

// hashPackage verifies the package against its index while it copies it to an unlinked file, and hashes the plain form
// of that copy. Whoever can write the pool therefore cannot replace the package between the two steps.
func hashPackage(archiveDirectory string, expected debian.File) (form plainlist.Form, _ error) {
	file, err := os.Open(filepath.Join(archiveDirectory, expected.Path))
	if err != nil {
		return form, err
	}
	defer file.Close()
	copyPackage := func(output io.Writer) error {
		hasher := sha256.New()
		_, err := io.Copy(io.MultiWriter(output, hasher), io.LimitReader(file, expected.Size+1))
		if actualHash := index.Hash(hasher.Sum(nil)); err == nil && actualHash != expected.SHA256 {
			return fmt.Errorf("%w: Packages has %s, actual %s", index.ErrHashMismatch, expected.SHA256, actualHash)
		}
		return err
	}
	err = durable.BufferOnDisk(os.TempDir(), copyPackage, func(content *io.SectionReader) (err error) {
		form, err = HashPlainForm(content)
		return err
	})
	return form, err
}

// HashPlainForm returns the zero Form if deb has no plain form, or one of its own size, which saves nothing.
func HashPlainForm(deb *io.SectionReader) (plainlist.Form, error) {
	hasher, counter := sha256.New(), &byteCounter{}
	err := plainform.Write(io.MultiWriter(hasher, counter), deb)
	if errors.Is(err, plainform.ErrUnsupported) || err == nil && counter.count == deb.Size() {
		return plainlist.Form{}, nil
	}
	return plainlist.Form{SHA256: index.Hash(hasher.Sum(nil)), Size: counter.count}, err
}

type byteCounter struct{ count int64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.count += int64(len(data))
	return len(data), nil
}
