package trackerload

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/testing/testbed"
)

// trackerUsage holds the counters of one tracker, or their sums.
type trackerUsage struct {
	cpuTime time.Duration
	// linkBytes covers both directions of the accepted links. It is zero unless the peers are multiplexed.
	linkBytes int64
}

// trackerSet is the tracker processes under load.
type trackerSet struct {
	nodes []*testbed.Node
	// dialers maps the trackers' addresses. It is empty if each peer has its own socket.
	dialers map[string]*multiplexedDialer
	// usages holds the last reading of each tracker, because a killed or paused one has none.
	usages []trackerUsage
	// failedCount is the number of trackers, from the first, that are killed or paused.
	failedCount       int
	peakResidentBytes int64
}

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

// startTrackers starts each of nodes, on its own cores unless config.TrackerCoreCount is zero.
func startTrackers(ctx context.Context, nodes []*testbed.Node, config Config) (_ *trackerSet, err error) {
	s := &trackerSet{nodes: nodes, dialers: map[string]*multiplexedDialer{}, usages: make([]trackerUsage, len(nodes))}
	for trackerIndex, node := range nodes {
		node.Environment = append(node.Environment, fmt.Sprintf("GOMAXPROCS=%d", config.TrackerCoreCount))
		if config.MultiplexedTrackerBinary == "" {
			err = node.Start(ctx)
		} else {
			node.Binary = config.MultiplexedTrackerBinary
			err = s.startMultiplexedTracker(ctx, node)
		}
		if err == nil && config.TrackerCoreCount > 0 {
			err = pinProcess(node.Process().PID(), trackerIndex*config.TrackerCoreCount, config.TrackerCoreCount)
		}
		if err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *trackerSet) startMultiplexedTracker(ctx context.Context, node *testbed.Node) error {
	if err := node.Launch(); err != nil {
		return err
	}
	return testbed.WaitUntil(ctx, phaseTimeout, func(context.Context) (err error) {
		s.dialers[node.Address], err = newMultiplexedDialer(ctx, node.Address)
		return err
	})
}

func (s *trackerSet) dialTracker(ctx context.Context, source netip.Addr, address string) (net.Conn, error) {
	if dialer := s.dialers[address]; dialer != nil {
		return dialer.openStream(source)
	}
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: source.AsSlice()}}
	return dialer.DialContext(ctx, "tcp", address)
}

func (s *trackerSet) injectFault(fault string) {
	switch fault {
	case FaultKill:
		s.nodes[0].Kill()
		s.failedCount = 1
	case FaultPause:
		s.nodes[0].Pause()
		s.failedCount = 1
	}
}

func (s *trackerSet) readUsage() (total trackerUsage, err error) {
	for trackerIndex, node := range s.nodes {
		usage := &s.usages[trackerIndex]
		if trackerIndex >= s.failedCount {
			resources, err := node.Process().ReadUsage()
			if dialer := s.dialers[node.Address]; err == nil && dialer != nil {
				usage.linkBytes, err = dialer.fetchLinkBytes()
			}
			if err != nil {
				return trackerUsage{}, err
			}
			usage.cpuTime = resources.CPUTime
			s.peakResidentBytes = max(s.peakResidentBytes, resources.PeakResidentBytes)
		}
		total.cpuTime, total.linkBytes = total.cpuTime+usage.cpuTime, total.linkBytes+usage.linkBytes
	}
	return total, nil
}
