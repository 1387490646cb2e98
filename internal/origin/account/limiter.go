package account

import (
	"maps"
	"math"
	"time"

	"pkgswarm/internal/format/wire/trackerpb"
)

// Reports cannot be verified, and peer IDs cost nothing. So each address has a daily allowance for each figure.
const (
	decayTime = 24 * time.Hour
	// One machine may report archiveFactor times the archive's size, plus minMachineBytes.
	archiveFactor   = 4
	minMachineBytes = 64 << 20
	// Once minCrowdSize machines are online at other addresses, that is at most crowdMachineBytes.
	minCrowdSize      = 5
	crowdMachineBytes = 4 << 30
	// maxShare of what all other addresses have reported is always allowed.
	maxShare = 0.05
	// machineWaitCount limits the waits of one machine, so that a busy one does not decide the percentiles.
	machineWaitCount = 24
	// machineReportCount, one for every 3 s, limits the receipts that one machine can make the origin keep.
	machineReportCount = 28_800
	// maxSourcePeerCount exceeds the default limit of a tracker's connections from one address.
	maxSourcePeerCount = 1 << 16
)

// The indexes of a decayingSums.
const (
	byteFigureCount = 4
	waitIndex       = byteFigureCount
	reportIndex     = byteFigureCount + 1
)

// verdict states what an account does with a report.
type verdict int

const (
	counted verdict = iota
	countedWithoutWaits
	// excluded counts only toward [Figures.ExcludedBytes].
	excluded
	dropped
)

// decayingSums holds sums that decay with the time constant decayTime.
type decayingSums struct {
	values    [reportIndex + 1]float64
	updatedAt int64
}

func (s *decayingSums) advanceTime(now time.Time) {
	if elapsedSeconds := now.Unix() - s.updatedAt; elapsedSeconds > 0 {
		factor := math.Exp(-float64(elapsedSeconds) / decayTime.Seconds())
		for valueIndex := range s.values {
			s.values[valueIndex] *= factor
		}
	}
	s.updatedAt = now.Unix()
}

// limiter exists only in memory.
type limiter struct {
	total   decayingSums
	sources map[uint32]*decayingSums
}

// chargeReport adds to the sums of the report's source what the verdict counts.
func (l *limiter) chargeReport(now time.Time, swarm Swarm, relayed *trackerpb.RelayedUsageReport) verdict {
	source, report := l.sources[relayed.SourceHash], relayed.Report
	if source == nil {
		source = &decayingSums{}
		l.sources[relayed.SourceHash] = source
	}
	source.advanceTime(now)
	l.total.advanceTime(now)
	machineCount := float64(min(max(relayed.SourcePeerCount, 1), maxSourcePeerCount))
	if source.values[reportIndex] >= machineCount*machineReportCount {
		return dropped
	}
	source.values[reportIndex]++

	machineBytes := minMachineBytes + archiveFactor*float64(swarm.ArchiveBytes)
	if float64(swarm.OnlinePeerCount)-machineCount >= minCrowdSize {
		machineBytes = min(machineBytes, crowdMachineBytes)
	}
	byteCounts := [byteFigureCount]uint64{
		report.PackageBytes, report.BytesFromPeers, report.BytesFromServers, report.BytesSavedWithDeltas,
	}
	for valueIndex, byteCount := range byteCounts {
		otherBytes := l.total.values[valueIndex] - source.values[valueIndex]
		if byteCount > 0 &&
			source.values[valueIndex]+float64(byteCount) > max(machineCount*machineBytes, maxShare*otherBytes) {
			return excluded
		}
	}
	for valueIndex, byteCount := range byteCounts {
		source.values[valueIndex] += float64(byteCount)
		l.total.values[valueIndex] += float64(byteCount)
	}
	waitCount := source.values[waitIndex] + float64(len(report.WaitBuckets))
	if waitCount > machineCount*machineWaitCount {
		return countedWithoutWaits
	}
	source.values[waitIndex] = waitCount
	return counted
}

// removeIdleSources forgets the sources whose sums have decayed to 5%.
func (l *limiter) removeIdleSources(now time.Time) {
	maps.DeleteFunc(l.sources, func(_ uint32, source *decayingSums) bool {
		return source.updatedAt < now.Add(-3*decayTime).Unix()
	})
}
