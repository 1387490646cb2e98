package store

import (
	"fmt"

	"go.etcd.io/bbolt"
)

// maxElementSize exceeds the length of every valid database key and value.
const maxElementSize = 256

// startDatabaseCheck runs checkStructure in the background, before any write. Lookups do not wait for it.
func (s *Store) startDatabaseCheck() {
	s.database.writeMutex.Lock()
	s.waitGroup.Go(func() {
		defer s.database.writeMutex.Unlock()
		_ = s.database.view(checkStructure) // view resets a damaged database, and logs the cause.
	})
}

// checkStructure checks the length fields of the database. bbolt has no page
// checksums, and a write to a page with a damaged length allocates gigabytes.
func checkStructure(tx *bbolt.Tx) error {
	defer releaseMappedPages(tx)
	visitedCount := 0
	checkLength := func(name string, length, limit int) error {
		if visitedCount++; visitedCount%pageLength == 0 {
			releaseMappedPages(tx)
		}
		if length > limit {
			return fmt.Errorf("%w: %s %d exceeds %d", errDamagedDatabase, name, length, limit)
		}
		return nil
	}
	pageCount := int(tx.Size()) / tx.DB().Info().PageSize
	for pageID := 2; pageID < pageCount; pageID++ { // The two meta pages have checksums.
		page, err := tx.Page(pageID)
		if err != nil {
			return err
		}
		if page.Type == "free" {
			page.OverflowCount = 0
		}
		if err := checkLength("overflow page count", page.OverflowCount, pageCount-pageID-1); err != nil {
			return err
		}
		pageID += page.OverflowCount
	}
	checkElement := func(key, value []byte) error { return checkLength("element size", len(key)+len(value), maxElementSize) }
	return tx.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
		if err := checkElement(name, nil); err != nil {
			return err
		}
		return bucket.ForEach(checkElement)
	})
}
