// Package stack prepares the stack of a short-lived goroutine.
package stack

// frameSize makes the runtime select a stack of 8 KiB.
const frameSize = 5 << 10

// Reserve grows the caller's stack while it has few frames. Growing it later, deep in a call, copies and
// adjusts every frame, which took 7% of a loaded tracker's time (journal/tracker-cpu.md).
func Reserve() { readFrame(0) }

//go:noinline
func readFrame(offset int) byte {
	if offset == 0 {
		return 0
	}
	var frame [frameSize]byte
	frame[offset-1] = 1
	return frame[offset]
}
