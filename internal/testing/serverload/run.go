// Package serverload measures how an HTTP server of pkgswarm recovers from a pause and from twice its capacity.
// docs/guides/capacity.md describes the method.
package serverload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// The values of [Config.Server].
const (
	ServerOrigin  = "origin"
	ServerReplica = "replica"
	ServerServe   = "serve"
	ServerGateway = "gateway"
)

const (
	// normalLoad is a multiple of the capacity.
	normalLoad = 0.7

	startTimeout     = time.Minute
	capacityDuration = 5 * time.Second
	baselineDuration = 5 * time.Second
	pauseDuration    = 10 * time.Second
	// recoveryDuration is the time for which the normal load continues after the pause, and after the overload.
	recoveryDuration = 35 * time.Second
)

// Config describes a run.
type Config struct {
	// Cluster needs Binary and Directory.
	Cluster testbed.Config
	Server  string
	// Core is the only processor of the server.
	Core             int
	FileSize         int64
	ClientTimeout    time.Duration
	OverloadDuration time.Duration
	// OverloadFactor is the offered load, as a multiple of the capacity.
	OverloadFactor float64
}

// Run measures the capacity of the server, and then offers 70% of it with a pause, twice the capacity, and 70% again.
func Run(ctx context.Context, config Config) (Result, error) {
	if config.Server == ServerReplica {
		config.Cluster.ReplicaCount = 1
	}
	config.Cluster.MirrorCount = 1
	cluster, err := testbed.NewCluster(config.Cluster)
	if err != nil {
		return Result{}, err
	}
	defer cluster.Close()
	trace := workload.GenerateTransfer(1, 1, config.FileSize)
	archive, file := trace.Archive, trace.Upgrades[0].Files[0]
	g := &generator{path: archive.FormatPath(file), timeout: config.ClientTimeout}
	if g.content, err = io.ReadAll(archive.OpenContent(file)); err != nil {
		return Result{}, err
	}
	server, err := startServer(ctx, cluster, archive, config.Server)
	if err != nil {
		return Result{}, err
	}
	if g.address = server.Address; config.Server == ServerGateway {
		g.address = server.GatewayAddress
	}
	if err := testbed.WaitUntil(ctx, startTimeout, func(context.Context) error {
		return g.fetchFile(time.Now().Add(startTimeout))
	}); err != nil {
		return Result{}, server.AttachLog(err)
	}
	if err := testbed.PinProcess(server.Process().PID(), config.Core, 1); err != nil {
		return Result{}, err
	}
	result, err := runPhases(ctx, g, server, config)
	return result, errors.Join(err, context.Cause(ctx), cluster.CheckNoCrashes())
}

// startServer publishes archive, and returns the running node of kind, whose runtime uses one core.
func startServer(
	ctx context.Context, cluster *testbed.Cluster, archive *workload.Archive, kind string,
) (server *testbed.Node, err error) {
	keyringPath := filepath.Join(cluster.Config.Directory, "keyring.gpg")
	if err := errors.Join(workload.NewWriter(archive, cluster.ArchiveDirectory).WriteGeneration(1),
		os.WriteFile(keyringPath, archive.ExportKeyring(), 0o644), cluster.InitializeSwarm(ctx)); err != nil {
		return nil, err
	}
	switch kind {
	case ServerOrigin:
		server = cluster.Origin
	case ServerReplica:
		server = cluster.Replicas[0]
	case ServerGateway:
		server, err = cluster.AddPeer()
	case ServerServe:
		server, err = cluster.AddServer("serve",
			"--upstream", cluster.Mirrors[0].URL(), "--suite", workload.Suite, "--keyring", keyringPath)
	default:
		err = fmt.Errorf("unknown server %q, expected origin, replica, serve or gateway", kind)
	}
	if err != nil {
		return nil, err
	}
	server.Environment = append(server.Environment, "GOMAXPROCS=1")
	if err := errors.Join(cluster.StartServers(ctx), cluster.SyncMirrors(ctx)); err != nil {
		return nil, err
	}
	if _, err = cluster.Publish(ctx); err == nil && server.Process() == nil {
		err = server.Start(ctx)
	}
	return server, err
}

func runPhases(
	ctx context.Context, g *generator, server *testbed.Node, config Config,
) (result Result, err error) {
	// readCPUTime returns zero for a server that has ended, which Run reports.
	readCPUTime := func() time.Duration {
		usage, _ := server.Process().ReadUsage()
		return usage.CPUTime
	}
	startCPUTime := readCPUTime()
	capacitySamples := g.runClosedLoop(ctx, capacityDuration)
	result.Capacity = summarizeThroughput(capacitySamples, capacityDuration, readCPUTime()-startCPUTime)
	capacity := result.Capacity.ResponsesPerSecond
	if capacity == 0 {
		return result, fmt.Errorf("no response within the client timeout %v", g.timeout)
	}

	defer time.AfterFunc(baselineDuration, server.Pause).Stop()
	defer time.AfterFunc(baselineDuration+pauseDuration, server.Resume).Stop()
	defer server.Resume()
	pauseSamples := g.runOpenLoop(ctx, baselineDuration+pauseDuration+recoveryDuration,
		func(time.Duration) float64 { return normalLoad * capacity })
	// The requests of the last second may still be in progress at the pause.
	baseline := computeMedianLatency(pauseSamples, 0, baselineDuration-time.Second)
	result.BaselineMilliseconds = baseline.Seconds() * 1e3
	result.PauseRecoverySeconds = measureRecovery(pauseSamples, baselineDuration+pauseDuration, baseline).Seconds()

	startCPUTime, overloadDuration := readCPUTime(), config.OverloadDuration
	overloadCPUTime := make(chan time.Duration, 1)
	time.AfterFunc(overloadDuration, func() { overloadCPUTime <- readCPUTime() - startCPUTime })
	overloadSamples := g.runOpenLoop(ctx, overloadDuration+recoveryDuration, func(elapsed time.Duration) float64 {
		if elapsed < overloadDuration {
			return config.OverloadFactor * capacity
		}
		return normalLoad * capacity
	})
	if ctx.Err() != nil {
		return result, nil
	}
	result.Overload = summarizeThroughput(overloadSamples, overloadDuration, <-overloadCPUTime)
	result.OverloadRecoverySeconds = measureRecovery(overloadSamples, overloadDuration, baseline).Seconds()
	return result, findWrongContent(capacitySamples, pauseSamples, overloadSamples)
}
