package sourcetable

import "pkgswarm/internal/format/index"

// Published holds the values of the signed state that a table uses.
type Published struct {
	// NextPieceNumber exceeds every published key. It is zero while the tracker has no head.
	NextPieceNumber index.BlobKey
	// MirrorRates is parallel to the roster's mirrors. It holds bytes per second, or zero for no limit.
	MirrorRates []int64
}

// SetPublished replaces the values of the signed state.
func (t *Table) SetPublished(published Published) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.published = published
}

// CountHolders returns the size of the sample of the holders of key, which is at most SampleSize.
func (t *Table) CountHolders(key index.BlobKey) int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if f := t.lockFile(key, false); f != nil {
		defer f.mutex.Unlock()
		return len(f.holders)
	}
	return 0
}
