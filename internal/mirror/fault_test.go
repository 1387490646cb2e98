package mirror

import (
	"fmt"
	"sync"
	"testing"

	"pkgswarm/internal/mirror/mirrortest"
)

func TestEveryFaultEndsInRightBytesOrRefusal(t *testing.T) {
	requests := []struct{ size, firstPiece, pieceCount int }{{5000, 0, 1}, {maxUnlistedSize, 0, 8}, {largeSize, 0, 41}, {largeSize, 30, 4}}
	// The cases mostly wait for timeouts, so all run at once whatever the core count.
	var cases sync.WaitGroup
	defer cases.Wait()
	for _, fault := range mirrortest.ListFaults() {
		for _, request := range requests {
			cases.Go(func() {
				t.Run(fmt.Sprint(fault.Name, request), func(t *testing.T) {
					f := newFixture(t, Options{StallTimeout: testStallTimeout})
					fetchNewBlob := func() error {
						return f.publishBlob(request.size).fetchRange(t.Context(), Mirrors, request.firstPiece, request.pieceCount)
					}
					f.startMirrors("", fault.Apply(f))
					if fault.DeliversContent {
						checkError(t, fetchNewBlob(), nil)
					} else {
						checkError(t, fetchNewBlob(), ErrUnavailable)
					}
					f.rankFirst(f.startMirrors("", fault.Apply(f), f)[0])
					checkError(t, fetchNewBlob(), nil)
				})
			})
		}
	}
}
