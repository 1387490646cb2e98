package bench

import (
	"fmt"
	"math"
	"slices"
)

// Criterion is one requirement and whether a run met it.
type Criterion struct {
	Name   string `json:"name"`
	Detail string `json:"detail"`
	Passed bool   `json:"passed"`
}

// HasPassed reports whether the run met all of its criteria.
func (r *Report) HasPassed() bool {
	return !slices.ContainsFunc(r.Criteria, func(criterion Criterion) bool { return !criterion.Passed })
}

// P99 returns the 99th percentile of all waits, in seconds.
func (r *Report) P99() float64 { return float64(r.Groups[0].Wait.P99) }

// RequireAtMost adds the criterion that actual is at most a finite limit.
func (r *Report) RequireAtMost(name string, actual, limit float64) {
	r.Criteria = append(r.Criteria, Criterion{Name: name, Detail: fmt.Sprintf("%.4g, limit %.4g", actual, limit), Passed: actual <= limit && !math.IsInf(limit, 0)})
}

// requireValidRun adds the criteria of every run of every system.
func (r *Report) requireValidRun() {
	r.RequireAtMost("failed upgrades", float64(r.Groups[0].FailureCount), 0)
	r.RequireAtMost("host not saturated: peak CPU, %", 100*r.PeakHostCPU, 95)
	r.RequireAtMost("testbed not overloaded: p90 idle round trip, ms", 1000*float64(r.IdleRoundTrip.P90), float64(r.Options.MaxRoundTrip.Milliseconds()+10))
	r.Criteria = append(r.Criteria, Criterion{Name: "no daemon crashed", Passed: r.Crashes == ""})
}

func (r *Report) requireLowOverhead() {
	all := r.Groups[0]
	r.RequireAtMost("received / needed bytes, without relaying", computeRatio(all.ReceivedBytes-all.Reported[relayedCounter], all.NeededBytes), 1.15)
}

func (r *Report) requireWaitNearBound(boundFactor float64) {
	r.RequireAtMost(fmt.Sprintf("p99 seconds within %g x bound + 5", boundFactor), r.P99(), boundFactor*r.Bound.Wait+5)
}

func (r *Report) requireFewServerBytes(demandPercent float64) {
	r.RequireAtMost(fmt.Sprintf("server MB within 2 x compulsory + %g%% of demand", demandPercent), convertToMegabytes(r.ServerBytes.Total),
		2*convertToMegabytes(r.CompulsoryBytes)+demandPercent/100*convertToMegabytes(r.DemandBytes))
}

func (r *Report) requireStormTargets() {
	r.requireWaitNearBound(1.5)
	r.requireFewServerBytes(0)
	r.requireLowOverhead()
	r.RequireAtMost("peak resident MB of a peer", convertToMegabytes(r.Roles[0].MaxPeakResidentBytes), 64)
}

// requireNoRefetch allows 1% for index data. A piece that is fetched again after
// it was discarded is not a duplicate, so it raises the ratio.
func (r *Report) requireNoRefetch() {
	all := r.Groups[0]
	r.RequireAtMost("no piece fetched again: stored / needed bytes", computeRatio(all.Reported.sumReceived(), all.NeededBytes), 1.01)
}

// requireHeldFilesFromPeers checks the machines whose requested files all have a holder.
func (r *Report) requireHeldFilesFromPeers() {
	var serverBytes int64
	for _, upgrade := range r.Upgrades {
		if upgrade.CompulsoryBytes == 0 {
			serverBytes += r.Machines[upgrade.MachineIndex].Reported.sumFromServers()
		}
	}
	r.RequireAtMost("server MB for files that a reachable peer holds", convertToMegabytes(serverBytes), 0)
}
