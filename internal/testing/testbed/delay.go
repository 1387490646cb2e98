package testbed

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	delayDeviceName  = "delay"
	delayQueueCount  = 6
	delayBatchSize   = 64
	delayThreadNice  = -15
	delayQueueLength = 16384
	delayRouteTable  = 100
	// delayStepBits is the base-2 logarithm of the number of distinct delays.
	delayStepBits  = 3
	delayStepCount = 1 << delayStepBits

	ipv4SourceOffset      = 12
	ipv4DestinationOffset = 16
)

type delayedPacket struct {
	data    []byte
	dueTime time.Time
}

// AddDelay gives each pair of IPv4 hosts that communicate through Router a fixed
// extra round-trip time between minRoundTrip and maxRoundTrip. The router passes
// its packets through a TUN device to this process, so the kernel needs no netem.
// It may be called once.
func (n *Network) AddDelay(minRoundTrip, maxRoundTrip time.Duration) error {
	device := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: delayDeviceName}, Mode: netlink.TUNTAP_MODE_TUN,
		Flags: netlink.TUNTAP_MULTI_QUEUE_DEFAULTS, Queues: delayQueueCount, NonPersist: true,
	}
	handle := n.Router.netlink
	if err := n.Router.RunInNamespace(func() error { return handle.LinkAdd(device) }); err != nil {
		return fmt.Errorf("create the delay device: %w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for _, queue := range device.Fds {
		group.Go(func() {
			if err := delayPackets(ctx, queue, minRoundTrip/2, maxRoundTrip/2); err != nil {
				slog.Error("a queue of the delay device failed", "error", err)
			}
		})
	}
	n.mutex.Lock()
	n.stopDelay = func() {
		cancel()
		group.Wait()
	}
	n.mutex.Unlock()
	delayedRule, undelayedRule := netlink.NewRule(), netlink.NewRule()
	delayedRule.Priority, delayedRule.Table, delayedRule.IifName = 1, unix.RT_TABLE_MAIN, delayDeviceName
	undelayedRule.Priority, undelayedRule.Table = 2, delayRouteTable
	everyAddress, err := netlink.ParseIPNet("0.0.0.0/0")
	if err := errors.Join(err,
		handle.LinkSetTxQLen(device, delayQueueLength),
		handle.LinkSetUp(device),
		handle.RouteAdd(&netlink.Route{LinkIndex: device.Index, Dst: everyAddress, Table: delayRouteTable}),
		handle.RuleAdd(delayedRule),
		handle.RuleAdd(undelayedRule),
	); err != nil {
		return fmt.Errorf("route through the delay device: %w", err)
	}
	return nil
}

// delayPackets writes each packet of queue back after its delay, until ctx is
// canceled. It stands in for the kernel, so it has its own high-priority thread
// and does not wait for the Go scheduler.
func delayPackets(ctx context.Context, queue *os.File, minDelay, maxDelay time.Duration) error {
	defer queue.Close()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	descriptor := int(queue.Fd())
	attributes, err := unix.SchedGetAttr(0, 0)
	if err := errors.Join(err, unix.SetNonblock(descriptor, true), unix.Setpriority(unix.PRIO_PROCESS, 0, delayThreadNice)); err != nil {
		return err
	}
	// Each step has one delay, so its packets are due in their order of arrival.
	var steps [delayStepCount][]delayedPacket
	buffer := make([]byte, frameSize)
	for ctx.Err() == nil {
		for range delayBatchSize {
			length, err := unix.Read(descriptor, buffer)
			if err != nil {
				break
			}
			// Fibonacci hashing of a sum gives both directions of a pair the same step.
			addressSum := binary.BigEndian.Uint32(buffer[ipv4SourceOffset:]) + binary.BigEndian.Uint32(buffer[ipv4DestinationOffset:])
			stepIndex := addressSum * 0x9e3779b1 >> (32 - delayStepBits)
			delay := minDelay + (maxDelay-minDelay)*time.Duration(stepIndex)/(delayStepCount-1)
			steps[stepIndex] = append(steps[stepIndex], delayedPacket{bytes.Clone(buffer[:length]), time.Now().Add(delay)})
		}
		now := time.Now()
		wakeTime := now.Add(maxPollInterval)
		for stepIndex, packets := range steps {
			for ; len(packets) > 0 && !packets[0].dueTime.After(now); packets = packets[1:] {
				_, _ = unix.Write(descriptor, packets[0].data) // A failed write is a lost packet.
			}
			if steps[stepIndex] = packets; len(packets) > 0 && packets[0].dueTime.Before(wakeTime) {
				wakeTime = packets[0].dueTime
			}
		}
		timeout := unix.NsecToTimespec(max(0, time.Until(wakeTime).Nanoseconds()))
		_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, &timeout, nil) // EINTR is an early wake-up.
	}
	return unix.SchedSetAttr(0, attributes, 0)
}
