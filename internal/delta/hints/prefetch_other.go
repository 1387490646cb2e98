//go:build !amd64 && !arm64

package hints

func prefetchMemory([]uintptr) {}
