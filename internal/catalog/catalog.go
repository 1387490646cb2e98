// Package catalog stores a swarm's index on disk, for the origin and for peers.
//
// A catalog shows exactly one generation. [Catalog.CatchUp] (from a signed head)
// and [Catalog.Build] (from a set of changes) stage the next one as an
// [Incoming], which can be queried before [Incoming.Commit] makes it current in
// one durable write. Entries that a generation removes or replaces stay
// queryable as retired until [Catalog.PruneRetired] deletes them.
//
// All methods are safe for concurrent use. Queries never wait for a write.
package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
)

// ErrCorrupt reports a damaged database file. The next CatchUp rebuilds the catalog.
var ErrCorrupt = errors.New("catalog is corrupt")

// Catalog is the index of the current generation.
type Catalog struct {
	// Reader queries the generation that is current at the time of each call.
	Reader

	path    string
	current atomic.Pointer[revision]
	// writeLock is a semaphore, held while a generation is staged or entries are pruned.
	writeLock chan struct{}
}

// Open opens the database file at path, in an existing directory. It creates a
// missing file and replaces a corrupt one with an empty catalog.
func Open(path string) (*Catalog, error) {
	catalog := &Catalog{path: path, writeLock: make(chan struct{}, 1)}
	catalog.Reader = Reader{getRevision: catalog.current.Load}
	current, err := openDatabase(path)
	if errors.Is(err, ErrCorrupt) {
		current, err = recreateDatabase(path, err)
	}
	if err != nil {
		return nil, err
	}
	catalog.current.Store(current)
	return catalog, nil
}

// Close waits for open views and closes the database. It discards a staged generation.
func (c *Catalog) Close() error { return c.current.Load().database.bolt.Close() }

// IsCorrupt reports whether an operation has returned [ErrCorrupt] since the last rebuild.
func (c *Catalog) IsCorrupt() bool { return c.current.Load().database.isCorrupt.Load() }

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
	if err := c.Close(); err != nil {
		return err
	}
	empty, err := recreateDatabase(c.path, ErrCorrupt)
	if err != nil {
		return err
	}
	c.current.Store(empty)
	return nil
}

func recreateDatabase(path string, cause error) (*revision, error) {
	slog.Warn("rebuilding corrupt catalog", "path", path, "error", cause)
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("remove corrupt catalog: %w", err)
	}
	return openDatabase(path)
}
