package replication

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/bbolt"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/boltfile"
)

const (
	pinBucket     = "pins"
	settingBucket = "settings"
	retentionKey  = "retained-generations"
)

// Pins durably maps the hash of each content that a replica must keep to the newest generation that needs it.
// It is safe for concurrent use.
type Pins struct {
	database *boltfile.DB
	// updateMutex serializes the write transactions.
	updateMutex sync.Mutex
	// updateCount is the number of those that have ended.
	updateCount atomic.Int64
}

// OpenPins opens the database at path. It replaces a damaged one, which the origin then fills again.
func OpenPins(path string, logger *slog.Logger) (*Pins, error) {
	database, err := boltfile.Open(boltfile.Config{
		Path: path, BucketNames: []string{pinBucket, settingBucket}, Logger: logger,
		Initialize: func(*bbolt.Tx) error { return nil },
	})
	if err != nil {
		return nil, err
	}
	return &Pins{database: database}, nil
}

// Close closes the database.
func (p *Pins) Close() error { return p.database.Close() }

// IsPinned returns true if the database cannot be read, so that an error never causes a deletion.
func (p *Pins) IsPinned(contentHash index.Hash) bool {
	isPinned := true
	_ = p.database.View(func(tx *bbolt.Tx) error {
		_, isPinned = readNumber(tx.Bucket([]byte(pinBucket)), contentHash[:])
		return nil
	})
	return isPinned
}

// RetainedGenerations returns the retention of the origin that connected last, or zero.
func (p *Pins) RetainedGenerations() (count uint64) {
	_ = p.database.View(func(tx *bbolt.Tx) error {
		count, _ = readNumber(tx.Bucket([]byte(settingBucket)), []byte(retentionKey))
		return nil
	})
	return count
}

func (p *Pins) setRetainedGenerations(count uint64) error {
	if count == p.RetainedGenerations() {
		return nil
	}
	return p.updateBucket(settingBucket, func(bucket *bbolt.Bucket) error {
		return writeNumber(bucket, []byte(retentionKey), count)
	})
}

// pinContents raises the generation of each of hashes to at least generation.
func (p *Pins) pinContents(hashes []index.Hash, generation uint64) error {
	return p.updatePins(hashes, func(bucket *bbolt.Bucket, key []byte) error {
		if pinned, isPinned := readNumber(bucket, key); !isPinned || pinned < generation {
			return writeNumber(bucket, key, generation)
		}
		return nil
	})
}

// unpinContents ends the pins of hashes, except those of a later generation up to epoch. Release 0.3.0 accepted pins
// beyond that.
func (p *Pins) unpinContents(hashes []index.Hash, generation uint64, epoch index.Epoch) error {
	return p.updatePins(hashes, func(bucket *bbolt.Bucket, key []byte) error {
		pinned, isPinned := readNumber(bucket, key)
		if isPinned && (pinned <= generation || index.ComputeEpoch(pinned) > epoch) {
			return bucket.Delete(key)
		}
		return nil
	})
}

// updatePins calls update for each of hashes, in transactions that are short enough to show a slow disk's progress.
func (p *Pins) updatePins(hashes []index.Hash, update func(bucket *bbolt.Bucket, key []byte) error) error {
	const maxTransactionLength = 16 << 10
	// bbolt splits pages only at the commit, so unsorted insertions take quadratic time.
	for chunk := range slices.Chunk(slices.SortedFunc(slices.Values(hashes), compareHashes), maxTransactionLength) {
		err := p.updateBucket(pinBucket, func(bucket *bbolt.Bucket) (err error) {
			for hashIndex := 0; err == nil && hashIndex < len(chunk); hashIndex++ {
				err = update(bucket, chunk[hashIndex][:])
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// listPinned returns at most maxCount pinned hashes from first on, in order.
func (p *Pins) listPinned(first index.Hash, maxCount int) (hashes []index.Hash, err error) {
	err = p.database.View(func(tx *bbolt.Tx) error {
		cursor := tx.Bucket([]byte(pinBucket)).Cursor()
		for key, _ := cursor.Seek(first[:]); key != nil && len(hashes) < maxCount; key, _ = cursor.Next() {
			hashes = append(hashes, index.Hash(key))
		}
		return nil
	})
	return hashes, err
}

func (p *Pins) updateBucket(name string, update func(*bbolt.Bucket) error) error {
	p.updateMutex.Lock()
	defer p.updateMutex.Unlock()
	defer p.updateCount.Add(1)
	return p.database.Update(func(tx *bbolt.Tx) error { return update(tx.Bucket([]byte(name))) })
}

func readNumber(bucket *bbolt.Bucket, key []byte) (number uint64, isFound bool) {
	if value := boltfile.Get(bucket, key); value != nil {
		return binary.BigEndian.Uint64(value), true
	}
	return 0, false
}

func writeNumber(bucket *bbolt.Bucket, key []byte, number uint64) error {
	return boltfile.Put(bucket, key, binary.BigEndian.AppendUint64(nil, number))
}

func compareHashes(left, right index.Hash) int { return bytes.Compare(left[:], right[:]) }
