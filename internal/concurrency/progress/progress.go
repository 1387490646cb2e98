// Package progress provides timeouts that received bytes extend, for messages that may be large and links that may
// be slow.
package progress

import (
	"context"
	"io"
	"sync"
	"time"
)

// MinRate is the rate, in bytes per second, at which a timeout never expires. It is 20 kbit/s.
const MinRate = 2500

type timeoutKey struct{}

// timeout expires when progressAt is older than duration.
type timeout struct {
	duration time.Duration
	timer    *time.Timer

	mutex sync.Mutex
	// progressAt advances by the time that the received bytes take at MinRate, but not beyond the present.
	progressAt time.Time
}

// WithTimeout returns a context that ends with the cause [context.DeadlineExceeded] once the bytes
// of its [NewReader] readers are duration behind [MinRate].
func WithTimeout(ctx context.Context, duration time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	t := &timeout{duration: duration, progressAt: time.Now()}
	t.timer = time.AfterFunc(duration, func() { cancel(context.DeadlineExceeded) })
	return context.WithValue(ctx, timeoutKey{}, t), func() {
		t.timer.Stop()
		cancel(nil)
	}
}

func (t *timeout) addBytes(byteCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.progressAt = t.progressAt.Add(min(time.Duration(byteCount)*time.Second/MinRate, time.Since(t.progressAt)))
	if t.timer.Stop() {
		t.timer.Reset(time.Until(t.progressAt.Add(t.duration)))
	}
}

// NewReader returns a reader of source that extends the innermost [WithTimeout] of ctx, if there is one.
func NewReader(ctx context.Context, source io.Reader) io.Reader {
	if t, isFound := ctx.Value(timeoutKey{}).(*timeout); isFound {
		return reader{source, t}
	}
	return source
}

type reader struct {
	source  io.Reader
	timeout *timeout
}

func (r reader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	r.timeout.addBytes(byteCount)
	return byteCount, err
}
