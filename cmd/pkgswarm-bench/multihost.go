package main

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/testing/multihost"
	"pkgswarm/internal/testing/testbed"
)

func newMultiHostCommand() *cobra.Command {
	command := &cobra.Command{Use: "multi-host", Short: "Play storms on separate machines, and check the promises"}
	command.AddCommand(newPrepareCommand(), newCreateNamespacesCommand(), newHostRunCommand(), newMergeCommand())
	return command
}

func newPrepareCommand() *cobra.Command {
	plan := multihost.NewPlan()
	var binary string
	command := &cobra.Command{
		Use:   "prepare HOSTS_FILE PLAN_DIRECTORY",
		Short: `Create a swarm and a plan for the hosts, given as "ADDRESS ROLE SITE [MACHINE]" lines`,
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			text, err := os.ReadFile(arguments[0])
			if err != nil {
				return err
			}
			plan.Hosts, err = multihost.ParseHosts(string(text))
			if err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			if err := plan.Prepare(command.Context(), binary, arguments[1]); err != nil {
				return err
			}
			fmt.Fprint(command.OutOrStdout(), plan.FormatSchedule())
			return nil
		},
	}
	addBinaryFlag(command, &binary)
	flags := command.Flags()
	flags.Uint64Var(&plan.Seed, "seed", plan.Seed, "`SEED` of the trace")
	flags.IntVar(&plan.PackageCount, "packages", plan.PackageCount, "`COUNT` of packages")
	flags.Var((*config.Size)(&plan.ArchiveSize), "archive-size", "`SIZE` of one generation")
	flags.IntVar(&plan.AptCount, "apt-count", 0, "`COUNT` of peers that run real apt")
	flags.DurationVar(&plan.SetupTime, "setup-time", plan.SetupTime,
		"`DURATION` for starting the daemons and publishing generation 1")
	flags.IntVar(&plan.HistoryCount, "history", plan.HistoryCount, "`COUNT` of untimed generations")
	flags.DurationVar(&plan.HistoryInterval, "history-interval", plan.HistoryInterval,
		"`DURATION` between untimed publishes")
	flags.DurationVar(&plan.SettleTime, "settle-time", plan.SettleTime,
		"`DURATION` between the last untimed publish and the first storm")
	flags.IntVar(&plan.StormCount, "storms", plan.StormCount, "`COUNT` of timed generations")
	flags.DurationVar(&plan.Interval, "interval", plan.Interval, "`DURATION` between timed publishes")
	flags.DurationVar(&plan.MirrorSyncDelay, "mirror-sync-delay", plan.MirrorSyncDelay,
		"`DURATION` until the mirrors have a timed generation")
	flags.IntVar(&plan.PowerLossStorm, "power-loss-storm", 0,
		"`NUMBER`, from 1, of the storm in which you cut power; the origin is suspended at its acknowledgement")
	flags.IntVar(&plan.PartitionStorm, "partition-storm", 0,
		"`NUMBER`, from 1, of the storm in which you partition the network")
	flags.BoolVar(&plan.EndsWithPrefetch, "end-with-prefetch", false,
		"let every peer prefetch the last storm's packages, without a client")
	return command
}

func newCreateNamespacesCommand() *cobra.Command {
	return &cobra.Command{
		Use: "create-namespaces PLAN_DIRECTORY MACHINE",
		Short: `Create a network namespace for each host of this machine, ` +
			`and print "INDEX NAMESPACE" lines (needs root)`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			plan, planError := multihost.LoadPlan(arguments[0])
			address, addressError := netip.ParseAddr(arguments[1])
			if err := errors.Join(planError, addressError); err != nil {
				return err
			}
			hostIndexes, err := plan.CreateNamespaces(command.Context(), &testbed.Host{Address: address})
			for _, hostIndex := range hostIndexes {
				fmt.Fprintln(command.OutOrStdout(), hostIndex,
					multihost.FormatNamespaceName(plan.Hosts[hostIndex].Address))
			}
			return err
		},
	}
}

func newHostRunCommand() *cobra.Command {
	options := multihost.HostOptions{Host: testbed.NewLoopbackHost()}
	command := &cobra.Command{
		Use:   "run PLAN_DIRECTORY",
		Short: "Play this host's part; repeat the command after a power loss (needs root)",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.PlanDirectory = arguments[0]
			return multihost.RunHost(command.Context(), options)
		},
	}
	addBinaryFlag(command, &options.Binary)
	flags := command.Flags()
	flags.IntVar(&options.HostIndex, "index", 0, "`INDEX`, from 0, of this host's line in the hosts file")
	flags.Func("start-time", "second 0 of the plan in Unix `SECONDS`, the same on every host", func(text string) error {
		seconds, err := strconv.ParseInt(text, 10, 64)
		options.StartTime = time.Unix(seconds, 0)
		return err
	})
	flags.StringVar(&options.Interface, "interface", "",
		"`NAME` of the interface to shape and count; its queueing disciplines are replaced")
	flags.StringVar(&options.StateDirectory, "state-directory", "",
		"the daemon's state `DIR`, which must not exist before the run")
	flags.StringVar(&options.WorkDirectory, "work-directory", "",
		"`DIR` for the journal, the log and the archive, on another file system")
	flags.StringVar(&options.OutputDirectory, "output-directory", ".", "`DIR` that receives the result file")
	flags.StringArrayVar(&options.DaemonFlags, "daemon-flag", nil, "extra `ARGUMENT` of the daemon, whatever its role")
	flags.StringArrayVar(&options.PeerFlags, "peer-flag", nil, "extra `ARGUMENT` of a peer")
	for _, name := range []string{"index", "start-time", "interface", "state-directory", "work-directory"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func newMergeCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:   "merge PLAN_DIRECTORY RESULT_DIRECTORY",
		Short: "Check the hosts' result files and report each storm",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			plan, err := multihost.LoadPlan(arguments[0])
			if err != nil {
				return err
			}
			summary, err := multihost.Merge(plan, arguments[1])
			if err != nil {
				return err
			}
			fmt.Fprint(command.OutOrStdout(), summary.FormatTables())
			if outputDirectory != "" {
				err = summary.WriteFiles(outputDirectory)
			}
			if !summary.HasPassed() {
				return errors.Join(err, errors.New("criteria not met"))
			}
			return err
		},
	}
	command.Flags().StringVar(&outputDirectory, "output-directory", "",
		"`DIR` that receives the summary and each storm's JSON, tables and SVG plot")
	return command
}
