package hints

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/xz"
)

const (
	maxWindowBits = 23
	minWindowBits = 12
	// The finder inserts batchSize positions at once. It is never more than lookaheadSize ahead of a search.
	batchSize     = 32
	lookaheadSize = 1024
	// prefetchInterval is the number of positions between prefetches. Longer bursts stall the processor.
	prefetchInterval = 4

	// A head is (position+1)<<tagBits of the last key with a hash, plus further bits of that hash. If those agree too,
	// the keys are almost always equal.
	tagBits = 6
	tagMask = 1<<tagBits - 1
	// A link has the distance to the previous key with the same hash, minus 1 and at most linkDistanceMask, and
	// collisionFlag if their tags differ.
	linkBits         = maxWindowBits + 1
	linkPairSize     = 2 * linkBits / 8
	collisionFlag    = 1 << maxWindowBits
	linkDistanceMask = collisionFlag - 1

	// niceLength is the length at which xz's default preset takes a match without looking further.
	niceLength = 64
	// maxSearchDepth bounds the links that findNearest follows.
	maxSearchDepth = 64
)

// The two hash tables with chains, and the sizes of their keys.
const (
	shortTable, shortKeySize = 0, 4
	longTable, longKeySize   = 1, 8
)

// finder approximates the results of xz's binary tree match finder with hash chains. Its results depend only on the
// block and the arguments, not on earlier searches.
type finder struct {
	plain         []byte
	maxDistance   int
	insertedCount int

	// Matches of 2 and 3 bytes pay only at short distances. Their tables use xz's hash functions and hold positions
	// modulo 65536.
	heads2    [1 << 10]uint16
	heads3    [1 << 16]uint16
	nearLinks [lookaheadSize][2]uint16

	heads [2][]uint32
	// The masks select the bits of a hash that index heads, and its tag.
	shortMask, longMask uint32
	// recentLinks has the links around a search. links is a ring buffer of the whole window, which has the two links of
	// a position in linkPairSize bytes, and spare bytes at its end. linkMask selects a position in it.
	recentLinks [2][lookaheadSize]uint32
	links       []byte
	linkMask    int

	// hashes belongs to the next batch, whose heads are being prefetched.
	hashes [batchSize]keyHashes
}

// keyHashes holds the hashes of the keys at one position. near serves both tables of short matches.
type keyHashes struct {
	short, long uint32
	near        uint16
}

func countWindowBits(size int) int {
	return min(bits.Len(uint(max(size, 1<<minWindowBits)-1)), maxWindowBits)
}

// SelectWindowSize returns the dictionary size for the hints of a block with tokens. It is smaller than dictionarySize
// if hardly any token is a match, as in compressed files. The finder's tables then need little memory and time.
func SelectWindowSize(tokens []xz.Token, dictionarySize int) int {
	const sparseWindowSize, tokensPerMatch = 1 << 20, 32
	matchCount := 0
	for _, token := range tokens {
		matchCount += entropy.ToBit(token.Length > 1)
	}
	if matchCount < len(tokens)/tokensPerMatch {
		return min(dictionarySize, sparseWindowSize)
	}
	return dictionarySize
}

// countHeads returns the size of a table. Data has fewer distinct short keys than long ones.
func countHeads(table, windowBits int) int { return 1 << (windowBits - 3 + 2*table) }

func (f *finder) allocate(memory *arena.Arena, maxBlockSize int) {
	windowBits := countWindowBits(maxBlockSize)
	f.links = arena.Allocate[byte](memory, linkPairSize<<windowBits+8)
	for table := range f.heads {
		f.heads[table] = arena.Allocate[uint32](memory, countHeads(table, windowBits))
	}
}

func (f *finder) startBlock(plain []byte, dictionarySize int) {
	windowBits := countWindowBits(min(len(plain), dictionarySize))
	f.plain, f.insertedCount = plain, 0
	f.linkMask = 1<<windowBits - 1
	f.maxDistance = dictionarySize
	if len(plain) > 1<<windowBits {
		f.maxDistance = min(dictionarySize, 1<<windowBits-lookaheadSize)
	}
	clear(f.heads2[:])
	clear(f.heads3[:])
	for table := range f.heads {
		f.heads[table] = f.heads[table][:countHeads(table, windowBits)]
		clear(f.heads[table])
	}
	f.shortMask = uint32(len(f.heads[shortTable])<<tagBits - 1)
	f.longMask = uint32(len(f.heads[longTable])<<tagBits - 1)
	keys := f.loadKeys(0)
	for index := range f.hashes {
		f.hashes[index] = f.hashKey(binary.LittleEndian.Uint64(keys[index:]))
	}
}

// loadKeys returns the bytes of the keys of the batch at start. Zeros follow the end of the block.
func (f *finder) loadKeys(start int) *[batchSize + longKeySize]byte {
	if start+batchSize+longKeySize <= len(f.plain) {
		return (*[batchSize + longKeySize]byte)(f.plain[start:])
	}
	var padded [batchSize + longKeySize]byte
	copy(padded[:], f.plain[min(start, len(f.plain)):])
	return &padded
}

func (f *finder) hashKey(key uint64) keyHashes {
	return keyHashes{
		short: uint32(uint64(uint32(key))*0x9e3779b185ebca87>>36) & f.shortMask,
		long:  uint32((key^key>>32)*0x9e3779b185ebca87>>36) & f.longMask,
		near:  uint16(crcTable[byte(key)]) ^ uint16(key>>8),
	}
}

var crcTable = *crc32.IEEETable

// insertBatch links the next positions to their predecessors. It prefetches the bytes that a search compares there,
// and the heads of the batch after them.
func (f *finder) insertBatch() {
	start := f.insertedCount
	f.insertedCount += batchSize
	keys := f.loadKeys(f.insertedCount)
	// The last store damages the oldest link of the ring, which is outside the window.
	links := (*[linkPairSize*batchSize + 8]byte)(f.links[start&f.linkMask*linkPairSize:])
	const addressesPerKey = 5
	var addresses [prefetchInterval * addressesPerKey]uintptr
	for index := range uint(batchSize) {
		hashes, position := &f.hashes[index], uint32(start)+uint32(index)
		head2, head3 := &f.heads2[hashes.near&0x3ff], &f.heads3[hashes.near]
		f.nearLinks[position%lookaheadSize] = [2]uint16{*head2, *head3}
		*head2, *head3 = uint16(position), uint16(position)
		prefetched := (*[addressesPerKey]uintptr)(addresses[index%prefetchInterval*addressesPerKey:])
		shortLink, source := insertKey(&f.heads[shortTable][hashes.short>>tagBits], hashes.short, position)
		f.recentLinks[shortTable][position%lookaheadSize], prefetched[0] = shortLink, arena.Locate(f.plain, source)
		longLink, source := insertKey(&f.heads[longTable][hashes.long>>tagBits], hashes.long, position)
		f.recentLinks[longTable][position%lookaheadSize], prefetched[1] = longLink, arena.Locate(f.plain, source)
		binary.LittleEndian.PutUint64(links[linkPairSize*index:], uint64(shortLink)|uint64(longLink)<<linkBits)
		next := f.hashKey(binary.LittleEndian.Uint64(keys[index:]))
		*hashes = next
		prefetched[2] = arena.Locate(f.heads[longTable], next.long>>tagBits)
		prefetched[3] = arena.Locate(f.heads[shortTable], next.short>>tagBits)
		prefetched[4] = arena.Locate(f.heads3[:], uint32(next.near))
		if index%prefetchInterval == prefetchInterval-1 {
			arena.Prefetch(addresses[:])
		}
	}
}

// insertKey makes position the head of hash. It returns its link, and the position that a search compares with it.
func insertKey(head *uint32, hash, position uint32) (link, source uint32) {
	previous := *head ^ hash&tagMask
	*head = (position+1)<<tagBits | hash&tagMask
	source = previous >> tagBits
	link = min(position-source, linkDistanceMask)
	if previous&tagMask != 0 {
		link, source = link|collisionFlag, position // No search reads the source of a collision.
	}
	return link, source
}

func (f *finder) insertAhead(position int) {
	for f.insertedCount < min(position+xz.MaxMatchLength+2, len(f.plain)) {
		f.insertBatch()
	}
}

// loadLink returns the link of a position near the search.
func (f *finder) loadLink(table, position int) uint32 {
	return f.recentLinks[table&1][position&(lookaheadSize-1)]
}

// followOldLink is followLink for any position in the window.
func (f *finder) followOldLink(table, position int) int {
	pair := binary.LittleEndian.Uint64(f.links[position&f.linkMask*linkPairSize:])
	return position - 1 - int(pair>>(table&1*linkBits)&linkDistanceMask)
}

// followLink returns the previous position with the hash of the key at position, or one outside the window.
func (f *finder) followLink(table, position int) int {
	return position - 1 - int(f.loadLink(table, position)&linkDistanceMask)
}

// appendMatches appends matches at position that are longer than bestLength, in increasing length up to limit. It
// follows only the first link of each key, whose source has been prefetched.
func (f *finder) appendMatches(matches []candidate, position, limit, bestLength int) []candidate {
	plain := f.plain
	data := plain[position : position+limit]
	lowest := max(position-f.maxDistance, 0)
	enough := min(limit, niceLength)
	try := func(source int) bool {
		if source < lowest || plain[source+bestLength] != data[bestLength] {
			return false
		}
		length := xz.CountCommonPrefix(plain[source:], data)
		if length <= bestLength {
			return false
		}
		bestLength = length
		token := xz.Token{Kind: xz.KindMatch, Length: uint16(length), Distance: uint32(position - source)}
		matches = append(matches, candidate{Token: token})
		return true
	}
	for index, link := range f.nearLinks[position%lookaheadSize] {
		if bestLength < min(enough, index+2) {
			try(position - 1 - int(uint16(position-1)-link))
		}
	}
	for table, keySize := range [2]int{shortKeySize, longKeySize} {
		first := f.followLink(table, position)
		for bestLength < enough && (table == longTable || bestLength < longKeySize-1) {
			// A longer match also contains the key that ends one byte after the best match.
			offset := max(bestLength+1-keySize, 0)
			link := f.loadLink(table, position+offset)
			if link&collisionFlag != 0 || !try(min(first, position-1-int(link&linkDistanceMask))) {
				break
			}
		}
	}
	return matches
}

// findNearest returns the distance of the nearest match of length bytes at position, or zero. It follows the chain of
// the key within the match whose previous occurrence is farthest, because that key is probably the rarest.
func (f *finder) findNearest(position, length int) uint32 {
	table, keySize := shortTable, shortKeySize
	if length >= longKeySize {
		table, keySize = longTable, longKeySize
	}
	source, offset := f.followLink(table, position), 0
	for keyOffset := 1; keyOffset+keySize <= length; keyOffset++ {
		if other := f.followLink(table, position+keyOffset) - keyOffset; other < source {
			source, offset = other, keyOffset
		}
	}
	data := f.plain[position : position+length]
	for depth := 0; depth < maxSearchDepth && source >= max(position-f.maxDistance, 0); depth++ {
		if xz.CountCommonPrefix(f.plain[source:], data) == length {
			return uint32(position - source)
		}
		source = f.followOldLink(table, source+offset) - offset
	}
	return 0
}

// isRepeated returns 1 if the table's key at position has occurred before, and otherwise 0.
func (f *finder) isRepeated(table, position int) int {
	return entropy.ToBit(f.loadLink(table, position)&collisionFlag == 0)
}

// classify returns a context below 4 for the keys at position. It reads only links, which are in the cache.
func (f *finder) classify(position int) int {
	position = min(position, len(f.plain)-1)
	return f.isRepeated(longTable, position)<<1 | f.isRepeated(shortTable, position)
}

// probeMatch returns the length and the distance of one match at position that may have minLength bytes, or zeros.
func (f *finder) probeMatch(position, minLength int) (length, distance int) {
	table, offset := longTable, max(minLength-longKeySize, 0)
	if f.isRepeated(table, position+offset) == 0 {
		table, offset = shortTable, max(minLength-shortKeySize, 0)
		if minLength >= longKeySize || f.isRepeated(table, position+offset) == 0 {
			return 0, 0
		}
	}
	source := min(f.followLink(table, position), f.followLink(table, position+offset)-offset)
	if source < max(position-f.maxDistance, 0) {
		return 0, 0
	}
	data := f.plain[position:min(position+minLength+8, len(f.plain))]
	return xz.CountCommonPrefix(f.plain[source:], data), position - source
}
