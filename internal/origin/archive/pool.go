package archive

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path"
	"runtime"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/archiveaccess"
	"pkgswarm/internal/origin/dirscan"
)

// poolReference is the hash that a Packages or Sources file lists for a file. It is zero if none does.
type poolReference struct {
	expectedHash index.Hash
	listingPath  string
}

// IsPoolIndex reports whether filePath is a form of a Packages or Sources file.
func IsPoolIndex(filePath string) bool {
	name := path.Base(debian.TrimCompression(filePath))
	return name == "Packages" || name == "Sources"
}

// readPoolIndex checks the files that source lists. It avoids decompression if uncompressed is stored.
func (r *reader) readPoolIndex(ctx context.Context, source dirscan.File, uncompressed *File) error {
	if uncompressed.Path != source.Path {
		if content, found := r.Contents.Open(uncompressed.SHA256); found {
			defer content.Close()
			content := archiveaccess.NewReader(ctx, content)
			if err := r.checkPoolFiles(ctx, content, source.Path, uncompressed); err != nil {
				return fmt.Errorf("%s: %w", source.Path, err)
			}
			return nil
		}
	}
	return r.readDecompressed(ctx, source, func(content io.Reader) error {
		return r.checkPoolFiles(ctx, io.LimitReader(content, uncompressed.Size), source.Path, uncompressed)
	})
}

// checkPoolFiles checks each file in content, except for its SHA-256 hash, and records its section and that hash.
func (r *reader) checkPoolFiles(ctx context.Context, content io.Reader, listingPath string, uncompressed *File) error {
	listing := Listing{IndexHash: uncompressed.SHA256}
	hashers, ctx := errgroup.WithContext(ctx)
	hashers.SetLimit(runtime.GOMAXPROCS(0))
	var onDefect func(error)
	if r.IsPartial {
		onDefect = func(error) {}
	}
	readErr := ReadPoolFiles(content, listingPath, onDefect, func(listed debian.File, section string) error {
		if r.IsPartial {
			_, isOnDisk := r.tree.Find(listed.Path)
			if !isOnDisk || r.IsOmitted != nil && r.IsOmitted(listingPath, listed.Path) {
				return nil
			}
		}
		fileIndex, err := r.findListed(listed, "the index")
		if err != nil {
			return err
		}
		listing.Packages = append(listing.Packages, deltapath.Shorten(listed.SHA256))
		if r.needsOtherHashes(listed) {
			hashers.Go(func() error { return r.checkOtherHashes(ctx, r.tree.Files[fileIndex], listed) })
		}
		return cmp.Or(ctx.Err(), r.addPoolReference(fileIndex, section, poolReference{listed.SHA256, listingPath}))
	})
	if path.Base(uncompressed.Path) == "Packages" {
		r.mutex.Lock()
		r.listings[uncompressed.Path] = listing
		r.mutex.Unlock()
	}
	return cmp.Or(hashers.Wait(), readErr)
}

// ReadPoolFiles calls visit for each file that a Packages or Sources file lists. Unless onDefect is nil, it receives
// the error of each unusable entry, which is then skipped, and a path may have a leading slash.
func ReadPoolFiles(
	content io.Reader, listingPath string, onDefect func(error), visit func(listed debian.File, section string) error,
) error {
	reader := debian.IndexReader{OnDefect: onDefect}
	if path.Base(debian.TrimCompression(listingPath)) == "Sources" {
		return reader.ReadSources(content, func(listed debian.File) error {
			return visit(listed, debian.SourceSection)
		})
	}
	indexSection := debian.FindIndexSection(listingPath)
	return reader.ReadPackages(content, func(listed debian.Package) error {
		switch {
		case listed.Name == "":
			return reader.ReportDefect(
				fmt.Errorf("%s: %w: apt requires a Package field", listed.Path, debian.ErrMalformed))
		case listed.SHA256 == index.Hash{} && listed.SHA512 == "":
			return reader.ReportDefect(
				fmt.Errorf("%s: %w: apt requires a SHA256 or SHA512 field", listed.Path, debian.ErrMalformed))
		case listed.Architecture != indexSection:
			return visit(listed.File, "")
		}
		return visit(listed.File, indexSection)
	})
}

func (r *reader) addPoolReference(fileIndex int, section string, reference poolReference) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.files[fileIndex].markListed(section)
	r.files[fileIndex].IsPackage = true
	previous := r.poolReferences[fileIndex]
	if previous.expectedHash == (index.Hash{}) {
		r.poolReferences[fileIndex] = reference
	} else if reference.expectedHash != (index.Hash{}) && reference.expectedHash != previous.expectedHash {
		return fmt.Errorf("%s: %w: the index lists the SHA256 hash %s, but %s lists %s", r.files[fileIndex].Path,
			ErrInconsistent, reference.expectedHash, previous.listingPath, previous.expectedHash)
	}
	return nil
}

func (r *reader) checkPoolHashes() error {
	for fileIndex, reference := range r.poolReferences {
		if err := checkHash(&r.files[fileIndex], reference.expectedHash, reference.listingPath); err != nil {
			return err
		}
	}
	r.poolReferences = nil
	return nil
}
