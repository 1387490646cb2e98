package catalog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/bbolt"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/boltfile"
)

// Buckets. Integers are 8 bytes, big-endian. Every value ends with the checksum of [boltfile.Put].
const (
	// metaBucket maps revisionKey to a revisionRecord.
	metaBucket = "meta"
	// rowBucket maps a row ID to retired revision, retired generation and entry.
	rowBucket = "rows"
	// pathBucket maps path, a zero byte and row ID to the section name.
	pathBucket = "paths"
	// blobBucket is a set of blob key and row ID. It finds hashes too, by their unnumbered key.
	blobBucket = "blobs"
	// retiredBucket is a set of retired revision and row ID.
	retiredBucket = "retired"

	revisionKey = "revision"
	integerSize = 8
	// typicalRowOverhead is the size of a row without its path, if it has no patches.
	typicalRowOverhead = 112
	// randomInsertFill is the fill ratio of split pages in buckets that are not append-only.
	randomInsertFill = 0.75
)

// row is one version of one path. Only its retirement fields ever change.
type row struct {
	id                                 uint64
	retiredRevision, retiredGeneration uint64
	entry                              index.Entry
}

// pairKey is a key of blobBucket or retiredBucket.
type pairKey [2 * integerSize]byte

func formatPairKey(first, rowID uint64) (key pairKey) {
	binary.BigEndian.PutUint64(key[:], first)
	binary.BigEndian.PutUint64(key[integerSize:], rowID)
	return key
}

func formatInteger(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) }

// formatPathPrefix leaves capacity for a row ID.
func formatPathPrefix(path string) []byte {
	prefix := make([]byte, len(path)+1, len(path)+1+integerSize)
	copy(prefix, path)
	return prefix
}

// parseRowID returns the row ID with which the keys of all buckets except metaBucket end.
func parseRowID(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-integerSize:]) }

func (r row) formatPathKey() []byte {
	return binary.BigEndian.AppendUint64(formatPathPrefix(r.entry.Path), r.id)
}

func (r row) formatRetiredKey() []byte {
	key := formatPairKey(r.retiredRevision, r.id)
	return key[:]
}

// appendBlobKeys appends the row's keys in blobBucket to keys.
func (r row) appendBlobKeys(keys []pairKey) []pairKey {
	if r.entry.Key != 0 {
		keys = append(keys, formatPairKey(uint64(r.entry.Key), r.id))
	}
	for _, blob := range listBlobs(r.entry) {
		keys = append(keys, formatPairKey(uint64(index.DeriveUnnumberedKey(blob.SHA256)), r.id))
	}
	return keys
}

// listBlobs returns the content of entry followed by its patches.
func listBlobs(entry index.Entry) []index.Blob {
	blobs := []index.Blob{entry.Blob}
	for _, patch := range entry.Patches {
		blobs = append(blobs, patch.Blob)
	}
	return blobs
}

// transaction reads and writes the buckets.
type transaction struct{ *bbolt.Tx }

func (tx transaction) openBucket(name string) *bbolt.Bucket {
	bucket := tx.Bucket([]byte(name))
	bucket.FillPercent = 1
	if name == pathBucket || name == blobBucket {
		bucket.FillPercent = randomInsertFill
	}
	return bucket
}

func (tx transaction) readRow(rowID uint64) (row, error) {
	value := boltfile.Get(tx.openBucket(rowBucket), formatInteger(rowID))
	if value == nil {
		return row{}, fmt.Errorf("%w: row %d is missing", ErrCorrupt, rowID)
	}
	entry, err := index.DecodeEntry(value[2*integerSize:])
	return row{
		id:                rowID,
		retiredRevision:   binary.BigEndian.Uint64(value),
		retiredGeneration: binary.BigEndian.Uint64(value[integerSize:]),
		entry:             entry,
	}, err
}

func (tx transaction) putRow(stored row) error {
	key := formatInteger(stored.id)
	value := make([]byte, 0, len(stored.entry.Path)+typicalRowOverhead)
	value = binary.BigEndian.AppendUint64(value, stored.retiredRevision)
	value = binary.BigEndian.AppendUint64(value, stored.retiredGeneration)
	return boltfile.Put(tx.openBucket(rowBucket), key, index.AppendEntry(value, stored.entry))
}

// insertRow adds a live row. The caller adds its keys to blobBucket.
func (tx transaction) insertRow(stored row) error {
	key := stored.formatPathKey()
	return errors.Join(tx.putRow(stored), boltfile.Put(tx.openBucket(pathBucket), key, []byte(stored.entry.Section)))
}

// setRetirement retires stored in a revision and generation, or makes it live if both are zero.
func (tx transaction) setRetirement(stored row, revisionNumber, generation uint64) error {
	retired := tx.openBucket(retiredBucket)
	err := retired.Delete(stored.formatRetiredKey())
	stored.retiredRevision, stored.retiredGeneration = revisionNumber, generation
	if revisionNumber != 0 {
		err = errors.Join(err, boltfile.Put(retired, stored.formatRetiredKey(), nil))
	}
	return errors.Join(err, tx.putRow(stored))
}

func (tx transaction) deleteRow(stored row) error {
	err := errors.Join(
		tx.openBucket(rowBucket).Delete(formatInteger(stored.id)),
		tx.openBucket(pathBucket).Delete(stored.formatPathKey()),
		tx.openBucket(retiredBucket).Delete(stored.formatRetiredKey()))
	for _, key := range stored.appendBlobKeys(nil) {
		err = errors.Join(err, tx.openBucket(blobBucket).Delete(key[:]))
	}
	return err
}

// visitRows calls visit, newest first and until it returns false, for each row
// up to lastRowID whose key in the named bucket is prefix followed by a row ID.
func (tx transaction) visitRows(bucketName string, prefix []byte, lastRowID uint64, visit func(row) bool) error {
	cursor := tx.openBucket(bucketName).Cursor()
	key := seekBefore(cursor, binary.BigEndian.AppendUint64(prefix, lastRowID+1))
	for ; bytes.HasPrefix(key, prefix); key, _ = verifyElement(cursor.Prev()) {
		stored, err := tx.readRow(parseRowID(key))
		if err != nil || !visit(stored) {
			return err
		}
	}
	return nil
}

// rowRange selects the rows that a bucket lists from the integer key prefix start on.
type rowRange struct {
	bucketName string
	start      uint64
	// isSkipped, if not nil, excludes single rows.
	isSkipped func(row) bool
}

// listRows returns the first batch of the selected rows.
func (tx transaction) listRows(selection rowRange) ([]row, error) {
	var rows []row
	cursor := tx.openBucket(selection.bucketName).Cursor()
	key, _ := seekVerified(cursor, formatInteger(selection.start))
	for ; key != nil && len(rows) < rowBatchSize; key, _ = verifyElement(cursor.Next()) {
		stored, err := tx.readRow(parseRowID(key))
		if err == nil && selection.bucketName == retiredBucket && !bytes.Equal(key, stored.formatRetiredKey()) {
			err = fmt.Errorf("%w: key %x in bucket %s does not match its row", ErrCorrupt, key, selection.bucketName)
		}
		if err != nil {
			return rows, err
		}
		if selection.isSkipped == nil || !selection.isSkipped(stored) {
			rows = append(rows, stored)
		}
	}
	return rows, nil
}
