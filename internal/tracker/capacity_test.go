package tracker

import (
	"context"
	"encoding/json"
	"flag"
	"log/slog"
	"net/http"
	_ "net/http/pprof"
	"os"
	"testing"
	"time"

	"pkgswarm/internal/daemon/service"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/testing/trackerload"
)

// The flags of BenchmarkCapacity.
var (
	capacityOptions       = trackerload.NewOptions(flag.CommandLine)
	pprofAddress          = flag.String("pprof-address", "", "HOST:PORT at which one tracker serves net/http/pprof")
	generatorPprofAddress = flag.String("generator-pprof-address", "", "the same for the load generator")
)

// runMultiplexedTracker is the main function of this test binary as a tracker process.
func runMultiplexedTracker(arguments []string) error {
	var config Config
	var flags flag.FlagSet
	flags.StringVar(&config.StateDirectory, "state-directory", "", "")
	flags.StringVar(&config.Listen, "listen", "", "")
	flags.StringVar(&config.SwarmPath, "swarm", "", "")
	flags.StringVar(&config.KeyPath, "key", "", "")
	flags.StringVar(pprofAddress, "pprof-address", "", "")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	if *pprofAddress != "" {
		go func() { slog.Info("this tracker serves no profiles", "error", http.ListenAndServe(*pprofAddress, nil)) }()
	}
	service.LimitTrackerHeapGrowth()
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

// prepareMultiplexedLoad makes this test binary the trackers of config.
func prepareMultiplexedLoad(t testing.TB, config *trackerload.Config) {
	binary, err := testbed.BuildBinary(t.Context(), t.TempDir())
	testcheck.RequireNoError(t, err)
	config.Cluster.Binary, config.Cluster.Directory, config.Logger = binary, t.TempDir(), slog.Default()
	config.MultiplexedTrackerBinary, err = os.Executable()
	testcheck.RequireNoError(t, err)
}

func TestEveryMultiplexedAnnounceIsAnsweredAfterTrackerIsKilled(t *testing.T) {
	recording, err := trackerload.Record(t.Context(), trackerload.RecordingConfig{
		Seed: 1, MachineCount: 20, PackageCount: 500, ArchiveSize: 50e6,
		Window: time.Second, Duration: 3 * time.Second,
	})
	testcheck.RequireNoError(t, err)
	config := trackerload.Config{
		Cluster: testbed.Config{TrackerCount: 3}, PeerCount: 60, WaitingCount: 40, Recording: recording,
		Fault: trackerload.FaultKill,
	}
	prepareMultiplexedLoad(t, &config)
	result, err := trackerload.Run(t.Context(), config)
	if err != nil || result.UnansweredCount > 0 || result.ReachablePeerCount != 30 || result.PeerBytesPerPeer == 0 ||
		result.LinkBytesPerPeer == 0 {
		t.Errorf("expected every answer, 30 reachable peers and counted traffic, actual %+v, error %v", result, err)
	}
}

// BenchmarkCapacity measures trackers without a socket for each peer. docs/guides/capacity.md describes the method.
func BenchmarkCapacity(b *testing.B) {
	for b.Loop() {
		prepareMultiplexedLoad(b, &capacityOptions.Config)
		capacityOptions.Cluster.TrackerFlags = []string{"--pprof-address=" + *pprofAddress}
		if *generatorPprofAddress != "" {
			server := &http.Server{Addr: *generatorPprofAddress}
			defer server.Close()
			go func() { slog.Debug("profile server ended", "error", server.ListenAndServe()) }()
		}
		if testing.Verbose() {
			slog.SetLogLoggerLevel(slog.LevelDebug)
		}
		result, err := capacityOptions.Run(b.Context())
		testcheck.RequireNoError(b, err)
		encoded, err := json.Marshal(result)
		testcheck.RequireNoError(b, err)
		b.Log(string(encoded))
	}
}
