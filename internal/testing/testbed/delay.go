package testbed

import (
	"bytes"
	"container/heap"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	delayDeviceName  = "delay"
	delayQueueCount  = 12
	delayBatchSize   = 64
	delayThreadNice  = -15
	delayQueueLength = 16384
	delayRouteTable  = 100
	// delayStepBits is the base-2 logarithm of the number of distinct delays.
	delayStepBits  = 3
	delayStepCount = 1 << delayStepBits

	// Each packet follows a virtio header. With it, the kernel neither segments large packets nor computes checksums.
	virtioHeaderSize      = 10
	ipv4SourceOffset      = virtioHeaderSize + 12
	ipv4DestinationOffset = virtioHeaderSize + 16
	maxPacketSize         = virtioHeaderSize + 1<<16
)

type delayedPacket struct {
	data    []byte
	dueTime time.Time
}

// packetQueue implements [heap.Interface]. Its user appends and reads packets itself, which avoids an allocation.
type packetQueue []delayedPacket

func (q *packetQueue) Len() int           { return len(*q) }
func (q *packetQueue) Less(i, j int) bool { return (*q)[i].dueTime.Before((*q)[j].dueTime) }
func (q *packetQueue) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *packetQueue) Push(any)           {}
func (q *packetQueue) Pop() any {
	(*q)[len(*q)-1] = delayedPacket{}
	*q = (*q)[:len(*q)-1]
	return nil
}

// delayTable holds the one-way delays of a network.
type delayTable struct {
	minDelay, maxDelay time.Duration
	// hostMicroseconds is indexed by an address's offset in 198.18.0.0/15.
	hostMicroseconds [1 << 17]atomic.Int32
}

func (t *delayTable) findHostEntry(address uint32) *atomic.Int32 {
	return &t.hostMicroseconds[address%uint32(len(t.hostMicroseconds))]
}

func (t *delayTable) computeDelay(packet []byte) time.Duration {
	source := binary.BigEndian.Uint32(packet[ipv4SourceOffset:])
	destination := binary.BigEndian.Uint32(packet[ipv4DestinationOffset:])
	// Fibonacci hashing of a sum gives both directions of a pair the same step.
	stepIndex := (source + destination) * 0x9e3779b1 >> (32 - delayStepBits)
	pairDelay := t.minDelay + (t.maxDelay-t.minDelay)*time.Duration(stepIndex)/(delayStepCount-1)
	return pairDelay +
		time.Duration(t.findHostEntry(source).Load()+t.findHostEntry(destination).Load())*time.Microsecond
}

// SetDelay adds delay to every packet from or to the host's public address. It must follow [Network.AddDelay].
func (h *Host) SetDelay(delay time.Duration) {
	h.network.delays.findHostEntry(binary.BigEndian.Uint32(h.Address.AsSlice())).Store(int32(delay.Microseconds()))
}

// AddDelay gives each pair of IPv4 hosts that communicate through Router a fixed
// extra round-trip time between minRoundTrip and maxRoundTrip. The router passes
// its packets through a TUN device to this process, so the kernel needs no netem.
// It may be called once.
func (n *Network) AddDelay(minRoundTrip, maxRoundTrip time.Duration) error {
	device := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: delayDeviceName}, Mode: netlink.TUNTAP_MODE_TUN,
		Flags: netlink.TUNTAP_MULTI_QUEUE_DEFAULTS | netlink.TUNTAP_VNET_HDR, Queues: delayQueueCount, NonPersist: true,
	}
	handle := n.Router.netlink
	if err := n.Router.RunInNamespace(func() error { return handle.LinkAdd(device) }); err != nil {
		return fmt.Errorf("create the delay device: %w", err)
	}
	n.delays = &delayTable{minDelay: minRoundTrip / 2, maxDelay: maxRoundTrip / 2}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for _, queue := range device.Fds {
		group.Go(func() {
			if err := delayPackets(ctx, queue, n.delays); err != nil {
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
func delayPackets(ctx context.Context, queue *os.File, delays *delayTable) error {
	defer queue.Close()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	descriptor := int(queue.Fd())
	attributes, err := unix.SchedGetAttr(0, 0)
	if err := errors.Join(err,
		unix.SetNonblock(descriptor, true),
		unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4),
		unix.Setpriority(unix.PRIO_PROCESS, 0, delayThreadNice),
	); err != nil {
		return err
	}
	var packets packetQueue
	var arrivalTime time.Time
	buffer := make([]byte, maxPacketSize)
	for ctx.Err() == nil {
		for range delayBatchSize {
			length, err := unix.Read(descriptor, buffer)
			if err != nil {
				break
			}
			// Distinct arrival times keep the packets of one pair of hosts in order.
			arrivalTime = arrivalTime.Add(time.Nanosecond)
			if now := time.Now(); now.After(arrivalTime) {
				arrivalTime = now
			}
			packets = append(packets, delayedPacket{
				bytes.Clone(buffer[:length]), arrivalTime.Add(delays.computeDelay(buffer)),
			})
			heap.Push(&packets, nil)
		}
		now := time.Now()
		for len(packets) > 0 && !packets[0].dueTime.After(now) {
			_, _ = unix.Write(descriptor, packets[0].data) // A failed write is a lost packet.
			heap.Pop(&packets)
		}
		wakeTime := now.Add(maxPollInterval)
		if len(packets) > 0 && packets[0].dueTime.Before(wakeTime) {
			wakeTime = packets[0].dueTime
		}
		timeout := unix.NsecToTimespec(max(0, time.Until(wakeTime).Nanoseconds()))
		// EINTR is an early wake-up.
		_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, &timeout, nil)
	}
	return unix.SchedSetAttr(0, attributes, 0)
}
