package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const (
	gatewayBurstCount    = 10
	gatewayBurstInterval = time.Second
	gatewayPackageSize   = 100_000
	// gatewayClientTimeout limits one client's part of a burst.
	gatewayClientTimeout = time.Minute
)

// GatewayLoad describes the bursts of [RunGatewayLoad].
type GatewayLoad struct {
	Seed uint64
	// In each burst, ClientCount connections request UnknownPathCount paths in all.
	ClientCount, UnknownPathCount int
}

// GatewayLoadReport has one measurement for each burst.
type GatewayLoadReport struct {
	PackageWait, BurstDuration Distribution
	// Report holds only the criteria.
	Report
}

// RunGatewayLoad measures the wait for a package that another peer holds, directly after each burst of requests
// for unknown paths has been sent to the same gateway. It requires root.
func RunGatewayLoad(ctx context.Context, load GatewayLoad, options Options) (_ *GatewayLoadReport, err error) {
	trace := workload.GenerateTransfer(load.Seed, 2*gatewayBurstCount, 2*gatewayBurstCount*gatewayPackageSize)
	s := &swarmSystem{environment: &environment{options: options, trace: trace}}
	defer func() { err = errors.Join(err, s.environment.close()) }()
	for _, step := range []func(context.Context) error{s.openResources, s.prepareNodes} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	peer := s.peers[1]
	connections := make([]net.Conn, load.ClientCount)
	for clientIndex := range connections {
		if connections[clientIndex], err = peer.Host.DialContext(ctx, "tcp", peer.GatewayAddress); err != nil {
			return nil, fmt.Errorf("connect client %d: %w", clientIndex, err)
		}
		defer connections[clientIndex].Close()
	}

	var packageWaits, burstDurations []Seconds
	var failureCount atomic.Int64
	for burstIndex := range gatewayBurstCount {
		var clients sync.WaitGroup
		burstStart := time.Now()
		for clientIndex, connection := range connections {
			requestCount, err := load.sendRequests(connection, clientIndex)
			clients.Go(func() {
				if err != nil || readNotFoundResponses(connection, requestCount) != nil {
					failureCount.Add(1)
				}
			})
		}
		packageStart := time.Now()
		if peer.Client.Download(ctx, trace.Upgrades[0].Files[burstIndex:][:1], nil) != nil {
			failureCount.Add(1)
		}
		packageWaits = append(packageWaits, Seconds(time.Since(packageStart).Seconds()))
		clients.Wait()
		burstDurations = append(burstDurations, Seconds(time.Since(burstStart).Seconds()))
		if err := testbed.SleepUntil(ctx, burstStart.Add(gatewayBurstInterval)); err != nil {
			return nil, err
		}
	}
	report := &GatewayLoadReport{
		PackageWait: ComputeDistribution(packageWaits), BurstDuration: ComputeDistribution(burstDurations),
	}
	report.RequireAtMost("closed connections and wrong responses", float64(failureCount.Load()), 0)
	report.RequireAtMost("longest wait for a package, seconds", float64(report.PackageWait.Max), 0.2)
	return report, s.cluster.CheckNoCrashes()
}

// sendRequests pipelines the share of one client, and returns the number of requests.
func (l GatewayLoad) sendRequests(connection net.Conn, clientIndex int) (requestCount int, err error) {
	var requests []byte
	for pathIndex := clientIndex; pathIndex < l.UnknownPathCount; pathIndex += l.ClientCount {
		requests = fmt.Appendf(requests, "GET /pool/main/u/unknown%d_1_all.deb HTTP/1.1\r\nHost: a\r\n\r\n", pathIndex)
		requestCount++
	}
	if err = connection.SetDeadline(time.Now().Add(gatewayClientTimeout)); err == nil {
		_, err = connection.Write(requests)
	}
	return requestCount, err
}

func readNotFoundResponses(connection net.Conn, responseCount int) error {
	reader := bufio.NewReader(connection)
	for range responseCount {
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			return err
		}
		if response.Body.Close(); response.StatusCode != http.StatusNotFound {
			return fmt.Errorf("expected status 404, actual %d", response.StatusCode)
		}
	}
	return nil
}

// FormatTable returns the measurements and the criteria as text.
func (r *GatewayLoadReport) FormatTable() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%-10s %8s %8s\n%-10s %8.3f %8.3f\n%-10s %8.3f %8.3f\n", "seconds", "p50", "max",
		"package", r.PackageWait.P50, r.PackageWait.Max, "burst", r.BurstDuration.P50, r.BurstDuration.Max)
	r.writeCriteria(&text)
	return text.String()
}
