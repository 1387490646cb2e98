// Package syncmap is a typed [sync.Map], whose look-ups take no lock.
package syncmap

import (
	"iter"
	"sync"
)

// Map maps keys to pointers. It is safe for concurrent use, and its zero value is empty.
type Map[Key comparable, Value any] struct{ entries sync.Map }

func convertValue[Value any](untyped any, _ bool) *Value {
	value, _ := untyped.(*Value)
	return value
}

// Load returns the value of key, or nil.
func (m *Map[Key, Value]) Load(key Key) *Value { return convertValue[Value](m.entries.Load(key)) }

// Swap sets the value of key, and returns the previous one or nil.
func (m *Map[Key, Value]) Swap(key Key, value *Value) *Value {
	return convertValue[Value](m.entries.Swap(key, value))
}

// CompareAndDelete deletes key if it has value, and reports whether it did.
func (m *Map[Key, Value]) CompareAndDelete(key Key, value *Value) bool {
	return m.entries.CompareAndDelete(key, value)
}

// Values yields the values in no particular order. It may miss concurrent changes.
func (m *Map[Key, Value]) Values() iter.Seq[*Value] {
	return func(yield func(*Value) bool) {
		m.entries.Range(func(_, value any) bool { return yield(value.(*Value)) })
	}
}
