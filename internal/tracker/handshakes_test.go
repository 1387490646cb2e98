package tracker

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/quorum"
	"pkgswarm/internal/testing/testcheck"
)

var (
	awaitedHello    = []string{trackerwire.ClientProtocol}
	backgroundHello = []string{trackerwire.ClientProtocol, transport.HintBackground}
)

// newOccupiedAdmission returns the admission of one core whose slot is in use.
func newOccupiedAdmission(t *testing.T) *admission {
	readZero := func() time.Duration { return 0 }
	a := newAdmission(1, readZero, readZero)
	testcheck.RequireNoError(t, a.acquireSlot(t.Context(), nil))
	return a
}

func TestHandshakesOfServersAndWaitingClientsPrecedeEarlierBackgroundOnes(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		const backgroundCount, awaitedCount = 100, 100
		a, order := newOccupiedAdmission(t), make(chan string, 1+backgroundCount+awaitedCount)
		startHandshakes := func(kind string, count int, protocols []string) {
			for range count {
				go func() {
					release, err := a.acquireHandshakeSlot(t.Context(), protocols)
					if err != nil {
						t.Errorf("%s handshake: %v", kind, err)
						return
					}
					order <- kind
					release()
				}()
			}
			synctest.Wait()
		}
		startHandshakes("background", backgroundCount, backgroundHello)
		startHandshakes("awaited", awaitedCount, awaitedHello)
		startHandshakes("server", 1, []string{quorum.Protocol})
		a.releaseSlot()
		synctest.Wait()
		close(order)
		var actual []string
		for kind := range order {
			actual = append(actual, kind)
		}
		expected := slices.Concat([]string{"server", "background"}, slices.Repeat([]string{"awaited"}, awaitedCount),
			slices.Repeat([]string{"background"}, backgroundCount-1))
		if !slices.Equal(actual, expected) {
			t.Errorf("order: expected %v, actual %v", expected, actual)
		}
	})
}

func TestHandshakeThatItsPeerCouldNotCompleteIsRefused(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		a := newOccupiedAdmission(t)
		anonymousHello := []string{quorum.Protocol, transport.HintAnonymous}
		for _, protocols := range [][]string{awaitedHello, backgroundHello, anonymousHello} {
			start := time.Now()
			_, err := a.acquireHandshakeSlot(t.Context(), protocols)
			testcheck.RequireError(t, err, context.DeadlineExceeded)
			if actual := time.Since(start); actual != maxHandshakeDelay {
				t.Errorf("%q: expected a refusal after %v, actual %v", protocols, maxHandshakeDelay, actual)
			}
		}
		if !a.backgroundHandshakes.TryAcquire(1) {
			t.Error("after the refusals: expected a free position for a background handshake")
		}
	})
}

func TestDescriptorBudgetFitsTheLimit(t *testing.T) {
	for descriptorCount, minConnectionCount := range map[int]int{
		128: 64, 1024: 768, 20_000: 19_000, 1 << 20: DefaultMaxConnections,
	} {
		budget := computeDescriptorBudget(descriptorCount)
		fileCount := descriptorCount - budget.pendingCount - budget.probeCount - budget.reservedCount -
			budget.connectionCount
		if budget.connectionCount < minConnectionCount || min(fileCount, budget.reservedCount) < 16 {
			t.Errorf("%d descriptors: expected at least %d connections, 16 reserved ones and 16 files, actual %+v",
				descriptorCount, minConnectionCount, budget)
		}
	}
}
