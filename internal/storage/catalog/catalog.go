// Package catalog stores a swarm's index on disk, for the origin and for peers.
//
// A catalog holds exactly one generation. [Catalog.CatchUp] (from a signed head)
// and [Catalog.Build] (from a set of changes) stage the next one as an
// [Incoming], which can be queried before [Incoming.Commit] makes it current in
// one durable write. Entries that a generation removes or replaces stay
// queryable as retired until [Catalog.PruneRetired] deletes them.
//
// All methods are safe for concurrent use. Queries never wait for a write.
package catalog

import (
	"context"
	"sync/atomic"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/boltfile"
)

// ErrCorrupt reports a damaged database file. The next CatchUp rebuilds the catalog.
var ErrCorrupt = boltfile.ErrDamaged

// Catalog is the index of the current generation.
type Catalog struct {
	// Reader queries the generation that is current at the time of each call.
	Reader
	// ReadExpiry, unless nil, returns [index.Roster.LastExpiry]. A node that serves retired files to others sets it
	// before it calls CatchUp. The first call after an expiry then keeps only the retired entries that the publisher
	// lists and retains, because any other may be the withdrawn file.
	ReadExpiry func() index.Expiry

	path    string
	current atomic.Pointer[revision]
	// writeLock is a semaphore, held while a generation is staged or entries are pruned.
	writeLock chan struct{}
}

// Open opens the database file at path, in an existing directory. It creates a
// missing file and replaces a corrupt one with an empty catalog.
func Open(path string) (*Catalog, error) { return loadCatalog(path, false) }

// OpenOrDefer is like Open. If a new file does not fit on the disk, it returns an empty catalog
// that counts as corrupt, so that the next CatchUp creates the file.
func OpenOrDefer(path string) (*Catalog, error) { return loadCatalog(path, true) }

func loadCatalog(path string, defersCreation bool) (*Catalog, error) {
	catalog := &Catalog{path: path, writeLock: make(chan struct{}, 1)}
	catalog.Reader = Reader{loadRevision: catalog.current.Load}
	current, err := openDatabase(path, defersCreation)
	if err != nil {
		return nil, err
	}
	catalog.current.Store(current)
	return catalog, nil
}

// Close waits for open views and closes the database. It discards a staged generation.
func (c *Catalog) Close() error { return c.current.Load().database.Close() }

// IsCorrupt reports whether an operation has returned [ErrCorrupt] since the last rebuild.
func (c *Catalog) IsCorrupt() bool { return c.current.Load().database.IsDamaged() }

func (c *Catalog) lockWrites(ctx context.Context) error {
	select {
	case c.writeLock <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (c *Catalog) unlockWrites() { <-c.writeLock }

// resetIfCorrupt replaces a corrupt database with an empty one. The caller holds writeLock.
func (c *Catalog) resetIfCorrupt() error {
	if !c.IsCorrupt() {
		return nil
	}
	empty, err := c.current.Load().database.Recreate(ErrCorrupt)
	if err == nil {
		c.current.Store(&revision{database: database{empty}})
	}
	return err
}
