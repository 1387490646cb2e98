package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"

	"github.com/spf13/cobra"

	"pkgswarm/internal/testing/deltabench"
)

func newDownloadPairsCommand() *cobra.Command {
	var config deltabench.DownloadConfig
	command := &cobra.Command{
		Use:   "download-pairs DIRECTORY",
		Short: "Download old and new versions of real Debian packages with apt",
		Args:  cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&config.ArchiveURL, "archive", "http://deb.debian.org/debian", "`URL` of the Debian archive")
	flags.StringVar(&config.SecurityURL, "security-archive", "http://deb.debian.org/debian-security",
		"`URL` of the Debian security archive")
	flags.StringVar(&config.Keyring, "keyring", "/usr/share/keyrings/debian-archive-keyring.gpg",
		"`FILE` with the archives' public keys")
	flags.StringSliceVar(&config.Classes, "classes", []string{"security", "oldstable-security", "rolling"},
		"`CLASSES` of upgrades to download")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		config.Directory = arguments[0]
		pairs, err := deltabench.DownloadPairs(command.Context(), config)
		if err != nil {
			return err
		}
		command.Printf("%d pairs in %s\n", len(pairs), config.Directory)
		return nil
	}
	return command
}

func newDeltaCodecCommand() *cobra.Command {
	var config deltabench.MeasureConfig
	command := &cobra.Command{
		Use:   "delta-codec DIRECTORY",
		Short: "Measure the size, speed and memory of deltas on the pairs of download-pairs",
		Args:  cobra.ExactArgs(1),
	}
	flags := command.Flags()
	set := flags.String("set", deltabench.SetHeldOut, "`SET` of pairs: held-out or tuning")
	pattern := flags.String("match", "", "measure only the pairs whose CLASS/PACKAGE matches `REGEXP`")
	outputPath := flags.String("output", "", "write the result of each pair to `FILE` as JSON")
	flags.IntVar(&config.WorkerCount, "workers", 2, "`COUNT` of pairs that are measured at once")
	flags.BoolVar(&config.ComparesZstd, "zstd", false, "also measure zstd --patch-from followed by xz")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		filter, patternErr := regexp.Compile(*pattern)
		executable, executableErr := os.Executable()
		pairs, pairsErr := deltabench.ReadPairs(arguments[0])
		if err := errors.Join(patternErr, executableErr, pairsErr); err != nil {
			return err
		}
		pairs = slices.DeleteFunc(pairs, func(pair deltabench.Pair) bool {
			return pair.Set != *set || !filter.MatchString(pair.Class+"/"+pair.New.Name)
		})
		if len(pairs) == 0 {
			return fmt.Errorf("no pair of set %q matches %q", *set, *pattern)
		}
		config.Directory, config.StepCommand = arguments[0], []string{executable, command.Name(), "step"}
		results, err := deltabench.MeasurePairs(command.Context(), config, pairs)
		if err != nil {
			return err
		}
		fmt.Fprint(command.OutOrStdout(), deltabench.FormatSummary(results))
		if *outputPath == "" {
			return nil
		}
		encoded, err := json.MarshalIndent(results, "", " ")
		if err != nil {
			return err
		}
		return os.WriteFile(*outputPath, encoded, 0o644)
	}
	command.AddCommand(&cobra.Command{
		Use:    "step STEP BASE TARGET DELTA",
		Hidden: true,
		Args:   cobra.ExactArgs(4),
		RunE: func(step *cobra.Command, arguments []string) error {
			usage, err := deltabench.RunStep(step.Context(), arguments[0], arguments[1], arguments[2], arguments[3])
			return errors.Join(err, json.NewEncoder(step.OutOrStdout()).Encode(usage))
		},
	})
	return command
}
