package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/testing/faults/liar"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const (
	// One peer in liarRatio lies.
	liarRatio      = 5
	honestRunCount = 3
	// Honest machines may wait maxLieSlowdown times as long as without liars.
	maxLieSlowdown = 2
	// Servers may send maxServerCopies of each required file, plus maxStormDemandShare of all received bytes.
	maxStormDemandShare = 0.05

	lieArchiveSize   = 30_000_000
	stormStartWindow = 2 * time.Second
	// With 25 peers, these servers alone would be 8 times slower than the swarm.
	stormOriginUplink = 8 * workload.Mbit
	stormMirrorUplink = 2 * workload.Mbit
)

// messageSizePattern matches the first statement of each function that encodes a frame.
var messageSizePattern = regexp.MustCompile(`(?m)^.*proto\.Size\(message\).*$`)

// generateLiarSources returns copies of the files that encode frames, by path, with calls of [liar.RewriteMessage].
func generateLiarSources(ctx context.Context) (map[string][]byte, error) {
	sources := make(map[string][]byte)
	for _, importPath := range []string{"pkgswarm/internal/format/wire", "pkgswarm/internal/transfer/exchange"} {
		directory, err := exec.CommandContext(ctx, "go", "list", "-f", "{{.Dir}}", importPath).Output()
		if err != nil {
			return nil, fmt.Errorf("go list %s: %w", importPath, err)
		}
		path := filepath.Join(strings.TrimSpace(string(directory)), "frame.go")
		source, err := os.ReadFile(path)
		if err != nil || !messageSizePattern.Match(source) {
			return nil, errors.Join(fmt.Errorf("%s does not match %s", path, messageSizePattern), err)
		}
		text := messageSizePattern.ReplaceAllString(string(source), "message = liar.RewriteMessage(message)\n$0")
		sources[path] = []byte(strings.Replace(text, "import (", `import ("pkgswarm/internal/testing/faults/liar"`, 1))
	}
	return sources, nil
}

// BuildLiarBinary compiles a peer that applies the lie of [liar.EnvironmentVariable] into outputDirectory.
func BuildLiarBinary(ctx context.Context, outputDirectory string) (string, error) {
	sources, err := generateLiarSources(ctx)
	if err != nil {
		return "", err
	}
	return buildWithOverlay(ctx, outputDirectory, sources)
}

// LieCampaign describes one storm for each lie, all with the same workload.
type LieCampaign struct {
	// Options.Directory receives one subdirectory for each storm, which stays only after an error.
	Options
	// LiarBinary is the result of [BuildLiarBinary].
	LiarBinary               string
	Lies                     []liar.Lie
	Seed                     uint64
	PeerCount, ParallelCount int
}

// stormResult holds the measurements of one storm.
type stormResult struct {
	// waitSeconds is the p99 of the honest machines.
	waitSeconds float64
	// serverBytes counts interfaces, without the liars' downloads in excess of one copy of the required files:
	// any client can download from a mirror, whatever it tells other peers.
	serverBytes, liarServerBytes, serverByteLimit int64
	hasLied                                       bool
}

func (s stormResult) String() string {
	return fmt.Sprintf("p99 %.1f s, servers %.1f MB (limit %.1f; liars received %.1f)",
		s.waitSeconds, float64(s.serverBytes)/1e6, float64(s.serverByteLimit)/1e6, float64(s.liarServerBytes)/1e6)
}

// RunLieCampaign writes one line for each storm to output. It returns an error if one fails or exceeds a limit.
func RunLieCampaign(ctx context.Context, campaign LieCampaign, output io.Writer) error {
	if campaign.PeerCount < minPeerCount || campaign.ParallelCount < 1 {
		return fmt.Errorf("expected at least %d peers and 1 parallel run, actual %d and %d",
			minPeerCount, campaign.PeerCount, campaign.ParallelCount)
	}
	if err := errors.Join(CheckSupport(), os.MkdirAll(campaign.Directory, 0o755)); err != nil {
		return err
	}
	var mutex sync.Mutex
	honestWaits := make([]float64, honestRunCount)
	runHonestStorm := func(ctx context.Context, runIndex int, _ float64) error {
		result, err := campaign.runStorm(ctx, "")
		mutex.Lock()
		defer mutex.Unlock()
		honestWaits[runIndex] = result.waitSeconds
		fmt.Fprintf(output, "honest: %s\n", result)
		return err
	}
	if err := parallel.ForEachLimited(ctx, campaign.ParallelCount, honestWaits, runHonestStorm); err != nil {
		return err
	}
	waitLimit, failureCount := maxLieSlowdown*workload.ComputePercentile(honestWaits, 50), 0
	runLie := func(ctx context.Context, _ int, lie liar.Lie) error {
		result, err := campaign.runStorm(ctx, lie.String())
		mutex.Lock()
		defer mutex.Unlock()
		verdict := "passed"
		switch {
		case err != nil:
			verdict = fmt.Sprintf("FAILED (%v)", err)
		case result.waitSeconds > waitLimit:
			verdict = "FAILED (wait)"
		case result.serverBytes > result.serverByteLimit:
			verdict = "FAILED (server bytes)"
		case !result.hasLied:
			verdict = "changed no message"
		}
		if strings.HasPrefix(verdict, "FAILED") {
			failureCount++
		}
		fmt.Fprintf(output, "%s: %s: %s\n", lie, result, verdict)
		return context.Cause(ctx)
	}
	err := parallel.ForEachLimited(ctx, campaign.ParallelCount, campaign.Lies, runLie)
	if err == nil && failureCount > 0 {
		return fmt.Errorf("%d of %d lies failed", failureCount, len(campaign.Lies))
	}
	return err
}

// runStorm runs a new swarm, in which all peers are honest if lieName is empty.
func (c LieCampaign) runStorm(ctx context.Context, lieName string) (result stormResult, err error) {
	options := c.Options
	options.ArchiveSize = lieArchiveSize
	options.Directory, err = os.MkdirTemp(c.Directory, "lie-")
	if err != nil {
		return result, err
	}
	schedule := Schedule{Seed: c.Seed, PeerCount: c.PeerCount, TrackerCount: 3}
	schedule.Shape = Shape{Links: slowLinks, LacksReplica: true}
	_, err = runAndCheck(ctx, schedule, options, func(r *run, ctx context.Context, _ *Result) (err error) {
		var liars []*machine
		for peerIndex := 0; lieName != "" && peerIndex < c.PeerCount; peerIndex += liarRatio {
			m := r.machines[peerIndex]
			m.user.Binary, m.user.OnEvent = c.LiarBinary, nil
			m.user.Environment = append(m.user.Environment, liar.EnvironmentVariable+"="+lieName)
			liars = append(liars, m)
		}
		result, err = r.measureStorm(ctx, liars)
		result.hasLied = r.searchLogs(regexp.MustCompile(liar.LogLine)) != ""
		return err
	})
	if err != nil {
		return result, fmt.Errorf("see %s: %w", options.Directory, err)
	}
	return result, os.RemoveAll(options.Directory)
}

// prepareStorm starts the swarm, and gives each honest machine the indexes of a first generation.
func (r *run) prepareStorm(ctx context.Context, honest []*machine) error {
	if err := r.startCluster(ctx); err != nil {
		return err
	}
	_, err := r.publisher.publishNextVersion(ctx)
	err = errors.Join(err, r.cluster.ServerRouter.Shape(stormOriginUplink, 0, linkQueueDelay))
	for _, mirror := range r.cluster.Mirrors {
		err = errors.Join(err, mirror.Router.Shape(stormMirrorUplink, 0, linkQueueDelay))
	}
	for _, m := range r.machines {
		m.user.Generation = r.publisher.Generation
	}
	return errors.Join(err, runOnGroup(ctx, honest, (*machine).upgradeToLastVersion))
}

func (r *run) measureStorm(ctx context.Context, liars []*machine) (result stormResult, err error) {
	honest := slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return slices.Contains(liars, m) })
	if err := r.prepareStorm(ctx, honest); err != nil {
		return result, err
	}
	serverBytesBefore, counterError := r.sumServerBytes()
	_, publishError := r.publisher.publishNextVersion(ctx)
	if err := errors.Join(counterError, publishError); err != nil {
		return result, err
	}
	stopLiars := r.startBackgroundTask(ctx, func(ctx context.Context) error {
		_, _ = measureWaits(ctx, liars) // A lie may prevent the liar's own upgrade.
		return nil
	})
	waits, upgradeError := measureWaits(ctx, honest)
	serverBytes, counterError := r.sumServerBytes()
	liarBytes, statusError := sumDownloads(ctx, liars)
	packageBytes, indexBytes := r.sumRequiredBytes()
	var demand int64
	for _, m := range r.machines {
		version := r.publisher.Generation
		demand += workload.SumSizes(r.archive.ListChangedFiles(m.user.Installed, version-1, version))
	}
	return stormResult{
		waitSeconds:     workload.ComputePercentile(waits, 99),
		serverBytes:     serverBytes - serverBytesBefore - max(0, liarBytes.fromServers-packageBytes-indexBytes),
		liarServerBytes: liarBytes.fromServers,
		serverByteLimit: maxServerCopies*(packageBytes+indexBytes) + int64(maxStormDemandShare*float64(demand)),
	}, errors.Join(upgradeError, counterError, statusError, stopLiars())
}

// measureWaits upgrades machines at random times within stormStartWindow, and returns their waits in seconds.
func measureWaits(ctx context.Context, machines []*machine) ([]float64, error) {
	waits := make([]float64, len(machines))
	return waits, runOnGroup(ctx, machines, func(m *machine, ctx context.Context) error {
		startTime := time.Now().Add(drawDuration(m.random, stormStartWindow))
		err := errors.Join(testbed.SleepUntil(ctx, startTime), m.upgradeToLastVersion(ctx))
		waits[slices.Index(machines, m)] = time.Since(startTime).Seconds()
		return err
	})
}

// sumServerBytes returns the bytes that have left the interfaces of the origin, the trackers and the mirrors.
func (r *run) sumServerBytes() (int64, error) {
	total, err := r.cluster.ServerRouter.ReadCounters()
	for _, mirror := range r.cluster.Mirrors {
		counters, mirrorError := mirror.Router.ReadCounters()
		total.SentBytes += counters.SentBytes
		err = errors.Join(err, mirrorError)
	}
	return total.SentBytes, err
}
