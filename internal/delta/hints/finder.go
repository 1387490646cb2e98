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
	// The finder inserts batchSize positions at once, so that their cache misses overlap. It is never more than
	// lookaheadSize ahead of a search.
	batchSize     = 256
	lookaheadSize = 2048

	// A link is (position+1)<<tagBits of the previous key with the same hash. Its low bits are zero if further bits
	// of the two hashes agree, which almost always means that the keys are equal.
	tagBits = 6
	tagMask = 1<<tagBits - 1

	shortKeySize = 4
	longKeySize  = 8
	// niceLength is the length at which xz's default preset takes a match without looking further.
	niceLength = 64
)

var (
	maxHeadBits  = 21
	shortDepth   = 2
	longDepth    = 4
	nearestDepth = 64
)

// finder approximates the results of xz's binary tree match finder with hash chains of 4-byte and 8-byte keys.
// Its results depend only on the block and the arguments, not on earlier searches.
type finder struct {
	plain         []byte
	maxDistance   int
	insertedCount int

	// The tables of 2-byte and 3-byte keys use xz's hash functions, and so have the same collisions.
	heads2    [1 << 10]uint32
	heads3    [1 << 16]uint32
	nearLinks [lookaheadSize][2]uint32
	// Index 0 of heads and of a link pair is for short keys, and index 1 for long keys.
	heads [2][]uint32
	links [][2]uint32
}

func countWindowBits(size int) int {
	return min(max(bits.Len(uint(size-1)), minWindowBits), maxWindowBits)
}

func (f *finder) allocate(memory *arena.Arena, maxBlockSize int) {
	windowBits := countWindowBits(maxBlockSize)
	f.links = arena.Allocate[[2]uint32](memory, 1<<windowBits)
	for index := range f.heads {
		f.heads[index] = arena.Allocate[uint32](memory, 1<<min(windowBits, maxHeadBits))
	}
}

func (f *finder) startBlock(plain []byte, dictionarySize int) {
	windowBits := countWindowBits(min(len(plain), dictionarySize))
	f.plain, f.insertedCount = plain, 0
	f.links = f.links[:1<<windowBits]
	f.maxDistance = dictionarySize
	if len(plain) > len(f.links) {
		f.maxDistance = min(dictionarySize, len(f.links)-lookaheadSize)
	}
	clear(f.heads2[:])
	clear(f.heads3[:])
	for index := range f.heads {
		f.heads[index] = f.heads[index][:1<<min(windowBits, maxHeadBits)]
		clear(f.heads[index])
	}
}

// insertBatch links the next positions to their predecessors.
func (f *finder) insertBatch() {
	start := f.insertedCount
	f.insertedCount += batchSize
	links := f.links[start&(len(f.links)-1):][:batchSize]
	nearLinks := f.nearLinks[start%lookaheadSize:][:batchSize]
	count := max(min(batchSize, len(f.plain)-longKeySize+1-start), 0)
	clear(links[count:])
	clear(nearLinks[count:])
	plain := f.plain[start:]
	crcTable := crc32.IEEETable
	for index := range nearLinks[:count] {
		key := binary.LittleEndian.Uint32(plain[index : index+4])
		hash := crcTable[byte(key)] ^ key>>8
		head2, head3 := &f.heads2[hash&0x3ff], &f.heads3[hash&0xffff]
		nearLinks[index][0], nearLinks[index][1] = *head2, *head3
		*head2, *head3 = uint32(start+index+1), uint32(start+index+1)
	}
	insertKeys(links[:count], 0, f.heads[0], plain, start, 0x9e3779b1<<32)
	insertKeys(links[:count], 1, f.heads[1], plain, start, 0x9e3779b185ebca87)
}

func insertKeys(links [][2]uint32, table int, heads []uint32, plain []byte, start int, multiplier uint64) {
	shift := 64 - tagBits - bits.TrailingZeros(uint(len(heads)))
	entry := uint32(start) << tagBits
	for index := range links {
		hash := binary.LittleEndian.Uint64(plain[index:index+8]) * multiplier >> (shift & 63)
		head, tag := &heads[hash>>tagBits], uint32(hash&tagMask)
		entry += 1 << tagBits
		links[index][table&1] = *head ^ tag
		*head = entry | tag
	}
}

func (f *finder) insertAhead(position int) {
	for f.insertedCount < min(position+2*xz.MaxMatchLength, len(f.plain)) {
		f.insertBatch()
	}
}

func (f *finder) loadLink(table, position int) uint32 {
	return f.links[position&(len(f.links)-1)][table&1]
}

// followLink returns the previous position with the hash of the key at position, or -1.
func (f *finder) followLink(table, position int) int {
	return int(f.loadLink(table, position)>>tagBits) - 1
}

// appendMatches appends matches at position of increasing length, up to limit, each the nearest that was found.
func (f *finder) appendMatches(matches []candidate, position, limit, bestLength int) []candidate {
	plain := f.plain
	data := plain[position : position+limit]
	lowest := max(position-f.maxDistance, 0)
	enough := min(limit, niceLength)
	try := func(source int) bool {
		if plain[source+bestLength] != data[bestLength] {
			return false
		}
		length := xz.CountCommonPrefix(plain[source:], data)
		if length <= bestLength {
			return false
		}
		bestLength = length
		matches = append(matches, candidate{Token: xz.Token{Kind: xz.KindMatch, Length: uint16(length), Distance: uint32(position - source)}})
		return true
	}
	for index, link := range f.nearLinks[position%lookaheadSize] {
		if int(link) > lowest && bestLength < min(enough, index+2) {
			try(int(link) - 1)
		}
	}
	source := position
	for depth := 0; depth < shortDepth && bestLength < min(enough, longKeySize-1); depth++ {
		// A longer match also contains the key that ends one byte after the best match. Either chain may skip ahead.
		offset := max(bestLength+1-shortKeySize, 0)
		source = min(f.followLink(0, source), f.followLink(0, position+offset)-offset)
		if source < lowest {
			return matches
		}
		try(source)
	}
	source = position
	offset := 0
	for depth := 0; depth < longDepth && bestLength < enough; depth++ {
		source = f.followLink(1, source+offset) - offset
		lastOffset := max(bestLength+1-longKeySize, 0)
		if other := f.followLink(1, position+lastOffset) - lastOffset; other < source {
			source, offset = other, lastOffset
		}
		if source < lowest {
			break
		}
		try(source)
	}
	return matches
}

// findNearest returns the distance of the nearest match of length bytes at position, or zero. It follows the chain of
// the key within the match whose previous occurrence is farthest, because that key is probably the rarest.
func (f *finder) findNearest(position, length int) uint32 {
	table, keySize := 0, shortKeySize
	if length >= longKeySize {
		table, keySize = 1, longKeySize
	}
	source, offset := f.followLink(table, position), 0
	for keyOffset := 1; keyOffset+keySize <= length; keyOffset++ {
		if other := f.followLink(table, position+keyOffset) - keyOffset; other < source {
			source, offset = other, keyOffset
		}
	}
	data := f.plain[position : position+length]
	for depth := 0; depth < nearestDepth && source >= max(position-f.maxDistance, 0); depth++ {
		if xz.CountCommonPrefix(f.plain[source:], data) == length {
			return uint32(position - source)
		}
		source = f.followLink(table, source+offset) - offset
	}
	return 0
}

// classify returns 2 if the long key at position has occurred before, 1 if only the short one has, and otherwise 0.
// It reads only links, which are in the cache.
func (f *finder) classify(position int) int {
	if position >= len(f.plain) {
		return 0
	}
	return entropy.ToBit(f.loadLink(0, position)&tagMask == 0) + 2*entropy.ToBit(f.loadLink(1, position)&tagMask == 0)
}
