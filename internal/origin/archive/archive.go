// Package archive turns a directory into the files of a generation. It imports
// new content and, if the directory has dists/, checks it as a Debian archive.
package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/dirscan"
)

// ErrInconsistent reports a Debian archive whose files and indexes disagree.
var ErrInconsistent = errors.New("inconsistent archive")

// MismatchError is the [ErrInconsistent] of a file that differs from its listed size or hash.
type MismatchError struct {
	Path  string
	Cause error
}

func (e *MismatchError) Error() string {
	return fmt.Sprintf("%s: %v: %v", e.Path, ErrInconsistent, e.Cause)
}

func (*MismatchError) Unwrap() error { return ErrInconsistent }

// spareFileCapacity lets the implied files join the others without a copy of all.
const spareFileCapacity = 8192

// repreproDirectories are the private directories of a reprepro base directory.
var repreproDirectories = []string{"conf", "db", "lists", "logs"}

// Contents is the content-addressed storage into which [Read] imports. Its methods are called concurrently.
type Contents interface {
	// Lookup describes the content that has contentHash, unless it needs an import.
	Lookup(contentHash index.Hash) (index.Blob, bool)
	// Import reads size bytes of content and describes them.
	Import(content io.Reader, size int64) (index.Blob, error)
	// Open returns the content that has contentHash, if it is stored.
	Open(contentHash index.Hash) (io.ReadCloser, bool)
}

// Options configures [Read]. Keyring may be empty, and KeyringContent and ReadClockRange are then unused.
type Options struct {
	Contents Contents
	// Cache avoids reading unchanged files. Read updates it.
	Cache *dirscan.HashCache
	// Listings, unless nil, avoids listing unchanged directories. Read updates it.
	Listings *dirscan.ListingCache
	// Keyring names the OpenPGP keyring in KeyringContent. One of its keys must have
	// signed each suite, and each file must have every listed hash, not only the SHA-256 one.
	Keyring        string
	KeyringContent []byte
	// IsPartial omits each listed index that has no form on disk, and each package that is absent or has an unusable
	// entry, instead of refusing the archive.
	IsPartial bool
	// IsOmitted, unless nil, makes a partial archive omit an index's entry although a file has its path.
	IsOmitted func(indexPath, filePath string) bool
	// ReadClockRange returns two times at which each signature must be valid, and a suffix for the error.
	ReadClockRange func() (earliest, latest time.Time, clockNote string)
	// OnIndex is called concurrently for each uncompressed apt index, once it is imported.
	OnIndex func(indexPath string, blob index.Blob)
	// OnImported is called after the last import, while Read checks the directory for changes.
	OnImported func() error
	// OnProgress is called concurrently with the bytes read and the bytes to read.
	OnProgress func(completedBytes, totalBytes int64)
}

// File is one path of an archive. Its Key is zero.
type File struct {
	Path string
	index.Blob
	ModTime time.Time
	Section string
	// IsListed is set if a Release, Packages or Sources file names the path. Otherwise Section is only a default.
	IsListed bool
	// IsPackage is set if a Packages or Sources file names the path.
	IsPackage bool
}

// Archive is the verified content of a directory.
type Archive struct {
	// Files is sorted by path. It includes the by-hash paths and the uncompressed
	// indexes that a Release file implies, even if they are not on disk.
	Files []File
	// Releases maps the path of each suite's InRelease and Release file to its content. It is empty for a plain tree.
	Releases map[string]*debian.Release
	// MissingForms lists the listed paths that are absent, and for which apt takes another compression.
	MissingForms []string
	// Listings maps the uncompressed path of each Packages file to its packages.
	Listings map[string]Listing
}

// Listing holds the packages of the Packages file whose uncompressed content has IndexHash.
type Listing struct {
	IndexHash index.Hash
	Packages  []deltapath.ShortHash
}

// reader holds the state of one [Read].
type reader struct {
	Options
	tree     *dirscan.Tree
	releases map[string]*debian.Release
	// files[i] describes dirscan.Files[i]. One goroutine sets its Blob; mutex guards what the indexes set.
	files    []File
	progress progressCounter

	mutex sync.Mutex
	// impliedFiles holds the files that are not on disk.
	impliedFiles map[string]*File
	missingForms []string
	listings     map[string]Listing
	// poolReferences is parallel to files. It is checked once every file is hashed.
	poolReferences []poolReference
}

// Read scans directory, imports the content that options.Contents lacks, and
// checks that the archive is consistent and did not change meanwhile.
func Read(ctx context.Context, directory string, options Options) (*Archive, error) {
	scanned, err := dirscan.ScanWithCache(ctx, directory, newExcludeFunc(directory), options.Listings)
	if err != nil {
		return nil, err
	}
	if len(scanned.Files) == 0 {
		return nil, fmt.Errorf("directory %s contains no files", directory)
	}
	r := &reader{Options: options, tree: scanned, impliedFiles: map[string]*File{}, listings: map[string]Listing{}}
	r.files = make([]File, len(scanned.Files), len(scanned.Files)+spareFileCapacity)
	r.poolReferences = make([]poolReference, len(scanned.Files))
	if err := r.readFiles(ctx); err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.Go(options.OnImported)
	group.Go(func() error { return scanned.CheckUnchanged(ctx) })
	options.Cache.Retain(scanned.Files)
	for _, file := range r.impliedFiles {
		r.files = append(r.files, *file)
	}
	slices.SortFunc(r.files, func(left, right File) int { return strings.Compare(left.Path, right.Path) })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return &Archive{Files: r.files, Releases: r.releases, MissingForms: r.missingForms, Listings: r.listings}, nil
}

// readFiles processes the indexes while it imports the other files.
func (r *reader) readFiles(ctx context.Context) error {
	var metadataIndexes, distsIndexes, poolIndexes []int
	for fileIndex, file := range r.tree.Files {
		r.files[fileIndex] = File{Path: file.Path, ModTime: file.ModTime()}
		if debian.IsIndexPath(file.Path) {
			r.files[fileIndex].Section = debian.FindIndexSection(file.Path)
			metadataIndexes = append(metadataIndexes, fileIndex)
		}
		// A Release file may list any file below dists/, so checkSuites needs the hashes of packages there too.
		if strings.HasPrefix(file.Path, debian.DistsDirectory+"/") {
			distsIndexes = append(distsIndexes, fileIndex)
		} else {
			poolIndexes = append(poolIndexes, fileIndex)
		}
	}
	suites, err := r.readSuites(ctx, metadataIndexes)
	if err != nil {
		return err
	}
	if r.Keyring != "" {
		if err := r.verifySignatures(ctx, suites); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.importFiles(ctx, poolIndexes) })
	group.Go(func() error {
		if err := r.importFiles(ctx, distsIndexes); err != nil {
			return err
		}
		return r.checkSuites(ctx, suites)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return r.checkPoolHashes()
}

// newExcludeFunc omits the swarm's metadata, a file system's lost+found, reprepro's private directories, and
// the absolute symbolic links, named like indexes, that aptly keeps in by-hash directories.
func newExcludeFunc(directory string) dirscan.ExcludeFunc {
	_, err := os.Stat(filepath.Join(directory, "conf/distributions"))
	isRepreproBase := err == nil
	return func(filePath string, isSymlink bool) bool {
		return filePath == index.MetadataDirectory || filePath == "lost+found" ||
			isRepreproBase && slices.Contains(repreproDirectories, filePath) ||
			isSymlink && debian.IsByHashPath(filePath) && strings.Trim(path.Base(filePath), "0123456789abcdef") != ""
	}
}

// markListed assigns section. A file that is listed for several sections is loaded by every peer.
func (f *File) markListed(section string) {
	if f.IsListed && f.Section != section {
		section = ""
	}
	f.IsListed, f.Section = true, section
}
