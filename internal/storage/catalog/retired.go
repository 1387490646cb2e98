package catalog

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"pkgswarm/internal/format/index"
)

// LoadRetired adds the retired entries that the publisher retains and this catalog
// lacks because it skipped generations. It fetches nothing unless [Reader.LacksRetired] is true.
func (c *Catalog) LoadRetired(ctx context.Context, fetch FetchFunc) error {
	for {
		base := c.current.Load()
		if len(base.SnapshotSections) == 0 {
			return nil
		}
		if err := c.loadRetiredList(ctx, base, fetch); err != nil {
			return fmt.Errorf("load the retired entries of section %q: %w", base.SnapshotSections[0], err)
		}
	}
}

// LacksRetired reports whether a loaded section has a retired list that [Catalog.LoadRetired] has yet to apply.
func (r Reader) LacksRetired() bool { return len(r.loadRevision().SnapshotSections) > 0 }

// loadRetiredList completes the first of base.SnapshotSections, unless base is no longer current.
func (c *Catalog) loadRetiredList(ctx context.Context, base *revision, fetch FetchFunc) error {
	section, _ := base.head.FindSection(base.SnapshotSections[0])
	// The fetch precedes the lock, so that it never delays a switch.
	list, err := fetchObject(ctx, index.LocateObject(section.Retired, section.Generation), fetch)
	if err != nil {
		return err
	}
	defer closeObjects(list)
	incoming, err := c.stageIncoming(ctx, func() (*revision, error) {
		if current := c.current.Load(); current != base {
			return current, nil
		}
		stager, err := newStager(ctx, base, base.head)
		if err != nil {
			return nil, err
		}
		stager.next.LoadedSections, stager.next.SnapshotSections = base.LoadedSections, base.SnapshotSections[1:]
		if err := stager.addDelta(ctx, index.ReadChanges(list, section.Name)); err != nil {
			return nil, err
		}
		return stager.next, stager.finishRevision(ctx)
	})
	if err != nil {
		return err
	}
	return incoming.Commit()
}

// lacksRetired reports whether the catalog may lack retired entries of the section after the update of base.
func (u *sectionUpdate) lacksRetired(base *revision) bool {
	return u.section.Retired.Size > 0 && (!u.isGapless || slices.Contains(base.SnapshotSections, u.section.Name))
}

// scanRetired returns a section's retired list: the entry retired last at each path without a live entry.
func (r Reader) scanRetired(name string) iter.Seq2[index.Change, error] {
	return func(yield func(index.Change, error) bool) {
		var newest Record
		yieldNewest := func() bool {
			return !newest.Retired ||
				yield(index.Change{Entry: newest.Entry, RetiredGeneration: newest.RetiredGeneration}, nil)
		}
		for record, err := range r.scanRecords("", func(section []byte) bool { return string(section) == name }) {
			switch {
			case err != nil:
				yield(index.Change{}, err)
				return
			case record.Path != newest.Path && !yieldNewest():
				return
			case record.Path != newest.Path || record.supersedes(newest):
				newest = record
			}
		}
		yieldNewest()
	}
}

func (r Record) supersedes(other Record) bool {
	return other.Retired && (!r.Retired || r.RetiredGeneration > other.RetiredGeneration)
}
