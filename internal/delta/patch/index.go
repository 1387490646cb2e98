package patch

import (
	"encoding/binary"
	"math"
	"math/bits"

	"pkgswarm/internal/delta/arena"
	"pkgswarm/internal/delta/entropy"
	"pkgswarm/internal/delta/xz"
)

const (
	shortKeySize = 8
	longKeySize  = 32
	bucketSize   = 6
	// anchorBatchSize is the number of positions whose buckets are prefetched together.
	anchorBatchSize = 256
	// maxComparedSize bounds the time for one candidate.
	maxComparedSize = 4096
	// searchBatchSize is below anchorBatchSize, because a search often jumps.
	searchBatchSize = 32

	// One in anchorSpacing positions is an anchor. Each has a short key, and half of them a long one too.
	anchorSpacing  = 3
	bytesPerBucket = 9
	// maxBucketCount bounds the table at 768 MiB. A larger base has sparser anchors.
	maxBucketCount = 24 << 20

	// A new alignment must match minGain more bytes than the current one, up to lookaheadSize after the exact match.
	minGain       = 14
	lookaheadSize = 48
)

// bucket holds the last positions of the base whose keys have the same hash, and eight more bits of each hash.
type bucket struct {
	positions [bucketSize]uint32
	tags      [bucketSize]uint8
	nextIndex uint16
}

// probe is the lookup of one key.
type probe struct {
	position, bucketIndex uint32
	tag                   uint8
}

// Index finds approximate matches in a base. It is safe for concurrent use.
//
// It has only the keys at anchors, positions that their own bytes select. So a search skips most of the target too.
type Index struct {
	base    []byte
	buckets []bucket
	// An anchor is a position whose short key has a hash below anchorLimit.
	anchorLimit uint64
}

// probeList holds the probes of one batch.
type probeList struct {
	probes    [2 * anchorBatchSize]probe
	addresses [2 * anchorBatchSize]uintptr
	anchors   [anchorBatchSize]uint16
}

// hashWord makes no anchor of zeros, which are too frequent to locate anything.
func hashWord(data []byte) uint64 {
	word := binary.LittleEndian.Uint64(data)
	return (word^word>>29)*0x9e3779b185ebca87 - 1
}

// listProbes returns the probes of the anchors among up to count positions from start, and prefetches their buckets.
func (x *Index) listProbes(list *probeList, data []byte, start, count int) []probe {
	anchorCount := 0
	for offset := range min(count, len(data)-longKeySize+1-start) {
		list.anchors[uint8(anchorCount)] = uint16(offset)
		anchorCount += entropy.ToBit(hashWord(data[start+offset:start+offset+shortKeySize]) < x.anchorLimit)
	}
	probes := list.probes[:0]
	appendProbe := func(position int, hash uint64) {
		hash = (hash ^ hash>>32) * 0xc2b2ae3d27d4eb4f
		index := uint32(hash >> 32 * uint64(len(x.buckets)) >> 32)
		list.addresses[len(probes)] = arena.Locate(x.buckets, index)
		probes = append(probes, probe{uint32(position), index, uint8(hash>>24) | 1})
	}
	for _, offset := range list.anchors[:anchorCount] {
		position := start + int(offset)
		key := data[position : position+longKeySize]
		hash := hashWord(key)
		appendProbe(position, hash)
		if hash < x.anchorLimit/2 {
			appendProbe(position, hash+bits.RotateLeft64(hashWord(key[8:]), 17)+
				bits.RotateLeft64(hashWord(key[16:]), 34)+bits.RotateLeft64(hashWord(key[24:]), 51))
		}
	}
	arena.Prefetch(list.addresses[:len(probes)])
	return probes
}

// NewIndex indexes base, which must be smaller than 1 GiB. The index is valid until memory is freed.
func NewIndex(memory *arena.Arena, base []byte) *Index {
	idealCount := len(base)/bytesPerBucket + 1
	bucketCount := min(idealCount, maxBucketCount)
	anchorLimit := math.MaxUint64 / anchorSpacing / uint64(idealCount) * uint64(bucketCount)
	x := &Index{base, arena.Allocate[bucket](memory, bucketCount), anchorLimit}
	var list probeList
	for start := 0; start < len(base); start += anchorBatchSize {
		for _, next := range x.listProbes(&list, base, start, anchorBatchSize) {
			target := &x.buckets[next.bucketIndex]
			index := target.nextIndex
			target.positions[index], target.tags[index] = next.position, next.tag
			target.nextIndex = (index + 1) % bucketSize
		}
	}
	return x
}

// FindAlignments returns exact matches, in target order, that each begin a better alignment of target with the base
// than the one before. This is bsdiff's rule, with a hash table instead of a suffix array.
func (x *Index) FindAlignments(target []byte) []Copy {
	var alignments []Copy
	var list probeList
	var probes []probe
	shift, previousEnd, listedEnd := len(x.base), 0, 0
	for position := 0; position+longKeySize <= len(target); {
		if length := x.measureMatch(target, position, shift); length >= shortKeySize {
			position += length
			previousEnd = position
			continue
		}
		// One edited word is no reason to search.
		if position == previousEnd &&
			x.measureMatch(target[:position+longKeySize], position+wordSize, shift) >= shortKeySize {
			position += wordSize
			continue
		}
		if position >= listedEnd {
			probes, listedEnd = x.listProbes(&list, target, position, searchBatchSize), position+searchBatchSize
		}
		for len(probes) > 0 && int(probes[0].position) < position {
			probes = probes[1:]
		}
		if len(probes) == 0 || int(probes[0].position) > position {
			position++
			continue
		}
		source, length, backwardLength := x.findMatch(probes, target, previousEnd, shift)
		start := position - backwardLength
		window := target[start:min(position+length+lookaheadSize, len(target))]
		if length == 0 ||
			x.countEqualBytes(window, source-backwardLength)-x.countEqualBytes(window, start+shift) < minGain {
			position += 1 + length/16
			continue
		}
		shift = source - position
		position += length
		previousEnd = position
		alignments = append(alignments, Copy{int32(start), int32(start + shift), int32(position - start)})
	}
	return alignments
}

func (x *Index) measureMatch(target []byte, position, shift int) int {
	return xz.CountCommonPrefix(x.base[min(position+shift, len(x.base)):], target[position:])
}

// findMatch returns a long match at the position of the first probe, preferring one near the current shift. It also
// has backwardLength bytes before that position, from minStart on.
func (x *Index) findMatch(probes []probe, target []byte, minStart, shift int) (source, length, backwardLength int) {
	var sources [2 * bucketSize]uint32
	var addresses [len(sources)]uintptr
	position, count := int(probes[0].position), 0
	for ; len(probes) > 0 && int(probes[0].position) == position; probes = probes[1:] {
		found := &x.buckets[probes[0].bucketIndex]
		for index, candidate := range &found.positions {
			sources[count], addresses[count] = candidate, arena.Locate(x.base, candidate)
			count += entropy.ToBit(found.tags[index] == probes[0].tag)
		}
	}
	if count > 1 {
		arena.Prefetch(addresses[:count])
	}
	data, bestScore := target[position:min(position+maxComparedSize, len(target))], 0
	for _, candidate := range sources[:count] {
		offset := int(candidate)
		forward, backward := xz.CountCommonPrefix(x.base[offset:], data), 0
		if forward < shortKeySize {
			continue
		}
		for backward < min(position-minStart, offset, maxComparedSize) &&
			x.base[offset-1-backward] == target[position-1-backward] {
			backward++
		}
		if score := 4*(forward+backward) - entropy.CountMagnitudeBits(int32(offset-position-shift)); score > bestScore {
			source, length, backwardLength, bestScore = offset, forward, backward, score
		}
	}
	return source, length, backwardLength
}

func (x *Index) countEqualBytes(data []byte, source int) (count int) {
	const lowBits = 0x7f7f7f7f7f7f7f7f
	base := x.base[min(source, len(x.base)):]
	for ; len(base) >= 8 && len(data) >= 8; base, data = base[8:], data[8:] {
		difference := binary.LittleEndian.Uint64(base) ^ binary.LittleEndian.Uint64(data)
		count += int((^(difference&lowBits + lowBits | difference | lowBits) >> 7) * 0x0101010101010101 >> 56)
	}
	for offset := range min(len(base), len(data)) {
		count += entropy.ToBit(base[offset] == data[offset])
	}
	return count
}
