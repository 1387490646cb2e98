// Package longevity measures, on real processes, whether any cost grows with the
// age of a swarm, the size of its archive or the size of a file.
package longevity

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const (
	// metricsAddress is the same for all daemons, because each has its own network namespace.
	metricsAddress = "127.0.0.1:9100"
	sectorSize     = 512
	restartCount   = 5
)

// Config holds what all benchmarks need.
type Config struct {
	Binary string
	// Directory receives all state and logs. The caller removes it.
	Directory string
	Seed      uint64
	Logger    *slog.Logger
}

// swarm is a cluster with the archive that it publishes.
type swarm struct {
	*testbed.Cluster
	archive   *workload.Archive
	publisher *testbed.Publisher
}

// runSwarm runs measure on a new swarm, and fails if a daemon has crashed meanwhile.
func (c Config) runSwarm(
	ctx context.Context,
	archive *workload.Archive,
	cluster testbed.Config,
	measure func(*swarm) error,
) (err error) {
	cluster.Network, err = testbed.NewNetwork()
	if err != nil {
		return err
	}
	defer cluster.Network.Close()
	flags := []string{"--metrics-listen", metricsAddress}
	cluster.Binary, cluster.Directory = c.Binary, c.Directory
	cluster.OriginFlags, cluster.TrackerFlags, cluster.PeerFlags = flags, flags, flags
	started, err := testbed.StartCluster(ctx, cluster)
	if err != nil {
		return err
	}
	defer started.Close()
	return errors.Join(measure(&swarm{started, archive, started.NewPublisher(archive)}), started.CheckNoCrashes())
}

func (s *swarm) publishGeneration(ctx context.Context, generation int) (time.Duration, error) {
	_, duration, err := s.publisher.PublishGeneration(ctx, generation)
	return duration, err
}

func (s *swarm) startPeer(ctx context.Context) (*testbed.Node, error) {
	peer, err := s.AddPeer()
	if err != nil {
		return nil, err
	}
	return peer, peer.Start(ctx)
}

// Measurements maps names, which end with their unit, to values.
type Measurements map[string]float64

func computeMedians(series []Measurements) Measurements { return computePercentiles(series, 50) }

// computePercentiles returns a percentile of each name of the first element.
func computePercentiles(series []Measurements, percent int) Measurements {
	percentiles := Measurements{}
	for name := range series[0] {
		var values []float64
		for _, measurements := range series {
			values = append(values, measurements[name])
		}
		percentiles[name] = workload.ComputePercentile(values, percent)
	}
	return percentiles
}

// divideBy returns the ratio of each value to that of baseline, unless that is zero.
func (m Measurements) divideBy(baseline Measurements) Measurements {
	ratios := Measurements{}
	for name, value := range m {
		if baseline[name] != 0 {
			ratios[name] = value / baseline[name]
		}
	}
	return ratios
}

func (m Measurements) addWithPrefix(prefix string, added Measurements) {
	for name, value := range added {
		m[prefix+"_"+name] = value
	}
}

// measureResources returns the median resource use of running daemons.
func measureResources(ctx context.Context, nodes ...*testbed.Node) (Measurements, error) {
	var series []Measurements
	for _, node := range nodes {
		usage, usageErr := node.Process().ReadUsage()
		gauges, err := fetchGauges(ctx, node)
		if err := errors.Join(usageErr, err); err != nil {
			return nil, node.AttachLog(err)
		}
		series = append(series, Measurements{
			"resident_bytes": float64(usage.ResidentBytes), "descriptor_count": float64(usage.FileDescriptorCount),
			"heap_goal_bytes": gauges["go_memstats_next_gc_bytes"], "goroutine_count": gauges["go_goroutines"],
			"disk_bytes": measureDiskUsage(node.StateDirectory),
		})
	}
	return computeMedians(series), nil
}

func fetchGauges(ctx context.Context, node *testbed.Node) (Measurements, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+metricsAddress+"/-/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := node.Host.NewHTTPClient().Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return parseGauges(response.Body)
}

func parseGauges(metrics io.Reader) (Measurements, error) {
	parser, gauges := expfmt.NewTextParser(model.UTF8Validation), Measurements{}
	families, err := parser.TextToMetricFamilies(metrics)
	for name, family := range families {
		gauges[name] = family.GetMetric()[0].GetGauge().GetValue()
	}
	return gauges, err
}

// measureDiskUsage returns the bytes allocated below root. It skips files that are deleted meanwhile.
func measureDiskUsage(root string) (allocatedBytes float64) {
	_ = filepath.Walk(root, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			allocatedBytes += float64(info.Sys().(*syscall.Stat_t).Blocks) * sectorSize
		}
		return nil
	})
	return allocatedBytes
}

// measureRestart returns the median seconds from the start of a killed peer until a client has refreshed its indexes.
func measureRestart(ctx context.Context, peer *testbed.Node, client *testbed.Client) (float64, error) {
	var durations []float64
	for range restartCount {
		peer.Kill()
		startTime := time.Now()
		if err := peer.Launch(); err != nil {
			return 0, err
		}
		_, err := client.Refresh(ctx)
		for ; errors.Is(err, syscall.ECONNREFUSED) && peer.CheckNotCrashed() == nil; _, err = client.Refresh(ctx) {
			time.Sleep(time.Millisecond)
		}
		if err != nil {
			return 0, peer.AttachLog(err)
		}
		durations = append(durations, time.Since(startTime).Seconds())
	}
	return workload.ComputePercentile(durations, 50), nil
}

// fetchPayloadBytes returns the piece bytes that peer has received since its start.
func fetchPayloadBytes(ctx context.Context, peer *testbed.Node) (float64, error) {
	status, err := peer.FetchStatus(ctx)
	return float64(status.BytesFromPeers + status.BytesFromMirrors + status.BytesFromOrigin), err
}
