package aptmethod

import (
	"sync"
	"time"

	"pkgswarm/internal/aptmethod/child"
)

// silenceMeter measures how long apt's own method has received nothing. It is safe for concurrent use.
type silenceMeter struct {
	mutex           sync.Mutex
	lastMessageTime time.Time
	isReceiving     bool
}

// observeMessage takes each message of apt's own method, which receives one response at a time.
func (s *silenceMeter) observeMessage(received child.Message) {
	if isStart := received.HasStatus(child.StatusStart); isStart || received.IsResult() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.lastMessageTime, s.isReceiving = time.Now(), isStart
	}
}

// measureSilence returns the time without a response, since startTime at the earliest.
func (s *silenceMeter) measureSilence(startTime time.Time) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isReceiving {
		return 0
	}
	return min(time.Since(startTime), time.Since(s.lastMessageTime))
}

// waitForMirror returns the first result of a comparison, or "" once the mirror has been silent for two thirds of
// apt's timeout. apt's own method would wait for eight times that timeout. Under a Dl-Limit, nothing else could be
// downloaded meanwhile.
func (m *method) waitForMirror(results <-chan child.Message, startTime time.Time) child.Message {
	timeout := m.configuration.ReadTransferTimeout(m.scheme) * 2 / 3
	if timeout <= 0 || m.transfers.isEnabled {
		return <-results
	}
	for {
		remaining := timeout - m.childSilence.measureSilence(startTime)
		if remaining <= 0 && len(results) == 0 {
			return ""
		}
		select {
		case result := <-results:
			return result
		case <-time.After(remaining):
		}
	}
}
