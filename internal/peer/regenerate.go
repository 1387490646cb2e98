package peer

import (
	"context"
	"io"
	"maps"
	"runtime/debug"
	"slices"
	"sync"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/patch"
	"pkgswarm/internal/storage/store"
)

// derivedObject is a snapshot, or the compressed copy of an apt index. A peer that
// follows by deltas and patches never downloads one, but can regenerate it for a new peer.
type derivedObject struct {
	index.Blob
	writeContent func(io.Writer) error
}

// regenerationState holds the derived objects of the current generation. Each is regenerated at most once.
type regenerationState struct {
	mutex     sync.Mutex
	offered   map[index.BlobKey]derivedObject
	requested []derivedObject
}

func (s *regenerationState) listOfferedKeys() []index.BlobKey {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.offered))
}

// listSnapshots returns the snapshots of the loaded sections.
func (p *peer) listSnapshots() (objects []derivedObject) {
	head, _ := p.catalog.Head()
	for _, section := range head.Sections {
		if slices.Contains(p.catalog.LoadedSections(), section.Name) {
			objects = append(objects, derivedObject{section.Snapshot, func(output io.Writer) error { return p.catalog.WriteSnapshot(section.Name, output) }})
		}
	}
	return objects
}

// listDerivedObjects returns the objects that the current catalog and the stored apt indexes determine.
func (p *peer) listDerivedObjects() []derivedObject {
	objects := p.listSnapshots()
	entries, _ := p.listRequiredIndexes(p.catalog.Reader)
	for _, entry := range entries {
		for _, fullCopy := range entry.Patches {
			if fullCopy.Base == (index.Hash{}) && p.store.IsComplete(fullCopy.Target) {
				objects = append(objects, derivedObject{fullCopy.Blob, func(output io.Writer) error { return p.compressContent(fullCopy.Target, output) }})
			}
		}
	}
	return objects
}

func (p *peer) compressContent(contentHash index.Hash, output io.Writer) error {
	file, isStored := p.store.AcquireHash(contentHash)
	if !isStored {
		return store.ErrMissing
	}
	defer file.Release()
	return patch.Encode(output, io.NewSectionReader(nil, 0, 0), file.NewReader(), 1)
}

// offerDerivedObjects announces this peer as a holder of the current generation's derived objects.
func (p *peer) offerDerivedObjects() {
	offered := map[index.BlobKey]derivedObject{}
	for _, object := range p.listDerivedObjects() {
		if !p.store.IsComplete(object.SHA256) {
			offered[object.Key] = object
		}
	}
	announce := discovery.Announce{
		Completed: slices.Collect(maps.Keys(offered)),
		Removed: slices.DeleteFunc(p.regeneration.listOfferedKeys(), func(key index.BlobKey) bool {
			_, isStored := p.store.LookupComplete(key)
			return isStored || offered[key].Key == key
		}),
	}
	p.regeneration.mutex.Lock()
	p.regeneration.offered = offered
	p.regeneration.mutex.Unlock()
	if len(announce.Completed)+len(announce.Removed) > 0 {
		p.tracker.Announce(announce)
	}
}

// storeHeldSnapshots lets a peer on hold rebuild a lost catalog from its own store,
// because other nodes keep only the snapshots of recent generations.
func (p *peer) storeHeldSnapshots() {
	if p.local.getState().HeldHead == nil {
		return
	}
	for _, snapshot := range p.listSnapshots() {
		if p.store.IsComplete(snapshot.SHA256) {
			continue
		}
		if err := p.fetcher.StoreGenerated(snapshot.Blob, snapshot.writeContent); err != nil {
			p.logger.Warn("cannot store the held index; a loss of the catalog may require 'pkgswarm unhold'", "object", snapshot.SHA256, "error", err)
		}
		debug.FreeOSMemory()
	}
}

// requestRegeneration is the exchange's callback for a blob that a neighbor needs and the store lacks.
func (p *peer) requestRegeneration(key index.BlobKey) {
	state := &p.regeneration
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if object, isOffered := state.offered[key]; isOffered {
		delete(state.offered, key)
		state.requested = append(state.requested, object)
		p.changes.notifyAll()
	}
}

func (p *peer) runRegeneration(ctx context.Context) {
	state := &p.regeneration
	var requested []derivedObject
	takeRequested := func() bool {
		state.mutex.Lock()
		defer state.mutex.Unlock()
		requested, state.requested = state.requested, nil
		return len(requested) > 0
	}
	for p.changes.waitUntil(ctx, takeRequested) == nil {
		for _, object := range requested {
			// The hash differs if a switch intervened, or if the origin has another version of the compressor.
			if err := p.fetcher.StoreGenerated(object.Blob, object.writeContent); err != nil {
				p.logger.Info("cannot regenerate an index object", "object", object.SHA256, "error", err)
				p.exchange.Forget(object.Blob)
			}
		}
		debug.FreeOSMemory()
	}
}
