package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"pkgswarm/internal/testing/packagestorm"
	"pkgswarm/internal/testing/testbed"
)

func newPackageStormCommand() *cobra.Command {
	command := &cobra.Command{Use: "package-storm", Short: "A publish storm of real Debian packages, with real apt"}
	command.AddCommand(newAddChainsCommand(), newPreparePoolCommand(), newRunPackageStormCommand())
	return command
}

func newAddChainsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add-chains PAIRS_DIRECTORY OUTPUT_DIRECTORY",
		Short: "Copy downloaded pairs, and add a third version of each small package",
		Args:  cobra.ExactArgs(2),
	}
	class := command.Flags().String("class", "security", "`NAME` of the class of pairs")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return packagestorm.AddChains(command.Context(), arguments[0], *class, arguments[1], runtime.GOMAXPROCS(0))
	}
	return command
}

func newPreparePoolCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prepare PAIRS_DIRECTORY POOL_DIRECTORY",
		Short: "Link downloaded pairs into a pool, and build their deltas",
		Args:  cobra.ExactArgs(2),
	}
	class := command.Flags().String("class", "security", "`NAME` of the class of pairs")
	threadCount := command.Flags().Uint("threads", uint(runtime.GOMAXPROCS(0)), "number of threads that build deltas")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return packagestorm.PreparePool(command.Context(), arguments[0], *class, arguments[1],
			max(1, int(*threadCount)))
	}
	return command
}

func newRunPackageStormCommand() *cobra.Command {
	options := packagestorm.NewOptions()
	command := &cobra.Command{
		Use:   "run POOL_DIRECTORY WORK_DIRECTORY",
		Short: "Run all hosts in network namespaces, or one host with --server",
		Args:  cobra.ExactArgs(2),
	}
	flags := command.Flags()
	flags.StringVar(&options.RunName, "name", options.RunName, "`NAME` of the run, which starts its file names")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of the generations and the machines")
	flags.IntVar(&options.MachineCount, "machines", options.MachineCount, "number of machines that upgrade")
	flags.Var(&options.GenerationSize, "generation-size", "`SIZE` of a desktop's packages that a generation replaces")
	flags.Var(&options.LinkRate, "link-rate", "`RATE` of every link, without history or delay of the mirrors")
	flags.StringVar((*string)(&options.Client), "client", string(options.Client),
		"`NAME` of the client: install (until apt starts dpkg) or download (--download-only)")
	flags.BoolVar(&options.UsesStockApt, "stock-apt", false, "download from the mirrors without pkgswarm")
	flags.BoolVar(&options.Prefetch, "prefetch", false, "measure prefetch instead of apt")
	flags.BoolVar(&options.HasInstalledFiles, "installed-files", true, "give every machine its installed files")
	flags.BoolVar(&options.HasStoredPackages, "stored-packages", true,
		"store the installed packages on half of the machines, or on all without --installed-files")
	flags.BoolVar(&options.BuildsDeltas, "build-deltas", false, "build the deltas during the timed publish")
	flags.StringArrayVar(&options.PeerFlags, "peer-flag", nil, "`FLAG` for every peer; repeatable")
	flags.DurationVar(&options.SettleTime, "settle-time", options.SettleTime, "pause before the timed publish")
	flags.DurationVar(&options.Timeout, "timeout", options.Timeout, "limit of each upgrade")
	minRoundTrip := flags.Duration("min-round-trip", 40*time.Millisecond, "shortest round trip between namespaces")
	maxRoundTrip := flags.Duration("max-round-trip", 150*time.Millisecond, "longest round trip between namespaces")
	servers := flags.IPSlice("server", nil, "`ADDRESSES` of hosts 0 (origin and trackers), 1 and 2 (mirrors)")
	hostIndex := flags.Int("index", 0, "index of this host; machines start at 3")
	interfaceName := flags.String("interface", "",
		"`NAME` of the interface whose queueing disciplines the run replaces")
	command.MarkFlagsRequiredTogether("server", "index", "interface")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		options.PoolDirectory, options.WorkDirectory = arguments[0], arguments[1]
		for _, path := range []*string{&options.PoolDirectory, &options.WorkDirectory, &options.Binary} {
			*path, err = filepath.Abs(*path)
			if err != nil {
				return err
			}
		}
		var addresses []netip.Addr
		for _, server := range *servers {
			addresses = append(addresses, netip.MustParseAddr(server.String()))
		}
		var report *packagestorm.Report
		if ctx := command.Context(); len(addresses) == 0 {
			report, err = packagestorm.RunLocally(ctx, options, *minRoundTrip, *maxRoundTrip)
		} else {
			report, err = packagestorm.RunHost(ctx, options, testbed.NewLoopbackHost(), *interfaceName,
				addresses, *hostIndex)
		}
		if report == nil {
			return err
		}
		reportPath := filepath.Join(options.WorkDirectory, options.RunName+".json")
		return errors.Join(err, writePackageStormReport(command, report, reportPath))
	}
	addBinaryFlag(command, &options.Binary)
	return command
}

func writePackageStormReport(command *cobra.Command, report *packagestorm.Report, path string) error {
	fmt.Fprint(command.OutOrStdout(), report.FormatPhases(), report.FormatTable())
	encoded, err := json.Marshal(report)
	if err := errors.Join(err, os.WriteFile(path, encoded, 0o644)); err != nil {
		return err
	}
	if failureCount := report.CountFailures(); failureCount > 0 {
		return fmt.Errorf("%d machines did not finish", failureCount)
	}
	return nil
}
