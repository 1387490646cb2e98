package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"go.etcd.io/bbolt"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/boltfile"
)

// maxKeyCount limits the keys of one content. A further key replaces the oldest.
const maxKeyCount = 8

// record is the database value of one content. Its encoding is the size (8
// bytes), the piece root (32) and the keys (8 each), big-endian.
type record struct {
	blob index.Blob      // with key zero
	keys []index.BlobKey // oldest first
	// wasRelayed is set by a removal, and is not encoded.
	wasRelayed bool
}

// listBlobs returns one blob for each key, or one with key zero if there is none.
func (r record) listBlobs() []index.Blob {
	if len(r.keys) == 0 {
		return []index.Blob{r.blob}
	}
	blobs := make([]index.Blob, len(r.keys))
	for keyIndex, key := range r.keys {
		blobs[keyIndex] = replaceKey(r.blob, key)
	}
	return blobs
}

func (r record) encode() []byte {
	value := append(binary.BigEndian.AppendUint64(nil, uint64(r.blob.Size)), r.blob.PieceRoot[:]...)
	for _, key := range r.keys {
		value = append(value, encodeKey(key)...)
	}
	return value
}

// decodeRecord is the inverse of encode, for a value whose checksum is verified.
func decodeRecord(contentHash, value []byte) record {
	decoded := record{
		blob: index.Blob{
			Size: int64(binary.BigEndian.Uint64(value)), SHA256: index.Hash(contentHash),
			PieceRoot: index.Hash(value[8:]),
		},
	}
	for encodedKey := range slices.Chunk(value[8+len(index.Hash{}):], 8) {
		decoded.keys = append(decoded.keys, index.BlobKey(binary.BigEndian.Uint64(encodedKey)))
	}
	return decoded
}

func encodeKey(key index.BlobKey) []byte { return binary.BigEndian.AppendUint64(nil, uint64(key)) }

func readCounter(tx *bbolt.Tx, name []byte) int64 {
	return int64(binary.BigEndian.Uint64(boltfile.Get(tx.Bucket(counterBucket), name)))
}

func writeCounter(tx *bbolt.Tx, name []byte, value int64) error {
	return boltfile.Put(tx.Bucket(counterBucket), name, binary.BigEndian.AppendUint64(nil, uint64(value)))
}

func addRecordedBytes(tx *bbolt.Tx, delta int64) error {
	return writeCounter(tx, recordedBytesCounter, readCounter(tx, recordedBytesCounter)+delta)
}

func readRecord(tx *bbolt.Tx, contentHash []byte) (record, bool) {
	value := boltfile.Get(tx.Bucket(recordBucket), contentHash)
	if value == nil {
		return record{}, false
	}
	return decodeRecord(contentHash, value), true
}

// writeRecord adds or replaces a record with its secondary index entries.
func writeRecord(tx *bbolt.Tx, added record) error {
	contentHash := added.blob.SHA256[:]
	err := errors.Join(deleteRecord(tx, added), boltfile.Put(tx.Bucket(recordBucket), contentHash, added.encode()))
	for _, key := range added.keys {
		err = errors.Join(err, boltfile.Put(tx.Bucket(keyBucket), encodeKey(key), contentHash))
	}
	if added.blob.NeedsPieceHashes() {
		err = errors.Join(err, boltfile.Put(tx.Bucket(pieceRootBucket), added.blob.PieceRoot[:], contentHash))
	}
	return errors.Join(err, addRecordedBytes(tx, computeDiskUsage(added.blob.Size)))
}

// deleteRecord deletes the stored record, if any, that has the content hash of deleted.
func deleteRecord(tx *bbolt.Tx, deleted record) error {
	contentHash := deleted.blob.SHA256[:]
	stored, isFound := readRecord(tx, contentHash)
	if !isFound {
		return nil
	}
	err := errors.Join(tx.Bucket(recordBucket).Delete(contentHash),
		tx.Bucket(pieceRootBucket).Delete(stored.blob.PieceRoot[:]))
	for _, key := range stored.keys {
		if keys := tx.Bucket(keyBucket); bytes.Equal(boltfile.Get(keys, encodeKey(key)), contentHash) {
			err = errors.Join(err, keys.Delete(encodeKey(key)))
		}
	}
	return errors.Join(err, addRecordedBytes(tx, -computeDiskUsage(stored.blob.Size)))
}

// updateRecords durably applies writeRecord or deleteRecord to records in one transaction.
func (s *Store) updateRecords(records []record, apply func(*bbolt.Tx, record) error) error {
	if len(records) == 0 {
		return nil
	}
	applyAll := func(tx *bbolt.Tx) error {
		for _, changed := range records {
			if err := apply(tx, changed); err != nil {
				return err
			}
		}
		return nil
	}
	return s.disk.runMutation(operationUpdateDatabase, s.database.path, func() error {
		defer s.database.keyCache.invalidateRecords(records)
		err := s.database.runWriteTransaction(applyAll)
		if errors.Is(err, boltfile.ErrDamaged) {
			err = s.database.runWriteTransaction(applyAll) // in the replacement
		}
		return err
	})
}

// lookupRecord returns the record whose content hash resolveHash returns. A damaged database has no records.
func (d *database) lookupRecord(resolveHash func(*bbolt.Tx) []byte) (stored record, isFound bool) {
	err := d.runReadTransaction(func(tx *bbolt.Tx) error {
		stored, isFound = readRecord(tx, resolveHash(tx))
		return nil
	})
	return stored, isFound && err == nil
}

func (d *database) lookupHash(contentHash index.Hash) (record, bool) {
	return d.lookupRecord(func(*bbolt.Tx) []byte { return contentHash[:] })
}

// lookupKey returns the recorded blob that has key, with key zero.
func (d *database) lookupKey(key index.BlobKey) (index.Blob, bool) {
	blob := d.keyCache.findOrLoad(key, func() index.Blob {
		stored, isFound := d.lookupRecord(func(tx *bbolt.Tx) []byte {
			return boltfile.Get(tx.Bucket(keyBucket), encodeKey(key))
		})
		// The secondary index entry has no checksum, so the record must confirm it.
		if !isFound || !slices.Contains(stored.keys, key) {
			return index.Blob{}
		}
		return stored.blob
	})
	return blob, blob != index.Blob{}
}

func (d *database) lookupPieceRoot(pieceRoot index.Hash) (record, bool) {
	stored, isFound := d.lookupRecord(func(tx *bbolt.Tx) []byte {
		return boltfile.Get(tx.Bucket(pieceRootBucket), pieceRoot[:])
	})
	return stored, isFound && stored.blob.PieceRoot == pieceRoot
}

// iterateRecords yields all records in hash order. No transaction is open while the loop body runs.
func (d *database) iterateRecords() iter.Seq[record] {
	return func(yield func(record) bool) {
		var start []byte
		for {
			var page []record
			err := d.runReadTransaction(func(tx *bbolt.Tx) error {
				cursor := tx.Bucket(recordBucket).Cursor()
				name, value := cursor.Seek(start)
				for ; name != nil && len(page) < pageLength; name, value = cursor.Next() {
					if bytes.Compare(name, start) < 0 {
						return fmt.Errorf("%w: record %.32x is out of order", boltfile.ErrDamaged, name)
					}
					page = append(page, decodeRecord(name, boltfile.StripChecksum(name, value)))
				}
				boltfile.ReleasePages(tx)
				return nil
			})
			if err != nil || len(page) == 0 {
				return
			}
			for _, stored := range page {
				if !yield(stored) {
					return
				}
			}
			start = append(page[len(page)-1].blob.SHA256[:], 0)
		}
	}
}
