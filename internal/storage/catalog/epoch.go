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

// keepBuiltRecords stages again the entries that the next revision revokes although this catalog has published them.
// It returns their sections.
func (s *stager) keepBuiltRecords(ctx context.Context) (map[string]bool, error) {
	if err := s.flushChanges(ctx, 0); err != nil {
		return nil, err
	}
	unrevoked := *s.next
	unrevoked.EpochStart = s.base.EpochStart
	var kept []index.Change
	for record, err := range unrevoked.newReader().Records("") {
		if err != nil {
			return nil, err
		}
		if record.Retired && s.base.isBuiltRecord(record) {
			kept = append(kept, index.Change{Entry: record.Entry, RetiredGeneration: record.RetiredGeneration})
		}
	}
	sections := map[string]bool{}
	// Of equal contents at one path, only the first is staged. That must be the one retired last.
	for _, change := range slices.Backward(kept) {
		sections[change.Section] = true
		if err := s.addChange(ctx, change); err != nil {
			return nil, err
		}
	}
	return sections, nil
}
