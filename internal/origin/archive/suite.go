package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/dirscan"
)

// suite is a directory under dists/ with a Release or InRelease file.
type suite struct {
	*debian.Release
	directory   string
	releasePath string
}

// readSuites parses the Release and InRelease files among distsIndexes.
func (r *reader) readSuites(ctx context.Context, distsIndexes []int) ([]suite, error) {
	r.releases = map[string]*debian.Release{}
	var suites []suite
	for _, fileIndex := range distsIndexes {
		file := r.tree.Files[fileIndex]
		if name := path.Base(file.Path); name != "InRelease" && name != "Release" {
			continue
		}
		next := suite{directory: path.Dir(file.Path), releasePath: file.Path}
		err := r.tree.ReadFile(ctx, file, func(content io.Reader) (err error) {
			next.Release, err = debian.ReadRelease(content)
			return err
		})
		if err != nil {
			return nil, err
		}
		// "apt-ftparchive release . > Release" lists its own incomplete output.
		next.Files = slices.DeleteFunc(next.Files, func(listed debian.File) bool {
			return listed.Path == "Release" || listed.Path == "InRelease"
		})
		signedPath := next.directory + "/InRelease"
		if _, isSigned := r.tree.Find(signedPath); !isSigned && len(next.Files) == 0 {
			continue // The Release file of a component lists nothing.
		}
		if file.Path == signedPath && len(next.Files) == 0 {
			return nil, fmt.Errorf("%s: %w: it lists no file with a SHA256 or SHA512 hash", file.Path, ErrInconsistent)
		}
		r.releases[file.Path] = next.Release
		if signed := r.releases[signedPath]; signed == nil || signed == next.Release {
			suites = append(suites, next)
		} else if !signed.Date.Equal(next.Date) || !slices.Equal(signed.Files, next.Files) {
			return nil, fmt.Errorf("%s: %w: its date or file list differs from %s; sign the suite again",
				signedPath, ErrInconsistent, file.Path)
		}
	}
	return suites, r.checkSuiteCoverage(suites, distsIndexes)
}

// checkSuiteCoverage detects a suite whose Release file is missing.
func (r *reader) checkSuiteCoverage(suites []suite, distsIndexes []int) error {
	for _, fileIndex := range distsIndexes {
		filePath := r.tree.Files[fileIndex].Path
		if len(suites) > 0 && !IsPoolIndex(filePath) {
			continue
		}
		if !slices.ContainsFunc(suites, func(s suite) bool { return strings.HasPrefix(filePath, s.directory+"/") }) {
			return fmt.Errorf("%s: %w: its suite has no InRelease or Release file with SHA256 hashes",
				filePath, ErrInconsistent)
		}
	}
	return nil
}

// findListed returns the index of the file that the index at listingPath describes as listed.
func (r *reader) findListed(listed debian.File, listingPath string) (int, error) {
	fileIndex, found := r.tree.Find(listed.Path)
	if !found {
		return 0, fmt.Errorf("%s: %w: the file is missing, but %s lists it", listed.Path, ErrInconsistent, listingPath)
	}
	if size := r.tree.Files[fileIndex].Size(); size != listed.Size {
		return 0, &MismatchError{listed.Path, fmt.Errorf("its size is %d, but %s lists %d",
			size, listingPath, listed.Size)}
	}
	return fileIndex, nil
}

// checkOtherHashes verifies the hashes of listed besides SHA-256, if it has no
// SHA-256 hash or r.Keyring is set. source is that file or a compressed form of it.
func (r *reader) checkOtherHashes(ctx context.Context, source dirscan.File, listed debian.File) error {
	if !r.needsOtherHashes(listed) {
		return nil
	}
	kind, readContent := dirscan.VerifiedRecord, r.tree.ReadFile
	if source.Path != listed.Path {
		kind, readContent = dirscan.VerifiedDecompressedRecord, r.readDecompressed
	}
	digest := index.Hash(sha256.Sum256(fmt.Appendf(nil, "%q", listed.OtherHashes)))
	if verified, isCached := r.Cache.Lookup(source, kind); isCached && verified == digest {
		return nil
	}
	err := readContent(ctx, source, func(content io.Reader) error {
		return listed.Verify(io.LimitReader(content, listed.Size))
	})
	if err == nil {
		r.Cache.Add(source, kind, digest)
	} else if r.IsPartial && ctx.Err() == nil {
		return &MismatchError{source.Path, err}
	}
	return err
}

func (r *reader) needsOtherHashes(listed debian.File) bool {
	return listed.OtherHashes != debian.OtherHashes{} && (r.Keyring != "" || listed.SHA256 == index.Hash{})
}

// checkHash accepts any file if expectedHash is zero.
func checkHash(file *File, expectedHash index.Hash, listingPath string) error {
	if file.SHA256 != expectedHash && expectedHash != (index.Hash{}) {
		return &MismatchError{file.Path, fmt.Errorf("its SHA256 hash is %s, but %s lists %s",
			file.SHA256, listingPath, expectedHash)}
	}
	return nil
}
