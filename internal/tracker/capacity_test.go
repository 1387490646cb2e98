package tracker

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"testing"
	"time"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/testing/trackerload"
)

var loadSeed = flag.Uint64("seed", 21, "seed of BenchmarkCapacity's workload")

// runMultiplexedTracker is the main function of this test binary as a tracker process.
func runMultiplexedTracker(arguments []string) error {
	var config Config
	var flags flag.FlagSet
	flags.StringVar(&config.StateDirectory, "state-directory", "", "")
	flags.StringVar(&config.Listen, "listen", "", "")
	flags.StringVar(&config.SwarmPath, "swarm", "", "")
	flags.StringVar(&config.KeyPath, "key", "", "")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	s, err := newServer(config)
	if err != nil {
		return err
	}
	listener, err := trackerload.ListenMultiplexed(config.Listen)
	if err != nil {
		return err
	}
	return s.serveListener(context.Background(), listener, config)
}

// runMultiplexedLoad completes config, and runs it with this test binary as the trackers.
func runMultiplexedLoad(t testing.TB, config trackerload.Config) trackerload.Result {
	binary, err := testbed.BuildBinary(t.Context(), t.TempDir())
	testcheck.RequireNoError(t, err)
	config.Cluster.Binary, config.Cluster.Directory, config.Logger = binary, t.TempDir(), slog.Default()
	config.MultiplexedTrackerBinary, err = os.Executable()
	testcheck.RequireNoError(t, err)
	result, err := trackerload.Run(t.Context(), config)
	testcheck.RequireNoError(t, err)
	return result
}

func TestEveryMultiplexedAnnounceIsAnsweredAfterTrackerIsKilled(t *testing.T) {
	result := runMultiplexedLoad(t, trackerload.Config{
		Cluster: testbed.Config{TrackerCount: 3}, PeerCount: 60, AnnounceCount: 60, Window: time.Second,
		Fault: trackerload.FaultKill, Seed: 1,
	})
	if result.UnansweredCount > 0 || result.ReachablePeerCount != 30 || result.PeerBytesPerAnnounce == 0 ||
		result.LinkBytesPerAnnounce == 0 {
		t.Errorf("expected every answer, 30 reachable peers and counted traffic, actual %+v", result)
	}
}

// BenchmarkCapacity measures trackers without a socket for each peer. docs/guides/capacity.md describes the method.
func BenchmarkCapacity(b *testing.B) {
	for _, load := range []struct {
		trackerCount, coreCount, peerCount int
		fault                              string
	}{
		{1, 8, 19_000, trackerload.FaultNone},
		{1, 8, 100_000, trackerload.FaultNone},
		{3, 6, 200_000, trackerload.FaultNone},
		{3, 6, 200_000, trackerload.FaultKill},
	} {
		b.Run(fmt.Sprintf("peers=%d/fault=%s", load.peerCount, load.fault), func(b *testing.B) {
			for b.Loop() {
				encoded, err := json.Marshal(runMultiplexedLoad(b, trackerload.Config{
					Cluster: testbed.Config{TrackerCount: load.trackerCount}, TrackerCoreCount: load.coreCount,
					PeerCount: load.peerCount, AnnounceCount: 50_000, Window: 10 * time.Second, Fault: load.fault,
					Seed: *loadSeed,
				}))
				testcheck.RequireNoError(b, err)
				b.Log(string(encoded))
			}
		})
	}
}
