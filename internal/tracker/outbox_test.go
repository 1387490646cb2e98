package tracker

import (
	"net"
	"testing"
	"testing/synctest"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/testing/testcheck"
)

// synctest reports a deadlock if an effect waits for the receiver or for server.mutex.
func TestEffectsOutlastAFullOutboxAndAPeerThatNeverReads(t *testing.T) {
	testcheck.RunInBubble(t, func(*testing.T) {
		conn, _ := net.Pipe()
		stream := trackerwire.NewStream(conn, maxClientQueueSize)
		defer stream.Close()
		s := &server{
			outbox:  make(chan func(), outboxLength),
			clients: map[discovery.PeerID]*client{1: {stream: stream}},
		}
		go s.drainOutbox()
		defer close(s.outbox)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for range 4 {
			for range 2 * outboxLength {
				s.SendRefill(1, []index.BlobKey{1 << 60, 1 << 61})
			}
			synctest.Wait()
		}
	})
}
