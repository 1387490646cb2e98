package store

import (
	"sync"

	"pkgswarm/internal/format/index"
)

// maxCachedKeys is the size at which a keyCache is emptied.
const maxCachedKeys = 4096

// keyCache holds the results of recent look-ups by key, because many neighbors ask for the same keys.
type keyCache struct {
	mutex      sync.Mutex
	blobs      map[index.BlobKey]index.Blob
	absentKeys map[index.BlobKey]bool
	// version counts the invalidations, so that a result read before one is not added after it.
	version uint64
}

// findOrLoad returns the blob that has key, or a zero value if no record has it.
func (c *keyCache) findOrLoad(key index.BlobKey, load func() index.Blob) index.Blob {
	c.mutex.Lock()
	blob, isCached := c.blobs[key]
	isCached = isCached || c.absentKeys[key]
	version := c.version
	c.mutex.Unlock()
	if isCached {
		return blob
	}
	blob = load()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.blobs == nil || len(c.blobs)+len(c.absentKeys) == maxCachedKeys {
		c.blobs, c.absentKeys = map[index.BlobKey]index.Blob{}, map[index.BlobKey]bool{}
	}
	switch {
	case c.version != version:
	case blob == index.Blob{}:
		c.absentKeys[key] = true
	default:
		c.blobs[key] = blob
	}
	return blob
}

// invalidateRecords must follow each transaction that writes or deletes records.
func (c *keyCache) invalidateRecords(records []record) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.version++
	// records does not list the keys that the transaction removed.
	clear(c.blobs)
	for _, changed := range records {
		for _, key := range changed.keys {
			delete(c.absentKeys, key)
		}
	}
}

func (c *keyCache) invalidateAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.version++
	c.blobs, c.absentKeys = nil, nil
}
