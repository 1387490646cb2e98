package testbed

import (
	"errors"
	"fmt"
	"time"

	"github.com/vishvananda/netlink"

	"pkgswarm/internal/testing/workload"
)

const (
	frameSize = 1514
	// burstDuration sizes a shaped link's token bucket, which holds at least two frames.
	burstDuration = 5 * time.Millisecond
)

// Shape limits the link between the host and its gateway, frame headers
// included. Each direction has a drop-tail queue of queueDelay. A zero rate
// leaves that direction unchanged.
func (h *Host) Shape(uplink, downlink workload.Rate, queueDelay time.Duration) error {
	if h.gateway == nil {
		return errNoNamespace
	}
	unshaped, err := h.ReadCounters()
	err = errors.Join(err, shapeLink(h.netlink, h.link, uplink, queueDelay),
		shapeLink(h.gateway.netlink, h.gatewayLink, downlink, queueDelay))
	if err == nil && uplink != 0 {
		h.unshapedCounters.CompareAndSwap(nil, &unshaped)
		err = h.groupFrames(computeBurstSize(uplink) / frameSize)
	}
	if err != nil {
		return fmt.Errorf("shape the link of %s: %w", h.Address, err)
	}
	return nil
}

func computeBurstSize(rate workload.Rate) uint32 {
	return max(2*frameSize+100, uint32(float64(rate)*burstDuration.Seconds()))
}

func shapeLink(handle *netlink.Handle, link netlink.Link, rate workload.Rate, queueDelay time.Duration) error {
	if rate == 0 {
		return nil
	}
	burstSize := computeBurstSize(rate)
	return errors.Join(
		// Without segmentation offload, the counters include the headers of every frame.
		handle.LinkSetGSOMaxSegs(link, 1),
		handle.QdiscReplace(&netlink.Tbf{
			QdiscAttrs: netlink.QdiscAttrs{
				LinkIndex: link.Attrs().Index, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT,
			},
			Rate:   uint64(rate),
			Buffer: netlink.Xmittime(uint64(rate), burstSize),
			Limit:  burstSize + uint32(float64(rate)*queueDelay.Seconds()),
		}))
}

// groupFrames lets up to frameCount frames of a TCP connection wait in the uplink's queue as one packet, which needs
// one timer. The queue charges the headers of each. The packet passes the routers and the delay device whole, and
// a shaped downlink splits it (journal/benchmark-testbed.md).
func (h *Host) groupFrames(frameCount uint32) error {
	return errors.Join(
		h.netlink.LinkSetGSOMaxSegs(h.link, int(frameCount)),
		// An open connection reads the new limit only with a new route.
		h.SetSysctl("ipv4/route/flush", "1"))
}

// countShapedBytes returns the bytes that have left the uplink's queue, with the headers of every frame.
func (h *Host) countShapedBytes() (int64, error) {
	qdiscs, err := h.netlink.QdiscList(h.link)
	if err != nil {
		return 0, err
	}
	for _, qdisc := range qdiscs {
		if queue, isShaped := qdisc.(*netlink.Tbf); isShaped {
			return int64(queue.Statistics.Basic.Bytes), nil
		}
	}
	return 0, errors.New("the uplink has no tbf queue")
}
