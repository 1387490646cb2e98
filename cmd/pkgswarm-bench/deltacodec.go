package main

import (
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
