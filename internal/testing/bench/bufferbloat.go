package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const (
	bufferbloatUplink = 5 * workload.Mbit
	// bufferbloatFileSize is more than the uplink carries in all phases.
	bufferbloatFileSize = 20e6
	// settlingTime is the unmeasured start of each phase.
	settlingTime = 2 * time.Second
)

var pingTimePattern = regexp.MustCompile(`time=([0-9.]+) ms`)

// BufferbloatPhase holds the measurements of one combination of uploads.
type BufferbloatPhase struct {
	Name string
	Ping Distribution
	// PeerRate and CompetingRate count payload bytes.
	PeerRate, CompetingRate workload.Rate
}

// BufferbloatReport describes the effect of one peer's uploads on its uplink.
type BufferbloatReport struct {
	Phases []BufferbloatPhase
	// Report holds only the criteria.
	Report
}

// bufferbloatRun has one holder, machine 0, whose uplink queue is in its access router.
type bufferbloatRun struct {
	*swarmSystem
	competingBytes atomic.Int64
}

// NewBufferbloatOptions returns the default options of [RunBufferbloat].
func NewBufferbloatOptions() Options {
	options := NewOptions()
	options.QueueDelay, options.CongestionControl = 500*time.Millisecond, "cubic"
	options.RoundTrips = &workload.RoundTripRange{Min: 20 * time.Millisecond, Max: 60 * time.Millisecond}
	options.UseAccessRouters, options.Timeout = true, historyTimeout
	return options
}

// generateBufferbloatTrace gives each requester another file of the holder, so they cannot trade with each other.
func generateBufferbloatTrace(seed uint64, requesterCount int) *workload.Trace {
	config := workload.NewArchiveConfig(seed, 1, bufferbloatFileSize)
	config.CommonPackageSize = bufferbloatFileSize
	trace := &workload.Trace{
		Archive: workload.NewArchive(config), Servers: workload.Servers{TrackerCount: 1, MirrorCount: 1},
		HistoryGenerationCount: requesterCount,
		Machines: []workload.Machine{
			{
				Class:      workload.Class{Uplink: bufferbloatUplink, Downlink: 10 * bufferbloatUplink},
				Generation: requesterCount,
			},
		},
	}
	for generation := 1; generation <= requesterCount; generation++ {
		file := trace.Archive.FileAt(workload.CommonPackage, generation)
		trace.Machines[0].Stored = append(trace.Machines[0].Stored, file)
		trace.Machines = append(trace.Machines, workload.Machine{Generation: requesterCount})
		trace.Upgrades = append(trace.Upgrades, workload.Upgrade{
			MachineIndex: generation, Files: []workload.File{file},
		})
		trace.Archive.AddGeneration(0, workload.CommonPackage)
	}
	return trace
}

// RunBufferbloat measures the ping time and a competing TCP upload of a machine
// whose peer is the only source for requesterCount others. It requires root.
func RunBufferbloat(
	ctx context.Context, seed uint64, requesterCount int, options Options,
) (_ *BufferbloatReport, err error) {
	r := &bufferbloatRun{
		swarmSystem: &swarmSystem{
			environment: &environment{options: options, trace: generateBufferbloatTrace(seed, requesterCount)},
		},
	}
	defer func() { err = errors.Join(err, r.environment.close()) }()
	steps := []func(context.Context) error{r.openResources, r.applyCongestionControl, r.prepareNodes, r.shapeLinks}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	r.cluster.Origin.Kill()
	r.cluster.Mirrors[0].Stop()

	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	startWorker := func(run func(context.Context) error) context.CancelFunc {
		workerContext, stopWorker := context.WithCancel(ctx)
		workers.Go(func() {
			if err := run(workerContext); workerContext.Err() == nil {
				cancel(errors.Join(errors.New("a transfer ended before its last phase"), err))
			}
		})
		return stopWorker
	}
	var stopCompetingUpload context.CancelFunc
	report := &BufferbloatReport{}
	for _, step := range []struct {
		name     string
		duration time.Duration
		start    func()
	}{
		{"idle", time.Second, func() {}},
		{
			"competing upload alone", 4 * time.Second,
			func() { stopCompetingUpload = startWorker(r.sendCompetingUpload) },
		},
		{"peer joins competing upload", 8 * time.Second, func() { startWorker(r.downloadFromHolder) }},
		{"peer alone", 8 * time.Second, func() { stopCompetingUpload() }},
		{"competing upload joins peer", 8 * time.Second, func() { startWorker(r.sendCompetingUpload) }},
	} {
		step.start()
		phase, err := r.measurePhase(ctx, step.name, step.duration)
		if err != nil {
			return nil, fmt.Errorf("phase %q: %w", step.name, errors.Join(context.Cause(ctx), err))
		}
		report.Phases = append(report.Phases, phase)
	}
	idle, peerJoins, peerAlone, competingJoins := report.Phases[0], report.Phases[2], report.Phases[3], report.Phases[4]
	report.RequireAtMost("ms added to the median ping", 1000*float64(peerAlone.Ping.P50-idle.Ping.P50), 50)
	report.RequireAtMost("% of the link that the peer alone leaves unused",
		100*float64(1-peerAlone.PeerRate/bufferbloatUplink), 50)
	report.RequireAtMost("% of the link that a competing upload loses",
		100*float64(1-min(peerJoins.CompetingRate, competingJoins.CompetingRate)/bufferbloatUplink), 20)
	return report, nil
}

func (r *bufferbloatRun) measurePhase(
	ctx context.Context, name string, duration time.Duration,
) (BufferbloatPhase, error) {
	if err := testbed.SleepUntil(ctx, time.Now().Add(settlingTime)); err != nil {
		return BufferbloatPhase{}, err
	}
	readBytes := func() (peerBytes, competingBytes int64) {
		return r.peers[0].fetchCounters(ctx)["bytes_uploaded"], r.competingBytes.Load()
	}
	start := time.Now()
	initialPeerBytes, initialCompetingBytes := readBytes()
	output, err := r.hosts[0].RunCommand(testbed.NewCommand(ctx, "ping", "-n", "-i", "0.05", "-w",
		fmt.Sprint(duration.Seconds()), r.hosts[1].Address.String()))
	peerBytes, competingBytes := readBytes()
	elapsed := workload.Rate(time.Since(start).Seconds())
	var pingTimes []Seconds
	for _, match := range pingTimePattern.FindAllSubmatch(output, -1) {
		milliseconds, parseError := strconv.ParseFloat(string(match[1]), 64)
		pingTimes, err = append(pingTimes, Seconds(milliseconds/1000)), errors.Join(err, parseError)
	}
	return BufferbloatPhase{
		Name: name, Ping: ComputeDistribution(pingTimes),
		PeerRate:      workload.Rate(peerBytes-initialPeerBytes) / elapsed,
		CompetingRate: workload.Rate(competingBytes-initialCompetingBytes) / elapsed,
	}, err
}

func (r *bufferbloatRun) downloadFromHolder(ctx context.Context) error {
	return parallel.ForEachLimited(ctx, parallel.Unlimited, r.trace.Upgrades,
		func(ctx context.Context, _ int, upgrade workload.Upgrade) error {
			for {
				// Without servers, a gateway answers 404 when its only source yields for long.
				err := r.peers[upgrade.MachineIndex].Client.Download(ctx, upgrade.Files, nil)
				if !errors.Is(err, testbed.StatusError{StatusCode: http.StatusNotFound}) &&
					!errors.Is(err, io.ErrUnexpectedEOF) {
					return err
				}
			}
		})
}

// sendCompetingUpload sends one TCP stream from the holder's host until ctx is canceled.
func (r *bufferbloatRun) sendCompetingUpload(ctx context.Context) error {
	listener, err := r.hosts[1].Listen(netip.AddrPortFrom(r.hosts[1].Address, 0).String())
	if err != nil {
		return err
	}
	defer listener.Close()
	sender, err := r.hosts[0].DialContext(ctx, "tcp", listener.Addr().String())
	if err != nil {
		return err
	}
	var sending sync.WaitGroup
	defer sending.Wait()
	defer sender.Close()
	receiver, err := listener.Accept()
	if err != nil {
		return err
	}
	defer receiver.Close()
	sending.Go(func() { _, _ = io.Copy(sender, rand.NewChaCha8([32]byte{})) }) // The copy ends when sender is closed.
	for buffer := make([]byte, 64<<10); err == nil && ctx.Err() == nil; {
		var length int
		length, err = receiver.Read(buffer)
		r.competingBytes.Add(int64(length))
	}
	return err
}

// FormatTable returns the phases and the criteria as text.
func (r *BufferbloatReport) FormatTable() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%-28s %12s %12s %12s %17s\n",
		"phase", "ping p50 ms", "ping p90 ms", "peer Mbit/s", "competing Mbit/s")
	for _, phase := range r.Phases {
		fmt.Fprintf(&text, "%-28s %12.1f %12.1f %12.2f %17.2f\n", phase.Name, 1000*phase.Ping.P50, 1000*phase.Ping.P90,
			phase.PeerRate/workload.Mbit, phase.CompetingRate/workload.Mbit)
	}
	r.writeCriteria(&text)
	return text.String()
}
