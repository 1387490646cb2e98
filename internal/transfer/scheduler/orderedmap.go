package scheduler

// orderedMap is a map whose iteration order depends only on the operations
// applied to it, which keeps a seeded simulation reproducible.
type orderedMap[K comparable, V any] struct {
	indexes map[K]int
	keys    []K
	values  []V
}

// get returns the value of key, or the zero value.
func (m *orderedMap[K, V]) get(key K) (value V) {
	if valueIndex, found := m.indexes[key]; found {
		return m.values[valueIndex]
	}
	return value
}

// add inserts a key that is absent.
func (m *orderedMap[K, V]) add(key K, value V) {
	if m.indexes == nil {
		m.indexes = make(map[K]int)
	}
	m.indexes[key] = len(m.keys)
	m.keys = append(m.keys, key)
	m.values = append(m.values, value)
}

// remove deletes key by moving the last element to its index.
func (m *orderedMap[K, V]) remove(key K) {
	valueIndex, found := m.indexes[key]
	if !found {
		return
	}
	last := len(m.keys) - 1
	if last == 0 {
		*m = orderedMap[K, V]{}
		return
	}
	m.keys[valueIndex], m.values[valueIndex] = m.keys[last], m.values[last]
	m.indexes[m.keys[last]] = valueIndex
	delete(m.indexes, key)
	clear(m.values[last:])
	m.keys, m.values = m.keys[:last], m.values[:last]
}
