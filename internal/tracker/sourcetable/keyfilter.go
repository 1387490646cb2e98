package sourcetable

import (
	"sync/atomic"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

const filterBitCount = 8192

// keyFilter is a Bloom filter of the keys that a peer has announced. Its size is
// fixed; a false positive only costs a LAN contact or a refill question.
type keyFilter [filterBitCount / 64]atomic.Uint64

// keyProbe holds the bit indexes of one key.
type keyProbe [3]uint16

func newKeyProbe(key index.BlobKey) keyProbe {
	hash := discovery.ComputeRendezvousScore(0, uint64(key))
	return keyProbe{uint16(hash) % filterBitCount, uint16(hash>>16) % filterBitCount, uint16(hash>>32) % filterBitCount}
}

// addKey reports whether key was certainly absent.
func (f *keyFilter) addKey(key index.BlobKey) (isNew bool) {
	for _, bitIndex := range newKeyProbe(key) {
		if word, bit := &f[bitIndex/64], uint64(1)<<(bitIndex%64); word.Load()&bit == 0 {
			word.Or(bit)
			isNew = true
		}
	}
	return isNew
}

func (f *keyFilter) mayContain(probe keyProbe) bool {
	for _, bitIndex := range probe {
		if f[bitIndex/64].Load()&(1<<(bitIndex%64)) == 0 {
			return false
		}
	}
	return true
}
