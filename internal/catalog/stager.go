package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"pkgswarm/internal/boltfile"
	"pkgswarm/internal/index"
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
	base, next *revision
	changes    []index.Change
	blobKeys   []pairKey
}

// newStager deletes the rows of any earlier, uncommitted revision. The caller holds the write lock.
func newStager(ctx context.Context, base *revision, head index.Head) (*stager, error) {
	includeAll := func(row) bool { return true }
	stagedRows := rowRange{bucketName: rowBucket, start: base.LastRowID + 1, isIncluded: includeAll}
	if err := base.drainRows(ctx, stagedRows, transaction.deleteRow, nil); err != nil {
		return nil, err
	}
	retiredRows := rowRange{bucketName: retiredBucket, start: base.Number + 1, isIncluded: includeAll}
	restoreRow := func(tx transaction, stored row) error { return tx.setRetirement(stored, 0, 0) }
	if err := base.drainRows(ctx, retiredRows, restoreRow, nil); err != nil {
		return nil, err
	}
	record := revisionRecord{Number: base.Number + 1, LastRowID: base.LastRowID}
	return &stager{base: base, next: &revision{revisionRecord: record, database: base.database, head: head}}, nil
}

func (s *stager) addChange(ctx context.Context, change index.Change) error {
	s.changes = append(s.changes, change)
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
	return s.base.writeSteps(ctx, func(tx transaction) (bool, error) {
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

func (s *stager) writeChange(tx transaction, change index.Change) error {
	if err := s.retirePath(tx, change.Section, change.Path); err != nil || change.Removed {
		return err
	}
	s.next.LastRowID++
	added := row{id: s.next.LastRowID, entry: change.Entry}
	s.blobKeys = added.appendBlobKeys(s.blobKeys)
	return tx.insertRow(added)
}

// retirePath retires the live row of path in section, if any. Other sections are not
// affected, so a path can move between sections that are applied in either order.
func (s *stager) retirePath(tx transaction, section, path string) error {
	var live row
	err := tx.visitRows(pathBucket, formatPathPrefix(path), s.next.LastRowID, func(stored row) bool {
		if stored.retiredRevision == 0 && stored.entry.Section == section && stored.entry.Path == path {
			live = stored
		}
		return live.id == 0
	})
	if err != nil || live.id == 0 {
		return err
	}
	return tx.setRetirement(live, s.next.Number, s.next.head.Generation)
}
