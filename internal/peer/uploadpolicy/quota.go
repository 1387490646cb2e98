package uploadpolicy

import (
	"context"
	"net"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/notify"
)

const (
	// maxUnsavedBytes limits the uploads that a crash removes from the count.
	maxUnsavedBytes = 16 << 20
	// saveInterval is the longest time until a change is saved or a new month is noticed.
	saveInterval = 10 * time.Minute
	monthLayout  = "2006-01"
)

// Usage is the number of bytes sent in one calendar month, in UTC.
type Usage struct {
	Month string `json:"month"`
	Bytes int64  `json:"bytes"`
	// The previous count applies again if the clock was wrong and returns to its month.
	PreviousMonth string `json:"previous_month,omitempty"`
	PreviousBytes int64  `json:"previous_bytes,omitempty"`
}

// switchMonth returns the usage after the clock has moved to month.
func (u Usage) switchMonth(month string) Usage {
	next := Usage{Month: month}
	if month == u.PreviousMonth {
		next.Bytes = u.PreviousBytes
	} else {
		next.PreviousMonth, next.PreviousBytes = u.PreviousMonth, u.PreviousBytes
	}
	if u.Bytes > 0 {
		next.PreviousMonth, next.PreviousBytes = u.Month, u.Bytes
	}
	return next
}

// Quota counts sent bytes against a monthly limit. It is safe for concurrent use.
type Quota struct {
	// Immutable.
	limit int64
	wake  chan struct{}

	mutex        sync.Mutex
	usage        Usage
	unsavedBytes int64
}

// NewQuota continues from the saved usage. A limit of zero means no limit.
func NewQuota(limit int64, saved Usage) *Quota {
	return &Quota{limit: limit, usage: saved, wake: make(chan struct{}, 1)}
}

// Usage returns the usage of the current month.
func (q *Quota) Usage() Usage { return q.addBytes(0) }

// IsExhausted reports whether the current month's usage has reached the limit.
func (q *Quota) IsExhausted() bool { return q.limit > 0 && q.Usage().Bytes >= q.limit }

func (q *Quota) addBytes(byteCount int64) Usage {
	month := time.Now().UTC().Format(monthLayout)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.usage.Month != month {
		q.usage = q.usage.switchMonth(month)
		notify.SendSignal(q.wake)
	}
	reachesLimit := q.usage.Bytes < q.limit && q.usage.Bytes+byteCount >= q.limit
	q.usage.Bytes += byteCount
	q.unsavedBytes += byteCount
	if reachesLimit || q.unsavedBytes >= maxUnsavedBytes {
		q.unsavedBytes = 0
		notify.SendSignal(q.wake)
	}
	return q.usage
}

// Run calls onChange whenever IsExhausted may have changed, and save whenever the usage should be saved, for
// the last time when ctx is canceled. A blocked call of save delays no call of onChange.
func (q *Quota) Run(ctx context.Context, onChange func(), save func(Usage)) {
	var saver sync.WaitGroup
	defer saver.Wait()
	saveRequests := make(chan struct{}, 1)
	defer close(saveRequests)
	saver.Go(func() {
		for range saveRequests {
			save(q.Usage())
		}
	})
	for isLast := false; !isLast; notify.SendSignal(saveRequests) {
		select {
		case <-ctx.Done():
			isLast = true
		case <-q.wake:
		case <-time.After(saveInterval):
		}
		onChange()
	}
}

// CountWrites returns a connection whose writes count against the quota.
func (q *Quota) CountWrites(conn net.Conn) net.Conn { return countingConn{conn, q} }

type countingConn struct {
	net.Conn
	quota *Quota
}

func (c countingConn) Write(data []byte) (int, error) {
	c.quota.addBytes(int64(len(data)))
	return c.Conn.Write(data)
}
