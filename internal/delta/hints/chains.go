package hints

import (
	"encoding/binary"
	"iter"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/xz"
)

const (
	chainKeySize  = 4
	chainHashBits = 16
	// maxChainWindowBits covers the dictionary of a kernel module.
	maxChainWindowBits = 20
	chainBatchSize     = 512
	maxChainDepth      = 32
)

// chainFinder is a match finder for rare searches. It has one hash table, so an insertion costs a few instructions.
// Its results depend only on the blocks so far and on the arguments.
type chainFinder struct {
	plain                      []byte
	maxDistance, insertedCount int
	// Heads and links hold positions plus origin, which grows with each block, so that no table needs to be cleared.
	origin int
	heads  [1 << chainHashBits]uint32
	// links is a ring buffer of the previous position with the same hash.
	links []uint32
}

func (f *chainFinder) allocate(memory *arena.Arena, maxBlockSize int) {
	f.links = arena.Allocate[uint32](memory, 1<<min(countWindowBits(maxBlockSize), maxChainWindowBits))
}

func (f *chainFinder) startBlock(plain []byte, dictionarySize int) {
	f.origin += f.insertedCount + 1
	f.plain, f.insertedCount, f.maxDistance = plain, 0, dictionarySize
	if len(plain) > len(f.links) {
		f.maxDistance = min(dictionarySize, len(f.links)-2*chainBatchSize)
	}
}

// loadLink returns the previous position with the hash of the key at position, or a negative one.
func (f *chainFinder) loadLink(position int) int {
	if position+chainKeySize > len(f.plain) {
		return -1
	}
	for f.insertedCount <= position {
		f.insertBatch()
	}
	return int(f.links[position&(len(f.links)-1)]) - f.origin
}

func (f *chainFinder) insertBatch() {
	start, heads := f.insertedCount, &f.heads
	f.insertedCount += chainBatchSize
	links, entry := (*[chainBatchSize]uint32)(f.links[start&(len(f.links)-1):]), uint32(start+f.origin)
	var padded [chainBatchSize + chainKeySize]byte
	keys := &padded
	if start+len(padded) <= len(f.plain) {
		keys = (*[len(padded)]byte)(f.plain[start:])
	} else {
		copy(padded[:], f.plain[start:])
	}
	for index := range links {
		head := &heads[binary.LittleEndian.Uint32(keys[index:])*0x9e3779b1>>(32-chainHashBits)]
		links[index], *head = *head, entry+uint32(index)
	}
}

// countLinkBits returns the bit length of the distance to the previous key like that at position, or 32 without one.
func (f *chainFinder) countLinkBits(position int) int {
	if source := f.loadLink(position); source >= 0 {
		return entropy.CountBits(position - source)
	}
	return 32
}

// iterateMatches yields the length and the distance of up to maxSearchCount matches at position that end by end. As in
// xz, each is the nearest one that is longer than the one before.
func (f *chainFinder) iterateMatches(position, end int) iter.Seq2[int, uint32] {
	return func(yield func(int, uint32) bool) {
		data, lowest := f.plain[position:min(end, position+xz.MaxMatchLength)], max(position-f.maxDistance, 0)
		// The search follows the chain of the key at offset, whose previous occurrence is the farthest.
		offset, length := 0, chainKeySize-1
		for range maxSearchCount {
			if length >= len(data) {
				return
			}
			source := f.loadLink(position+offset) - offset
			for keyOffset := offset + 1; keyOffset+chainKeySize <= length+1; keyOffset++ {
				if other := f.loadLink(position+keyOffset) - keyOffset; other < source {
					source, offset = other, keyOffset
				}
			}
			for depth := 0; ; depth++ {
				if depth == maxChainDepth || source < lowest {
					return
				}
				if f.plain[source+length] == data[length] {
					if next := xz.CountCommonPrefix(f.plain[source:], data); next > length {
						length = next
						break
					}
				}
				source = int(f.links[(source+offset)&(len(f.links)-1)]) - f.origin - offset
			}
			if !yield(length, uint32(position-source)) {
				return
			}
		}
	}
}
