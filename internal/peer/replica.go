package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/peer/export"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

// replicateGeneration stores every file of generation, and those of its patches
// and index objects that are available.
func (p *peer) replicateGeneration(ctx context.Context, generation catalog.Reader) error {
	// The store must not refuse a file whose withdrawal expired with the state of this generation.
	p.applyPolicy()
	// Only keys are collected: an open catalog transaction must not wait for the network.
	var fileKeys, patchKeys []index.BlobKey
	// A lookup by key may find an index's by-hash alias, which has no patches.
	patchedEntries := map[index.BlobKey]index.Entry{}
	for entry, err := range generation.Entries("") {
		if err == nil && entry.Size == 0 {
			err = p.fetchUnlessWithdrawn(ctx, entry)
		} else if err == nil && !p.store.IsComplete(entry.SHA256) {
			fileKeys = append(fileKeys, entry.Key)
		}
		if err != nil {
			return err
		}
		for _, patch := range entry.Patches {
			patchKeys, patchedEntries[entry.Key] = append(patchKeys, patch.Key), entry
		}
	}

	// A client that misses a patch or delta has other ways to the same content, so a failure is only logged.
	var optionalFetches sync.WaitGroup
	defer optionalFetches.Wait()
	logFailure := func(err error) {
		if err != nil && ctx.Err() == nil {
			p.logger.Warn("the replica lacks an index object", "error", err)
		}
	}
	optionalFetches.Go(func() {
		head, _ := generation.Head()
		objects, err := catalog.ListObjects(ctx, head, p.fetcher.OpenObject)
		logFailure(err)
		for _, key := range sortUniqueKeys(patchKeys) {
			if object, isFound := p.locateKey(key); isFound {
				objects = append(objects, object)
			}
		}
		logFailure(content.FetchEach(ctx, objects, p.fetcher.FetchObject))
	})

	// All replicas fetch in key order, so they trade the same files at the same time.
	return content.FetchEach(ctx, sortUniqueKeys(fileKeys), func(ctx context.Context, key index.BlobKey) error {
		if entry, hasPatches := patchedEntries[key]; hasPatches {
			return p.fetchUnlessWithdrawn(ctx, entry)
		}
		record, isFound, err := generation.LookupKey(key)
		if err != nil || !isFound || record.Retired {
			return err
		}
		return p.fetchUnlessWithdrawn(ctx, record.Entry)
	})
}

func sortUniqueKeys(keys []index.BlobKey) []index.BlobKey {
	slices.Sort(keys)
	return slices.Compact(keys)
}

// refreshReplica restores the missing files of the current generation, and applies
// removals and roster changes to the export.
func (p *peer) refreshReplica(ctx context.Context) error {
	generation := p.catalog.Generation()
	if switched := p.switcher.lastExport.Load(); switched != nil && *switched == p.readExportInput(generation) {
		return nil
	}
	refreshExport := func() error {
		p.switcher.commitMutex.Lock()
		defer p.switcher.commitMutex.Unlock()
		return p.exportGeneration(ctx, p.catalog.Reader, nil)
	}
	// A withdrawal must not wait for downloads. A first export must.
	var exportErr error
	if p.exporter != nil && p.exporter.ReadGeneration() == generation {
		if exportErr = p.restoreFromExport(ctx); exportErr == nil {
			exportErr = refreshExport()
		}
	}
	if err := errors.Join(exportErr, p.replicateGeneration(ctx, p.catalog.Reader)); err != nil {
		return err
	}
	return refreshExport()
}

// restoreFromExport stores the valid exported copies of the live content that the
// store has lost. The next export would otherwise delete them.
func (p *peer) restoreFromExport(ctx context.Context) error {
	exportedPaths := map[index.Blob]string{}
	addIfMissing := func(blob index.Blob, path string) {
		if !p.store.IsComplete(blob.SHA256) {
			exportedPaths[blob] = path
		}
	}
	head, _ := p.catalog.Head()
	for _, object := range head.Objects() {
		addIfMissing(object.Blob, index.FormatObjectPath(object.SHA256))
	}
	for entry, err := range p.catalog.Entries("") {
		if err != nil {
			return err
		}
		addIfMissing(entry.Blob, entry.Path)
	}
	return content.FetchEach(ctx, slices.Collect(maps.Keys(exportedPaths)), func(_ context.Context, blob index.Blob) error {
		source, err := os.Open(filepath.Join(p.config.ExportDirectory, exportedPaths[blob]))
		if err == nil {
			defer source.Close()
			err = p.fetcher.StoreEntry(index.Entry{Path: exportedPaths[blob], Blob: blob}, source)
		}
		if err != nil {
			p.logger.Debug("the export has no usable copy of a missing file", "error", err)
		}
		return nil
	})
}

// exportInput summarizes everything that the tree of a complete replica depends on.
type exportInput struct {
	version      index.StateVersion
	removalCount uint64
}

// readExportInput must be called before the replication and the export of generation.
func (p *peer) readExportInput(generation uint64) exportInput {
	version := p.getRosterVersion()
	version.Generation = generation
	return exportInput{version, p.repair.removalCount.Load()}
}

// exportGeneration updates the export directory, if there is one. switchState may
// be nil, or the state that signed generation. The caller holds commitMutex.
func (p *peer) exportGeneration(ctx context.Context, generation catalog.Reader, switchState *index.SignedState) error {
	if p.exporter == nil {
		return nil
	}
	head, _ := generation.Head()
	state, err := p.findSignedState(head, switchState)
	if err != nil {
		return err
	}
	return p.exporter.ExportGeneration(ctx, export.Generation{Catalog: generation, State: state, Objects: p.listKnownObjects(ctx, head)})
}

// listKnownObjects returns the objects that head names, and the deltas in those of its histories that are stored.
func (p *peer) listKnownObjects(ctx context.Context, head index.Head) []index.Location {
	objects, _ := catalog.ListObjects(ctx, head, func(ctx context.Context, object index.Location) (io.ReadCloser, error) {
		if !p.store.IsComplete(object.SHA256) {
			return nil, store.ErrMissing
		}
		return p.fetcher.OpenObject(ctx, object)
	})
	return objects
}

// findSignedState returns a state that signs head, with the newest roster under the same key.
func (p *peer) findSignedState(head index.Head, switchState *index.SignedState) (*index.SignedState, error) {
	newest := p.states.State()
	var exported *index.SignedState
	if encoded, err := p.exporter.ReadState(); err == nil {
		exported, _ = p.swarm.VerifyState(encoded)
	}
	for _, candidate := range []*index.SignedState{newest, switchState, exported} {
		if candidate != nil && candidate.Head != nil && candidate.Head.Hash() == head.Hash() {
			state := *candidate
			if newest.Version().CertificateSerial == state.Certificate.Serial {
				state.Roster = newest.Roster
			}
			return &state, nil
		}
	}
	return nil, fmt.Errorf("the signed head of generation %d is no longer known; the export starts with the next generation", head.Generation)
}
