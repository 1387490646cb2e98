package content

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/patch"
	"pkgswarm/internal/storage/store"
)

// rebuildOnce runs rebuildEntry, or waits for a concurrent run for the same content.
// A run that it starts never outlives the call.
func (f *Fetcher) rebuildOnce(ctx context.Context, entry index.Entry) error {
	var ownRun sync.Mutex
	select {
	case result := <-f.rebuilds.DoChan(entry.SHA256.String(), func() (any, error) {
		ownRun.Lock()
		defer ownRun.Unlock()
		if ctx.Err() == nil {
			f.rebuildEntry(ctx, entry)
		}
		return nil, ctx.Err()
	}):
		return result.Err
	case <-ctx.Done():
		ownRun.Lock()
		defer ownRun.Unlock()
		return ctx.Err()
	}
}

// rebuildEntry tries the patch chains of entry, cheapest first. If none works,
// the content stays incomplete.
func (f *Fetcher) rebuildEntry(ctx context.Context, entry index.Entry) {
	entry.Patches = slices.Clone(entry.Patches)
	for {
		chain := planChain(entry, f.Store.IsComplete)
		if len(chain) == 0 {
			return
		}
		failedPatch, err := f.applyChain(ctx, entry, chain)
		if err == nil || ctx.Err() != nil {
			return
		}
		f.Logger.Info("cannot rebuild a file from a patch",
			"path", entry.Path, "patch", failedPatch.SHA256, "error", err)
		entry.Patches = slices.DeleteFunc(entry.Patches, func(candidate index.Patch) bool {
			return candidate == failedPatch
		})
	}
}

// planChain returns the patches, in order of application, that lead from stored
// content or from nothing to entry with the fewest downloaded bytes. It returns
// nil if no chain is smaller than the content itself.
func planChain(entry index.Entry, isStored func(index.Hash) bool) []index.Patch {
	type route struct {
		size  int64
		chain []index.Patch
	}
	// Bellman-Ford from the target backward. A rollback makes the graph cyclic.
	routes := map[index.Hash]route{entry.SHA256: {}}
	best := route{size: entry.Size}
	for isImproved := true; isImproved; {
		isImproved = false
		for _, edge := range entry.Patches {
			rest, isReachable := routes[edge.Target]
			if !isReachable {
				continue
			}
			size := rest.size + 1
			if !isStored(edge.SHA256) {
				size = rest.size + edge.Size
			}
			if known, isKnown := routes[edge.Base]; size >= best.size || isKnown && size >= known.size {
				continue
			}
			routes[edge.Base], isImproved = route{size, append([]index.Patch{edge}, rest.chain...)}, true
			if edge.Base == (index.Hash{}) || isStored(edge.Base) {
				best = routes[edge.Base]
			}
		}
	}
	return best.chain
}

// applyChain fetches all patches of chain in one round, and stores their result.
// With an error it returns the patch to avoid.
func (f *Fetcher) applyChain(
	ctx context.Context,
	entry index.Entry,
	chain []index.Patch,
) (failedPatch index.Patch, err error) {
	if len(chain) == 1 && chain[0].Base == (index.Hash{}) {
		return chain[0], f.decompressCopy(ctx, entry, chain[0].Blob)
	}
	base := io.NewSectionReader(nil, 0, 0)
	if chain[0].Base != (index.Hash{}) {
		baseFile, isStored := f.Store.AcquireHash(chain[0].Base)
		if !isStored {
			return chain[0], fmt.Errorf("base %s: %w", chain[0].Base, store.ErrMissing)
		}
		defer baseFile.Release()
		base = baseFile.NewReader()
	}

	readers := make([]io.ReadCloser, len(chain))
	defer func() {
		for _, reader := range readers {
			if reader != nil {
				reader.Close()
			}
		}
	}()
	var firstFailure sync.Once
	group, groupContext := errgroup.WithContext(ctx)
	for patchIndex, step := range chain {
		group.Go(func() (err error) {
			object := index.LocateObject(step.Blob, 0)
			if step.Target == entry.SHA256 {
				object.Generation = entry.Generation
			}
			readers[patchIndex], err = f.OpenObject(groupContext, object)
			if err != nil {
				firstFailure.Do(func() { failedPatch = step })
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return failedPatch, err
	}

	intermediate := patch.NewChain(
		base,
		func() (patch.ScratchFile, error) { return durable.CreateUnlinked(f.TemporaryDirectory) },
	)
	defer intermediate.Close()
	lastIndex := len(chain) - 1
	for patchIndex, step := range chain[:lastIndex] {
		if err := intermediate.AddPatch(readers[patchIndex], step.TargetSize); err != nil {
			return step, err
		}
	}
	return chain[lastIndex], f.StoreGenerated(entry.Blob, func(output io.Writer) error {
		return patch.Apply(output, intermediate.Content(), readers[lastIndex], entry.Size)
	})
}

// decompressCopy fetches the compressed copy of entry, and decompresses each piece as it arrives.
func (f *Fetcher) decompressCopy(ctx context.Context, entry index.Entry, compressed index.Blob) error {
	file, err := f.Store.AcquireRequired(compressed)
	if err != nil {
		return err
	}
	defer file.Release()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return f.FetchObject(ctx, index.LocateObject(compressed, entry.Generation)) })
	group.Go(func() error {
		input := &pieceReader{ctx: ctx, file: file, buffer: make([]byte, compressed.PieceSize())}
		return f.StoreGenerated(entry.Blob, func(output io.Writer) error {
			return patch.Apply(output, io.NewSectionReader(nil, 0, 0), input, entry.Size)
		})
	})
	return group.Wait()
}

// pieceReader reads a file in order, and waits for each piece until ctx ends.
type pieceReader struct {
	ctx            context.Context
	file           *store.File
	nextPieceIndex int
	// unread is a suffix of the piece in buffer.
	buffer, unread []byte
}

// Read implements io.Reader.
func (r *pieceReader) Read(output []byte) (byteCount int, err error) {
	if len(r.unread) == 0 {
		if r.nextPieceIndex == r.file.Blob().PieceCount() {
			return 0, io.EOF
		}
		if err := r.file.WaitPiece(r.ctx, r.nextPieceIndex); err != nil {
			return 0, err
		}
		r.unread, err = r.file.ReadPiece(r.nextPieceIndex, r.buffer)
		if err != nil {
			return 0, err
		}
		r.nextPieceIndex++
	}
	byteCount = copy(output, r.unread)
	r.unread = r.unread[byteCount:]
	return byteCount, nil
}
