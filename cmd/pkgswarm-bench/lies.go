package main

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"

	"pkgswarm/internal/testing/faults"
	"pkgswarm/internal/testing/faults/liar"
)

func newLiesCommand() *cobra.Command {
	var campaign faults.LieCampaign
	var pattern string
	command := &cobra.Command{
		Use:   "lies",
		Short: "Measure storms in which 20% of the peers falsify one protocol field (needs root)",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			debug.SetGCPercent(campaignGCPercent)
			filter, err := regexp.Compile(pattern)
			if err != nil {
				return fmt.Errorf("--lies: %w", err)
			}
			campaign.Lies = slices.DeleteFunc(liar.ListLies(), func(lie liar.Lie) bool {
				return !filter.MatchString(lie.String())
			})
			if campaign.LiarBinary == "" {
				directory, err := os.MkdirTemp("", "pkgswarm-liar-")
				if err != nil {
					return err
				}
				defer os.RemoveAll(directory)
				campaign.LiarBinary, err = faults.BuildLiarBinary(command.Context(), directory)
				if err != nil {
					return err
				}
			}
			return faults.RunLieCampaign(command.Context(), campaign, command.OutOrStdout())
		},
	}
	addBinaryFlag(command, &campaign.Binary)
	flags := command.Flags()
	flags.StringVar(&pattern, "lies", "", "`REGEXP` that selects lies by name, such as session.offers.credit:inflate")
	flags.StringVar(&campaign.LiarBinary, "liar-binary", "", "`FILE` of the lying peers (default: build one)")
	flags.Uint64Var(&campaign.Seed, "seed", 1, "`SEED` of the workload")
	flags.IntVar(&campaign.PeerCount, "peers", 25, "`COUNT` of peers, liars included")
	flags.IntVar(&campaign.ParallelCount, "parallel", max(1, runtime.NumCPU()/3), "`COUNT` of storms that run at once")
	flags.StringVar(&campaign.Directory, "directory", os.TempDir(), "`DIR` for state, which keeps failed storms' logs")
	flags.StringArrayVar(&campaign.DaemonFlags, "daemon-flag", nil, "`FLAG` for every daemon; repeatable")
	return command
}
