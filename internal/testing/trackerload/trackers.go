package trackerload

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/testing/testbed"
)

// trackerUsage holds the counters of one tracker, or their sums.
type trackerUsage struct {
	cpuTime time.Duration
	// linkBytes covers both directions of the accepted links. It is zero unless the peers are multiplexed.
	linkBytes int64
}

// trackerProcess is one tracker under load.
type trackerProcess struct {
	node      *testbed.Node
	firstCore int
	// dialer is nil if each peer has its own socket.
	dialer atomic.Pointer[multiplexedDialer]
	// usage is the reading at readAt, which a killed or paused tracker keeps. earlierUsage precedes a restart.
	usage, earlierUsage trackerUsage
	readAt              time.Time
	hasFailed           bool
}

// trackerSet is the tracker processes under load.
type trackerSet struct {
	config            Config
	processes         []*trackerProcess
	peakResidentBytes int64
	// busiestCoreCount is the most cores that a tracker used between the last two readings.
	busiestCoreCount float64
}

// startTrackers starts each of nodes, on its own cores unless config.TrackerCoreCount is zero.
func startTrackers(ctx context.Context, nodes []*testbed.Node, config Config) (*trackerSet, error) {
	s := &trackerSet{config: config}
	for trackerIndex, node := range nodes {
		node.Environment = append(node.Environment, fmt.Sprintf("GOMAXPROCS=%d", config.TrackerCoreCount))
		node.Binary = cmp.Or(config.MultiplexedTrackerBinary, node.Binary)
		process := &trackerProcess{node: node, firstCore: trackerIndex * config.TrackerCoreCount}
		s.processes = append(s.processes, process)
	}
	return s, s.startProcesses(ctx)
}

func (s *trackerSet) startProcesses(ctx context.Context) error {
	var group errgroup.Group
	for _, process := range s.processes {
		group.Go(func() error { return process.startTracker(ctx, s.config) })
	}
	return group.Wait()
}

func (p *trackerProcess) startTracker(ctx context.Context, config Config) (err error) {
	if config.MultiplexedTrackerBinary == "" {
		err = p.node.Start(ctx)
	} else if err = p.node.Launch(); err == nil {
		err = testbed.WaitUntil(ctx, phaseTimeout, func(context.Context) error {
			dialer, err := newMultiplexedDialer(ctx, p.node.Address)
			if err == nil {
				p.dialer.Store(dialer)
			}
			return err
		})
	}
	if err == nil && config.TrackerCoreCount > 0 {
		err = testbed.PinProcess(p.node.Process().PID(), p.firstCore, config.TrackerCoreCount)
	}
	return err
}

func (s *trackerSet) dialTracker(ctx context.Context, source netip.Addr, address string) (net.Conn, error) {
	for _, process := range s.processes {
		if dialer := process.dialer.Load(); dialer != nil && process.node.Address == address {
			return dialer.openStream(source)
		}
	}
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: source.AsSlice()}}
	return dialer.DialContext(ctx, "tcp", address)
}

// injectFault must follow readUsage, because a killed tracker has no usage. Restarted trackers serve until ctx ends.
func (s *trackerSet) injectFault(ctx context.Context, fault string) error {
	switch first := s.processes[0]; fault {
	case FaultKill:
		first.node.Kill()
		first.hasFailed = true
	case FaultPause:
		first.node.Pause()
		first.hasFailed = true
	case FaultStall:
		first.node.Pause()
		defer first.node.Resume()
		return testbed.SleepUntil(ctx, time.Now().Add(stallDuration))
	case FaultRestart:
		var killers sync.WaitGroup
		for _, process := range s.processes {
			process.earlierUsage = process.usage
			killers.Go(process.node.Kill)
		}
		killers.Wait()
		return s.startProcesses(ctx)
	}
	return nil
}

func (s *trackerSet) readUsage() (total trackerUsage, err error) {
	s.busiestCoreCount = 0
	for _, process := range s.processes {
		if !process.hasFailed {
			if err := s.updateUsage(process); err != nil {
				return trackerUsage{}, err
			}
		}
		total.cpuTime, total.linkBytes = total.cpuTime+process.usage.cpuTime, total.linkBytes+process.usage.linkBytes
	}
	return total, nil
}

func (s *trackerSet) updateUsage(process *trackerProcess) error {
	resources, err := process.node.Process().ReadUsage()
	if err != nil {
		return err
	}
	now, usage := time.Now(), process.earlierUsage
	usage.cpuTime += resources.CPUTime
	if dialer := process.dialer.Load(); dialer != nil {
		linkBytes, err := dialer.fetchLinkBytes()
		if err != nil {
			return err
		}
		usage.linkBytes += linkBytes
	}
	coreCount := (usage.cpuTime - process.usage.cpuTime).Seconds() / now.Sub(process.readAt).Seconds()
	s.busiestCoreCount = max(s.busiestCoreCount, coreCount)
	s.peakResidentBytes = max(s.peakResidentBytes, resources.PeakResidentBytes)
	process.usage, process.readAt = usage, now
	return nil
}
