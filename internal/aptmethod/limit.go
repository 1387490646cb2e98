package aptmethod

import "sync"

// transferSource names a process that applies apt's whole Dl-Limit to its own transfers.
// It is the gateway address of a peer, or childSource.
type transferSource string

const childSource transferSource = ""

func (m *method) identifyPeerSource() transferSource {
	return transferSource(m.settings.GatewayAddress)
}

// transferScheduler lets one source transfer at a time, so that Dl-Limit applies to the sum. No running transfer
// waits for another source: a download that changes its source queues a new transfer. It is safe for concurrent use.
type transferScheduler struct {
	// isEnabled is false without a Dl-Limit. Every transfer then starts at once.
	isEnabled bool

	mutex        sync.Mutex
	activeSource transferSource
	activeCount  int
	queued       []queuedTransfer
}

type queuedTransfer struct {
	source transferSource
	start  func()
}

// scheduleTransfer calls start, at once or when the other sources are idle. One call of finishTransfer must follow.
func (s *transferScheduler) scheduleTransfer(source transferSource, start func()) {
	s.mutex.Lock()
	if s.isEnabled && s.activeCount > 0 && s.activeSource != source {
		s.queued = append(s.queued, queuedTransfer{source, start})
		s.mutex.Unlock()
		return
	}
	s.activeSource = source
	s.activeCount++
	s.mutex.Unlock()
	start()
}

// finishTransfer does not block. After the last running transfer, it starts those of the longest-waiting source.
func (s *transferScheduler) finishTransfer() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.activeCount--; s.activeCount > 0 || len(s.queued) == 0 {
		return
	}
	var started, remaining []queuedTransfer
	for _, transfer := range s.queued {
		if transfer.source == s.queued[0].source {
			started = append(started, transfer)
		} else {
			remaining = append(remaining, transfer)
		}
	}
	s.activeSource, s.activeCount, s.queued = started[0].source, len(started), remaining
	go func() {
		for _, transfer := range started {
			transfer.start()
		}
	}()
}
