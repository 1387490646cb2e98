package simulator

import (
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/workload"
)

// Approximate sizes of the index objects, in bytes.
const (
	historySizePerGeneration = 50
	releaseSize              = 1500
)

// blob is a package file or an index object. It is immutable during a run.
type blob struct {
	index.Blob
	// file is zero for an index object.
	file       workload.File
	generation int
	// retiredGeneration is the first generation without the blob, or zero.
	retiredGeneration int
	// rebuildTime is positive if the blob is the delta of file.
	rebuildTime time.Duration
}

func (b *blob) isRetiredIn(generation int) bool {
	return b.retiredGeneration > 0 && generation >= b.retiredGeneration
}

// indexObjects holds the index objects of one generation.
type indexObjects struct {
	// snapshot is the piece index, delta its change from the previous generation, and history lists earlier deltas.
	snapshot, delta, history *blob
	// release and packages are apt's indexes. patch turns the previous Packages file into this one.
	release, packages, patch *blob
}

func (s *simulation) addBlob(keyBits index.BlobKey, size int64, generation int) *blob {
	b := &blob{Blob: index.Blob{Key: keyBits | s.nextKey, Size: size}, generation: generation}
	s.nextKey += index.BlobKey(b.PieceCount())
	s.blobs[b.Key] = b
	return b
}

func (s *simulation) addIndexObjects() {
	archive := s.trace.Archive
	s.indexes = make([]indexObjects, 1+archive.GenerationCount())
	for generation := 1; generation < len(s.indexes); generation++ {
		addObject := func(size int) *blob {
			return s.addBlob(index.DeriveUnnumberedKey(index.Hash{}), int64(size), generation)
		}
		changeCount := 1 + archive.CountChanges(max(generation-1, 1), generation)
		s.indexes[generation] = indexObjects{
			snapshot: addObject(len(archive.Packages) * workload.SnapshotSizePerPackage),
			delta:    addObject(changeCount * workload.DeltaSizePerPackage),
			history:  addObject(generation * historySizePerGeneration),
			release:  s.addBlob(0, releaseSize, generation),
			packages: addObject(len(archive.Packages) * workload.PackagesSizePerPackage),
			patch:    addObject(changeCount * workload.PatchSizePerPackage),
		}
	}
}

// resolveFiles adds the blobs that do not exist yet, so it must not be called during a run.
func (s *simulation) resolveFiles(files []workload.File) (blobs []*blob) {
	archive := s.trace.Archive
	for _, file := range files {
		b := s.files[file]
		if b == nil {
			size, rebuildTime := s.drawDelta(file)
			b = s.addBlob(0, size, file.Generation)
			b.file, b.rebuildTime = file, rebuildTime
			finalGeneration := archive.GenerationCount()
			for generation := finalGeneration; archive.FileAt(file.PackageIndex, generation) != file; generation-- {
				b.retiredGeneration = generation
			}
			s.files[file] = b
		}
		blobs = append(blobs, b)
	}
	return blobs
}

// isOnMirrors reports whether the mirrors have b at time now. They delete a file when they get its successor.
func (s *simulation) isOnMirrors(b *blob, now time.Duration) bool {
	isSynchronized := func(generation int) bool { return now >= epoch+s.trace.FindMirrorSyncTime(generation) }
	finalGeneration := s.trace.HistoryGenerationCount + len(s.trace.Publishes)
	return isSynchronized(b.generation) && (!b.isRetiredIn(finalGeneration) || !isSynchronized(b.retiredGeneration))
}
