package catalog

import (
	"context"
	"slices"

	"pkgswarm/internal/format/index"
)

// epochStart identifies the first revision of the current epoch, which follows the theft of a signing key,
// or else the later revision that has followed the expiry of a withdrawal.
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

// RevokeEarlierEpoch migrates a peer's catalog in which version 0.2 or earlier has committed the start of an epoch
// without a revocation. It reports whether it has revoked the entries that were retired up to that commit.
// [Catalog.LoadRetired] then adds those that the publisher lists. The next commit saves the migration.
func (c *Catalog) RevokeEarlierEpoch(ctx context.Context) (isMigrated bool, _ error) {
	if err := c.lockWrites(ctx); err != nil {
		return false, err
	}
	defer c.unlockWrites()
	migrated := *c.current.Load()
	epoch := index.ComputeEpoch(migrated.head.Generation)
	if migrated.EpochStart != (epochStart{}) || index.ComputeEpoch(migrated.HistoryStart.Generation) == epoch {
		return false, nil
	}
	// The first retirement in the epoch is at or after its start, so the revocation omits no row.
	migrated.EpochStart = epochStart{Number: migrated.Number, LastRowID: migrated.LastRowID}
	retiredRows := rowRange{bucketName: retiredBucket, isSkipped: func(stored row) bool {
		return index.ComputeEpoch(stored.retiredGeneration) != epoch
	}}
	if err := migrated.database.read(func(tx transaction) error {
		rows, err := tx.listRows(retiredRows)
		if len(rows) > 0 {
			migrated.EpochStart.Number = min(migrated.Number, rows[0].retiredRevision)
		}
		return err
	}); err != nil {
		return false, err
	}
	migrated.SnapshotSections = slices.DeleteFunc(slices.Clone(migrated.LoadedSections), func(name string) bool {
		section, _ := migrated.head.FindSection(name)
		return section.Retired.Size == 0
	})
	c.current.Store(&migrated)
	return true, nil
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
