package catalog

import (
	"context"
	"errors"
	"sync/atomic"
)

// Incoming is a staged generation. It holds the catalog's write lock, so its owner
// must call Commit or Abort. After either, its queries follow the catalog.
type Incoming struct {
	// Reader queries the catalog as it will be after Commit.
	Reader

	catalog *Catalog
	// staged is nil after Commit or Abort.
	staged     atomic.Pointer[revision]
	isFinished atomic.Bool
}

// stageIncoming calls stage under the write lock, which it keeps if stage succeeds.
func (c *Catalog) stageIncoming(ctx context.Context, stage func() (*revision, error)) (*Incoming, error) {
	if err := c.lockWrites(ctx); err != nil {
		return nil, err
	}
	incoming := &Incoming{catalog: c}
	incoming.Reader = Reader{loadRevision: incoming.selectRevision}
	staged, err := stage()
	if err != nil {
		incoming.Abort()
		return nil, err
	}
	incoming.staged.Store(staged)
	return incoming, nil
}

func (i *Incoming) selectRevision() *revision {
	if staged := i.staged.Load(); staged != nil {
		return staged
	}
	return i.catalog.current.Load()
}

// amendRevision adds the retired entries that addChanges stages to the staged generation.
func (i *Incoming) amendRevision(ctx context.Context, addChanges func(*stager) error) error {
	staged := i.staged.Load()
	next := *staged
	next.ReleasedGenerations = nil // finishRevision copies those of staged.
	stager := &stager{
		committed: i.catalog.current.Load(), base: staged, next: &next, learnedGenerations: map[uint64]bool{},
	}
	if err := addChanges(stager); err != nil {
		return err
	}
	if err := stager.finishRevision(ctx); err != nil {
		return err
	}
	i.staged.Store(&next)
	return nil
}

// Commit makes the staged generation current, in one durable write. A crash before
// that write leaves the previous generation current. An error has the effect of Abort.
func (i *Incoming) Commit() error {
	if i.isFinished.Swap(true) {
		return errors.New("incoming generation is already committed or aborted")
	}
	defer i.releaseCatalog()
	staged := i.staged.Load()
	if err := staged.database.write(func(tx transaction) error { return tx.saveRevision(staged) }); err != nil {
		return err
	}
	i.catalog.current.Store(staged)
	return nil
}

// Abort discards the staged generation. It does nothing after Commit, so it can be
// deferred. The staged rows stay invisible until the next staging deletes them.
func (i *Incoming) Abort() {
	if !i.isFinished.Swap(true) {
		i.releaseCatalog()
	}
}

func (i *Incoming) releaseCatalog() {
	i.staged.Store(nil)
	i.catalog.releasePages()
	i.catalog.unlockWrites()
}
