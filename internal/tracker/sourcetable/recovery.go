package sourcetable

import (
	"sync/atomic"
	"time"

	"pkgswarm/internal/format/index"
)

const (
	// StartupDuration is the time after a start in which earlier files get no grant that needs no mirror miss.
	StartupDuration = 5 * time.Second
	// MaxRecoveryDuration limits the time for which reconnections keep these files from being leased.
	MaxRecoveryDuration = 2 * time.Minute
	// Reconnections have ended after a recoveryInterval with fewer than minReconnectionCount,
	// or fewer than a reconnectionDivisor-th of the connected peers.
	recoveryInterval     = time.Second
	minReconnectionCount = 10
	reconnectionDivisor  = 1000
)

// recoveryState describes the time after a start in which the holders of a file may not have reconnected yet.
type recoveryState struct {
	// Table.mutex guards keyLimit, which exceeds the keys that were published before the start.
	keyLimit index.BlobKey
	// areReconnecting is set if the last interval had many reconnections. Once it is cleared, it stays so.
	areReconnecting atomic.Bool
	// reconnectionCount counts since intervalStart, which belongs to Maintain.
	reconnectionCount atomic.Int64
	intervalStart     time.Duration
}

// DeferLeases withholds the leases of files with a key below keyLimit until the clock has
// reached [StartupDuration] and reconnections have ended. It gives holders time to announce again.
func (t *Table) DeferLeases(keyLimit index.BlobKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recovery.keyLimit = keyLimit
	t.recovery.areReconnecting.Store(t.config.Now() < StartupDuration)
}

// isStarting reports whether the file with key gets no supplement, and origin access only after a mirror miss.
// These bytes are limited, so they do not wait for the last holder.
func (t *Table) isStarting(key index.BlobKey) bool {
	return key < t.recovery.keyLimit && t.readTime() < StartupDuration
}

// isRecovering reports whether the file with key gets no lease.
func (t *Table) isRecovering(key index.BlobKey) bool {
	return key < t.recovery.keyLimit && t.recovery.areReconnecting.Load()
}

func (t *Table) maintainRecovery() {
	r, now := &t.recovery, t.readTime()
	if now < r.intervalStart+recoveryInterval {
		return
	}
	r.intervalStart = now.Truncate(recoveryInterval)
	threshold := max(minReconnectionCount, t.counters.peerCount.Load()/reconnectionDivisor)
	haveEnded := r.reconnectionCount.Swap(0) < threshold
	if now >= MaxRecoveryDuration || (now >= StartupDuration && haveEnded) {
		r.areReconnecting.Store(false)
	}
}
