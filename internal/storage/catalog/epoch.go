package catalog

import (
	"context"
	"slices"

	"pkgswarm/internal/format/index"
)

// epochStart identifies the first revision of the current epoch, which follows the theft of a signing key.
type epochStart struct {
	Number uint64 `json:"number"`
	// LastRowID is that of the preceding revision.
	LastRowID uint64 `json:"last_row_id"`
}

// revokesRow takes a retired row.
func (e epochStart) revokesRow(stored row) bool {
	return stored.id <= e.LastRowID && stored.retiredRevision <= e.Number
}

// precedesEpochOf reports whether r has a generation of another epoch than head.
func (r *revision) precedesEpochOf(head index.Head) bool {
	return r.head.Generation > 0 && index.ComputeEpoch(r.head.Generation) != index.ComputeEpoch(head.Generation)
}

// isBuiltRecord reports whether a generation that this catalog built has added record or kept it live. It uses no
// field of the entry, because a thief chooses those.
func (r *revision) isBuiltRecord(record Record) bool {
	return slices.ContainsFunc(r.ReleasedGenerations, func(released releasedGeneration) bool {
		return record.rowID <= released.BuiltRows.Last &&
			(record.rowID >= released.BuiltRows.First || record.RetiredGeneration > released.Generation)
	})
}

// MarkBuiltGenerations treats the generations from firstGeneration to the current one as built by this catalog.
// The caller has published each of them, possibly with an earlier release or catalog. The next commit saves the marks.
func (c *Catalog) MarkBuiltGenerations(ctx context.Context, firstGeneration uint64) error {
	if err := c.lockWrites(ctx); err != nil {
		return err
	}
	defer c.unlockWrites()
	marked := *c.current.Load()
	marked.ReleasedGenerations = slices.Clone(marked.ReleasedGenerations)
	marked.recordGenerations(map[uint64]bool{firstGeneration: true})
	for releasedIndex, released := range marked.ReleasedGenerations {
		if released.Generation >= firstGeneration && released.BuiltRows == (rowIDRange{}) {
			marked.ReleasedGenerations[releasedIndex].BuiltRows = rowIDRange{marked.LastRowID + 1, marked.LastRowID}
		}
	}
	c.current.Store(&marked)
	return nil
}

// keepRecords stages again those entries that the next revision revokes and that satisfy isKept.
// It adds their sections to changesBySection.
func (s *stager) keepRecords(
	ctx context.Context, changesBySection map[string][]changeReference, isKept func(Record) bool,
) error {
	if err := s.flushChanges(ctx, 0); err != nil {
		return err
	}
	unrevoked := *s.next
	unrevoked.EpochStart = s.base.EpochStart
	var kept []index.Change
	for record, err := range unrevoked.newReader().Records("") {
		if err != nil {
			return err
		}
		if record.Retired && record.rowID <= s.base.LastRowID && isKept(record) {
			kept = append(kept, index.Change{Entry: record.Entry, RetiredGeneration: record.RetiredGeneration})
		}
	}
	// Of equal contents at one path, only the first is staged. That must be the one retired last.
	for _, change := range slices.Backward(kept) {
		if _, isListed := changesBySection[change.Section]; !isListed {
			changesBySection[change.Section] = nil
		}
		if err := s.addChange(ctx, change); err != nil {
			return err
		}
	}
	return s.flushChanges(ctx, 0)
}
