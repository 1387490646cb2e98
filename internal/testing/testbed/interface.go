package testbed

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"pkgswarm/internal/testing/workload"
)

// Names of the intermediate devices that queue the traffic of an [AccessLink].
const (
	ingressDevice = "pkgswarm-in"
	egressDevice  = "pkgswarm-out"
)

// AccessLink emulates an access link on an existing interface of a dedicated
// machine, which has no gateway namespace in which to shape and count.
type AccessLink struct {
	Host      *Host
	Interface string
	Class     workload.Class
	// QueueDelay is the length of each direction's queue.
	QueueDelay time.Duration
	// FilteredPort is the TCP port on which an unreachable class drops inbound connections.
	FilteredPort int
	// ExemptPort, if set, is a TCP port whose outbound traffic is neither shaped nor
	// counted. The uplink queue is then invisible to the machine's TCP, like a router's.
	ExemptPort int
	// CountedSenders, if set, are the hosts whose arriving frames [Host.ReadCountedBytes] returns.
	// A count at the sender would include the frames that its queue drops.
	CountedSenders []*Host
}

// NewNode returns a stopped daemon of role outside any [Cluster]. The caller sets its other fields.
func NewNode(role string) *Node { return &Node{role: role} }

func (l *AccessLink) runScript(ctx context.Context, script, program string, arguments ...string) error {
	command := NewCommand(ctx, program, append(arguments, "-")...)
	command.Stdin = strings.NewReader(script)
	_, err := l.Host.RunCommand(command)
	return err
}

// Apply replaces the interface's queueing disciplines. It may be repeated.
func (l *AccessLink) Apply(ctx context.Context) error {
	l.Remove(ctx)
	err := l.runScript(ctx,
		fmt.Sprintf("link add %s up type ifb\nlink add %s up type ifb\n", ingressDevice, egressDevice), "ip", "-batch")
	if err != nil {
		return err
	}
	const redirectFormat = "filter add dev %s %s protocol ip prio 2 u32 match u32 0 0 action mirred egress redirect " +
		"dev %s\n"
	script := "qdisc add dev " + l.Interface + " clsact\n" +
		fmt.Sprintf(redirectFormat, l.Interface, "ingress", ingressDevice)
	if l.ExemptPort != 0 {
		for _, field := range []string{"sport", "dport"} {
			script += fmt.Sprintf("filter add dev %s egress protocol ip prio 1 u32 match ip %s %d 0xffff flowid 1:1\n",
				l.Interface, field, l.ExemptPort)
		}
		script += fmt.Sprintf(redirectFormat, l.Interface, "egress", egressDevice)
	}
	if err := l.runScript(ctx, script, "tc", "-batch"); err != nil {
		return err
	}
	if err := l.Shape(ctx, l.Class.Uplink, l.Class.Downlink); err != nil {
		return err
	}
	if len(l.CountedSenders) > 0 {
		script := formatCountingScript("input", "saddr", l.CountedSenders)
		if err := l.runScript(ctx, script, "nft", "--file"); err != nil {
			return err
		}
	}
	if !l.Class.Unreachable {
		return nil
	}
	return l.runScript(ctx, fmt.Sprintf(`table inet pkgswarm-bench {
		chain input { type filter hook input priority 0; iifname %q tcp dport %d ct state new drop; }
	}`, l.Interface, l.FilteredPort), "nft", "--file")
}

// Shape sets the rates of an applied link. A zero rate leaves that direction unchanged.
func (l *AccessLink) Shape(ctx context.Context, uplink, downlink workload.Rate) error {
	for device, rate := range map[string]workload.Rate{l.uplinkDevice(): uplink, ingressDevice: downlink} {
		if err := l.useDevice(device, func(handle *netlink.Handle, link netlink.Link) error {
			return shapeLink(handle, link, rate, l.QueueDelay)
		}); err != nil {
			return err
		}
	}
	if uplink == 0 {
		return nil
	}
	// TCP reads the segment limit of the interface, and an open connection does so only with a new route.
	return l.runScript(ctx, fmt.Sprintf("link set %s gso_max_segs 1\nroute flush cache\n", l.Interface), "ip", "-batch")
}

// Remove deletes the queueing disciplines, devices and rules of [AccessLink.Apply]. Any of them may be absent.
func (l *AccessLink) Remove(ctx context.Context) {
	_ = l.runScript(ctx, fmt.Sprintf("qdisc del dev %[1]s clsact\nqdisc del dev %[1]s root\n", l.Interface), "tc",
		"-force", "-batch")
	_ = l.runScript(ctx, fmt.Sprintf("link del %s\nlink del %s\n", ingressDevice, egressDevice), "ip",
		"-force", "-batch")
	_ = l.runScript(ctx, "delete table inet pkgswarm-bench", "nft", "--file")
	_ = l.runScript(ctx, "delete table ip counting", "nft", "--file")
}

func (l *AccessLink) uplinkDevice() string {
	if l.ExemptPort != 0 {
		return egressDevice
	}
	return l.Interface
}

func (l *AccessLink) useDevice(name string, action func(*netlink.Handle, netlink.Link) error) error {
	return l.Host.RunInNamespace(func() error {
		handle, err := netlink.NewHandle(unix.NETLINK_ROUTE)
		if err != nil {
			return err
		}
		defer handle.Close()
		link, err := handle.LinkByName(name)
		if err == nil {
			err = action(handle, link)
		}
		if err != nil {
			return fmt.Errorf("device %s: %w", name, err)
		}
		return nil
	})
}

// ReadCounters returns the bytes that have left each direction's queue.
func (l *AccessLink) ReadCounters() (counters Counters, err error) {
	for device, counter := range map[string]*int64{
		l.uplinkDevice(): &counters.SentBytes, ingressDevice: &counters.ReceivedBytes,
	} {
		if err := l.useDevice(device, func(_ *netlink.Handle, link netlink.Link) error {
			*counter = int64(link.Attrs().Statistics.TxBytes)
			return nil
		}); err != nil {
			return Counters{}, err
		}
	}
	return counters, nil
}
