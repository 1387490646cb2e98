package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/cli/doctor"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/peer"
	"pkgswarm/internal/peer/usagemeter"
)

// savingsTimeout limits the time for which a hung peer delays apt's line about savings.
const savingsTimeout = 500 * time.Millisecond

// formatSummary returns five lines and an empty one about a peer, or "" for the status of any other daemon.
func formatSummary(encodedStatus json.RawMessage) string {
	var status peer.Status
	// A peer of an earlier release has no totals.
	if json.Unmarshal(encodedStatus, &status) != nil || status.Role != "peer" || status.Lifetime.SinceTime.IsZero() {
		return ""
	}
	health := "ok"
	if problem, hasProblem := doctor.FindPeerProblem(status); hasProblem {
		health = fmt.Sprintf(`%s: %s (run "pkgswarm doctor")`, problem.Severity, problem.Message)
	}
	archive := status.Swarm + ", no generation yet"
	if status.Generation > 0 {
		archive = fmt.Sprintf("%s, generation %d, published %s",
			status.Swarm, status.Generation, humanize.Time(status.HeadTime))
	}
	sharing := "sharing " + string(status.Sharing)
	if status.ReplicaStatus != nil {
		sharing = "replica"
	} else if status.UploadPauseReason != "" {
		sharing = "paused: " + string(status.UploadPauseReason)
	}
	lines := [][2]string{
		{"Health", health},
		{"Archive", archive},
		{"Saved", describeSavings(status.Lifetime)},
		{"Uploaded", fmt.Sprintf("%s of files; %s toward this month's limit (%s)",
			formatByteCount(status.Lifetime.UploadBytes), formatByteCount(status.MonthlyUploadBytes), sharing)},
		{"Now", fmt.Sprintf("%s, %s, %s stored", english.Plural(status.DownloadCount, "download", ""),
			english.Plural(status.NeighborCount, "neighbor", ""), formatByteCount(status.StoreBytes))},
	}
	var text string
	for _, line := range lines {
		text += fmt.Sprintf("%-9s %s\n", line[0]+":", escapeUnprintable(line[1], ""))
	}
	return text + "\n"
}

func describeSavings(totals usagemeter.Totals) string {
	return fmt.Sprintf("peers sent %s and deltas saved %s since %s; servers sent %s",
		formatByteCount(totals.PeerBytes), formatByteCount(totals.DeltaSavedBytes),
		totals.SinceTime.Local().Format(time.DateOnly), formatByteCount(totals.ServerBytes))
}

// printSavings covers the time since its previous line, so that it includes the prefetch of the packages.
func printSavings(command *cobra.Command, firstMessage child.Message) error {
	configuration := firstMessage.ParseConfiguration()
	if quietLevel, _ := strconv.Atoi(configuration.Lookup("quiet")); quietLevel >= 2 {
		return nil
	}
	var sum usagemeter.Totals
	for _, archive := range configuration.ListArchives() {
		ctx, cancel := context.WithTimeout(command.Context(), savingsTimeout)
		increase, err := control.Call[usagemeter.Totals](ctx, archive.StateDirectory, peer.TakeSavingsMethod,
			control.Empty{}, nil)
		if cancel(); err != nil || increase.PackageBytes == 0 {
			continue
		}
		if sum.PackageBytes == 0 || increase.SinceTime.Before(sum.SinceTime) {
			sum.SinceTime = increase.SinceTime
		}
		sum.PackageBytes += increase.PackageBytes
		sum.PeerBytes += increase.PeerBytes
		sum.ServerBytes += increase.ServerBytes
		sum.DeltaSavedBytes += increase.DeltaSavedBytes
	}
	if sum.PackageBytes == 0 {
		return nil
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), "pkgswarm:", describeSavings(sum)+".")
	return err
}
