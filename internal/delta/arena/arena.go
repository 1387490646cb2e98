// Package arena allocates large buffers outside the Go heap. The garbage collector would double their footprint and
// return them to the kernel late, and the codec's randomly accessed tables need huge pages.
package arena

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	minMappedSize = 512 << 10
	hugePageSize  = 2 << 20
)

// Arena owns buffers that are freed together. The zero value is empty. It is not safe for concurrent use.
type Arena struct {
	mappings [][]byte
}

// Allocate returns count zeroed elements that are valid until memory.Free. Element must not contain pointers.
// Pages that are never accessed occupy no memory.
func Allocate[Element any](memory *Arena, count int) []Element {
	// A variable of type Element could be megabytes on the heap.
	size := count * int(unsafe.Sizeof(*(*Element)(nil)))
	if size < minMappedSize {
		return make([]Element, count)
	}
	size = (size + hugePageSize - 1) &^ (hugePageSize - 1)
	mapping, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		// The runtime reports exhausted memory as it does for any other allocation.
		return make([]Element, count)
	}
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // A kernel without huge pages is only slower.
	memory.mappings = append(memory.mappings, mapping)
	return unsafe.Slice((*Element)(unsafe.Pointer(&mapping[0])), count)
}

// Free releases every buffer of the arena, which can then be used again.
func (a *Arena) Free() {
	for _, mapping := range a.mappings {
		_ = unix.Munmap(mapping) // It fails only for a slice that Mmap did not return.
	}
	a.mappings = nil
}

// Locate returns the address of an element for [Prefetch]. index need not be valid.
func Locate[Element any](elements []Element, index uint32) uintptr {
	return uintptr(unsafe.Pointer(unsafe.SliceData(elements))) + uintptr(index)*unsafe.Sizeof(elements[0])
}
