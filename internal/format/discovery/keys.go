package discovery

import (
	"iter"
	"slices"

	"pkgswarm/internal/format/index"
)

// EncodeKeys returns the successive differences of the distinct keys in ascending order.
func EncodeKeys(keys []index.BlobKey) []uint64 {
	var differences []uint64
	var previous index.BlobKey
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		differences = append(differences, uint64(key-previous))
		previous = key
	}
	return differences
}

// DecodeKeys is the inverse of [EncodeKeys].
func DecodeKeys(differences []uint64) iter.Seq[index.BlobKey] {
	return func(yield func(index.BlobKey) bool) {
		var key index.BlobKey
		for _, difference := range differences {
			key += index.BlobKey(difference)
			if !yield(key) {
				return
			}
		}
	}
}
