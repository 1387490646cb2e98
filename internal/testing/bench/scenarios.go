package bench

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"pkgswarm/internal/testing/workload"
)

// Scenario is a workload with the way to play it on real processes.
type Scenario struct {
	workload.Scenario
	// Configure, if set, changes the default options.
	Configure func(*Options)
	// configureReference, if set, changes a copy of the trace and of the options for a second run.
	configureReference func(*workload.Trace, *Options)
	// compareReference adds the requirements that refer to that run.
	compareReference func(report, reference *Report)
	// addCriteria, if set, adds the requirements beyond the [workload.Targets].
	addCriteria func(*Report)
}

// ListScenarios returns every scenario.
func ListScenarios() (scenarios []Scenario) {
	extensions := mapExtensions()
	for _, shared := range workload.ListScenarios() {
		scenario := extensions[shared.Name]
		scenario.Scenario = shared
		scenarios = append(scenarios, scenario)
	}
	return append(scenarios, listUnsimulatedScenarios()...)
}

func useRealApt(options *Options) { options.AptCount = 1 }

func useStockApt(_ *workload.Trace, options *Options) { options.System = Nginx }

// mapExtensions returns, by name, what real processes add to the scenarios that the simulator shares.
func mapExtensions() map[string]Scenario {
	return map[string]Scenario{
		"storm":          {addCriteria: (*Report).requireSmallPeers},
		"prefetch-storm": {addCriteria: (*Report).requireSmallPeers},
		"mass-rebuild":   {addCriteria: (*Report).requireNoRefetch},
		"shared-router":  {addCriteria: (*Report).requireOneCopyPerLAN},
		"slow-holders":   {Configure: useRealApt},
		"limited-mirror": {Configure: useRealApt},
		"slow-link":      {Configure: useRealApt},
		"lan-holders":    {Configure: func(options *Options) { options.DisableMDNS = true }},
		"lone-peer": {
			Configure:          func(options *Options) { options.AptCount, options.ShapedHistoryCount = 1, 1 },
			configureReference: useStockApt, compareReference: requireStockAptSpeed,
		},
		"nat-storm": {
			Configure: func(options *Options) { options.UseAccessRouters = true },
			configureReference: func(trace *workload.Trace, _ *Options) {
				for machineIndex := range trace.Machines {
					trace.Machines[machineIndex].Class.Unreachable = false
				}
			},
			compareReference: func(report, reference *Report) {
				report.RequireAtMost("p99 seconds within 1.3 x all reachable", report.P99(), 1.3*reference.P99())
			},
		},
		"partition-storm": {
			configureReference: func(trace *workload.Trace, _ *Options) { trace.Partition = workload.Partition{} },
			compareReference:   requirePartitionLimits,
		},
	}
}

func listUnsimulatedScenarios() []Scenario {
	return []Scenario{
		{
			Scenario: workload.Scenario{
				Name:         "faulty-storm",
				Description:  "The storm with a tracker, the origin and 10% of the peers killed or paused",
				MachineCount: 250, GenerateTrace: workload.GenerateStorm,
			},
			Configure:          func(options *Options) { options.InjectFaults = true },
			configureReference: func(_ *workload.Trace, options *Options) { options.InjectFaults = false },
			compareReference: func(report, reference *Report) {
				report.RequireAtMost("survivors' p99 seconds within 1.5 x fault-free + 5",
					report.P99(), 1.5*reference.P99()+5)
			},
		},
		newTrackerOutageStorm(),
		newReplicaStorm(),
		newOriginLossStorm(),
		newReplicaSecurityFix(),
		{Scenario: workload.Scenario{
			Name:         "prefetch-waste",
			Description:  "Bytes prefetched and never installed, with four publishes per upgrade",
			MachineCount: 100,
			GenerateTrace: func(config workload.StormConfig) *workload.Trace {
				config.HistoryGenerationCount = 1
				trace := workload.GenerateRepeatedStorms(config, 4, 4, 25*time.Second)
				trace.RemoveClients()
				return trace
			},
		}},
		{
			Scenario: workload.Scenario{
				Name: "generations", Description: "Five generations, after each of which all machines upgrade at once",
				MachineCount: 100,
				GenerateTrace: func(config workload.StormConfig) *workload.Trace {
					config.HistoryGenerationCount, config.StartWindow = 1, 0
					return workload.GenerateRepeatedStorms(config, 5, 1, 25*time.Second)
				},
			},
			addCriteria: func(report *Report) { report.requireFewServerBytes(2) },
		},
		{
			Scenario: workload.Scenario{
				Name:         "faulty-generations",
				Description:  "Five generations with a third of the machines lagging, kills and a partition",
				MachineCount: 1000,
				GenerateTrace: func(config workload.StormConfig) *workload.Trace {
					trace := workload.GenerateRepeatedStorms(config, 5, 1, 25*time.Second)
					trace.AddPartition()
					return trace
				},
			},
			Configure: func(options *Options) { options.InjectFaults = true },
		},
		newDiskTransferScenario("large-file", "One 2 GB file", 1, 2e9),
		newDiskTransferScenario("small-files", "2,000 small files", 2000, 40e6),
		newTransferScenario("fast-link", "One 1 GB file", 1, 1e9),
	}
}

// newTransferScenario requires half of the rate of nginx, or of 10 Gbit/s if nginx is faster.
func newTransferScenario(name, files string, fileCount int, totalSize int64) Scenario {
	return Scenario{
		Scenario: workload.Scenario{
			Name: name, Description: files + " between two peers on an unshaped link",
			GenerateTrace: func(config workload.StormConfig) *workload.Trace {
				return workload.GenerateTransfer(config.Archive.Seed, fileCount, totalSize)
			},
		},
		configureReference: func(trace *workload.Trace, options *Options) {
			trace.Servers.MirrorUplink, options.System = 0, Nginx
		},
		compareReference: func(report, reference *Report) {
			linkSeconds := float64(totalSize) / float64(10_000*workload.Mbit)
			report.RequireAtMost("seconds within 2 x nginx at 10 Gbit/s",
				report.P99(), 2*max(reference.P99(), linkSeconds))
		},
	}
}

func newDiskTransferScenario(name, files string, fileCount int, totalSize int64) Scenario {
	scenario := newTransferScenario(name, files, fileCount, totalSize)
	scenario.Description += " and a real disk"
	scenario.Configure = func(options *Options) {
		options.Directory, options.AptCount, options.SyncAfterApt = "/var/tmp", 2, true
	}
	scenario.compareReference = requireStockAptSpeed
	return scenario
}

// Run plays the scenario and then its reference run, if it needs one. It passes each report to onReport.
func (s Scenario) Run(
	ctx context.Context, config workload.StormConfig, options Options, onReport func(*Report) error,
) error {
	report, err := s.runTrace(ctx, s.GenerateTrace(config), options, string(options.System))
	if err != nil {
		return err
	}
	if options.System != Pkgswarm {
		return onReport(report)
	}
	targets := s.ComputeTargets(report.trace)
	report.requireTargets(targets)
	if s.addCriteria != nil {
		s.addCriteria(report)
	}
	s.selectReference(report, targets, options.SkipReference)
	if s.configureReference != nil && !options.SkipReference {
		trace := s.GenerateTrace(config)
		s.configureReference(trace, &options)
		reference, err := s.runTrace(ctx, trace, options, "reference")
		if err != nil {
			return err
		}
		s.compareReference(report, reference)
		if err := onReport(reference); err != nil {
			return err
		}
	}
	return onReport(report)
}

// selectReference makes stock apt the reference of a scenario with a speed floor. It compares report with the
// estimate instead if that is over twice the measured wait, where a real run would be long and change no verdict.
func (s *Scenario) selectReference(report *Report, targets workload.Targets, usesEstimate bool) {
	switch {
	case s.configureReference != nil:
	case targets.HasSpeedFloorPerJob:
		s.configureReference, s.compareReference = useStockApt, requireSpeedFloorPerJob
	case targets.HasSpeedFloor && (usesEstimate || targets.MirrorP99 > 2*report.P99()):
		report.RequireAtMost("p99 seconds within the estimated speed floor", report.P99(), targets.EstimatedFloorP99)
	case targets.HasSpeedFloor:
		s.configureReference, s.compareReference = useStockApt, requireSpeedFloor
	}
}

func (s Scenario) runTrace(ctx context.Context, trace *workload.Trace, options Options, label string) (*Report, error) {
	name := fmt.Sprintf("%s-%d-seed%d-%s", s.Name, len(trace.Machines), trace.Archive.Config.Seed, label)
	if trace.Variant != "" {
		name += "-" + trace.Variant
	}
	if options.LogDirectory != "" {
		options.LogDirectory = filepath.Join(options.LogDirectory, name)
	}
	report, err := Run(ctx, trace, options)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	report.Name = name
	report.requireValidRun()
	return report, nil
}
