package multihost

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/testing/checker"
)

// compactListing is a peer's listing without the paths and hashes of its packages,
// which the merge derives from the seed. It compresses to about a byte per package.
type compactListing struct {
	Start time.Duration
	// PackagesDigest covers the path, size and SHA-256 of every package.
	PackagesDigest string
	// The next three fields are ordered by package path. A gap is the first piece
	// number minus the end of the previous package's range.
	PieceGaps       []int64
	PieceCounts     []uint64
	CompleteIndexes []int
	OtherFiles      []checker.ListedFile
}

// splitPackages returns the packages among files, ordered by path, and the other files.
func splitPackages(files []checker.ListedFile) (packages, otherFiles []checker.ListedFile) {
	for _, file := range files {
		if strings.HasPrefix(file.Path, "pool/") {
			packages = append(packages, file)
		} else {
			otherFiles = append(otherFiles, file)
		}
	}
	slices.SortFunc(packages, func(a, b checker.ListedFile) int { return cmp.Compare(a.Path, b.Path) })
	return packages, otherFiles
}

func digestPackages(packages []checker.ListedFile) string {
	hasher := sha256.New()
	for _, file := range packages {
		fmt.Fprintf(hasher, "%q %d %q\n", file.Path, file.Size, file.SHA256)
	}
	return hex.EncodeToString(hasher.Sum(nil))
}

func compressListing(start time.Duration, files []checker.ListedFile) *compactListing {
	packages, otherFiles := splitPackages(files)
	listing := &compactListing{Start: start, PackagesDigest: digestPackages(packages), OtherFiles: otherFiles}
	var previousEnd uint64
	for packageIndex, file := range packages {
		listing.PieceGaps = append(listing.PieceGaps, int64(file.FirstPieceNumber-previousEnd))
		listing.PieceCounts = append(listing.PieceCounts, file.PieceCount)
		previousEnd = file.FirstPieceNumber + file.PieceCount
		if file.Complete {
			listing.CompleteIndexes = append(listing.CompleteIndexes, packageIndex)
		}
	}
	return listing
}

// expandFiles restores the listed files. It returns false if their packages are not in packagesByDigest.
func (l *compactListing) expandFiles(packagesByDigest map[string][]checker.ListedFile) ([]checker.ListedFile, bool) {
	packages := packagesByDigest[l.PackagesDigest]
	if len(packages) != len(l.PieceGaps) || len(packages) != len(l.PieceCounts) {
		return nil, false
	}
	files := slices.Concat(packages, l.OtherFiles)
	var previousEnd uint64
	for packageIndex := range packages {
		file := &files[packageIndex]
		file.FirstPieceNumber = previousEnd + uint64(l.PieceGaps[packageIndex])
		file.PieceCount = l.PieceCounts[packageIndex]
		_, file.Complete = slices.BinarySearch(l.CompleteIndexes, packageIndex)
		previousEnd = file.FirstPieceNumber + file.PieceCount
	}
	return files, true
}
