package bench

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const (
	// faultTime is when the faults occur: in the start window, while first copies leave the origin.
	faultTime          = 3 * time.Second
	originPauseTime    = 5 * time.Second
	faultyPeerFraction = 0.1
)

// errPeerDisabled ends the upgrade of a peer that was killed or paused.
var errPeerDisabled = errors.New("the peer was killed or paused")

// injectFaults kills the tracker that has sent the most, pauses the origin for
// originPauseTime, and alternately kills and pauses faultyPeerFraction of the
// peers. Half of those are the peers that have received the most from servers,
// which are lease holders; the others are random.
func (r *run) injectFaults(ctx context.Context, cancelUpgrades []context.CancelCauseFunc) error {
	if err := r.sleepUntil(ctx, faultTime); err != nil {
		return err
	}
	peers := r.swarm.peers
	serverBytes := make([]int64, len(peers))
	err := parallel.ForEachLimited(ctx, setupConcurrency, peers,
		func(ctx context.Context, machineIndex int, peer *swarmPeer) error {
			serverBytes[machineIndex] = peer.fetchCounters(ctx).sumFromServers() - peer.initialCounters.sumFromServers()
			return nil
		})
	if err != nil {
		return err
	}
	var trackerBytes []int64
	for _, tracker := range r.cluster.Trackers {
		counters, err := tracker.Host.ReadCounters()
		if err != nil {
			return err
		}
		trackerBytes = append(trackerBytes, counters.SentBytes)
	}

	faultyCount := int(math.Ceil(faultyPeerFraction * float64(len(peers))))
	random := workload.NewRandom(r.trace.Archive.Config.Seed, "faults")
	machineIndexes := random.Perm(len(peers))
	slices.SortStableFunc(machineIndexes, func(a, b int) int { return cmp.Compare(serverBytes[b], serverBytes[a]) })
	others := machineIndexes[faultyCount/2:]
	random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	for position, machineIndex := range machineIndexes[:faultyCount] {
		cancelUpgrades[machineIndex](errPeerDisabled)
		r.swarm.disablePeer(ctx, machineIndex,
			[]func(*testbed.Node){(*testbed.Node).Kill, (*testbed.Node).Pause}[position%2])
	}
	tracker := r.cluster.Trackers[slices.Index(trackerBytes, slices.Max(trackerBytes))]
	tracker.Kill()
	r.cluster.Origin.Pause()
	defer r.cluster.Origin.Resume()
	r.options.Logger.Info("injected faults", "tracker", tracker.Name, "peers", machineIndexes[:faultyCount])
	return testbed.SleepUntil(ctx, time.Now().Add(originPauseTime))
}
