package testbed

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	delayDeviceName  = "delay"
	delayQueueCount  = 8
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
	n.mutex.Lock()
	n.delayQueues = device.Fds
	n.mutex.Unlock()
	for _, queue := range device.Fds {
		go delayPackets(queue, minRoundTrip/2, maxRoundTrip/2)
	}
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

// delayPackets writes each packet of queue back after its delay, until queue is closed.
func delayPackets(queue *os.File, minDelay, maxDelay time.Duration) {
	var steps [delayStepCount]chan delayedPacket
	for stepIndex := range steps {
		steps[stepIndex] = make(chan delayedPacket, delayQueueLength)
		defer close(steps[stepIndex])
		go func() {
			for packet := range steps[stepIndex] {
				time.Sleep(time.Until(packet.dueTime))
				_, _ = queue.Write(packet.data) // A failed write is a lost packet.
			}
		}()
	}
	buffer := make([]byte, frameSize)
	for {
		length, err := queue.Read(buffer)
		if err != nil {
			return
		}
		// Fibonacci hashing of a sum gives both directions of a pair the same step.
		addressSum := binary.BigEndian.Uint32(buffer[ipv4SourceOffset:]) + binary.BigEndian.Uint32(buffer[ipv4DestinationOffset:])
		stepIndex := addressSum * 0x9e3779b1 >> (32 - delayStepBits)
		delay := minDelay + (maxDelay-minDelay)*time.Duration(stepIndex)/(delayStepCount-1)
		steps[stepIndex] <- delayedPacket{bytes.Clone(buffer[:length]), time.Now().Add(delay)}
	}
}
