package hints

import (
	"encoding/binary"
	"hash/crc32"

	"pkgswarm/internal/delta/arena"
)

const (
	hashMultiplier = 0x9e3779b185ebca87
	hashShift      = 36
)

var crcTable = *crc32.IEEETable

// batchKeys holds the bytes of the keys of a batch.
type batchKeys [batchSize + longKeySize]byte

// batchHashes holds the hashes of those keys for each table. near serves both tables of short matches.
type batchHashes struct {
	short, long, near [batchSize]uint32
}

// loadKeys returns the keys of the batch at start. Zeros follow the end of the block.
func (f *finder) loadKeys(start int) *batchKeys {
	if start+len(f.paddedKeys) <= len(f.plain) {
		return (*batchKeys)(f.plain[start:])
	}
	clear(f.paddedKeys[copy(f.paddedKeys[:], f.plain[min(start, len(f.plain)):]):])
	return &f.paddedKeys
}

// hashKeys computes the hashes of keys, and prefetches their heads.
func (f *finder) hashKeys(keys *batchKeys) {
	hashes := &f.hashes
	var addresses [2 * batchSize]uintptr
	for index := range batchSize {
		key := binary.LittleEndian.Uint64(keys[index:])
		shortHash := uint32(uint64(uint32(key))*hashMultiplier>>hashShift) & f.shortMask
		longHash := uint32((key^key>>32)*hashMultiplier>>hashShift) & f.longMask
		hashes.short[index], hashes.long[index] = shortHash, longHash
		hashes.near[index] = (crcTable[byte(key)] ^ uint32(key>>8)) & 0xffff
		addresses[2*index] = arena.Locate(f.heads[longTable], longHash>>tagBits)
		addresses[2*index+1] = arena.Locate(f.heads[shortTable], shortHash>>tagBits)
	}
	arena.Prefetch(addresses[:])
}

// insertBatch links the next positions to their predecessors, and prefetches the bytes that a search compares there.
func (f *finder) insertBatch() {
	start := f.insertedCount
	f.insertedCount += batchSize
	// The last store damages the oldest link of the ring, which is outside the window.
	links := (*batchLinks)(f.links[start&f.linkMask*linkPairSize:])
	linkBatch(f, start, links, f.loadKeys(f.insertedCount))
}

// batchLinks holds the pairs of links of a batch, and the spare bytes of their last store.
type batchLinks [linkPairSize*batchSize + 8]byte

// linkBatchPortably is the specification of linkBatch. It inserts the batch at start, and replaces its hashes by those
// of nextKeys.
func linkBatchPortably(f *finder, start int, links *batchLinks, nextKeys *batchKeys) {
	hashes := &f.hashes
	nearLinks := (*[batchSize][2]uint16)(f.nearLinks[start%lookaheadSize:])
	for index, hash := range &hashes.near {
		head2, head3 := &f.heads2[hash&0x3ff], &f.heads3[uint16(hash)]
		nearLinks[index][0], nearLinks[index][1] = *head2, *head3
		*head2, *head3 = uint16(start+index), uint16(start+index)
	}
	shortLinks := (*[batchSize]uint32)(f.recentLinks[shortTable][start%lookaheadSize:])
	longLinks := (*[batchSize]uint32)(f.recentLinks[longTable][start%lookaheadSize:])
	f.insertKeys(f.heads[shortTable], &hashes.short, shortLinks, start)
	f.insertKeys(f.heads[longTable], &hashes.long, longLinks, start)
	for index, link := range shortLinks {
		binary.LittleEndian.PutUint64(links[linkPairSize*index:], uint64(link)|uint64(longLinks[index])<<linkBits)
	}
	f.hashKeys(nextKeys)
}

// insertKeys makes the positions from start on the heads of hashes, and sets their links.
func (f *finder) insertKeys(heads []uint32, hashes, links *[batchSize]uint32, start int) {
	var addresses [batchSize]uintptr
	plain, entry := f.plain, uint32(start)<<tagBits
	for index, hash := range hashes {
		head, tag := &heads[hash>>tagBits], hash&tagMask
		previous := *head ^ tag
		distance := (entry - previous&^tagMask) >> tagBits
		entry += 1 << tagBits
		*head = entry | tag
		link := min(distance, linkDistanceMask)
		if previous&tagMask != 0 {
			link, previous = link|collisionFlag, entry // No search reads the source of a collision.
		}
		links[index], addresses[index] = link, arena.Locate(plain, previous>>tagBits)
	}
	arena.Prefetch(addresses[:])
}
