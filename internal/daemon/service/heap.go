package service

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// Between two collections the heap grows by maxHeapGrowth, or by minGCPercent of a large live heap.
	maxHeapGrowth    = 6 << 20
	minGCPercent     = 25
	defaultGCPercent = 100
)

// LimitHeapGrowth keeps the garbage collector from doubling a large heap, for the
// rest of the process's life. It does nothing if the environment sets GOGC.
func LimitHeapGrowth() {
	if os.Getenv("GOGC") == "" {
		adjustGCPercent(defaultGCPercent)
	}
}

// adjustGCPercent runs again after the next collection.
func adjustGCPercent(previousPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	percent := computeGCPercent(samples[0].Value.Uint64())
	if percent != previousPercent {
		debug.SetGCPercent(percent)
	}
	// An object with a pointer never shares its allocation, so the next collection frees it.
	runtime.AddCleanup(new(*byte), adjustGCPercent, percent)
}

func computeGCPercent(liveBytes uint64) int {
	return int(max(defaultGCPercent*maxHeapGrowth/max(liveBytes, maxHeapGrowth), minGCPercent))
}
