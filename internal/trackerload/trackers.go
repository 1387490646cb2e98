package trackerload

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/testbed"
)

// pinProcess restricts every thread of a process to coreCount cores, starting at firstCore.
func pinProcess(processID, firstCore, coreCount int) error {
	var cores unix.CPUSet
	for offset := range coreCount {
		cores.Set((firstCore + offset) % runtime.NumCPU())
	}
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID))
	if err != nil {
		return err
	}
	for _, thread := range threads {
		var threadID int
		if _, err := fmt.Sscan(thread.Name(), &threadID); err != nil {
			return err
		}
		if err := unix.SchedSetaffinity(threadID, &cores); err != nil {
			return fmt.Errorf("pin thread %d to %d cores: %w", threadID, coreCount, err)
		}
	}
	return nil
}

// startServers starts the origin and the trackers, each tracker on its own coreCount cores unless that is zero.
func startServers(ctx context.Context, cluster *testbed.Cluster, coreCount int) error {
	if err := cluster.InitializeSwarm(ctx); err != nil {
		return err
	}
	for _, node := range cluster.Trackers {
		node.Environment = append(node.Environment, fmt.Sprintf("GOMAXPROCS=%d", coreCount))
	}
	if err := cluster.StartServers(ctx); err != nil || coreCount == 0 {
		return err
	}
	for trackerIndex, node := range cluster.Trackers {
		if err := pinProcess(node.Process().PID(), trackerIndex*coreCount, coreCount); err != nil {
			return err
		}
	}
	return nil
}

// trackerUsage holds the kernel's counters for one tracker process.
type trackerUsage struct {
	peakResidentBytes int64
	cpuTime           time.Duration
	// writtenBytes includes TLS framing, but no TCP or IP headers.
	writtenBytes, writeCount int64
}

// readUsages updates the element of usages for each running tracker.
func readUsages(trackers []*testbed.Node, usages []trackerUsage) error {
	for trackerIndex, node := range trackers {
		process := node.Process()
		if process == nil {
			continue
		}
		resources, err := process.ReadUsage()
		if err != nil {
			return err
		}
		path := fmt.Sprintf("/proc/%d/io", process.PID())
		counters, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		usage := trackerUsage{peakResidentBytes: resources.PeakResidentBytes, cpuTime: resources.CPUTime}
		var ignored int64
		if _, err := fmt.Sscanf(string(counters), "rchar: %d\nwchar: %d\nsyscr: %d\nsyscw: %d", &ignored, &usage.writtenBytes, &ignored, &usage.writeCount); err != nil {
			return fmt.Errorf("parse %s: %w", path, err)
		}
		usages[trackerIndex] = usage
	}
	return nil
}
