package transport

import (
	"net/http"
	"strconv"
	"sync"
	"time"
)

const (
	// MaxRetryAfter is the longest delay that a server requests, and that a client observes.
	MaxRetryAfter = 30 * time.Second
	// retryRate is the number of refused requests that a [RetrySchedule] assigns to one second.
	retryRate = 500
)

// RetrySchedule spreads the retries of refused requests over time, so that the delay grows with the number of
// refused clients. The zero value is ready for concurrent use.
type RetrySchedule struct {
	mutex       sync.Mutex
	lastRetryAt time.Time
}

// RefuseRequest sends an empty 503 with the header Retry-After.
func (s *RetrySchedule) RefuseRequest(writer http.ResponseWriter) {
	writer.Header().Set("Retry-After", strconv.Itoa(s.reserveDelaySeconds()))
	writer.WriteHeader(http.StatusServiceUnavailable)
}

func (s *RetrySchedule) reserveDelaySeconds() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	delay := min(max(s.lastRetryAt.Sub(now), 0)+time.Second/retryRate, MaxRetryAfter)
	s.lastRetryAt = now.Add(delay)
	return int((delay + time.Second - 1) / time.Second)
}

// ParseRetryAfter returns the delay that a Retry-After value requests, or zero if it is invalid.
func ParseRetryAfter(value string) time.Duration {
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	if retryTime, err := http.ParseTime(value); err == nil {
		return max(time.Until(retryTime), 0)
	}
	return 0
}
