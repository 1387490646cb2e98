package catalog

import (
	"iter"

	"pkgswarm/internal/format/index"
)

// NewestRecords returns the result of [Reader.Lookup] for each path, in order. An error ends the sequence.
func (r Reader) NewestRecords() iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		var newest Record
		for record, err := range r.Records("") {
			switch {
			case err != nil:
				yield(record, err)
				return
			case newest.Path != "" && record.Path != newest.Path && !yield(newest, nil):
				return
			case record.Path != newest.Path || record.supersedes(newest):
				newest = record
			}
		}
		if newest.Path != "" {
			yield(newest, nil)
		}
	}
}

// ListRecordsByHash returns every live or retired entry whose content has contentHash.
func (r Reader) ListRecordsByHash(contentHash index.Hash) (records []Record, err error) {
	err = r.visitRecords(blobBucket, formatHashPrefix(contentHash), func(record Record) bool {
		if record.SHA256 == contentHash {
			records = append(records, record)
		}
		return true
	})
	return records, err
}

// MayPredateHistory reports whether a stored blob may be a file that was retired before the catalog was created
// or rebuilt, and that it therefore does not list. Such a blob has an earlier number, or has lost its key.
func (r Reader) MayPredateHistory(blob index.Blob) bool {
	return uint64(blob.Key) < r.HistoryStart().NextPieceNumber && !r.IsReferenced(blob.SHA256)
}
