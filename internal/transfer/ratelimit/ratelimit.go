// Package ratelimit limits the download rate of sessions and servers together.
package ratelimit

import (
	"context"
	"math"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/notify"
)

// burstTime is the time whose tokens a [Bucket] holds. It covers a session's round trip.
const burstTime = 500 * time.Millisecond

// Bucket is a token bucket of bytes. Unlike rate.Limiter it accepts a charge of any size, because
// bytes are charged after their arrival. The zero value has no limit. It is safe for concurrent use.
type Bucket struct {
	mutex          sync.Mutex
	bytesPerSecond float64
	tokens         float64
	updatedAt      time.Time
	rateChanges    notify.Broadcast
}

// SetRate replaces the limit. Zero removes it.
func (b *Bucket) SetRate(bytesPerSecond int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.addTokens()
	if b.bytesPerSecond != float64(bytesPerSecond) {
		b.bytesPerSecond = float64(bytesPerSecond)
		b.rateChanges.NotifyAll()
	}
}

func (b *Bucket) addTokens() {
	now := time.Now()
	b.tokens = min(b.tokens+now.Sub(b.updatedAt).Seconds()*b.bytesPerSecond, burstTime.Seconds()*b.bytesPerSecond)
	b.updatedAt = now
}

// ChargeBytes counts byteCount received bytes, and returns the delay before more may be read.
func (b *Bucket) ChargeBytes(byteCount int) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.bytesPerSecond <= 0 {
		return 0
	}
	b.addTokens()
	b.tokens -= float64(byteCount)
	return time.Duration(max(-b.tokens, 0) / b.bytesPerSecond * float64(time.Second))
}

// WaitAfterBytes is like [Bucket.ChargeBytes], but waits for the delay, which follows the changes of the rate.
func (b *Bucket) WaitAfterBytes(ctx context.Context, byteCount int) {
	for ; byteCount > 0 || ctx.Err() == nil; byteCount = 0 {
		rateChanged := b.rateChanges.Changed()
		delay := b.ChargeBytes(byteCount)
		if delay <= 0 {
			return
		}
		select {
		case <-rateChanged:
		case <-ctx.Done():
		case <-time.After(delay):
			return
		}
	}
}

// CountAvailableBytes returns the bytes that may arrive now. It is negative after an excess.
func (b *Bucket) CountAvailableBytes() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.bytesPerSecond <= 0 {
		return math.MaxInt32
	}
	b.addTokens()
	return int(min(b.tokens, math.MaxInt32))
}
