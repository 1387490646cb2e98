package workload

import (
	"fmt"
	"math"
	"time"
)

// MaxPayloadRatio limits the payload that peers receive, relative to the bytes that they need.
const MaxPayloadRatio = 1.05

// Scenario is a family of traces with its limits. The simulator and the benchmark with real processes share it.
type Scenario struct {
	Name        string
	Description string
	// MachineCount is the default number of machines, or zero if the seed determines it.
	MachineCount  int
	GenerateTrace func(StormConfig) *Trace
	// setLimits lowers the limits that apply to the scenario.
	setLimits func(*Targets)
}

// Targets holds the reference figures of a trace and the limits that follow from them.
// Times are in seconds. A limit that does not apply is infinite.
type Targets struct {
	// Bound is the bound that MaxP99 refers to.
	Bound float64
	// MirrorP99 is the estimated p99 wait with the mirrors alone.
	MirrorP99                    float64
	CompulsoryBytes, DemandBytes float64

	MaxP99, MaxServerBytes, MaxOriginBytes float64
	// HasSpeedFloor is set if the p99 must also be within [ComputeSpeedFloor] of that with the mirrors alone.
	HasSpeedFloor bool
	// HasSpeedFloorPerJob is set if the same holds for 99% of the jobs, each compared with itself.
	HasSpeedFloorPerJob bool

	holderAwareBound float64
}

// ComputeSpeedFloor returns the longest wait permitted where stock apt takes stockSeconds.
func ComputeSpeedFloor(stockSeconds float64) float64 { return 1.25*stockSeconds + 1 }

// ComputeTargets returns the targets of one of the scenario's traces.
func (s Scenario) ComputeTargets(trace *Trace) Targets {
	bound := trace.ComputeBound()
	targets := Targets{
		Bound: bound.Wait().Seconds(), holderAwareBound: bound.HolderAwareWait().Seconds(),
		MirrorP99:       ComputePercentile(trace.EstimateMirrorWaits(), 99).Seconds(),
		CompulsoryBytes: float64(trace.ComputeCompulsoryBytes()), DemandBytes: float64(trace.ComputeDemand()),
		MaxP99: math.Inf(1), MaxServerBytes: math.Inf(1), MaxOriginBytes: math.Inf(1),
	}
	if s.setLimits != nil {
		s.setLimits(&targets)
	}
	return targets
}

func (t *Targets) limitP99(boundFactor float64) { t.MaxP99 = boundFactor*t.Bound + 5 }

func (t *Targets) limitServerBytes(demandFraction float64) {
	t.MaxServerBytes = 2*t.CompulsoryBytes + demandFraction*t.DemandBytes
}

func setStormLimits(t *Targets) {
	t.limitP99(1.5)
	t.limitServerBytes(0.03)
	t.MaxOriginBytes = 2 * t.CompulsoryBytes
}

func setRandomLimits(t *Targets) {
	t.Bound, t.HasSpeedFloor = t.holderAwareBound, true
	t.limitP99(1.5)
	if t.MirrorP99 > 5*t.Bound {
		t.limitServerBytes(0.05)
	}
}

func setSpeedFloor(t *Targets) { t.HasSpeedFloor = true }

// FindScenario returns the scenario that has name.
func FindScenario(name string) (Scenario, error) {
	var names []string
	for _, scenario := range ListScenarios() {
		if scenario.Name == name {
			return scenario, nil
		}
		names = append(names, scenario.Name)
	}
	return Scenario{}, fmt.Errorf("unknown scenario %q, expected one of %v", name, names)
}

// ListScenarios returns every scenario.
func ListScenarios() []Scenario {
	return append(listStormScenarios(), listInstallScenarios()...)
}

func listStormScenarios() []Scenario {
	return []Scenario{
		{
			Name: "random", Description: "A workload whose links, NATs, lag, jobs and servers are drawn from the seed",
			GenerateTrace: GenerateRandom, setLimits: setRandomLimits,
		},
		{
			Name: "storm", Description: "The reference storm: every machine upgrades within 5 s of a publish",
			MachineCount: 250, GenerateTrace: GenerateStorm, setLimits: setStormLimits,
		},
		{
			Name: "slow-storm", Description: "The storm with a quarter of every rate",
			MachineCount: 250, setLimits: setStormLimits,
			GenerateTrace: func(config StormConfig) *Trace { return GenerateScaledStorm(config, 0.25) },
		},
		{
			Name: "fast-storm", Description: "The storm with ten times every rate",
			MachineCount: 250, setLimits: setStormLimits,
			GenerateTrace: func(config StormConfig) *Trace { return GenerateScaledStorm(config, 10) },
		},
		{
			Name: "large-package-storm", Description: "The storm with packages of up to 400 MB",
			MachineCount: 250, GenerateTrace: GenerateLargePackageStorm, setLimits: setStormLimits,
		},
		{
			Name: "prefetch-storm", Description: "The storm with --prefetch installed, until the files are stored",
			MachineCount: 250, GenerateTrace: GeneratePrefetchStorm,
			setLimits: func(t *Targets) {
				t.limitP99(1.5)
				t.limitServerBytes(0)
			},
		},
		{
			Name: "nat-storm", Description: "The storm with 80% of the machines behind NATs without port mapping",
			MachineCount: 250, GenerateTrace: GenerateNATStorm,
		},
		{
			Name: "partition-storm", Description: "The storm with a third of the machines cut off for 30 s",
			MachineCount: 250, GenerateTrace: GeneratePartitionStorm,
		},
		{
			Name: "shared-router", Description: "The storm with 30 of the machines on one LAN, behind one NAT router",
			MachineCount: 100, GenerateTrace: GenerateSharedRouterStorm,
		},
		{
			Name: "mass-rebuild", Description: "A storm that replaces 20% of the packages, with a second publish in it",
			MachineCount: 250, GenerateTrace: GenerateMassRebuild, setLimits: func(t *Targets) { t.limitP99(1.5) },
		},
		{
			Name: "ordinary-day", Description: "Starts spread over four publishes, while machines join and leave",
			MachineCount: 250, setLimits: func(t *Targets) { t.limitP99(2) },
			GenerateTrace: func(config StormConfig) *Trace { return GenerateOrdinaryDay(config, 4, 25*time.Second) },
		},
	}
}

func listInstallScenarios() []Scenario {
	return []Scenario{
		{
			Name: "fresh-installs", Description: "Hundreds of small files on empty peers",
			MachineCount: 250, GenerateTrace: GenerateFreshInstalls, setLimits: func(t *Targets) { t.limitP99(2) },
		},
		{
			Name: "old-lists", Description: "Installs of retired files from lists up to 28 generations old",
			MachineCount:  50,
			GenerateTrace: func(config StormConfig) *Trace { return GenerateOldListInstalls(config, 28) },
		},
		{
			Name: "slow-holders", Description: "One client, slow holders and an idle mirror; 36 seeds cover all cases",
			GenerateTrace: GenerateSlowHolders, setLimits: setSpeedFloor,
		},
		{
			Name: "fast-holders", Description: "300 MB from 10 holders that can fill the client's downlink",
			GenerateTrace: func(config StormConfig) *Trace {
				return generateInstall(config.Archive.Seed, 100, 300e6, 10)
			},
			setLimits: func(t *Targets) {
				t.HasSpeedFloor = true
				t.limitServerBytes(0.1)
			},
		},
		{
			Name: "lan-holders", Description: "An install of 1 GB from 10 holders on a LAN without multicast",
			GenerateTrace: GenerateLANHolders,
			setLimits:     func(t *Targets) { t.MaxP99 = ComputeSpeedFloor(t.Bound / payloadFraction) },
		},
		{
			Name: "sequential-files", Description: "Files of 200 kB, one at a time, from an idle origin",
			GenerateTrace: GenerateSequentialInstalls, setLimits: func(t *Targets) { t.MaxP99 = 0.1 },
		},
		{
			Name: "long-tail", Description: "Single installs of rare packages while the mirrors have spare capacity",
			MachineCount: 200, GenerateTrace: GenerateLongTail,
			setLimits: func(t *Targets) { t.HasSpeedFloorPerJob = true },
		},
		{
			Name: "short-lived", Description: "Empty peers start, refresh, install 70 MB and leave",
			MachineCount: 60, GenerateTrace: GenerateShortLived, setLimits: setSpeedFloor,
		},
		{
			Name: "lone-peer", Description: "One peer in an empty swarm with an idle mirror and a 50 ms round trip",
			GenerateTrace: GenerateLoneUpgrade, setLimits: setSpeedFloor,
		},
		{
			Name: "limited-mirror", Description: "An install from a mirror that allows 4 connections for each address",
			GenerateTrace: GenerateLimitedMirror,
			setLimits: func(t *Targets) {
				t.HasSpeedFloor = true
				t.MaxOriginBytes = 0.05 * t.DemandBytes
			},
		},
		{
			Name: "slow-link", Description: "An install of 24 files at 128 kbit/s (even seeds) or 256 kbit/s",
			GenerateTrace: GenerateSlowLink, setLimits: setSpeedFloor,
		},
	}
}
