package account

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"go.etcd.io/bbolt"

	"pkgswarm/internal/storage/boltfile"
)

// The buckets of the file. One transaction writes sums together with the cursors of their reports.
const (
	// hoursBucket maps a big-endian hourNumber to a Period in JSON.
	hoursBucket = "hours"
	// cursorsBucket is a log. It maps a big-endian sequence number to packed cursors, which replace earlier ones.
	// Updating each cursor in place would rewrite most pages at every save.
	cursorsBucket = "cursors"
	// summaryBucket maps summaryKey to a summary in JSON.
	summaryBucket = "summary"
	summaryKey    = "summary"

	// cursorSize is the size of a reporter ID, a serial and an hour.
	cursorSize = 16
	// minCompactedCount is the number of outdated cursors below which the log is not rewritten.
	minCompactedCount = 4096
)

var bucketNames = []string{hoursBucket, cursorsBucket, summaryBucket}

// changes lists what differs between the memory and the file.
type changes struct {
	hours      map[hourNumber]bool
	cursors    map[uint64]cursor
	hasSummary bool
	// isComplete makes a save write everything.
	isComplete bool
}

func newChanges() changes { return changes{hours: map[hourNumber]bool{}, cursors: map[uint64]cursor{}} }

func initializeFile(*bbolt.Tx) error { return nil }

// openDatabase adds the content of the file to the account. If the file is damaged, it keeps what precedes the damage.
func (a *Account) openDatabase() (err error) {
	if a.database, err = boltfile.Open(a.config); err != nil {
		a.database = nil
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.database.View(func(tx *bbolt.Tx) error {
		defer boltfile.ReleasePages(tx)
		return errors.Join(a.readSummary(tx), tx.Bucket([]byte(hoursBucket)).ForEach(a.readHour),
			tx.Bucket([]byte(cursorsBucket)).ForEach(a.readCursors))
	})
}

func (a *Account) readSummary(tx *bbolt.Tx) error {
	encoded := boltfile.Get(tx.Bucket([]byte(summaryBucket)), []byte(summaryKey))
	if encoded == nil {
		return nil
	}
	var saved summary
	if err := json.Unmarshal(encoded, &saved); err != nil {
		return err
	}
	a.summary.Total.addFigures(saved.Total)
	maps.Copy(a.summary.Spreads, saved.Spreads)
	return nil
}

func (a *Account) readHour(key, stored []byte) error {
	var period Period
	if err := json.Unmarshal(boltfile.StripChecksum(key, stored), &period); err != nil {
		return err
	}
	number := hourNumber(binary.BigEndian.Uint32(key))
	if current := a.hours[number]; current != nil {
		period.AddPeriod(*current)
	}
	a.hours[number] = &period
	return nil
}

func (a *Account) readCursors(key, stored []byte) error {
	for reporterID, saved := range unpackCursors(boltfile.StripChecksum(key, stored)) {
		if a.loggedCount++; saved.serial > a.cursors[reporterID].serial {
			a.cursors[reporterID] = saved
		}
	}
	return nil
}

func packCursors(cursors map[uint64]cursor) (packed []byte) {
	for reporterID, c := range cursors {
		packed = binary.LittleEndian.AppendUint64(packed, reporterID)
		packed = binary.LittleEndian.AppendUint32(packed, c.serial)
		packed = binary.LittleEndian.AppendUint32(packed, uint32(c.hour))
	}
	return packed
}

// unpackCursors iterates over the reporter IDs and cursors in a result of packCursors.
func unpackCursors(packed []byte) iter.Seq2[uint64, cursor] {
	return func(yield func(uint64, cursor) bool) {
		for rest := packed; len(rest) >= cursorSize; rest = rest[cursorSize:] {
			saved := cursor{binary.LittleEndian.Uint32(rest[8:]), hourNumber(binary.LittleEndian.Uint32(rest[12:]))}
			if !yield(binary.LittleEndian.Uint64(rest), saved) {
				return
			}
		}
	}
}

// update is the encoded content of one transaction.
type update struct {
	// hours has nil for a deleted hour.
	hours            map[hourNumber][]byte
	summary, cursors []byte
	replacesCursors  bool
}

// Save makes every earlier change durable. After an error, the changes remain for the next call.
func (a *Account) Save() error {
	a.savingMutex.Lock()
	defer a.savingMutex.Unlock()
	if a.database == nil {
		if err := a.openDatabase(); a.database == nil {
			return fmt.Errorf("open %s: %w", a.config.Path, err)
		}
	}
	isDamaged := a.database.IsDamaged()
	if isDamaged {
		recreated, err := a.database.Recreate(boltfile.ErrDamaged)
		if err != nil {
			return fmt.Errorf("replace %s: %w", a.config.Path, err)
		}
		a.database = recreated
	}
	pending, err := a.takeUpdate(isDamaged)
	if err == nil && pending != nil {
		err = a.database.Update(pending.writeTo)
	}
	if err != nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.unsaved.isComplete = true
		return fmt.Errorf("write %s: %w", a.config.Path, err)
	}
	return nil
}

// takeUpdate returns nil if nothing has changed.
func (a *Account) takeUpdate(isComplete bool) (_ *update, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	unsaved := a.unsaved
	isComplete = isComplete || unsaved.isComplete
	if !isComplete && !unsaved.hasSummary && len(unsaved.hours)+len(unsaved.cursors) == 0 {
		return nil, nil
	}
	a.unsaved = newChanges()
	pending := &update{hours: map[hourNumber][]byte{}}
	if isComplete {
		for number := range a.hours {
			unsaved.hours[number] = true
		}
	}
	for number := range unsaved.hours {
		if pending.hours[number] = nil; a.hours[number] != nil {
			if pending.hours[number], err = json.Marshal(a.hours[number]); err != nil {
				return nil, err
			}
		}
	}
	pending.replacesCursors = isComplete || a.loggedCount > 2*len(a.cursors)+minCompactedCount
	if pending.replacesCursors {
		unsaved.cursors, a.loggedCount = a.cursors, 0
	}
	a.loggedCount += len(unsaved.cursors)
	pending.cursors = packCursors(unsaved.cursors)
	pending.summary, err = json.Marshal(a.summary)
	return pending, err
}

func (u *update) writeTo(tx *bbolt.Tx) (err error) {
	hours := tx.Bucket([]byte(hoursBucket))
	for number, encoded := range u.hours {
		if key := binary.BigEndian.AppendUint32(nil, uint32(number)); encoded == nil {
			err = errors.Join(err, hours.Delete(key))
		} else {
			err = errors.Join(err, boltfile.Put(hours, key, encoded))
		}
	}
	return errors.Join(err, u.writeCursors(tx),
		boltfile.Put(tx.Bucket([]byte(summaryBucket)), []byte(summaryKey), u.summary))
}

func (u *update) writeCursors(tx *bbolt.Tx) error {
	if u.replacesCursors {
		if err := tx.DeleteBucket([]byte(cursorsBucket)); err != nil {
			return err
		}
	}
	log, err := tx.CreateBucketIfNotExists([]byte(cursorsBucket))
	if err != nil {
		return err
	}
	// bbolt rewrites a whole leaf for each addition, so a value must not be large.
	for chunk := range slices.Chunk(u.cursors, 2048*cursorSize) {
		sequence, err := log.NextSequence()
		if err == nil {
			err = boltfile.Put(log, binary.BigEndian.AppendUint64(nil, sequence), chunk)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Close closes the file without saving.
func (a *Account) Close() error {
	a.savingMutex.Lock()
	defer a.savingMutex.Unlock()
	if a.database == nil {
		return nil
	}
	return a.database.Close()
}
