package scheduler

import (
	"cmp"
	"slices"
)

// sortedMap is a map of up to a few thousand entries, in the order of its keys.
// It needs a third of the memory of an [orderedMap].
type sortedMap[K cmp.Ordered, V any] struct {
	keys   []K
	values []V
}

// get returns the value of key, or the zero value.
func (m *sortedMap[K, V]) get(key K) (value V) {
	if valueIndex, found := slices.BinarySearch(m.keys, key); found {
		return m.values[valueIndex]
	}
	return value
}

// add inserts a key that is absent.
func (m *sortedMap[K, V]) add(key K, value V) {
	valueIndex, _ := slices.BinarySearch(m.keys, key)
	m.keys, m.values = slices.Insert(m.keys, valueIndex, key), slices.Insert(m.values, valueIndex, value)
}

func (m *sortedMap[K, V]) remove(key K) {
	if valueIndex, found := slices.BinarySearch(m.keys, key); found {
		m.keys = slices.Delete(m.keys, valueIndex, valueIndex+1)
		m.values = slices.Delete(m.values, valueIndex, valueIndex+1)
	}
	if len(m.keys) == 0 {
		*m = sortedMap[K, V]{}
	}
}
