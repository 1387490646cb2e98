package dirscan

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxCachedNameCount limits a cached listing. In a larger directory, the lstat calls cost far more than the listing.
const maxCachedNameCount = 64

// ListingCache holds the names in unchanged directories that have only regular files, so that a scan needs only one
// lstat call for such a directory and one for each of its files. The zero value is an empty cache. It is safe for
// concurrent use.
type ListingCache struct {
	// listings is nil while a scan has taken it. A concurrent scan then starts with an empty one.
	listings atomic.Pointer[listingTable]
}

// directoryKey changes whenever a name is added to a directory or removed from it.
type directoryKey struct {
	device uint64
	fingerprint
}

func newDirectoryKey(status *unix.Stat_t) directoryKey {
	return directoryKey{status.Dev, newFingerprint(status)}
}

type listing struct {
	// names is sorted.
	names []string
	// lastScan is the number of the last scan that found the directory.
	lastScan atomic.Uint32
}

// listingTable is a cache during one scan, which reads known without a lock.
type listingTable struct {
	scanNumber uint32
	known      map[directoryKey]*listing
	// mutex guards added.
	mutex sync.Mutex
	added map[directoryKey]*listing
}

// beginScan returns the table for one scan. c may be nil.
func (c *ListingCache) beginScan() *listingTable {
	var table *listingTable
	if c != nil {
		table = c.listings.Swap(nil)
	}
	if table == nil {
		table = &listingTable{known: map[directoryKey]*listing{}}
	}
	table.scanNumber++
	table.added = map[directoryKey]*listing{}
	return table
}

// endScan keeps the listings that the scan has used or added, or all if it is incomplete.
func (c *ListingCache) endScan(table *listingTable, isComplete bool) {
	if c == nil {
		return
	}
	for key, cached := range table.known {
		if isComplete && cached.lastScan.Load() != table.scanNumber {
			delete(table.known, key)
		}
	}
	for key, added := range table.added {
		table.known[key] = added
	}
	table.added = nil
	c.listings.Store(table)
}

func (t *listingTable) lookupNames(key directoryKey) ([]string, bool) {
	cached, found := t.known[key]
	if !found {
		return nil, false
	}
	cached.lastScan.Store(t.scanNumber)
	return cached.names, true
}

// addNames records the names that a directory had after listingTime, unless a later change could keep its key.
func (t *listingTable) addNames(key directoryKey, names []string, listingTime time.Time, fileSystemType uint32) {
	changeTime := time.Unix(0, key.changeTime)
	// On a network file system, only opening a directory refreshes its cached status.
	if len(names) > maxCachedNameCount || !isLocalDiskFileSystem(fileSystemType) ||
		listingTime.Sub(changeTime) <= computeTimestampGranularity(changeTime) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.added[key] = &listing{names: names}
}
