package importer

import (
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/patch"
)

// maxPatchChainLength is one week at four publishes a day. Every index delta
// that changes an entry repeats the description of its whole chain.
const maxPatchChainLength = 28

// patchWorkerCount is the number of cores that compress one index.
const patchWorkerCount = 8

// PatchEncoder encodes the patches of one publish in the background. It has its
// own batch, so that the archive's files can be synced meanwhile.
type PatchEncoder struct {
	importer *Importer
	workers  errgroup.Group
	// mutex guards patches, which is keyed by index path, and keyedBlobs.
	mutex      sync.Mutex
	patches    map[string][]index.Patch
	keyedBlobs []index.Blob
}

// NewPatchEncoder returns an encoder with the configuration and the withdrawals of i.
func (i *Importer) NewPatchEncoder() *PatchEncoder {
	encoder := &PatchEncoder{importer: New(i.config, nil), patches: map[string][]index.Patch{}}
	encoder.importer.withdrawn = i.withdrawn
	encoder.workers.SetLimit(runtime.GOMAXPROCS(0))
	return encoder
}

// StartIndex starts the patches of the uncompressed index at indexPath, whose content is now target.
func (e *PatchEncoder) StartIndex(indexPath string, target index.Blob) {
	e.workers.Go(func() error {
		patches, err := e.buildPatches(indexPath, target)
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.patches[indexPath] = patches
		return err
	})
}

// CommitPatches waits for the started indexes, makes their patches durable, and returns them by index path.
func (e *PatchEncoder) CommitPatches() (map[string][]index.Patch, error) {
	defer e.importer.Release()
	if err := e.workers.Wait(); err != nil {
		return nil, err
	}
	return e.patches, e.importer.CommitKeys(e.keyedBlobs)
}

// buildPatches returns the patches of the uncompressed index at indexPath, whose
// content is now target: the most recent changes, oldest first, and then a
// compressed full copy. The changes are no larger in total than that copy.
func (e *PatchEncoder) buildPatches(indexPath string, target index.Blob) ([]index.Patch, error) {
	previous, _, err := e.importer.config.Catalog.Lookup(indexPath)
	if err != nil {
		return nil, err
	}
	if previous.SHA256 == target.SHA256 {
		return previous.Patches, e.restoreFullCopy(previous.Patches, target)
	}
	if e.importer.config.IsDryRun || target.Size == 0 || e.importer.IsWithdrawn(target.SHA256) {
		return nil, nil
	}
	var fullCopy index.Patch
	var chain []index.Patch
	var group errgroup.Group
	group.Go(func() (err error) {
		fullCopy, err = e.encodePatch(index.Hash{}, patch.NewEmptyBase(), target)
		return err
	})
	if base, found := e.importer.config.Store.AcquireHash(previous.SHA256); found {
		// A damaged base costs peers the full copy. It does not block the publish.
		if latest, err := e.encodePatch(previous.SHA256, base.NewReader(), target); err == nil {
			chain = append(slices.DeleteFunc(previous.Patches, index.Patch.IsFullCopy), latest)
		} else {
			e.importer.config.Logger.Warn("patch omitted", "path", indexPath, "error", err)
		}
		base.Release()
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("compress %s: %w", indexPath, err)
	}
	return append(trimPatchChain(chain, fullCopy), fullCopy), nil
}

// restoreFullCopy encodes a lost full copy again, because mirrors may have target in no other form.
func (e *PatchEncoder) restoreFullCopy(patches []index.Patch, target index.Blob) error {
	copyIndex := slices.IndexFunc(patches, index.Patch.IsFullCopy)
	if e.importer.config.IsDryRun || copyIndex < 0 || e.importer.IsWithdrawn(target.SHA256) ||
		e.importer.config.Store.IsComplete(patches[copyIndex].SHA256) {
		return nil
	}
	_, err := e.encodePatch(index.Hash{}, patch.NewEmptyBase(), target)
	return err
}

// trimPatchChain returns the longest suffix of chain that is within the limits and
// visits no content twice, as it would after a rollback.
func trimPatchChain(chain []index.Patch, fullCopy index.Patch) []index.Patch {
	visited := map[index.Hash]bool{fullCopy.Target: true}
	var totalSize int64
	for patchIndex, candidate := range slices.Backward(chain) {
		totalSize += candidate.Size
		if totalSize > fullCopy.Size || len(chain)-patchIndex > maxPatchChainLength || visited[candidate.Base] {
			return chain[patchIndex+1:]
		}
		visited[candidate.Base] = true
	}
	return chain
}

// encodePatch imports the patch that turns base into target.
func (e *PatchEncoder) encodePatch(
	baseHash index.Hash, base *io.SectionReader, target index.Blob,
) (index.Patch, error) {
	result := index.Patch{Base: baseHash, Target: target.SHA256, TargetSize: target.Size}
	startTime := time.Now()
	targetFile, err := e.importer.config.Store.Acquire(target)
	if err != nil {
		return result, err
	}
	defer targetFile.Release()
	err = durable.BufferOnDisk(e.importer.config.TemporaryDirectory,
		func(buffer io.Writer) error {
			return patch.Encode(buffer, base, targetFile.NewReader(), patchWorkerCount)
		},
		func(content *io.SectionReader) (err error) {
			result.Blob, err = e.importer.Import(content, content.Size())
			return err
		})
	if err != nil {
		return result, err
	}
	e.importer.config.Logger.Debug("patch encoded", "base_size", base.Size(), "target_size", target.Size,
		"patch_size", result.Size, "duration", time.Since(startTime))
	result.Key = index.DeriveUnnumberedKey(result.SHA256)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.keyedBlobs = append(e.keyedBlobs, result.Blob)
	return result, nil
}
