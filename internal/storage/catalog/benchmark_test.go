package catalog

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

var pathListFile = flag.String("paths", "", "file with one pool path per line, used in place of synthetic paths")

// benchmarkArchive replaces 2% of its packages in each generation.
type benchmarkArchive struct {
	*publisher
	initialPaths, paths []string
}

func newBenchmarkArchive(b *testing.B, fileCount int) *benchmarkArchive {
	archive := &benchmarkArchive{publisher: newPublisher(b, createCatalog(b))}
	var listedPaths []string
	if *pathListFile != "" {
		content, err := os.ReadFile(*pathListFile)
		testcheck.RequireNoError(b, err)
		listedPaths = strings.Fields(string(content))
	}
	var entries []index.Entry
	for fileIndex := range fileCount {
		path := fmt.Sprintf("pool/main/%[1]x/%[1]x_1.0-1_%s.deb",
			archive.random.Uint64(), []string{"all", "amd64"}[fileIndex%2])
		if len(listedPaths) > 0 {
			path = fmt.Sprint(fileIndex/len(listedPaths), "/", listedPaths[fileIndex%len(listedPaths)])
		}
		archive.initialPaths, archive.paths = append(archive.initialPaths, path), append(archive.paths, path)
		entries = append(entries, archive.createPackage(path))
	}
	archive.publishChanges(entries)
	return archive
}

func (a *benchmarkArchive) createPackage(path string) index.Entry {
	if strings.HasSuffix(path, "_all.deb") {
		return a.createEntry(path, "")
	}
	return a.createEntry(path, "amd64")
}

func (a *benchmarkArchive) publishUpgrades() {
	var entries []index.Entry
	var removedPaths []string
	for _, fileIndex := range a.random.Perm(len(a.paths))[:len(a.paths)/50] {
		removedPaths = append(removedPaths, a.paths[fileIndex])
		path := a.initialPaths[fileIndex]
		versionEnd := strings.LastIndex(path, "_")
		a.paths[fileIndex] = fmt.Sprint(path[:versionEnd], "+b", a.Generation(), path[versionEnd:])
		entries = append(entries, a.createPackage(a.paths[fileIndex]))
	}
	a.publishChanges(entries, removedPaths...)
	a.collectObjects()
}

func measureFileMegabytes(b *testing.B, catalog *Catalog) float64 {
	info, err := os.Stat(catalog.path)
	testcheck.RequireNoError(b, err)
	return float64(info.Size()) / 1e6
}

// measureHeapMegabytes returns the largest growth of the live heap while operation runs.
func measureHeapMegabytes(operation func()) float64 {
	defer debug.SetGCPercent(debug.SetGCPercent(5))
	readLiveHeap := func() float64 {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(samples)
		return float64(samples[0].Value.Uint64()) / 1e6
	}
	// The second collection empties sync.Pool's victim cache.
	runtime.GC()
	runtime.GC()
	initial, peak := readLiveHeap(), 0.0
	result := make(chan float64)
	go func() {
		for {
			select {
			case result <- peak:
				return
			case <-time.After(time.Millisecond):
				peak = max(peak, readLiveHeap()-initial)
			}
		}
	}()
	operation()
	return <-result
}

func measureMilliseconds(operation func()) float64 {
	start := time.Now()
	operation()
	return time.Since(start).Seconds() * 1e3
}

func BenchmarkArchiveSize(b *testing.B) {
	for _, fileCount := range []int{5_000, 60_000, 600_000} {
		b.Run(fmt.Sprint(fileCount), func(b *testing.B) {
			archive := newBenchmarkArchive(b, fileCount)
			for b.Loop() {
				timedPeer, profiledPeer := createCatalog(b), createCatalog(b)
				measureUpdate := func(name string) {
					b.ReportMetric(measureMilliseconds(func() {
						b.ReportMetric(float64(archive.updatePeer(timedPeer, nil))/1e3, name+"-kB")
					}), name+"-ms")
					b.ReportMetric(measureHeapMegabytes(func() { archive.updatePeer(profiledPeer, nil) }),
						name+"-heap-MB")
				}
				measureUpdate("join")
				b.ReportMetric(measureMilliseconds(archive.publishUpgrades), "publish-ms")
				measureUpdate("delta")
				b.ReportMetric(measureFileMegabytes(b, timedPeer), "file-MB")
				b.ReportMetric(measureMilliseconds(func() { reopenCatalog(b, timedPeer) }), "open-ms")
			}
		})
	}
}

// BenchmarkArchiveAge uses 8,000 piece numbers per generation, and continues at 2^32 after generation 15,000.
func BenchmarkArchiveAge(b *testing.B) {
	for b.Loop() {
		archive, peer, laggingPeer := newBenchmarkArchive(b, 2_000), createCatalog(b), createCatalog(b)
		for _, generation := range []uint64{300, 10_000, 15_000, 15_300} {
			for archive.Generation() < generation {
				archive.nextPieceNumber = max(archive.nextPieceNumber, archive.Generation()*8000+1,
					archive.Generation()/15_000<<32)
				archive.publishUpgrades()
				archive.updatePeer(peer, nil)
				testcheck.RequireNoError(b, archive.PruneRetired(b.Context(), 28, nil))
				testcheck.RequireNoError(b, peer.PruneRetired(b.Context(), 28, nil))
			}
			b.ReportMetric(measureFileMegabytes(b, peer), fmt.Sprint("file-MB@", generation))
			b.ReportMetric(float64(archive.updatePeer(createCatalog(b), nil))/1e3, fmt.Sprint("join-kB@", generation))
			b.ReportMetric(float64(archive.updatePeer(laggingPeer, nil))/1e3, fmt.Sprint("catch-up-kB@", generation))
		}
	}
}

func BenchmarkFirstStaging(b *testing.B) {
	archive := newBenchmarkArchive(b, 60_000)
	b.ReportAllocs()
	for b.Loop() {
		archive.updatePeer(createCatalog(b), nil)
	}
}
