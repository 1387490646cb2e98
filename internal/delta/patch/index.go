package patch

import (
	"encoding/binary"
	"math/bits"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/xz"
)

const (
	shortKeySize = 8
	longKeySize  = 32
	// maxSampleCount bounds each hash table at 384 MiB. A larger base is sampled at a larger stride.
	maxSampleCount = 1<<26 - 1
	searchDepth    = 6
	// A new alignment must match minGain more bytes than the current one, up to lookaheadSize after the exact match.
	minGain       = 14
	lookaheadSize = 48
)

// Copy states that Length bytes of the target at Position resemble those of the base at Source.
type Copy struct {
	Position, Source, Length int32
}

func (c Copy) end() int   { return int(c.Position + c.Length) }
func (c Copy) shift() int { return int(c.Source - c.Position) }

// hashTable chains the samples of the base that have the same hash. Sample n starts at (n-1)*stride.
type hashTable struct {
	heads, links    []uint32
	keySize, stride int
}

func newHashTable(memory *arena.Arena, base []byte, keySize, stride int) hashTable {
	sampleCount := len(base)/stride + 1
	table := hashTable{
		heads:   arena.Allocate[uint32](memory, 1<<(bits.Len(uint(sampleCount))-1)),
		links:   arena.Allocate[uint32](memory, sampleCount+1),
		keySize: keySize,
		stride:  stride,
	}
	for sample, offset := uint32(1), 0; offset+longKeySize <= len(base); sample, offset = sample+1, offset+stride {
		head := table.findHead(base[offset:])
		table.links[sample], *head = *head, sample
	}
	return table
}

func (t *hashTable) findHead(key []byte) *uint32 {
	var hash uint64
	for offset := 0; offset < t.keySize; offset += 8 {
		hash = (bits.RotateLeft64(hash, 29) + binary.LittleEndian.Uint64(key[offset:])) * 0x9e3779b185ebca87
	}
	return &t.heads[hash>>32*uint64(len(t.heads))>>32]
}

// Index finds approximate matches in a base. It is safe for concurrent use.
type Index struct {
	base   []byte
	tables [2]hashTable
}

// NewIndex indexes base, which must be smaller than 1 GiB. The index is valid until memory is freed.
func NewIndex(memory *arena.Arena, base []byte) *Index {
	// An odd stride samples every offset within the records of a table.
	stride := max(3, len(base)/maxSampleCount+1) | 1
	return &Index{base, [2]hashTable{
		newHashTable(memory, base, longKeySize, 2*stride+1),
		newHashTable(memory, base, shortKeySize, stride),
	}}
}

// FindAlignments returns exact matches, in target order, that each begin a better alignment of target with the base
// than the one before. This is bsdiff's rule, with hash tables instead of a suffix array.
func (x *Index) FindAlignments(target []byte) []Copy {
	var alignments []Copy
	shift, previousEnd := len(x.base), 0
	for position := 0; position+longKeySize <= len(target); {
		if length := xz.CountCommonPrefix(x.base[min(position+shift, len(x.base)):], target[position:]); length >= 8 {
			position += length
			previousEnd = position
			continue
		}
		source, length := x.findMatch(target[position:], position+shift)
		window := target[position:min(position+length+lookaheadSize, len(target))]
		if length == 0 || x.countEqualBytes(window, source)-x.countEqualBytes(window, position+shift) < minGain {
			position += 1 + length/16
			continue
		}
		shift = source - position
		start := position
		for start > previousEnd && start+shift > 0 && x.base[start+shift-1] == target[start-1] {
			start--
		}
		position += length
		previousEnd = position
		alignments = append(alignments, Copy{int32(start), int32(start + shift), int32(position - start)})
	}
	return alignments
}

// findMatch returns a long prefix of data in the base, preferring one near expectedSource.
func (x *Index) findMatch(data []byte, expectedSource int) (source, length int) {
	data = data[:min(len(data), 4096)]
	bestScore := 0
	for tableIndex := range x.tables {
		table := &x.tables[tableIndex]
		sample := *table.findHead(data)
		for depth := 0; sample != 0 && depth < searchDepth; depth++ {
			offset := int(sample-1) * table.stride
			sample = table.links[sample]
			commonLength := xz.CountCommonPrefix(x.base[offset:], data)
			score := 4*commonLength - entropy.CountBits(max(offset-expectedSource, expectedSource-offset))
			if commonLength >= shortKeySize && score > bestScore {
				source, length, bestScore = offset, commonLength, score
			}
		}
	}
	return source, length
}

func (x *Index) countEqualBytes(data []byte, source int) int {
	count := 0
	for offset, value := range x.base[min(source, len(x.base)):min(source+len(data), len(x.base))] {
		count += entropy.ToBit(value == data[offset])
	}
	return count
}
