package rebuild

import (
	"sync"

	"github.com/bits-and-blooms/bitset"

	"pkgswarm/internal/format/index"
)

// reservations lets several jobs download one delta, as those of sibling packages do. The zero value is ready for use.
type reservations struct {
	mutex  sync.Mutex
	pieces map[index.BlobKey]map[*partialDownload]*bitset.BitSet
}

// reservePieces makes the network skip only the pieces that all downloads of d's key have reserved. It takes those of d
// from d.reserved, which is nil if d has no fetch.
func (r *Rebuilder) reservePieces(d *partialDownload) {
	all := &r.reservations
	all.mutex.Lock()
	defer all.mutex.Unlock()
	if all.pieces == nil {
		all.pieces = map[index.BlobKey]map[*partialDownload]*bitset.BitSet{}
	}
	if all.pieces[d.Key] == nil {
		all.pieces[d.Key] = map[*partialDownload]*bitset.BitSet{}
	}
	if all.pieces[d.Key][d] = d.reserved; d.reserved == nil {
		delete(all.pieces[d.Key], d)
	}
	var common *bitset.BitSet
	for _, reserved := range all.pieces[d.Key] {
		if common == nil {
			common = reserved
		} else {
			common = common.Intersection(reserved)
		}
	}
	if common == nil {
		delete(all.pieces, d.Key)
	}
	r.SetReservedPieces(d.Key, common)
}
