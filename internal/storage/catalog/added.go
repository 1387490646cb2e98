package catalog

import (
	"iter"

	"pkgswarm/internal/storage/boltfile"
)

// Position identifies the entries that a committed generation has. Its zero value is in no catalog.
type Position struct {
	database  *boltfile.DB
	lastRowID uint64
}

// Position returns the position of r, which must not be staged, because an abort frees its row IDs.
func (r Reader) Position() Position {
	viewed := r.loadRevision()
	return Position{viewed.database.DB, viewed.LastRowID}
}

// AddedRecords returns the live and retired entries that were added after start, at a cost that follows their number.
// isKnown is false if start is zero or the catalog has since been rebuilt. An error ends the sequence.
func (r Reader) AddedRecords(start Position) (_ iter.Seq2[Record, error], isKnown bool) {
	viewed := r.loadRevision()
	return func(yield func(Record, error) bool) {
		selection := rowRange{bucketName: rowBucket, start: start.lastRowID + 1}
		for selection.start <= viewed.LastRowID {
			var rows []row
			if err := viewed.database.read(func(tx transaction) (err error) {
				rows, err = tx.listRows(selection)
				return err
			}); err != nil {
				yield(Record{}, err)
				return
			} else if len(rows) == 0 {
				return
			}
			for _, stored := range rows {
				if stored.id > viewed.LastRowID || !yield(viewed.resolveRow(stored), nil) {
					return
				}
			}
			selection.start = rows[len(rows)-1].id + 1
		}
	}, start.database != nil && start.database == viewed.database.DB
}
