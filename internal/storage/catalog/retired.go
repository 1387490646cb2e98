package catalog

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"slices"

	"pkgswarm/internal/format/index"
)

// retiredList is the retired list of a section, as of the generation that last changed that section.
type retiredList struct {
	SectionName string     `json:"section_name"`
	Generation  uint64     `json:"generation"`
	Blob        index.Blob `json:"blob"`
}

func (l retiredList) locateObject() index.Location { return index.LocateObject(l.Blob, l.Generation) }

// listUnappliedLists returns the lists of the head, and then the superseded ones.
func (r *revision) listUnappliedLists() (lists []retiredList) {
	for _, name := range r.SnapshotSections {
		section, _ := r.head.FindSection(name)
		lists = append(lists, retiredList{SectionName: name, Generation: section.Generation, Blob: section.Retired})
	}
	return append(lists, r.SupersededRetiredLists...)
}

// ListUnappliedRetiredLists returns the objects that [Catalog.LoadRetired] has yet to apply.
func (r Reader) ListUnappliedRetiredLists() (objects []index.Location) {
	for _, list := range r.loadRevision().listUnappliedLists() {
		objects = append(objects, list.locateObject())
	}
	return objects
}

// LacksRetired reports whether [Catalog.LoadRetired] has yet to apply a retired list.
func (r Reader) LacksRetired() bool { return len(r.loadRevision().listUnappliedLists()) > 0 }

// LoadRetired adds the retired entries that the publisher retains and this catalog lacks because it skipped
// generations. It fetches nothing unless [Reader.LacksRetired] is true. An unavailable list does not stop the others.
func (c *Catalog) LoadRetired(ctx context.Context, fetch FetchFunc) error {
	var failedLists []retiredList
	var errs []error
	for {
		base := c.current.Load()
		lists := slices.DeleteFunc(base.listUnappliedLists(), func(list retiredList) bool {
			return slices.Contains(failedLists, list)
		})
		if len(lists) == 0 {
			return errors.Join(errs...)
		}
		if err := c.loadRetiredList(ctx, base, lists[0], fetch); err != nil {
			failedLists = append(failedLists, lists[0])
			errs = append(errs, fmt.Errorf("load the retired entries of section %q: %w", lists[0].SectionName, err))
		}
	}
}

// loadRetiredList applies one of the unapplied lists of base, unless base is no longer current.
func (c *Catalog) loadRetiredList(ctx context.Context, base *revision, list retiredList, fetch FetchFunc) error {
	// The fetch precedes the lock, so that it never delays a switch.
	content, err := fetchObject(ctx, list.locateObject(), fetch)
	if err != nil {
		return err
	}
	defer closeObjects(content)
	incoming, err := c.stageIncoming(ctx, func() (*revision, error) {
		if current := c.current.Load(); current != base {
			return current, nil
		}
		stager, err := newStager(ctx, base, base.head)
		if err != nil {
			return nil, err
		}
		next := stager.next
		next.LoadedSections = base.LoadedSections
		next.SnapshotSections = slices.DeleteFunc(slices.Clone(base.SnapshotSections), func(name string) bool {
			section, _ := base.head.FindSection(name)
			return name == list.SectionName && section.Retired == list.Blob
		})
		next.SupersededRetiredLists = slices.DeleteFunc(slices.Clone(base.SupersededRetiredLists),
			func(superseded retiredList) bool { return superseded == list })
		if err := stager.addDelta(ctx, index.ReadChanges(content, list.SectionName)); err != nil {
			return nil, err
		}
		return next, stager.finishRevision(ctx)
	})
	if err != nil {
		return err
	}
	return incoming.Commit()
}

// AddRetiredEntries stages those entries of the unapplied retired lists that satisfy isSelected. It omits a list that
// fetch cannot open or that is damaged. The lists stay unapplied and no generation is learned, so that no retention
// ends earlier.
func (i *Incoming) AddRetiredEntries(ctx context.Context, fetch FetchFunc, isSelected func(index.Entry) bool) error {
	return i.amendRevision(ctx, func(stager *stager) error {
		for _, list := range stager.base.listUnappliedLists() {
			for _, change := range list.selectChanges(ctx, fetch, isSelected) {
				if err := stager.addChange(ctx, change); err != nil {
					return err
				}
			}
		}
		clear(stager.learnedGenerations)
		return nil
	})
}

// RestartHistory records that the catalog does not know all entries of the generations before the staged one.
func (i *Incoming) RestartHistory() {
	next := *i.staged.Load()
	next.HistoryStart = HistoryStart{Generation: next.head.Generation, NextPieceNumber: next.head.NextPieceNumber}
	i.staged.Store(&next)
}

// selectChanges returns the retired entries that satisfy isSelected, or nil if the list is unavailable or damaged.
func (l retiredList) selectChanges(
	ctx context.Context, fetch FetchFunc, isSelected func(index.Entry) bool,
) (selected []index.Change) {
	content, err := fetchObject(ctx, l.locateObject(), fetch)
	if err != nil {
		return nil
	}
	defer closeObjects(content)
	for change, err := range index.ReadChanges(content, l.SectionName) {
		if err != nil {
			return nil
		}
		if change.RetiredGeneration > 0 && isSelected(change.Entry) {
			selected = append(selected, change)
		}
	}
	if _, err := io.Copy(io.Discard, content); err != nil { // The hash is verified at io.EOF.
		return nil
	}
	return selected
}

// RegenerateRetiredList returns the retired list that the head names for a loaded section, or nil if the catalog's
// entries do not give it. They do if the catalog has shown each generation that retired one of the listed entries.
func (r Reader) RegenerateRetiredList(sectionName string) (encoded []byte, err error) {
	var section index.Section
	var changes []index.Change
	err = r.View(func(view Reader) error {
		if section, _ = view.loadRevision().findLoadedSection(sectionName); section.Retired.Size == 0 {
			return nil
		}
		for change, err := range view.scanRetired(sectionName) {
			if err != nil {
				return err
			}
			changes = append(changes, change)
		}
		return nil
	})
	// The publisher's retention is unknown, so each attempt omits the entries of one more generation.
	for err == nil && len(changes) > 0 {
		var buffer bytes.Buffer
		oldestGeneration := uint64(math.MaxUint64)
		err = index.WriteChanges(&buffer, func(yield func(index.Change, error) bool) {
			for _, change := range changes {
				if oldestGeneration = min(oldestGeneration, change.RetiredGeneration); !yield(change, nil) {
					return
				}
			}
		})
		if err == nil && sha256.Sum256(buffer.Bytes()) == section.Retired.SHA256 {
			return buffer.Bytes(), nil
		}
		if int64(buffer.Len()) < section.Retired.Size/2 {
			break
		}
		changes = slices.DeleteFunc(changes, func(change index.Change) bool {
			return change.RetiredGeneration == oldestGeneration
		})
	}
	return nil, err
}

// lacksRetired reports whether the catalog may lack retired entries of the section after the update of base.
func (u *sectionUpdate) lacksRetired(base *revision) bool {
	return u.section.Retired.Size > 0 && u.retired == nil &&
		(!u.isGapless || slices.Contains(base.SnapshotSections, u.section.Name))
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
