package transport

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
)

// ipv6NetworkBits is the prefix length of one IPv6 LAN, in which a host can choose any address.
const ipv6NetworkBits = 64

var errConnectionLimit = errors.New("connection limit reached")

// SourceLimiter bounds a count in total and for each IPv4 address or IPv6 /64. It is safe for concurrent use.
type SourceLimiter struct {
	totalLimit  int
	sourceLimit int

	mutex        sync.Mutex
	totalCount   int
	sourceCounts map[netip.Prefix]int
}

// NewSourceLimiter returns a limiter with no slot in use.
func NewSourceLimiter(totalLimit, sourceLimit int) *SourceLimiter {
	return &SourceLimiter{totalLimit: totalLimit, sourceLimit: sourceLimit, sourceCounts: make(map[netip.Prefix]int)}
}

// AcquireSlot counts one use by source until the idempotent result is called.
// Loopback sources are subject to the total limit only.
func (l *SourceLimiter) AcquireSlot(source netip.Addr) (release func(), err error) {
	network := computeSourceNetwork(source)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.totalCount >= l.totalLimit {
		return nil, fmt.Errorf("%w: %d in total", errConnectionLimit, l.totalLimit)
	}
	if l.sourceCounts[network] >= l.sourceLimit && !source.IsLoopback() {
		return nil, fmt.Errorf("%w: %d from %s", errConnectionLimit, l.sourceLimit, network)
	}
	l.totalCount++
	l.sourceCounts[network]++
	return sync.OnceFunc(func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.totalCount--
		l.sourceCounts[network]--
		if l.sourceCounts[network] == 0 {
			delete(l.sourceCounts, network)
		}
	}), nil
}

func (l *SourceLimiter) isSourceAtLimit(source netip.Addr) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.sourceCounts[computeSourceNetwork(source)] >= l.sourceLimit && !source.IsLoopback()
}

func computeSourceNetwork(source netip.Addr) netip.Prefix {
	network, _ := source.Prefix(min(source.BitLen(), ipv6NetworkBits))
	return network
}

// admitConnection calls openConnection if source is within the limits, and counts the connection until it is closed.
func (l *SourceLimiter) admitConnection(source netip.Addr, openConnection func() (*Conn, error)) (*Conn, error) {
	release, err := l.AcquireSlot(source)
	if err != nil {
		return nil, err
	}
	conn, err := openConnection()
	if err != nil {
		release()
		return nil, err
	}
	conn.closeHooks = append(conn.closeHooks, release)
	return conn, nil
}
