package patch

import "pkgswarm/internal/delta/entropy"

// The sizes of the regions of the base whose displacement the model remembers, as powers of two.
const (
	fineRegionBits   = 4
	mappedRegionBits = 7
	coarseRegionBits = 13
)

// The sizes of the caches, as powers of two.
const (
	fineIndexBits   = 16
	mappedIndexBits = 17
	smallIndexBits  = 13
)

// displacement tells how far the addresses of one region have moved.
type displacement struct {
	key    uint32
	amount int32
}

// displacementCaches are direct-mapped.
type displacementCaches struct {
	// The first three are keyed by the region of the base to which a relative address points: fine and coarse learn
	// from edits, and mapped from the list of copies. value is keyed by the word itself, and absolute by the word
	// without its lowest byte.
	fine                    [1 << fineIndexBits]displacement
	mapped                  [1 << mappedIndexBits]displacement
	coarse, value, absolute [1 << smallIndexBits]displacement
	// salt separates the keys of different targets.
	salt uint32
}

// slot is a lookup in a cache.
type slot struct {
	entry *displacement
	key   uint32
}

func (s slot) isHit() bool        { return s.entry.key == s.key }
func (s slot) store(amount int32) { *s.entry = displacement{s.key, amount} }

// predictChange returns the slot's amount plus shift, or zero for a miss.
func (s slot) predictChange(shift int32) int32 {
	return (s.entry.amount + shift) & -int32(entropy.ToBit(s.isHit()))
}

// locateAddress returns where in the base the word at position of a copy points, if it is relative to its own end.
func locateAddress(position int, shift int32, word uint32) uint32 {
	return uint32(position+wordSize) + uint32(shift) + word
}

func (c *displacementCaches) findFine(address uint32) slot {
	key := address>>fineRegionBits + c.salt
	return slot{&c.fine[key%(1<<fineIndexBits)], key}
}

func (c *displacementCaches) findMapped(address uint32) slot {
	key := (address+1<<(mappedRegionBits-1))>>mappedRegionBits + c.salt
	return slot{&c.mapped[key%(1<<mappedIndexBits)], key}
}

func (c *displacementCaches) findCoarse(address uint32) slot {
	key := address>>coarseRegionBits + c.salt
	return slot{&c.coarse[key%(1<<smallIndexBits)], key}
}

func (c *displacementCaches) findValue(word uint32) slot {
	return slot{&c.value[hashContext(int(word), smallIndexBits)], word + c.salt}
}

func (c *displacementCaches) findAbsolute(word uint32) slot {
	key := word>>8 + c.salt
	return slot{&c.absolute[key%(1<<smallIndexBits)], key}
}

// startTarget records where the copies move each region of the base.
func (c *displacementCaches) startTarget(copies []Copy) {
	const regionSize = 1 << mappedRegionBits
	c.salt += 0x3c6ef35f
	for _, next := range copies {
		regionCount := (next.Length + (next.Source+regionSize/2)%regionSize) / regionSize
		for index := range regionCount {
			c.findMapped(uint32(next.Source + index*regionSize)).store(next.Position - next.Source)
		}
	}
}
