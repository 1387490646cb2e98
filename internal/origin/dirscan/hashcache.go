package dirscan

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"slices"
	"sync"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

// A cache file is cacheHeader, records of a key and a content hash, and the SHA-256 hash of all that.
const (
	cacheHeader     = "pkgswarm hash cache 1\n"
	cacheKeySize    = 16
	cacheRecordSize = cacheKeySize + sha256.Size
)

// cacheKey is a digest of a file's resolved path and fingerprint.
type cacheKey [cacheKeySize]byte

// RecordKind selects one of the hashes that a cache can hold for a file.
type RecordKind uint8

const (
	// ContentRecord is the SHA-256 hash of the file.
	ContentRecord RecordKind = iota
	// VerifiedRecord is a digest of the other hashes that the file was verified to have.
	VerifiedRecord
	// VerifiedDecompressedRecord is the same for the decompressed content.
	VerifiedDecompressedRecord
	// EquivalentFormRecord is a digest of the uncompressed index to which the file was verified to expand.
	EquivalentFormRecord
	recordKindCount
)

// HashCache maps unchanged files to their content hashes. The zero value is an
// empty cache. It is safe for concurrent use.
type HashCache struct {
	mutex  sync.RWMutex
	hashes map[cacheKey]index.Hash
	// addedCount is the number of records that were added or loaded since the last removal.
	addedCount int
}

// LoadHashCache reads the file that [HashCache.Save] wrote. If it is missing or damaged, the cache is empty.
func LoadHashCache(cachePath string) *HashCache {
	encoded, err := os.ReadFile(cachePath)
	checksumOffset := len(encoded) - sha256.Size
	if err != nil || checksumOffset < 0 ||
		sha256.Sum256(encoded[:checksumOffset]) != [sha256.Size]byte(encoded[checksumOffset:]) {
		return &HashCache{}
	}
	records, found := bytes.CutPrefix(encoded[:checksumOffset], []byte(cacheHeader))
	if !found || len(records)%cacheRecordSize != 0 {
		return &HashCache{}
	}
	hashes := make(map[cacheKey]index.Hash, len(records)/cacheRecordSize)
	for record := range slices.Chunk(records, cacheRecordSize) {
		hashes[cacheKey(record)] = index.Hash(record[cacheKeySize:])
	}
	return &HashCache{hashes: hashes, addedCount: len(hashes)}
}

// Save writes the cache to cachePath.
func (c *HashCache) Save(cachePath string) error {
	c.mutex.RLock()
	encoded := slices.Grow([]byte(cacheHeader), len(c.hashes)*cacheRecordSize+sha256.Size)
	for key, contentHash := range c.hashes {
		encoded = append(append(encoded, key[:]...), contentHash[:]...)
	}
	c.mutex.RUnlock()
	checksum := sha256.Sum256(encoded)
	return durable.WriteFile(cachePath, append(encoded, checksum[:]...), 0o600)
}

// Lookup returns the hash of the given kind if file is known to be unchanged since [HashCache.Add].
func (c *HashCache) Lookup(file File, kind RecordKind) (index.Hash, bool) {
	key := computeCacheKey(file).selectKind(kind)
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	hash, found := c.hashes[key]
	return hash, found && !file.IsUncacheable
}

// Add records a hash for the content that a successful [Tree.ReadFile] delivered.
func (c *HashCache) Add(file File, kind RecordKind, hash index.Hash) {
	key := computeCacheKey(file).selectKind(kind)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hashes == nil {
		c.hashes = map[cacheKey]index.Hash{}
	}
	c.hashes[key] = hash
	c.addedCount++
}

// Retain removes every record except those of files, once an eighth of the records is new. A stale record matches
// no file, so it costs only space.
func (c *HashCache) Retain(files []File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.addedCount < len(c.hashes)/8 {
		return
	}
	retained := make(map[cacheKey]index.Hash, len(files))
	for _, file := range files {
		fileKey := computeCacheKey(file)
		for kind := range recordKindCount {
			if hash, found := c.hashes[fileKey.selectKind(kind)]; found {
				retained[fileKey.selectKind(kind)] = hash
			}
		}
	}
	c.hashes, c.addedCount = retained, 0
}

func (k cacheKey) selectKind(kind RecordKind) cacheKey {
	k[0] ^= byte(kind)
	return k
}

func computeCacheKey(file File) cacheKey {
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, 256), file.fingerprint.inode)
	for _, field := range []int64{file.fingerprint.size, file.fingerprint.modTime, file.fingerprint.changeTime} {
		encoded = binary.AppendVarint(encoded, field)
	}
	digest := sha256.Sum256(append(encoded, file.resolvedPath...))
	return cacheKey(digest[:cacheKeySize])
}
