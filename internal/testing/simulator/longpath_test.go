package simulator

import (
	"testing"
	"time"

	"pkgswarm/internal/testing/workload"
)

func TestLongRoundTripsCauseFewDuplicates(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, time.Second, 1500 * time.Millisecond} {
		for _, size := range []int64{1e6, 10e6} {
			trace := generateInstalls(installConfig{
				clientCount: 1, holderCount: 4, fileCount: 1, totalSize: size, uplink: 20 * workload.Mbit,
			})
			trace.RoundTrips, trace.Servers.MirrorCount = workload.RoundTripRange{Min: roundTrip, Max: roundTrip}, 0
			result := runWithoutFailure(t, trace, Config{DestroysOrigin: true})
			t.Logf("%v %d: %.3f in %.1f s", roundTrip, size, result.ComputePayloadRatio(), result.ComputeWait(100))
			if actual := result.ComputePayloadRatio(); actual > workload.MaxPayloadRatio {
				t.Errorf("%d bytes at a round trip of %v: expected a payload ratio of at most %g, actual %.3f",
					size, roundTrip, workload.MaxPayloadRatio, actual)
			}
		}
	}
}
