package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/testing/bench"
	"pkgswarm/internal/testing/workload"
)

// scenarioCommand holds the flags of one scenario.
type scenarioCommand struct {
	scenario        bench.Scenario
	options         bench.Options
	seeds           []uint
	machineCount    int
	roundTrips      []time.Duration
	publishInterval time.Duration
	lastStart       time.Duration
	outputDirectory string
	isBrief         bool
}

func newScenarioCommands() (commands []*cobra.Command) {
	for _, scenario := range bench.ListScenarios() {
		s := &scenarioCommand{scenario: scenario, options: bench.NewOptions()}
		if scenario.Configure != nil {
			scenario.Configure(&s.options)
		}
		command := &cobra.Command{
			Use: scenario.Name, Short: scenario.Description, Args: cobra.NoArgs, RunE: s.runScenario,
		}
		addBinaryFlag(command, &s.options.Binary)
		s.addFlags(command.Flags())
		commands = append(commands, command)
	}
	return commands
}

func (s *scenarioCommand) addFlags(flags *pflag.FlagSet) {
	options := &s.options
	flags.IntVar(&s.machineCount, "peers", 0, "`COUNT` of machines, unless the scenario fixes it")
	addPublishIntervalFlag(flags, &s.publishInterval)
	flags.DurationVar(&s.lastStart, "last-start", 0, "omit the jobs that start later than this (default: none)")
	flags.UintSliceVar(&s.seeds, "seed", []uint{1}, "seeds of the traces, one run each")
	flags.Var(config.NewEnum(&options.System, bench.Pkgswarm, bench.Nginx, bench.Libtorrent), "system",
		"system to measure")
	flags.StringVar(&s.outputDirectory, "output-directory", "",
		"`DIR` that receives each run's JSON, tables and SVG plot")
	flags.IntVar(&options.ReplicaCount, "replicas", options.ReplicaCount,
		"`COUNT` of replicas, each with an uplink like the origin's")
	flags.BoolVar(&s.isBrief, "brief", false, "print one line per run")
	flags.StringVar(&options.Directory, "directory", options.Directory, "`DIR` for temporary data")
	flags.StringVar(&options.LogDirectory, "log-directory", "", "`DIR` in which to keep the daemons' logs")
	flags.StringArrayVar(&options.PeerFlags, "peer-flag", nil,
		"extra `ARGUMENT` of each peer, as in --peer-flag=--log-level=debug")
	flags.StringArrayVar(&options.SiteFlags, "site-flag", nil,
		"extra `ARGUMENT` of each peer on the scenario's LAN, which then has three subnets")
	flags.StringArrayVar(&options.TrackerFlags, "tracker-flag", nil, "extra `ARGUMENT` of each tracker")
	flags.StringArrayVar(&options.OriginFlags, "origin-flag", nil, "extra `ARGUMENT` of the origin")
	flags.StringArrayVar(&options.Environment, "environment", nil, "`NAME=VALUE` for the environment of every daemon")
	flags.DurationVar(&options.QueueDelay, "queue-delay", options.QueueDelay, "queue length of each shaped link")
	flags.BoolVar(&options.UseAccessRouters, "access-routers", false,
		"shape each uplink in a router, where the machine's kernel does not see the queue")
	flags.DurationSliceVar(&s.roundTrips, "round-trip", nil,
		"added round-trip time, or its range as `MIN,MAX` (default: the scenario's)")
	flags.BoolVar(&options.SkipReference, "no-reference", false,
		"omit the reference run, and the criteria that need it")
	flags.StringVar(&options.CongestionControl, "congestion-control", options.CongestionControl,
		"TCP `ALGORITHM` of all hosts; empty for the kernel's default")
	flags.IntVar(&options.ShapedHistoryCount, "shaped-history", options.ShapedHistoryCount,
		"number of generations before the timed run that use shaped links")
	flags.BoolVar(&options.RestartPeers, "restart-peers", false,
		"restart all peers before the timed run, which closes their sessions")
	flags.DurationVar(&options.IdleTime, "idle-time", options.IdleTime, "pause before the timed run")
	flags.DurationVar(&options.Timeout, "timeout", 0,
		"wait after which an upgrade fails (default: derived from the bound)")
	flags.IntVar(&options.AptCount, "apt-count", options.AptCount, "number of machines that run real apt")
}

func addPublishIntervalFlag(flags *pflag.FlagSet, interval *time.Duration) {
	flags.DurationVar(interval, "publish-interval", workload.DefaultPublishInterval,
		"time between two publishes of a production day; at least 5s are used")
}

func (s *scenarioCommand) runScenario(command *cobra.Command, _ []string) error {
	if s.machineCount < 0 {
		return fmt.Errorf("--peers is %d, expected at least 1", s.machineCount)
	}
	s.machineCount = cmp.Or(s.machineCount, s.scenario.MachineCount)
	if len(s.roundTrips) > 0 {
		s.options.RoundTrips = &workload.RoundTripRange{Min: slices.Min(s.roundTrips), Max: slices.Max(s.roundTrips)}
	}
	if generateTrace := s.scenario.GenerateTrace; s.lastStart > 0 {
		s.scenario.GenerateTrace = func(config workload.StormConfig) *workload.Trace {
			trace := generateTrace(config)
			trace.RemoveUpgradesAfter(s.lastStart)
			return trace
		}
	}
	var failedNames []string
	printReport := func(report *bench.Report) error {
		text := report.FormatTables()
		if s.isBrief {
			text = report.FormatSummary()
		}
		fmt.Fprintln(command.OutOrStdout(), text)
		if !report.HasPassed() {
			failedNames = append(failedNames, report.Name)
		}
		if s.outputDirectory == "" {
			return nil
		}
		return report.WriteFiles(s.outputDirectory)
	}
	for _, seed := range s.seeds {
		storm := workload.NewStormConfig(uint64(seed), s.machineCount)
		storm.PublishInterval = s.publishInterval
		if err := s.scenario.Run(command.Context(), storm, s.options, printReport); err != nil {
			return err
		}
	}
	if len(failedNames) > 0 {
		return fmt.Errorf("criteria not met in %s", strings.Join(failedNames, ", "))
	}
	return nil
}
