package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/daemon/monitoring"
)

const (
	watchInterval = time.Second
	// statusTimeout limits the wait for a daemon that is hung or stopped by a signal.
	statusTimeout = 30 * time.Second
	clearScreen   = "\x1b[H\x1b[J"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "status", Short: "Show the state of a running peer, origin or tracker", Args: cobra.NoArgs,
	}
	stateDirectory := addPeerDirectoryFlags(command)
	command.Flags().Lookup(stateDirectoryFlag).Usage += "; without a packaged peer, that of the origin or tracker"
	asJSON := addJSONFlag(command)
	watch := command.Flags().BoolP("watch", "w", false,
		"refresh every second, with transfer rates; with --json, print one line per second")
	command.RunE = func(*cobra.Command, []string) error {
		if !selectsDaemon(command) {
			candidates := []string{peerStateDirectory, originStateDirectory, trackerStateDirectory}
			for _, name := range listNamedArchives("/") {
				candidates = append(candidates, name.locateStateDirectory())
			}
			*stateDirectory = selectStateDirectory(candidates...)
		}
		if *watch {
			return watchStatus(command, *stateDirectory, *asJSON)
		}
		status, err := fetchStatus(command.Context(), *stateDirectory)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command, status.encoded)
		}
		_, err = fmt.Fprint(command.OutOrStdout(), formatStatus(status, statusSample{}))
		return err
	}
	return command
}

// selectStateDirectory returns the first of candidates that has a running daemon, or else the first.
func selectStateDirectory(candidates ...string) string {
	return candidates[max(slices.IndexFunc(candidates, control.IsListening), 0)]
}

// statusSample is a daemon's status at one time.
type statusSample struct {
	encoded json.RawMessage
	fields  []monitoring.Field
	time    time.Time
}

func fetchStatus(ctx context.Context, stateDirectory string) (statusSample, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, statusTimeout, fmt.Errorf("no answer within %v", statusTimeout))
	defer cancel()
	encoded, err := monitoring.FetchStatus(ctx, stateDirectory)
	if err != nil {
		return statusSample{}, err
	}
	fields, err := monitoring.ParseFields(encoded)
	return statusSample{encoded: encoded, fields: fields, time: time.Now()}, err
}

// watchStatus prints the status until it is interrupted. It continues across restarts of the daemon.
func watchStatus(command *cobra.Command, stateDirectory string, asJSON bool) error {
	ctx, output := command.Context(), command.OutOrStdout()
	separator := "\n"
	if isTerminal(output) {
		separator = clearScreen
	}
	var previous statusSample
	for ticks := time.Tick(watchInterval); ; {
		status, err := fetchStatus(ctx, stateDirectory)
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil && previous.time.IsZero():
			return err
		case err != nil:
			command.PrintErrln(err)
			status = previous
		case asJSON:
			fmt.Fprintf(output, "%s\n", status.encoded)
		default:
			fmt.Fprint(output, separator, formatStatus(status, previous))
		}
		previous = status
		select {
		case <-ctx.Done():
		case <-ticks:
		}
	}
}

// formatStatus returns a peer's summary and a table of the fields, with the rate of each byte counter that has
// increased since previous.
func formatStatus(status, previous statusSample) string {
	previousValues := map[string]any{}
	for _, field := range previous.fields {
		previousValues[field.Name] = field.Value
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, field := range status.fields {
		if field.Value == nil || field.Value == "" {
			continue
		}
		value := formatField(field)
		byteCount, _ := parseByteCount(field.Value)
		previousCount, ok := parseByteCount(previousValues[field.Name])
		if ok && field.IsCounter() && field.IsByteAmount() && byteCount > previousCount {
			rate := float64(byteCount-previousCount) / status.time.Sub(previous.time).Seconds()
			value += " (" + humanize.Bytes(uint64(rate)) + "/s)"
		}
		fmt.Fprintf(table, "%s%s\t%s\n",
			strings.ToUpper(field.Name[:1]), strings.ReplaceAll(field.Name[1:], "_", " "), value)
	}
	table.Flush()
	return formatSummary(status.encoded) + escapeUnprintable(text.String(), "\n")
}

func parseByteCount(value any) (uint64, bool) {
	number, _ := value.(json.Number)
	byteCount, err := strconv.ParseUint(string(number), 10, 64)
	return byteCount, err == nil
}

func formatField(field monitoring.Field) string {
	var parts []string
	switch value := field.Value.(type) {
	case bool:
		return map[bool]string{true: "yes", false: "no"}[value]
	case json.Number:
		if byteCount, ok := parseByteCount(value); ok && field.IsByteAmount() {
			return humanize.Bytes(byteCount)
		}
	case string:
		if instant, err := time.Parse(time.RFC3339, value); err == nil && instant.IsZero() {
			return "never"
		} else if err == nil {
			return instant.Local().Format(time.DateTime) + " (" + humanize.Time(instant) + ")"
		}
	case []any:
		for _, element := range value {
			parts = append(parts, formatField(monitoring.Field{Value: element}))
		}
		return cmp.Or(strings.Join(parts, "\n\t"), "none")
	case map[string]any:
		// Ordering by length first sorts numeric keys by value.
		compareKeys := func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) }
		for _, key := range slices.SortedFunc(maps.Keys(value), compareKeys) {
			parts = append(parts,
				escapeUnprintable(strings.ReplaceAll(key, "_", " "), "")+": "+
					formatField(monitoring.Field{Name: key, Value: value[key]}))
		}
		return cmp.Or(strings.Join(parts, ", "), "none")
	}
	return escapeUnprintable(fmt.Sprint(field.Value), "")
}
