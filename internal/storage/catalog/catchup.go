package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/format/index"
)

// snapshotHedgeDelay is how long a catalog that needs several deltas of a section waits before it also fetches the
// snapshot. Peers that follow every generation can regenerate that, but do not have the history.
const snapshotHedgeDelay = 2 * time.Second

// ErrStaleHead reports a generation that would move the catalog backward or give
// its current generation another head.
var ErrStaleHead = errors.New("generation does not follow the catalog's")

// SectionFilter selects the sections to load. A nil filter selects all. Section "" is always loaded.
type SectionFilter func(name string) bool

func (f SectionFilter) selectSections(head index.Head) []index.Section {
	return slices.DeleteFunc(slices.Clone(head.Sections), func(section index.Section) bool {
		return f != nil && section.Name != "" && !f(section.Name)
	})
}

// NeedsCatchUp reports whether CatchUp has work to do: head is newer, or it is the
// current head and either filter selects other sections or the catalog is corrupt.
func (c *Catalog) NeedsCatchUp(head index.Head, filter SectionFilter) bool {
	current := c.current.Load()
	if head.Generation != current.head.Generation {
		return head.Generation > current.head.Generation
	}
	hasSameSections := slices.EqualFunc(filter.selectSections(head), current.LoadedSections,
		func(section index.Section, name string) bool { return section.Name == name })
	return (c.IsCorrupt() || !hasSameSections) && head.Hash() == current.head.Hash()
}

// CatchUp stages the generation of head, whose signature the caller has verified.
//
// For each selected section it fetches the missing deltas, or the snapshot if that
// is smaller or any delta is unavailable. Fetches are concurrent and take one round,
// or two if a section needs several deltas. head may be the current head, to change
// the loaded sections; the entries of a section that is no longer selected retire.
func (c *Catalog) CatchUp(
	ctx context.Context, head index.Head, filter SectionFilter, fetch FetchFunc,
) (*Incoming, error) {
	return c.stageIncoming(ctx, func() (*revision, error) {
		if current, _ := c.Head(); head.Generation <= current.Generation && head.Hash() != current.Hash() {
			return nil, fmt.Errorf("%w: head %s has generation %d, current head %s has %d",
				ErrStaleHead, head.Hash(), head.Generation, current.Hash(), current.Generation)
		}
		staged, err := c.stageHead(ctx, head, filter, fetch)
		if errors.Is(err, ErrCorrupt) {
			return c.stageHead(ctx, head, filter, fetch)
		}
		return staged, err
	})
}

func (c *Catalog) stageHead(
	ctx context.Context, head index.Head, filter SectionFilter, fetch FetchFunc,
) (*revision, error) {
	if err := c.resetIfCorrupt(); err != nil {
		return nil, err
	}
	base := c.current.Load()
	var updates []*sectionUpdate
	defer func() {
		for _, update := range updates {
			closeObjects(append(update.deltas, update.snapshot, update.retired)...)
		}
	}()
	// A stolen key may have signed the entries of an earlier epoch, so no delta is applied to them.
	isTrusted := index.ComputeEpoch(base.head.Generation) == index.ComputeEpoch(head.Generation)
	expiry := c.readExpiry()
	revokesRetired := base.precedesEpochOf(head) ||
		base.precedesExpiry(expiry) && !base.hasBuiltGeneration(expiry.LastExpiredGeneration)
	group, fetchContext := errgroup.WithContext(ctx)
	for _, section := range filter.selectSections(head) {
		update := &sectionUpdate{section: section, fetch: fetch}
		updates = append(updates, update)
		group.Go(func() error { return update.fetchObjects(fetchContext, base, isTrusted && !revokesRetired) })
		if revokesRetired && section.Retired.Size > 0 {
			// The list replaces the revoked entries. After a failure, LoadRetired applies it.
			group.Go(func() error {
				location := index.LocateObject(section.Retired, section.Generation)
				update.retired, _ = fetchObject(fetchContext, location, fetch)
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}

	stager, err := newStager(ctx, base, head)
	if err != nil {
		return nil, err
	}
	stager.applyExpiry(expiry)
	if revokesRetired {
		stager.revokeRetired()
	}
	for _, update := range updates {
		if err := update.stageObjects(ctx, stager); err != nil {
			return nil, fmt.Errorf("apply section %q of generation %d: %w", update.section.Name, head.Generation, err)
		}
		stager.next.LoadedSections = append(stager.next.LoadedSections, update.section.Name)
		if update.lacksRetired(base) {
			stager.next.SnapshotSections = append(stager.next.SnapshotSections, update.section.Name)
		}
	}
	for _, name := range base.LoadedSections {
		if !slices.Contains(stager.next.LoadedSections, name) {
			if err := stager.addSnapshot(ctx, name, iterateChanges(nil)); err != nil {
				return nil, err
			}
		}
	}
	return stager.next, stager.finishRevision(ctx)
}

// sectionUpdate holds the objects that bring one section up to date: a snapshot,
// deltas in order of application, or neither.
type sectionUpdate struct {
	section  index.Section
	fetch    FetchFunc
	snapshot *objectReader
	deltas   []*objectReader
	// retired is nil unless the update revokes the retired entries.
	retired *objectReader
	// isGapless is set if the update omits no generation that changed the section. A rollback
	// repeats a snapshot, so equal snapshots do not imply that.
	isGapless bool
}

func (u *sectionUpdate) fetchObjects(ctx context.Context, base *revision, isTrusted bool) error {
	stored, isLoaded := base.findLoadedSection(u.section.Name)
	isLoaded = isLoaded && isTrusted
	if isLoaded && stored.Snapshot == u.section.Snapshot {
		u.isGapless = stored.Generation == u.section.Generation
		return nil
	}
	// The publisher lists deltas only as far back as they are smaller than the snapshot.
	isOneBehind := u.section.Delta.Size > 0 && u.section.Delta.Base == stored.Snapshot.Key
	isInHistory := u.section.History.Size > 0 && stored.Generation >= u.section.HistoryGeneration
	switch {
	case isLoaded && isOneBehind:
		return u.fetchDeltasOrSnapshot(ctx, stored, nil)
	case isLoaded && isInHistory:
		return u.fetchDeltasOrSnapshot(ctx, stored, time.After(snapshotHedgeDelay))
	}
	return u.fetchSnapshot(ctx)
}

func (u *sectionUpdate) fetchSnapshot(ctx context.Context) (err error) {
	u.snapshot, err = fetchObject(ctx, index.LocateObject(u.section.Snapshot, u.section.Generation), u.fetch)
	return err
}

// fetchDeltasOrSnapshot starts the snapshot's fetch when that of the deltas fails or hedge, which may be nil, delivers.
// The first success cancels the other fetch.
func (u *sectionUpdate) fetchDeltasOrSnapshot(ctx context.Context, stored index.Section, hedge <-chan time.Time) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var deltaErr, snapshotErr error
	deltasFailed := make(chan struct{})
	var deltaFetch sync.WaitGroup
	deltaFetch.Go(func() {
		if u.deltas, deltaErr = u.fetchDeltas(ctx, stored); deltaErr == nil {
			cancel()
		} else {
			close(deltasFailed)
		}
	})
	select {
	case <-ctx.Done():
	case <-deltasFailed:
	case <-hedge:
	}
	if ctx.Err() == nil {
		if snapshotErr = u.fetchSnapshot(ctx); snapshotErr == nil {
			cancel()
		}
	}
	deltaFetch.Wait()
	if deltaErr == nil {
		closeObjects(u.snapshot)
		u.snapshot = nil
	} else if u.snapshot == nil {
		return errors.Join(deltaErr, snapshotErr)
	}
	return nil
}

// fetchDeltas returns the deltas that follow the snapshot of stored.
func (u *sectionUpdate) fetchDeltas(ctx context.Context, stored index.Section) ([]*objectReader, error) {
	baseKey, baseGeneration := stored.Snapshot.Key, u.section.Delta.BaseGeneration
	group, ctx := errgroup.WithContext(ctx)
	startFetch := func(result **objectReader, location index.Location) {
		group.Go(func() (err error) {
			*result, err = fetchObject(ctx, location, u.fetch)
			return err
		})
	}
	var newest *objectReader
	var earlier []*objectReader
	startFetch(&newest, index.LocateObject(u.section.Delta.Blob, u.section.Generation))
	if u.section.Delta.Base != baseKey {
		group.Go(func() error {
			history, err := fetchHistory(ctx, u.section, u.fetch)
			if err != nil {
				return err
			}
			firstIndex := slices.IndexFunc(history, func(delta index.Delta) bool { return delta.Base == baseKey })
			if firstIndex < 0 {
				return fmt.Errorf("history of section %q has no delta for snapshot key %d", u.section.Name, baseKey)
			}
			baseGeneration = history[firstIndex].BaseGeneration
			earlier = make([]*objectReader, len(history)-firstIndex)
			for deltaIndex, location := range locateHistory(u.section, history[firstIndex:]) {
				startFetch(&earlier[deltaIndex], location)
			}
			return nil
		})
	}
	err := group.Wait()
	deltas := slices.Concat(earlier, []*objectReader{newest})
	if err != nil {
		closeObjects(deltas...)
		return nil, err
	}
	u.isGapless = baseGeneration <= stored.Generation
	return deltas, nil
}

func (u *sectionUpdate) stageObjects(ctx context.Context, stager *stager) error {
	if u.snapshot != nil {
		if err := stager.addSnapshot(ctx, u.section.Name, index.ReadChanges(u.snapshot, u.section.Name)); err != nil {
			return err
		}
	}
	for _, delta := range append(slices.Clip(u.deltas), u.retired) {
		if delta == nil {
			continue
		}
		if err := stager.addDelta(ctx, index.ReadChanges(delta, u.section.Name)); err != nil {
			return err
		}
	}
	return nil
}
