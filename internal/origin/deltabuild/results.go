package deltabuild

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pault.ag/go/debian/version"

	"pkgswarm/internal/delta"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
)

// RebuildResult builds the published delta of pair again, and passes one of its segments to storeContent.
func (b *Builder) RebuildResult(
	ctx context.Context, pair Pair, segment int, target *os.File, storeContent func(io.Reader) error,
) error {
	size, err := b.Build(ctx, pair, target)
	if err != nil {
		return err
	}
	result, err := os.Open(b.formatResultPath(pair))
	if err != nil {
		return err
	}
	defer result.Close()
	// Another version of the codec may give other bytes. These stay, and the next generation publishes them.
	content := delta.ListSegments(result, size)[segment]
	if err := storeContent(io.NewSectionReader(result, content.Offset, content.Size)); err != nil {
		return err
	}
	// The other segments may be lost too.
	if content.Size == size {
		b.RemoveResult(pair)
	}
	return nil
}

// ImportFunc stores content.
type ImportFunc func(content io.Reader, size int64) (index.Blob, error)

// HashContent is an [ImportFunc] that stores nothing.
func HashContent(content io.Reader, size int64) (index.Blob, error) {
	blob, _, err := index.HashBlob(content, size)
	return blob, err
}

// Result is a delta without piece numbers.
type Result struct {
	// First is the entry of the first segment, without its Blob.
	First    index.Entry
	Segments index.DeltaSegments
}

// ListEntries returns the entry of each segment that is present.
func (r Result) ListEntries() (entries []index.Entry) {
	for segment, blob := range r.Segments {
		if entry := r.First; blob.Size > 0 {
			entry.Path, entry.Blob = deltapath.FormatSegmentPath(entry.Path, segment), blob
			entries = append(entries, entry)
		}
	}
	return entries
}

// ImportResult passes each segment of the delta of pair to importContent.
// The error wraps [os.ErrNotExist] if pair has no delta, and [ErrCorruptResult] if its result was deleted as corrupt.
func (b *Builder) ImportResult(pair Pair, importContent ImportFunc) (imported Result, _ error) {
	result, err := os.Open(b.formatResultPath(pair))
	if err != nil {
		return imported, err
	}
	defer result.Close()
	info, err := result.Stat()
	if err != nil {
		return imported, errors.Join(err, os.ErrNotExist)
	}
	if info.Size() == 0 {
		// Only a truncated delta has a checksum file.
		return imported, cmp.Or(b.verifyResult(pair, sha256.Sum256(nil)), os.ErrNotExist)
	}
	// The peers detect a result that is no delta.
	format, _ := delta.ReadFormat(result)
	if imported.First, err = b.DescribeDelta(pair, format); err != nil {
		return imported, err
	}
	hasher := sha256.New()
	importAndHash := func(content io.Reader, size int64) (index.Blob, error) {
		return importContent(io.TeeReader(content, hasher), size)
	}
	imported.Segments, err = importSegments(result, info.Size(), importAndHash)
	if err != nil {
		return imported, err
	}
	return imported, b.verifyResult(pair, index.Hash(hasher.Sum(nil)))
}

func importSegments(
	result io.ReaderAt, size int64, importContent ImportFunc,
) (segments index.DeltaSegments, err error) {
	for segment, content := range delta.ListSegments(result, size) {
		if content.Size > 0 && err == nil {
			reader := io.NewSectionReader(result, content.Offset, content.Size)
			segments[segment], err = importContent(reader, content.Size)
		}
	}
	return segments, err
}

// DescribeDelta returns the entry of the delta of pair in format, without its content.
func (b *Builder) DescribeDelta(pair Pair, format int) (index.Entry, error) {
	base, err := b.readPackage(pair.Base)
	if err != nil {
		return index.Entry{}, fmt.Errorf("%s: %w", pair.Base.Path, err)
	}
	name := deltapath.Name{
		Target: deltapath.Shorten(pair.Target.SHA256), Base: pair.Base.SHA256, Format: format,
		Installed: deltapath.HashIdentity(base.Name, base.Version, base.Architecture),
	}
	return index.Entry{Path: name.Path(), ModTime: pair.Target.ModTime, Section: pair.Target.Section}, nil
}

// ListResultHashes returns the hashes of the segments of each result for one of targets.
func (b *Builder) ListResultHashes(targets []index.Hash) (map[index.Hash][]index.Hash, error) {
	if len(targets) == 0 {
		return nil, nil
	}
	return b.HashResults(func(target index.Hash) bool { return slices.Contains(targets, target) }, nil)
}

// HashResults returns the hashes of the segments of each result whose target is selected. Unless sizes is nil, it
// reads only the segments of those sizes.
func (b *Builder) HashResults(isSelected func(index.Hash) bool, sizes []int64) (map[index.Hash][]index.Hash, error) {
	hashSegment := func(content io.Reader, size int64) (index.Blob, error) {
		if sizes != nil && !slices.Contains(sizes, size) {
			return index.Blob{}, nil
		}
		return HashContent(content, size)
	}
	hashes := map[index.Hash][]index.Hash{}
	files, err := os.ReadDir(b.config.Directory)
	for _, file := range files {
		targetText, _, _ := strings.Cut(file.Name(), "-")
		target, _ := index.ParseHash(targetText)
		if strings.Contains(file.Name(), ".") || !isSelected(target) {
			continue
		}
		// A publish may remove the file. The catalog then has its hashes.
		segments, hashErr := hashResult(filepath.Join(b.config.Directory, file.Name()), hashSegment)
		if hashErr != nil && !errors.Is(hashErr, os.ErrNotExist) {
			b.config.Logger.Warn("a delta is unreadable during a withdrawal", "error", hashErr)
		}
		for _, blob := range segments.ListBlobs() {
			hashes[target] = append(hashes[target], blob.SHA256)
		}
	}
	return hashes, err
}

func hashResult(resultPath string, hashSegment ImportFunc) (index.DeltaSegments, error) {
	result, err := os.Open(resultPath)
	if err != nil {
		return index.DeltaSegments{}, err
	}
	defer result.Close()
	info, err := result.Stat()
	if err != nil {
		return index.DeltaSegments{}, err
	}
	return importSegments(result, info.Size(), hashSegment)
}

// verifyResult deletes the result of pair, and queues another build, unless its checksum is actual.
func (b *Builder) verifyResult(pair Pair, actual index.Hash) error {
	expected, err := os.ReadFile(b.formatResultPath(pair) + checksumSuffix)
	if errors.Is(err, os.ErrNotExist) || err == nil && slices.Equal(expected, actual[:]) {
		return nil
	}
	b.RemoveResult(pair)
	b.updateState(func() { b.recordFailure(pair, ErrCorruptResult) })
	return errors.Join(fmt.Errorf("%w: expected hash %x, actual %s", ErrCorruptResult, expected, actual), err)
}

// ReadEpoch returns the epoch in the control file of a stored package, or zero if it cannot be read.
func (b *Builder) ReadEpoch(entry index.Entry) uint {
	pkg, err := b.readPackage(entry)
	if err != nil {
		return 0
	}
	parsed, _ := version.Parse(pkg.Version)
	return parsed.Epoch
}

func (b *Builder) readPackage(entry index.Entry) (debian.BinaryPackage, error) {
	file, err := os.Open(b.config.FormatPath(entry.SHA256))
	if err != nil {
		return debian.BinaryPackage{}, err
	}
	defer file.Close()
	return debian.ReadBinaryPackage(file)
}

// RemoveResult deletes the result of a pair whose delta is published or corrupt.
func (b *Builder) RemoveResult(pair Pair) {
	// RemoveExpired repeats the removals.
	if os.Remove(b.formatResultPath(pair)) == nil {
		_ = os.Remove(b.formatResultPath(pair) + checksumSuffix)
	}
}

// RemoveExpired forgets the failures, and deletes the results older than resultRetention, of all but neededPairs.
func (b *Builder) RemoveExpired(neededPairs []Pair) error {
	needed := map[string]bool{}
	b.updateState(func() {
		failures := map[PairID]buildFailure{}
		for _, pair := range neededPairs {
			needed[pair.formatResultName()], failures[pair.ID()] = true, b.failures[pair.ID()]
		}
		b.failures = failures
	})
	files, err := os.ReadDir(b.config.Directory)
	for _, file := range files {
		if resultName, _, _ := strings.Cut(file.Name(), "."); needed[resultName] {
			continue
		}
		if info, statErr := file.Info(); statErr == nil && time.Since(info.ModTime()) > resultRetention {
			err = errors.Join(err, os.Remove(filepath.Join(b.config.Directory, file.Name())))
		}
	}
	return err
}
