package tracker

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/testing/testcheck"
)

func TestEffectsOutlastAPeerThatNeverReads(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		start := time.Now()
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
		if elapsed := time.Since(start); elapsed > 0 {
			t.Errorf("wait for the receiver: expected none, actual %v", elapsed)
		}
	})
}
