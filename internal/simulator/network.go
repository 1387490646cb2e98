package simulator

import (
	"container/heap"
	"time"

	"pkgswarm/internal/workload"
)

// Sizes on the wire, in bytes.
const (
	segmentPayload = 1448
	segmentHeader  = 66
	tlsOverhead    = 22
	handshakeSize  = 1300
)

type event struct {
	time     time.Duration
	sequence uint64
	apply    func()
}

// clock is the event queue. It implements [heap.Interface].
type clock struct {
	now      time.Duration
	sequence uint64
	events   []event
}

func (c *clock) Len() int      { return len(c.events) }
func (c *clock) Swap(i, j int) { c.events[i], c.events[j] = c.events[j], c.events[i] }
func (c *clock) Less(i, j int) bool {
	a, b := &c.events[i], &c.events[j]
	return a.time < b.time || (a.time == b.time && a.sequence < b.sequence)
}
func (c *clock) Push(value any) { c.events = append(c.events, value.(event)) }
func (c *clock) Pop() any {
	c.events = c.events[:len(c.events)-1]
	return nil
}

func (c *clock) scheduleAt(at time.Duration, apply func()) {
	c.sequence++
	heap.Push(c, event{at, c.sequence, apply})
}

func (c *clock) applyNextEvent() {
	next := c.events[0]
	heap.Pop(c)
	c.now = next.time
	next.apply()
}

// link is one direction of an access link: a lossless first-in, first-out queue.
type link struct {
	rate      workload.Rate
	freeAt    time.Duration
	sentBytes int64
}

// enqueue returns the times at which the first and the last of size bytes leave the link.
func (l *link) enqueue(now time.Duration, size int) (start, end time.Duration) {
	start = max(now, l.freeAt)
	l.freeAt = start
	if l.rate > 0 {
		l.freeAt += time.Duration(float64(size) / float64(l.rate) * float64(time.Second))
	}
	l.sentBytes += int64(size)
	return start, l.freeAt
}

type host struct{ uplink, downlink link }

// network delivers the messages between two hosts in order. It charges headers
// and acknowledgements, but models neither loss nor TCP congestion control.
type network struct {
	clock
	delay time.Duration
}

func (n *network) transmit(from, to *host, size int, deliver func()) {
	segmentCount := (size+tlsOverhead)/segmentPayload + 1
	size += tlsOverhead + segmentCount*segmentHeader
	start, sentAt := from.uplink.enqueue(n.now, size)
	n.scheduleAt(start+n.delay, func() {
		_, receivedAt := to.downlink.enqueue(n.now, size)
		n.scheduleAt(max(receivedAt, sentAt+n.delay), func() {
			to.uplink.enqueue(n.now, (segmentCount+1)/2*segmentHeader)
			deliver()
		})
	})
}
