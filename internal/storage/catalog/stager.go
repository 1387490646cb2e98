package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/boltfile"
)

const (
	// rowBatchSize is the limit on the entries that a writer buffers.
	rowBatchSize = 4096
	// blobKeyBufferSize is the number of blobBucket keys that are sorted together.
	// These keys are random: unsorted, each insertion would rewrite a page.
	blobKeyBufferSize = 128 << 10
)

// stager writes the rows of the next revision in transactions of bounded size.
type stager struct {
	// committed is the revision that each transaction leaves on the disk. It is base, unless that is staged too.
	committed, base, next *revision
	changes               []index.Change
	blobKeys              []pairKey
	// learnedGenerations is the set of generations that the staged changes name.
	learnedGenerations map[uint64]bool
}

// newStager deletes the rows of any earlier, uncommitted revision. The caller holds the write lock.
func newStager(ctx context.Context, base *revision, head index.Head) (*stager, error) {
	stagedRows := rowRange{bucketName: rowBucket, start: base.LastRowID + 1}
	if err := base.drainRows(ctx, stagedRows, transaction.deleteRow, nil); err != nil {
		return nil, err
	}
	retiredRows := rowRange{bucketName: retiredBucket, start: base.Number + 1}
	restoreRow := func(tx transaction, stored row) error { return tx.setRetirement(stored, 0, 0) }
	if err := base.drainRows(ctx, retiredRows, restoreRow, nil); err != nil {
		return nil, err
	}
	record := revisionRecord{
		Number: base.Number + 1, LastRowID: base.LastRowID, HistoryStart: base.HistoryStart,
		SupersededRetiredLists: base.SupersededRetiredLists, EpochStart: base.EpochStart, Expiry: base.Expiry,
	}
	if base.head.Generation == 0 {
		record.HistoryStart = HistoryStart{
			Generation: head.Generation, NextPieceNumber: head.NextPieceNumber,
			IsFirstHead: head.Parent == index.Hash{},
		}
	}
	next := &revision{revisionRecord: record, database: base.database, head: head}
	s := &stager{committed: base, base: base, next: next, learnedGenerations: map[uint64]bool{}}
	if base.precedesEpochOf(head) {
		s.revokeRetired()
	}
	return s, nil
}

// revokeRetired revokes each row of base that is retired in the next revision. It precedes the first change.
func (s *stager) revokeRetired() {
	s.next.SupersededRetiredLists = nil
	s.next.EpochStart = epochStart{Number: s.next.Number, LastRowID: s.base.LastRowID}
}

// finishRevision writes the remaining changes and records the released generations.
func (s *stager) finishRevision(ctx context.Context) error {
	if err := s.flushChanges(ctx, 0); err != nil {
		return err
	}
	// The rows of a newly loaded section may have been live in any earlier generation.
	hasNewSection := slices.ContainsFunc(s.next.LoadedSections, func(name string) bool {
		return !slices.Contains(s.base.LoadedSections, name)
	})
	for _, released := range s.base.ReleasedGenerations {
		if hasNewSection {
			released.LastRowID = s.next.LastRowID
		}
		s.next.ReleasedGenerations = append(s.next.ReleasedGenerations, released)
	}
	s.next.recordGenerations(s.learnedGenerations)
	return nil
}

func (s *stager) addChange(ctx context.Context, change index.Change) error {
	s.changes = append(s.changes, change)
	if !change.Removed {
		s.learnedGenerations[change.Generation], s.learnedGenerations[change.RetiredGeneration] = true, true
	}
	if len(s.changes) < rowBatchSize {
		return nil
	}
	return s.flushChanges(ctx, blobKeyBufferSize)
}

// addDelta stages the changes of a delta.
func (s *stager) addDelta(ctx context.Context, changes iter.Seq2[index.Change, error]) error {
	for change, err := range changes {
		if err != nil {
			return err
		}
		if err := s.addChange(ctx, change); err != nil {
			return err
		}
	}
	return nil
}

// addSnapshot stages the difference between a section's stored entries and snapshot.
func (s *stager) addSnapshot(ctx context.Context, section string, snapshot iter.Seq2[index.Change, error]) error {
	nextOld, stopOld := iter.Pull2(s.base.newReader().scanSection(section))
	defer stopOld()
	nextNew, stopNew := iter.Pull2(snapshot)
	defer stopNew()
	oldChange, oldErr, hasOld := nextOld()
	newChange, newErr, hasNew := nextNew()
	var err error
	for (hasOld || hasNew) && err == nil && oldErr == nil && newErr == nil {
		switch {
		case newChange.Removed:
			err = fmt.Errorf("%w: snapshot removes %s", index.ErrMalformed, newChange.Path)
		case !hasNew || (hasOld && oldChange.Path < newChange.Path):
			err = s.addChange(ctx, index.Change{Entry: oldChange.Entry, Removed: true})
			oldChange, oldErr, hasOld = nextOld()
		default:
			if !oldChange.Equal(newChange.Entry) {
				err = s.addChange(ctx, newChange)
			}
			if oldChange.Path == newChange.Path {
				oldChange, oldErr, hasOld = nextOld()
			}
			newChange, newErr, hasNew = nextNew()
		}
	}
	return errors.Join(err, oldErr, newErr)
}

// flushChanges writes the buffered changes, and the buffered blob keys too if there
// are at least minimumKeyCount. A small delta takes one transaction.
func (s *stager) flushChanges(ctx context.Context, minimumKeyCount int) error {
	if len(s.changes) == 0 && len(s.blobKeys) == 0 {
		return nil
	}
	changes, keyIndex := s.changes, 0
	s.changes = s.changes[:0]
	return s.committed.writeSteps(ctx, func(tx transaction) (bool, error) {
		switch {
		case len(changes) > 0:
			change := changes[0]
			changes = changes[1:]
			return false, s.writeChange(tx, change)
		case len(s.blobKeys) < minimumKeyCount:
			return true, nil
		case keyIndex == len(s.blobKeys):
			s.blobKeys = s.blobKeys[:0]
			return true, nil
		case keyIndex == 0:
			slices.SortFunc(s.blobKeys, func(a, b pairKey) int { return bytes.Compare(a[:], b[:]) })
		}
		keyIndex++
		return false, boltfile.Put(tx.openBucket(blobBucket), s.blobKeys[keyIndex-1][:], nil)
	})
}

// writeChange affects only the change's section, so a path can move between
// sections that are applied in either order.
func (s *stager) writeChange(tx transaction, change index.Change) error {
	if end := uint64(change.Key) + uint64(change.PieceCount()); !change.Removed && end > s.next.head.NextPieceNumber {
		return fmt.Errorf("%w: %s: piece number %d is not below the next piece number %d",
			index.ErrMalformed, change.Path, end-1, s.next.head.NextPieceNumber)
	}
	isRetired := change.RetiredGeneration > 0
	var existing row
	err := tx.visitRows(pathBucket, formatPathPrefix(change.Path), s.next.LastRowID, func(stored row) bool {
		if isRetired && s.next.resolveRow(stored).coversRetirement(change) ||
			!isRetired && stored.retiredRevision == 0 && stored.entry.Section == change.Section {
			existing = stored
		}
		return existing.id == 0
	})
	if err == nil && existing.id != 0 && !isRetired {
		err = tx.setRetirement(existing, s.next.Number, s.next.head.Generation)
	}
	if err != nil || change.Removed || isRetired && existing.id != 0 {
		return err
	}
	s.next.LastRowID++
	added := row{id: s.next.LastRowID, entry: change.Entry}
	s.blobKeys = added.appendBlobKeys(s.blobKeys)
	if err := tx.insertRow(added); err != nil || !isRetired {
		return err
	}
	return tx.setRetirement(added, s.next.Number, min(change.RetiredGeneration, s.next.head.Generation))
}

// coversRetirement reports whether r answers the path of a retired list's entry for at least as long as that would.
func (r Record) coversRetirement(change index.Change) bool {
	return r.Blob == change.Blob && !r.Revoked && (!r.Retired || r.RetiredGeneration >= change.RetiredGeneration)
}
