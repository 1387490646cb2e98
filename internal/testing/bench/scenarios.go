package bench

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"pkgswarm/internal/testing/workload"
)

// Scenario is a workload with its requirements.
type Scenario struct {
	Name        string
	Description string
	// MachineCount is the default number of machines, or zero if the trace fixes it.
	MachineCount  int
	GenerateTrace func(workload.StormConfig) *workload.Trace
	// Configure, if set, changes the default options.
	Configure func(*Options)
	// configureReference, if set, derives the options of a second run of the same trace.
	configureReference func(*Options)
	// addCriteria adds pkgswarm's requirements. reference is nil without configureReference.
	addCriteria func(report, reference *Report)
}

// ListScenarios returns every scenario.
func ListScenarios() []Scenario {
	enablePrefetch := func(options *Options) { options.Prefetch = true }
	useStockApt := func(options *Options) { options.System = Nginx }
	requireStockAptSpeed := func(report, reference *Report) {
		report.RequireAtMost("seconds within 1.25 x stock apt", report.P99(), 1.25*reference.P99())
		report.requireLowOverhead()
	}
	newTransferScenario := func(name, files string, fileCount int, totalSize int64) Scenario {
		return Scenario{
			Name: name, Description: files + " between two peers on an unshaped link and a real disk, against stock apt",
			GenerateTrace: func(config workload.StormConfig) *workload.Trace {
				return workload.GenerateTransfer(config.Archive.Seed, fileCount, totalSize)
			},
			Configure: func(options *Options) {
				options.Directory, options.AptCount, options.SyncAfterApt = "/var/tmp", 2, true
			},
			configureReference: useStockApt, addCriteria: requireStockAptSpeed,
		}
	}
	return []Scenario{
		{
			Name: "storm", Description: "The reference storm: every machine upgrades within 5 s of a publish", MachineCount: 250,
			GenerateTrace: workload.GenerateStorm,
			addCriteria:   func(report, _ *Report) { report.requireStormTargets() },
		},
		{
			Name: "prefetch-storm", Description: "The storm with --prefetch installed, from the acknowledgement until the files are stored", MachineCount: 250,
			GenerateTrace: func(config workload.StormConfig) *workload.Trace {
				config.StartWindow = 0
				return workload.GenerateStorm(config)
			},
			Configure:   enablePrefetch,
			addCriteria: func(report, _ *Report) { report.requireStormTargets() },
		},
		{
			Name: "prefetch-waste", Description: "Bytes prefetched and never installed, with four publishes per upgrade", MachineCount: 100,
			GenerateTrace: func(config workload.StormConfig) *workload.Trace {
				config.HistoryGenerationCount = 1
				return workload.GenerateRepeatedStorms(config, 4, 4, 25*time.Second)
			},
			Configure:   enablePrefetch,
			addCriteria: func(_, _ *Report) {},
		},
		{
			Name: "faulty-storm", Description: "The storm with a tracker, the origin and 10% of the peers killed or paused, against no faults", MachineCount: 250,
			GenerateTrace:      workload.GenerateStorm,
			Configure:          func(options *Options) { options.InjectFaults = true },
			configureReference: func(options *Options) { options.InjectFaults = false },
			addCriteria: func(report, reference *Report) {
				report.RequireAtMost("survivors' p99 seconds within 1.5 x fault-free + 5", report.P99(), 1.5*reference.P99()+5)
				report.requireLowOverhead()
			},
		},
		{
			Name: "generations", Description: "Five generations, after each of which all machines upgrade at once", MachineCount: 100,
			GenerateTrace: func(config workload.StormConfig) *workload.Trace {
				config.HistoryGenerationCount, config.StartWindow = 1, 0
				return workload.GenerateRepeatedStorms(config, 5, 1, 25*time.Second)
			},
			addCriteria: func(report, _ *Report) {
				report.requireFewServerBytes(3)
				report.requireLowOverhead()
			},
		},
		{
			Name: "ordinary-day", Description: "Starts spread over four publishes, while machines join and leave", MachineCount: 250,
			GenerateTrace: func(config workload.StormConfig) *workload.Trace {
				return workload.GenerateOrdinaryDay(config, 4, 25*time.Second)
			},
			addCriteria: func(report, _ *Report) {
				report.requireWaitNearBound(2)
				report.requireFewServerBytes(3)
				report.requireLowOverhead()
			},
		},
		{
			Name: "mass-rebuild", Description: "A storm that replaces 20% of the packages, with a second publish in its middle", MachineCount: 250,
			GenerateTrace: workload.GenerateMassRebuild,
			addCriteria: func(report, _ *Report) {
				report.requireWaitNearBound(1.5)
				report.requireNoRefetch()
				report.requireLowOverhead()
			},
		},
		{
			Name: "fresh-installs", Description: "Hundreds of small files on empty peers", MachineCount: 250,
			GenerateTrace: workload.GenerateFreshInstalls,
			addCriteria: func(report, _ *Report) {
				report.requireWaitNearBound(2)
				report.requireLowOverhead()
			},
		},
		{
			Name: "old-lists", Description: "Installs of retired files from lists up to 28 generations old", MachineCount: 50,
			GenerateTrace: func(config workload.StormConfig) *workload.Trace { return workload.GenerateOldListInstalls(config, 28) },
			addCriteria: func(report, _ *Report) {
				report.requireHeldFilesFromPeers()
				report.requireLowOverhead()
			},
		},
		{
			Name: "lone-peer", Description: "One peer in an empty swarm with an idle mirror and a 50 ms round trip, against stock apt",
			GenerateTrace: workload.GenerateLoneUpgrade,
			Configure: func(options *Options) {
				options.AptCount, options.MinRoundTrip, options.MaxRoundTrip = 1, 50*time.Millisecond, 50*time.Millisecond
				options.ShapedHistoryCount = 1
			},
			configureReference: useStockApt, addCriteria: requireStockAptSpeed,
		},
		newNATStormScenario(),
		newSharedRouterScenario(),
		newTransferScenario("large-file", "One 2 GB file", 1, 2e9),
		newTransferScenario("small-files", "2,000 small files", 2000, 40e6),
	}
}

// Run plays the scenario, after its reference run if it has one, and passes each report to onReport.
func (s Scenario) Run(ctx context.Context, config workload.StormConfig, options Options, onReport func(*Report) error) error {
	trace := s.GenerateTrace(config)
	runOnce := func(label string, options Options) (*Report, error) {
		name := fmt.Sprintf("%s-%d-seed%d-%s", s.Name, len(trace.Machines), config.Archive.Seed, label)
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
	var reference *Report
	if s.configureReference != nil && options.System == Pkgswarm {
		referenceOptions := options
		s.configureReference(&referenceOptions)
		var err error
		if reference, err = runOnce("reference", referenceOptions); err != nil {
			return err
		}
		if err := onReport(reference); err != nil {
			return err
		}
	}
	report, err := runOnce(string(options.System), options)
	if err != nil {
		return err
	}
	if options.System == Pkgswarm {
		s.addCriteria(report, reference)
	}
	return onReport(report)
}
