package service

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// PeerHeapGrowth keeps a peer under 64 MB of resident memory.
	PeerHeapGrowth = 6 << 20
	// ExporterHeapGrowth applies to a peer with an export, whose record of the trees makes each collection costly.
	ExporterHeapGrowth = 128 << 20
	// OriginHeapGrowth exceeds the live heap of a publish of 60,000 files, which a lower limit slows down.
	OriginHeapGrowth = 192 << 20

	// trackerGCPercent keeps a tracker under 24 kB of resident memory for each peer.
	trackerGCPercent = 80
	// A collection scans every goroutine's stack, so the heap may grow by growthPerStackByte times their used size.
	// That exceeds PeerHeapGrowth only with about a thousand requests in progress.
	growthPerStackByte = 8

	minGCPercent     = 25
	defaultGCPercent = 100
)

// LimitHeapGrowth lets the heap grow between two collections by at most maxGrowth bytes, or by minGCPercent
// of a large live heap, for the rest of the process's life. It does nothing if the environment sets GOGC.
func LimitHeapGrowth(maxGrowth uint64) {
	if os.Getenv("GOGC") == "" {
		adjustGCPercent(maxGrowth, defaultGCPercent)
	}
}

// LimitTrackerHeapGrowth is like [LimitHeapGrowth] for a tracker, whose heap is proportional to its peers.
func LimitTrackerHeapGrowth() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(trackerGCPercent)
	}
}

// adjustGCPercent runs again after the next collection.
func adjustGCPercent(maxGrowth uint64, previousPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	percent := computeGCPercent(max(maxGrowth, growthPerStackByte*samples[1].Value.Uint64()), samples[0].Value.Uint64())
	if percent != previousPercent {
		debug.SetGCPercent(percent)
	}
	// An object with a pointer never shares its allocation, so the next collection frees it.
	runtime.AddCleanup(new(*byte), func(percent int) { adjustGCPercent(maxGrowth, percent) }, percent)
}

func computeGCPercent(maxGrowth, liveBytes uint64) int {
	return int(max(defaultGCPercent*maxGrowth/max(liveBytes, maxGrowth), minGCPercent))
}
