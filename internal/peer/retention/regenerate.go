package retention

import (
	"context"
	"io"
	"log/slog"
	"maps"
	"runtime/debug"
	"slices"
	"sync"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/patch"
	"pkgswarm/internal/peer/localstate"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

// derivedObject is a snapshot, a retired list, or the compressed copy of an apt index. A peer that
// follows by deltas and patches never downloads one, but can regenerate it for a new peer.
type derivedObject struct {
	index.Blob
	writeContent func(io.Writer) error
}

// RegeneratorConfig holds the dependencies of a [Regenerator]. All are required.
type RegeneratorConfig struct {
	Local   *localstate.File
	Catalog *catalog.Catalog
	Store   *store.Store
	Logger  *slog.Logger

	ListRequiredIndexes func(catalog.Reader) ([]index.Entry, error)
	// StoreGenerated verifies and stores the content that writeContent computes.
	StoreGenerated func(blob index.Blob, writeContent func(io.Writer) error) error
	// FetchObject returns when an index object is complete and durable.
	FetchObject func(context.Context, index.Location) error
	Announce    func(discovery.Announce)
	// Forget ends the offer of a blob.
	Forget func(index.Blob)
}

// Regenerator offers the derived objects of the current generation, and regenerates each at most once.
type Regenerator struct {
	config  RegeneratorConfig
	changes notify.Broadcast

	// mutex guards the fields below.
	mutex     sync.Mutex
	offered   map[index.BlobKey]derivedObject
	requested []derivedObject
	// retiredLists holds the retired lists that the catalog is known to give.
	retiredLists []derivedObject

	// offerMutex orders the announcements of OfferObjects.
	offerMutex sync.Mutex
}

// NewRegenerator returns a regenerator that offers nothing yet.
func NewRegenerator(config RegeneratorConfig) *Regenerator { return &Regenerator{config: config} }

// ListOfferedKeys returns the keys of the offered objects that no neighbor has requested yet.
func (r *Regenerator) ListOfferedKeys() []index.BlobKey {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(r.offered))
}

// listSnapshots returns the snapshots of the loaded sections.
func (r *Regenerator) listSnapshots() (objects []derivedObject) {
	head, _ := r.config.Catalog.Head()
	for _, section := range head.Sections {
		if slices.Contains(r.config.Catalog.LoadedSections(), section.Name) {
			writeContent := func(output io.Writer) error { return r.config.Catalog.WriteSnapshot(section.Name, output) }
			objects = append(objects, derivedObject{section.Snapshot, writeContent})
		}
	}
	return objects
}

// listDerivedObjects returns the objects that the current catalog and the stored apt indexes determine.
func (r *Regenerator) listDerivedObjects() []derivedObject {
	objects := slices.Concat(r.listSnapshots(), r.listRetiredLists())
	entries, _ := r.config.ListRequiredIndexes(r.config.Catalog.Reader)
	for _, entry := range entries {
		for _, fullCopy := range entry.Patches {
			if fullCopy.Base == (index.Hash{}) && r.config.Store.IsComplete(fullCopy.Target) {
				writeContent := func(output io.Writer) error { return r.compressContent(fullCopy.Target, output) }
				objects = append(objects, derivedObject{fullCopy.Blob, writeContent})
			}
		}
	}
	return objects
}

func (r *Regenerator) compressContent(contentHash index.Hash, output io.Writer) error {
	file, isStored := r.config.Store.AcquireHash(contentHash)
	if !isStored {
		return store.ErrMissing
	}
	defer file.Release()
	return patch.Encode(output, io.NewSectionReader(nil, 0, 0), file.NewReader(), 1)
}

// OfferObjects announces this peer as a holder of the current generation's derived objects.
func (r *Regenerator) OfferObjects() {
	r.offerMutex.Lock()
	defer r.offerMutex.Unlock()
	defer r.changes.NotifyAll()
	offered := map[index.BlobKey]derivedObject{}
	for _, object := range r.listDerivedObjects() {
		if !r.config.Store.IsComplete(object.SHA256) {
			offered[object.Key] = object
		}
	}
	announce := discovery.Announce{
		Completed: slices.Collect(maps.Keys(offered)),
		Removed: slices.DeleteFunc(r.ListOfferedKeys(), func(key index.BlobKey) bool {
			_, isStored := r.config.Store.LookupComplete(key)
			return isStored || offered[key].Key == key
		}),
	}
	r.mutex.Lock()
	r.offered = offered
	r.mutex.Unlock()
	if len(announce.Completed)+len(announce.Removed) > 0 {
		r.config.Announce(announce)
	}
}

// StoreHeldSnapshots lets a peer on hold rebuild a lost catalog from its own store,
// because other nodes keep only the snapshots of recent generations.
func (r *Regenerator) StoreHeldSnapshots() {
	if r.config.Local.State().HeldHead == nil {
		return
	}
	r.changes.NotifyAll()
	for _, snapshot := range r.listSnapshots() {
		if r.config.Store.IsComplete(snapshot.SHA256) {
			continue
		}
		if err := r.config.StoreGenerated(snapshot.Blob, snapshot.writeContent); err != nil {
			r.config.Logger.Warn("cannot store the held index; a loss of the catalog may require 'pkgswarm unhold'",
				"object", snapshot.SHA256, "error", err)
		}
		debug.FreeOSMemory()
	}
}

// RequestObject is the exchange's callback for a blob that a neighbor needs and the store lacks.
func (r *Regenerator) RequestObject(key index.BlobKey) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if object, isOffered := r.offered[key]; isOffered {
		delete(r.offered, key)
		r.requested = append(r.requested, object)
		r.changes.NotifyAll()
	}
}

// Run regenerates the requested objects until ctx is canceled.
func (r *Regenerator) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { r.runRetiredListChecks(ctx) })
	workers.Go(func() { r.runHeldIndexFetches(ctx) })
	r.StoreHeldSnapshots()
	var requested []derivedObject
	takeRequested := func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		requested, r.requested = r.requested, nil
		return len(requested) > 0
	}
	for r.changes.WaitUntil(ctx, takeRequested) == nil {
		for _, object := range requested {
			// The hash differs if a switch intervened, or if the origin has another version of the compressor.
			if err := r.config.StoreGenerated(object.Blob, object.writeContent); err != nil {
				r.config.Logger.Info("cannot regenerate an index object", "object", object.SHA256, "error", err)
				r.config.Forget(object.Blob)
			}
		}
		debug.FreeOSMemory()
	}
}
