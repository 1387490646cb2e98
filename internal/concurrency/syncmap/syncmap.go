// Package syncmap is a concurrent map whose look-ups take no lock. They have two cache misses in a large map, where
// those of [sync.Map] have five.
package syncmap

import (
	"iter"
	"sync/atomic"

	"github.com/puzpuzpuz/xsync/v4"
)

// Map maps keys to pointers. It is safe for concurrent use, and its zero value is empty.
type Map[Key comparable, Value any] struct {
	entries atomic.Pointer[xsync.Map[Key, *Value]]
}

func (m *Map[Key, Value]) ensureEntries() *xsync.Map[Key, *Value] {
	if m.entries.Load() == nil {
		m.entries.CompareAndSwap(nil, xsync.NewMap[Key, *Value]())
	}
	return m.entries.Load()
}

// Load returns the value of key, or nil.
func (m *Map[Key, Value]) Load(key Key) *Value {
	value, _ := m.ensureEntries().Load(key)
	return value
}

// Swap sets the value of key, and returns the previous one or nil.
func (m *Map[Key, Value]) Swap(key Key, value *Value) *Value {
	if previous, isPresent := m.ensureEntries().LoadAndStore(key, value); isPresent {
		return previous
	}
	return nil
}

// CompareAndDelete deletes key if it has value, and reports whether it did.
func (m *Map[Key, Value]) CompareAndDelete(key Key, value *Value) (isDeleted bool) {
	m.ensureEntries().Compute(key, func(current *Value, isPresent bool) (*Value, xsync.ComputeOp) {
		if isDeleted = isPresent && current == value; isDeleted {
			return nil, xsync.DeleteOp
		}
		return nil, xsync.CancelOp
	})
	return isDeleted
}

// Values yields the values in no particular order. It may miss concurrent changes.
func (m *Map[Key, Value]) Values() iter.Seq[*Value] {
	return func(yield func(*Value) bool) {
		m.ensureEntries().Range(func(_ Key, value *Value) bool { return yield(value) })
	}
}
