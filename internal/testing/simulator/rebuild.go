package simulator

import (
	"cmp"
	"slices"
	"time"

	"pkgswarm/internal/testing/workload"
)

const (
	// A file takes the figures of one of the sampleChoiceCount samples that are nearest to it in size.
	sampleChoiceCount = 10
	// maxDeltaRatio is the largest share of its package that a published delta has.
	maxDeltaRatio = 0.85
	// A peer rebuilds coreCount parts of about partSize bytes at a time.
	coreCount = 2
	partSize  = 6 << 20
)

// DeltaSample describes the delta of one real package.
type DeltaSample struct {
	PackageSize, DeltaSize int64
	RebuildTime            time.Duration
}

// drawDelta returns the bytes that a peer downloads for file, and the processor time of its rebuild.
func (s *simulation) drawDelta(file workload.File) (size int64, rebuildTime time.Duration) {
	if len(s.deltaSamples) == 0 {
		return file.Size, 0
	}
	nearestIndex, _ := slices.BinarySearchFunc(s.deltaSamples, DeltaSample{PackageSize: file.Size}, compareSampleSizes)
	choiceCount := min(sampleChoiceCount, len(s.deltaSamples))
	firstIndex := min(max(nearestIndex-choiceCount/2, 0), len(s.deltaSamples)-choiceCount)
	random := workload.NewRandom(s.trace.Archive.Config.Seed, "delta", file.PackageIndex, file.Generation)
	sample := s.deltaSamples[firstIndex+random.IntN(choiceCount)]
	scale := float64(file.Size) / float64(sample.PackageSize)
	if size = 1 + int64(scale*float64(sample.DeltaSize)); float64(size) > maxDeltaRatio*float64(file.Size) {
		return file.Size, 0
	}
	return size, time.Duration(scale * float64(sample.RebuildTime))
}

func compareSampleSizes(a, b DeltaSample) int { return cmp.Compare(a.PackageSize, b.PackageSize) }

// rebuildState is the processor of one peer.
type rebuildState struct {
	idleTimes [coreCount]time.Duration
	endTimes  map[*blob]time.Duration
}

// scheduleRebuild returns when the package of b is rebuilt. Only the first call for a blob takes processor time.
func (r *rebuildState) scheduleRebuild(b *blob, now time.Duration) time.Duration {
	if endTime, exists := r.endTimes[b]; exists {
		return endTime
	}
	partCount, endTime := 1+b.file.Size/partSize, now
	for range partCount {
		idleTime := &r.idleTimes[slices.Index(r.idleTimes[:], slices.Min(r.idleTimes[:]))]
		*idleTime = max(*idleTime, now) + b.rebuildTime/time.Duration(partCount)
		endTime = max(endTime, *idleTime)
	}
	r.endTimes[b] = endTime
	return endTime
}

// computeOwnBound returns the longer of the times that the downlink and the processor need for the missing blobs.
func (n *node) computeOwnBound(blobs []*blob) time.Duration {
	var size int64
	var rebuildTime time.Duration
	for _, b := range blobs {
		if n.stored[b.Key] {
			continue
		}
		size, rebuildTime = size+b.Size, rebuildTime+b.rebuildTime
		if d := n.downloads[b.Key]; d != nil {
			size -= min(d.receivedBytes, b.Size)
		}
	}
	downlink := link{rate: cmp.Or(n.machine.LANRate, n.machine.Class.Downlink)}
	_, transferTime := downlink.enqueue(0, int(size+size/segmentPayload*segmentHeader))
	return max(transferTime, rebuildTime/coreCount)
}

// fetchPackages is like fetchBlobs, but rebuilds each delta once all of it has arrived.
func (n *node) fetchPackages(blobs []*blob, isAwaited bool, onComplete func(last *blob)) {
	if len(n.deltaSamples) == 0 || len(blobs) == 0 {
		n.fetchBlobs(blobs, isAwaited, onComplete)
		return
	}
	remainingCount, endTime := len(blobs), n.now
	rebuild := func(b *blob) {
		endTime = max(endTime, n.rebuilds.scheduleRebuild(b, n.now))
		remainingCount--
		if remainingCount == 0 {
			n.scheduleAt(max(endTime, n.now), func() { onComplete(b) })
		}
	}
	for _, b := range blobs {
		n.fetchBlobs([]*blob{b}, isAwaited, func(*blob) { rebuild(b) })
	}
}
