package packagestorm

import (
	"time"

	"github.com/prometheus/procfs"

	"pkgswarm/internal/testing/testbed"
)

const samplingInterval = 100 * time.Millisecond

// Sample holds the totals of one machine from the acknowledgement until Time, which counts from its upgrade's start.
type Sample struct {
	Time time.Duration
	// CPUSeconds covers the peer and its workers.
	CPUSeconds               float64
	ReceivedBytes, SentBytes int64
	// IsBlockedOnDisk is set if one of their threads is in uninterruptible sleep at Time.
	IsBlockedOnDisk bool `json:",omitempty"`
}

// treeUsage describes a process and its descendants.
type treeUsage struct {
	cpuSeconds      float64
	residentBytes   int64
	isBlockedOnDisk bool
}

// addProcess adds a process and its descendants. It omits one that ends meanwhile.
func (u *treeUsage) addProcess(processID int) {
	const ticksPerSecond = 100
	process, err := procfs.NewProc(processID)
	if err != nil {
		return
	}
	if stat, err := process.Stat(); err == nil {
		u.cpuSeconds += stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksPerSecond
		u.residentBytes += int64(stat.ResidentMemory())
	}
	threads, _ := procfs.AllThreads(processID)
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && stat.State == "D" {
			u.isBlockedOnDisk = true
		}
	}
	for _, childID := range testbed.ListChildren(processID) {
		u.addProcess(childID)
	}
}

// usageMeter samples the peer and the link of one machine.
type usageMeter struct {
	upgrader  *upgrader
	startTime time.Time
	// initial holds the absolute counters at the acknowledgement. samples are relative to it.
	initial           Sample
	samples           []Sample
	peakResidentBytes int64
	// err is the last failure to read the link's counters.
	err error
}

func newUsageMeter(u *upgrader, startTime time.Time) *usageMeter {
	meter := &usageMeter{upgrader: u, startTime: startTime}
	meter.initial = meter.readSample()
	return meter
}

func (m *usageMeter) readSample() Sample {
	var usage treeUsage
	usage.addProcess(m.upgrader.peer.Process().PID())
	m.peakResidentBytes = max(m.peakResidentBytes, usage.residentBytes)
	counters, err := m.upgrader.link.ReadCounters()
	if err != nil {
		m.err = err
	}
	return Sample{
		Time: time.Since(m.startTime), CPUSeconds: usage.cpuSeconds - m.initial.CPUSeconds,
		ReceivedBytes: counters.ReceivedBytes - m.initial.ReceivedBytes,
		SentBytes:     counters.SentBytes - m.initial.SentBytes, IsBlockedOnDisk: usage.isBlockedOnDisk,
	}
}

func (m *usageMeter) addSample() { m.samples = append(m.samples, m.readSample()) }
