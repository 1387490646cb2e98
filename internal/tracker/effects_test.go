package tracker

import (
	"net"
	"testing"
	"testing/synctest"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/testing/testcheck"
)

// synctest reports a deadlock if an effect waits for the receiver.
func TestEffectsOutlastAPeerThatNeverReads(t *testing.T) {
	testcheck.RunInBubble(t, func(*testing.T) {
		conn, _ := net.Pipe()
		stream := trackerwire.NewStream(conn, maxClientQueueSize)
		defer stream.Close()
		s := &server{}
		s.clients.Swap(1, &client{stream: stream})
		for range 4 {
			for range maxClientQueueSize / 32 {
				s.SendRefill(1, []index.BlobKey{1 << 60, 1 << 61})
			}
			synctest.Wait()
		}
	})
}
