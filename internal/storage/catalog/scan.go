package catalog

import (
	"bytes"
	"fmt"
	"io"
	"iter"

	"pkgswarm/internal/format/index"
)

// scanBatchSize is the number of rows that a scan reads at a time.
const scanBatchSize = 512

// Entries returns the live entries whose path starts with prefix, in path order
// and from one generation. An error ends the sequence.
func (r Reader) Entries(prefix string) iter.Seq2[index.Entry, error] {
	return func(yield func(index.Entry, error) bool) {
		for record, err := range r.Records(prefix) {
			if !record.Retired && !yield(record.Entry, err) {
				return
			}
		}
	}
}

// Records is like Entries but includes the retired entries that are not revoked.
func (r Reader) Records(prefix string) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		err := r.View(func(view Reader) error {
			view.scanRecords(prefix, func([]byte) bool { return true })(yield)
			return nil
		})
		if err != nil {
			yield(Record{}, err)
		}
	}
}

// WriteSnapshot writes the snapshot of a loaded section to output. The bytes equal
// the published snapshot if the publisher's compressor gives the same output, so the
// caller verifies them against the head.
func (r Reader) WriteSnapshot(sectionName string, output io.Writer) error {
	return r.View(func(view Reader) error {
		if _, isLoaded := view.loadRevision().findLoadedSection(sectionName); !isLoaded {
			return fmt.Errorf("section %q of generation %d is not loaded", sectionName, view.Generation())
		}
		return index.WriteChanges(output, view.scanSection(sectionName))
	})
}

// scanSection returns the live entries of one section as the changes of its snapshot.
func (r Reader) scanSection(name string) iter.Seq2[index.Change, error] {
	return func(yield func(index.Change, error) bool) {
		for record, err := range r.scanRecords("", func(section []byte) bool { return string(section) == name }) {
			if !record.Retired && !yield(index.Change{Entry: record.Entry}, err) {
				return
			}
		}
	}
}

// scanRecords holds no transaction while it yields, unless r is a view. Outside a
// view it is consistent only while the caller holds the write lock.
func (r Reader) scanRecords(prefix string, isSectionIncluded func([]byte) bool) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		scan := pathScan{prefix: []byte(prefix), nextKey: []byte(prefix), isSectionIncluded: isSectionIncluded}
		for batchIndex := 0; scan.nextKey != nil; batchIndex++ {
			if err := r.read(scan.readBatch); err != nil {
				yield(Record{}, err)
				return
			}
			if scan.nextKey == nil && batchIndex > 0 {
				r.releasePages()
			}
			for _, record := range scan.batch {
				if !yield(record, nil) {
					return
				}
			}
		}
	}
}

// pathScan is a position in pathBucket that outlives a transaction.
type pathScan struct {
	prefix            []byte
	isSectionIncluded func([]byte) bool
	// nextKey is nil at the end of the scan.
	nextKey []byte
	batch   []Record
}

func (s *pathScan) readBatch(viewed *revision, tx transaction) error {
	cursor := tx.openBucket(pathBucket).Cursor()
	key, section := seekVerified(cursor, s.nextKey)
	s.batch, s.nextKey = s.batch[:0], nil
	for ; key != nil && bytes.HasPrefix(key, s.prefix); key, section = verifyElement(cursor.Next()) {
		if len(s.batch) == scanBatchSize {
			s.nextKey = bytes.Clone(key)
			break
		}
		if parseRowID(key) > viewed.LastRowID || !s.isSectionIncluded(section) {
			continue
		}
		stored, err := tx.readRow(parseRowID(key))
		if err != nil {
			return err
		}
		if record := viewed.resolveRow(stored); !record.Revoked {
			s.batch = append(s.batch, record)
		}
	}
	return nil
}
