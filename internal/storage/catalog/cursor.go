package catalog

import (
	"bytes"
	"fmt"

	"go.etcd.io/bbolt"

	"pkgswarm/internal/storage/boltfile"
)

// A key is absent only if its two neighbors are intact and in order. Every search therefore verifies the elements
// on both sides of its range. The database converts the panics of these functions to [ErrCorrupt].

// verifyElement takes the result of a cursor's movement and returns it without the checksum.
func verifyElement(key, value []byte) (_, payload []byte) {
	if key == nil {
		return nil, nil
	}
	return key, boltfile.StripChecksum(key, value)
}

// seekBefore moves cursor to the last key below target and returns that key, or nil if there is none.
func seekBefore(cursor *bbolt.Cursor, target []byte) []byte {
	moveBack := cursor.Prev
	next, _ := verifyElement(cursor.Seek(target))
	if next == nil {
		moveBack = cursor.Last
	}
	previous, _ := verifyElement(moveBack())
	// The keys of branch pages have no checksum. A damaged one leads to the wrong leaf.
	if next != nil && bytes.Compare(next, target) < 0 || previous != nil && bytes.Compare(previous, target) >= 0 {
		panic(fmt.Sprintf("search for key %x ended between keys %x and %x", target, previous, next))
	}
	return previous
}

// seekVerified moves cursor to the first key that is not below target.
func seekVerified(cursor *bbolt.Cursor, target []byte) (key, payload []byte) {
	seekBefore(cursor, target)
	return verifyElement(cursor.Seek(target))
}
