package transport

import (
	"container/list"
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/notify"
)

// slotRetryInterval separates the attempts of [EvictingLimiter.WaitForSlot].
const slotRetryInterval = 10 * time.Millisecond

// EvictingLimiter is a [SourceLimiter] whose slots no client can keep by neither sending nor reading. At a limit,
// it evicts the slot that has been blocked on its client for the longest time. It is safe for concurrent use.
type EvictingLimiter struct {
	limiter        *SourceLimiter
	minBlockedTime time.Duration

	mutex sync.Mutex
	// blockedSlots holds each blocked *Slot, in the order of blockedAt.
	blockedSlots list.List
}

// NewEvictingLimiter returns a limiter that evicts a slot only after it has been blocked for minBlockedTime.
func NewEvictingLimiter(totalLimit, sourceLimit int, minBlockedTime time.Duration) *EvictingLimiter {
	return &EvictingLimiter{limiter: NewSourceLimiter(totalLimit, sourceLimit), minBlockedTime: minBlockedTime}
}

// Slot is one use of an [EvictingLimiter]. It is blocked on its client unless its work count is positive.
type Slot struct {
	// Immutable.
	owner          *EvictingLimiter
	network        netip.Prefix
	release, evict func()

	// Guarded by owner.mutex.
	workCount  int
	isReleased bool
	blockedAt  time.Time
	element    *list.Element
	socket     net.Conn
}

// AcquireSlot returns a slot with a work count of zero, or an error if a limit is reached and no slot can be evicted.
// An eviction releases the slot and calls evict, which must end its use without blocking.
func (l *EvictingLimiter) AcquireSlot(source netip.Addr, evict func()) (*Slot, error) {
	slot := &Slot{owner: l, network: computeSourceNetwork(source), evict: evict}
	for {
		var err error
		if slot.release, err = l.limiter.AcquireSlot(source); err == nil {
			slot.AddWork(0)
			return slot, nil
		}
		evicted := l.releaseBlockedSlot(source)
		if evicted == nil {
			return nil, err
		}
		evicted.evict()
	}
}

// WaitForSlot is like AcquireSlot, but waits at the total limit until ctx ends.
func (l *EvictingLimiter) WaitForSlot(ctx context.Context, source netip.Addr, evict func()) (*Slot, error) {
	for {
		slot, err := l.AcquireSlot(source, evict)
		if err == nil || l.limiter.isSourceAtLimit(source) || !notify.WaitForDelay(ctx, slotRetryInterval) {
			return slot, err
		}
	}
}

// releaseBlockedSlot returns the slot that it has released to make room for source, or nil.
func (l *EvictingLimiter) releaseBlockedSlot(source netip.Addr) *Slot {
	needsSameNetwork, network := l.limiter.isSourceAtLimit(source), computeSourceNetwork(source)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	cutoff := time.Now().Add(-l.minBlockedTime)
	for element := l.blockedSlots.Front(); element != nil; {
		slot := element.Value.(*Slot)
		element = element.Next()
		switch {
		case slot.blockedAt.After(cutoff):
			return nil
		case needsSameNetwork && slot.network != network:
		case slot.hasSentRecently():
			slot.blockedAt = time.Now()
			l.blockedSlots.MoveToBack(slot.element)
		default:
			slot.releaseLocked()
			return slot
		}
	}
	return nil
}

// WatchSocket keeps s from eviction while the kernel sends data on socket. A write to a slow reader blocks until
// a third of the send buffer is free, which can take much longer than minBlockedTime.
func (s *Slot) WatchSocket(socket net.Conn) {
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	s.socket = socket
}

func (s *Slot) hasSentRecently() bool {
	if s.socket == nil {
		return false
	}
	info := readTCPInfo(s.socket)
	return info.Notsent_bytes > 0 && time.Duration(info.Last_data_sent)*time.Millisecond < s.owner.minBlockedTime
}

// AddWork changes the work count by delta, and restarts the time for which s is blocked.
func (s *Slot) AddWork(delta int) {
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	s.unlinkLocked()
	if s.workCount += delta; s.workCount <= 0 && !s.isReleased {
		s.blockedAt, s.element = time.Now(), s.owner.blockedSlots.PushBack(s)
	}
}

// Release frees s. It is idempotent.
func (s *Slot) Release() {
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	s.releaseLocked()
}

func (s *Slot) releaseLocked() {
	s.unlinkLocked()
	s.isReleased = true
	s.release()
}

func (s *Slot) unlinkLocked() {
	if s.element != nil {
		s.owner.blockedSlots.Remove(s.element)
		s.element = nil
	}
}
