package main

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"pkgswarm/internal/testing/faults"
)

// campaignGCPercent is high because a collection stalls every run until each child that is starting has called exec.
const campaignGCPercent = 2000

func newFaultsCommand() *cobra.Command {
	var campaign faults.Campaign
	var buildFlags []string
	command := &cobra.Command{
		Use:   "faults",
		Short: "Run seeded fault schedules and check the promises and liveness (needs root)",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			debug.SetGCPercent(campaignGCPercent)
			debug.SetMemoryLimit(int64(campaign.ParallelCount) << 31)
			return faults.RunCampaign(command.Context(), campaign, command.OutOrStdout())
		},
	}
	addCustomBinaryFlag(
		command,
		&campaign.Binary,
		func(ctx context.Context, directory string, _ ...string) (string, error) {
			return faults.BuildBinary(ctx, directory, buildFlags...)
		},
	)
	flags := command.Flags()
	flags.Uint64Var(&campaign.FirstSeed, "seed", 1, "first `SEED`")
	flags.IntVar(&campaign.ScheduleCount, "schedules", 200, "`COUNT` of schedules, with consecutive seeds")
	flags.IntVar(&campaign.PeerCount, "peers", 30, "`COUNT` of honest peers in each schedule")
	flags.IntVar(&campaign.ParallelCount, "parallel", max(1, runtime.NumCPU()/2),
		"`COUNT` of schedules that run at once")
	flags.IntVar(&campaign.RoundCount, "rounds", 3, "`COUNT` of rounds of five overlapping faults in each schedule")
	flags.Int64Var(
		&campaign.ArchiveSize,
		"archive-size",
		faults.DefaultArchiveSize,
		"`BYTES` in one generation of the archive; the largest packages have a tenth",
	)
	flags.IntVar(&campaign.RosterReplicaCount, "roster-replicas", 0,
		"`COUNT` of replicas in the roster, which get faults of their own")
	flags.IntVar(&campaign.SiteSize, "site-size", 0, "`COUNT` of the peers that share one LAN behind a NAT")
	flags.BoolVar(
		&campaign.IsDense,
		"dense",
		false,
		"inject all faults without a recovery between rounds, and more of them into servers and disks",
	)
	flags.BoolVar(&campaign.HasDeltas, "deltas", false,
		"publish packages that have deltas, and add the faults of deltas")
	command.MarkFlagsMutuallyExclusive("dense", "deltas")
	flags.BoolVar(&campaign.EnforcesLimits, "limits", true,
		"enforce the limits on times, rates and server bytes; disable this on a busy host")
	flags.StringVar(
		&campaign.Directory,
		"directory",
		os.TempDir(),
		"`DIR` for state, which keeps the logs and history of failed schedules",
	)
	flags.BoolVar(&campaign.KeepsDirectories, "keep", false, "keep the state and logs of passed schedules too")
	flags.StringArrayVar(
		&campaign.DaemonFlags,
		"daemon-flag",
		nil,
		"`FLAG` for every daemon, such as --log-level=debug; repeatable",
	)
	flags.StringArrayVar(&buildFlags, "build-flag", nil, "`FLAG` for go build, such as -race; repeatable")
	return command
}
