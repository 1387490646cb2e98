package archive

import (
	"context"
	"fmt"
	"io"
	"path"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/dirscan"
)

// poolReference is the hash that a Packages or Sources file lists for files[fileIndex].
type poolReference struct {
	fileIndex    int
	expectedHash index.Hash
	listingPath  string
}

// isPoolIndex reports whether filePath is a form of a Packages or Sources file.
func isPoolIndex(filePath string) bool {
	name := path.Base(debian.TrimCompression(filePath))
	return name == "Packages" || name == "Sources"
}

// readPoolIndex checks the files that source lists. It avoids decompression if uncompressed, which may be nil, is stored.
func (r *reader) readPoolIndex(ctx context.Context, source dirscan.File, uncompressed *File) error {
	if uncompressed != nil && uncompressed.Path != source.Path {
		if content, found := r.Contents.Open(uncompressed.SHA256); found {
			defer content.Close()
			if err := r.checkPoolFiles(content, source.Path); err != nil {
				return fmt.Errorf("%s: %w", source.Path, err)
			}
			return nil
		}
	}
	return r.readDecompressed(ctx, source, func(content io.Reader) error {
		return r.checkPoolFiles(io.LimitReader(content, index.MaxBlobSize), source.Path)
	})
}

// checkPoolFiles checks the presence and size of each file in content, and records its section and expected hash.
func (r *reader) checkPoolFiles(content io.Reader, listingPath string) error {
	checkFile := func(listed debian.File, section string) error {
		fileIndex, err := r.findListed(listed, "the index")
		if err != nil {
			return err
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.files[fileIndex].markListed(section)
		if listed.SHA256 != (index.Hash{}) {
			r.poolReferences = append(r.poolReferences, poolReference{fileIndex, listed.SHA256, listingPath})
		}
		return nil
	}
	if path.Base(debian.TrimCompression(listingPath)) == "Sources" {
		return debian.ReadSources(content, func(listed debian.File) error { return checkFile(listed, debian.SourceSection) })
	}
	indexSection := debian.FindIndexSection(listingPath)
	return debian.ReadPackages(content, func(listed debian.Package) error {
		if listed.Architecture != indexSection {
			return checkFile(listed.File, "")
		}
		return checkFile(listed.File, indexSection)
	})
}

func (r *reader) checkPoolHashes() error {
	for _, reference := range r.poolReferences {
		if err := checkHash(&r.files[reference.fileIndex], reference.expectedHash, reference.listingPath); err != nil {
			return err
		}
	}
	return nil
}
