package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod"
	"pkgswarm/internal/aptmethod/ahead"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/index"
)

const gatewayFlag = "gateway"

// Defaults of the Debian package.
const (
	defaultGatewayAddress = "127.0.0.1:9977"
	defaultSwarmPath      = "/etc/pkgswarm/swarm.toml"
)

func newAptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apt",
		Short: "Make apt use the peer, or stop using it",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newAptEnableCommand(), newAptDisableCommand(), newAptMethodCommand())
	command.AddCommand(newAptHookCommands()...)
	return command
}

func newAptEnableCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "enable",
		Short: "Make apt download the distribution's files through the peer",
		Long: `Make apt ask the peer for the distribution's files first, and its mirror second.
A source belongs to the distribution if its URI, or an entry of its mirror list,
is the swarm's origin or one of its mirrors, or is given with --archive-url.
A source with trusted=yes needs --archive-url, because the swarm then decides
what apt installs from it. The sources do not change. Running the command again
keeps the earlier URLs and the settings that are not given. Each further archive
needs a --name and its own peer.`,
		Args: cobra.NoArgs,
	}
	options := addAptEnableFlags(command)
	swarmPath := command.Flags().String("swarm", defaultSwarmPath, "swarm `FILE` that lists the distribution's servers")
	command.RunE = func(*cobra.Command, []string) error {
		system, err := options.selectSystem()
		if err != nil {
			return err
		}
		defer system.LockArchives()()
		if !command.Flags().Changed("swarm") {
			*swarmPath = options.name.locateSwarmFile()
		}
		change, err := options.planChange(command, system,
			func() (*index.Swarm, error) { return index.LoadSwarm(*swarmPath) })
		if err != nil {
			return err
		}
		return enableApt(command, system, change)
	}
	return command
}

// aptEnableOptions holds the flags that "apt enable" and "join" share.
type aptEnableOptions struct {
	resolveSystem                  func() (aptconfig.System, error)
	name                           *archiveName
	archiveURLs, rosterURLs        *[]string
	gatewayAddress, stateDirectory *string
	keepsGatewayKey                *bool
}

func addAptEnableFlags(command *cobra.Command) aptEnableOptions {
	const rosterURLFlag, keepKeyFlag = "roster-url", "keep-gateway-key"
	flags := command.Flags()
	rosterURLs := flags.StringArray(rosterURLFlag, nil,
		"like --archive-url, for a `URL` that the package's scripts keep and that the owner may not have named")
	flags.Lookup(rosterURLFlag).Hidden = true
	keepsGatewayKey := flags.Bool(keepKeyFlag, false,
		"accept only the recorded gateway, because the package's scripts run without the owner")
	flags.Lookup(keepKeyFlag).Hidden = true
	return aptEnableOptions{
		keepsGatewayKey: keepsGatewayKey,
		rosterURLs:      rosterURLs,
		resolveSystem:   addAptRootFlag(command),
		name:            addNameFlag(command),
		archiveURLs: flags.StringArray("archive-url", nil,
			"use the peer for the sources with this `URL` instead of the swarm's servers; repeatable"),
		gatewayAddress: flags.String(gatewayFlag, defaultGatewayAddress, "`HOST:PORT` of the peer's gateway"),
		stateDirectory: flags.String(stateDirectoryFlag, peerStateDirectory,
			"state `DIR` of the peer, where apt finds withdrawals and the hold while the peer is stopped"),
	}
}

// selectSystem returns the system of --apt-root, with the archive of --name selected.
func (o aptEnableOptions) selectSystem() (aptconfig.System, error) {
	system, err := o.resolveSystem()
	system.ArchiveName = string(*o.name)
	return system, err
}

// planChange returns a checked change, and writes nothing.
func (o aptEnableOptions) planChange(
	command *cobra.Command, system aptconfig.System, loadSwarm func() (*index.Swarm, error),
) (aptChange, error) {
	// selectValue returns value if the flag is given, and otherwise the first of alternatives that is set.
	selectValue := func(flagName, value string, alternatives ...string) string {
		if command.Flags().Changed(flagName) {
			return value
		}
		return cmp.Or(alternatives...)
	}
	state, err := system.ReadState(command.Context())
	if err != nil {
		return aptChange{}, err
	}
	settings := aptconfig.Settings{Name: system.ArchiveName}
	settings.GatewayAddress = selectValue(gatewayFlag, *o.gatewayAddress, state.GatewayAddress)
	if settings.GatewayAddress == "" && !command.Flags().Changed(gatewayFlag) {
		if settings.GatewayAddress, err = o.name.findGatewayAddress(system.Root); err != nil {
			return aptChange{}, err
		}
	}
	settings.StateDirectory, err = filepath.Abs(selectValue(stateDirectoryFlag, *o.stateDirectory,
		state.StateDirectory, o.name.locateStateDirectory()))
	if err != nil {
		return aptChange{}, err
	}
	unverifiedURIs, err := system.ListUnverifiedSources(command.Context())
	if err != nil {
		return aptChange{}, err
	}
	addedURLs, swarm, err := selectArchiveURLs(
		state, slices.Concat(*o.archiveURLs, *o.rosterURLs), unverifiedURIs, loadSwarm)
	if err != nil {
		return aptChange{}, err
	}
	settings.ArchiveURLs = slices.Concat(state.ArchiveURLs, addedURLs)
	settings.NamedURLs = slices.Concat(state.NamedURLs, *o.archiveURLs)
	change := aptChange{
		previous: state, previousOverrides: aptprotocol.ReadOverrides(system.LocateCopy()),
		settings: settings, addedURLs: addedURLs, swarm: swarm, unverifiedURIs: unverifiedURIs,
	}
	change.overrides = change.fetchOverrides(command.Context(), system, *o.keepsGatewayKey)
	if err := change.checkOtherArchives(system); err != nil {
		return aptChange{}, err
	}
	return change, change.checkSingleArchive(command.Context())
}

// selectArchiveURLs returns archiveURLs, or else the result of loadSwarm and its servers. It omits the servers that
// are one of the sources unverifiedURIs, because the swarm's key would decide what apt installs from such a source.
func selectArchiveURLs(
	state aptconfig.State, archiveURLs, unverifiedURIs []string, loadSwarm func() (*index.Swarm, error),
) (selectedURLs []string, swarm *index.Swarm, err error) {
	isEnabled := len(state.ArchiveURLs) > 0
	if len(archiveURLs) == 0 {
		if swarm, err = loadSwarm(); err == nil {
			archiveURLs = slices.DeleteFunc(listRosterURLs(swarm), func(serverURL string) bool {
				return slices.ContainsFunc(unverifiedURIs, aptconfig.ArchiveURLs{serverURL}.ContainsSource)
			})
		} else if !isEnabled {
			return nil, nil, err
		}
	}
	if !isEnabled && len(state.SelectSources(archiveURLs)) == 0 {
		if sourceURIs := state.SelectSources(listRosterURLs(swarm)); len(sourceURIs) > 0 {
			return nil, nil, errors.New(describeUnverifiedSource(sourceURIs[0]))
		}
		return nil, nil,
			fmt.Errorf("none of apt's sources %v is one of %v: name the distribution's source with --archive-url",
				state.SourceURIs, archiveURLs)
	}
	return archiveURLs, swarm, nil
}

// listRosterURLs returns the mirrors and the origin of swarm, which may be nil.
func listRosterURLs(swarm *index.Swarm) aptconfig.ArchiveURLs {
	if swarm == nil {
		return nil
	}
	return slices.Concat(swarm.Roster.Mirrors, []string{swarm.Roster.OriginURL})
}

func describeUnverifiedSource(uri string) string {
	return uri + " has trusted=yes, so apt would install whatever the swarm sends; " +
		"to allow that, name this source with --archive-url"
}

func enableApt(command *cobra.Command, system aptconfig.System, change aptChange) error {
	programPath, err := os.Executable()
	if err != nil {
		return err
	}
	restoredPaths, err := system.Enable(programPath, change.settings, change.listWithdrawnListURLs()...)
	printRestoredPaths(command, restoredPaths)
	if err != nil {
		return err
	}
	if err := change.selectCopy().Save(system.LocateCopy()); err != nil {
		return err
	}
	state, err := system.ReadState(command.Context())
	for _, uri := range state.SelectSources(state.ArchiveURLs) {
		fmt.Fprintf(command.OutOrStdout(), "%s uses the gateway at %s\n", uri, state.GatewayAddress)
	}
	for _, uri := range state.SelectSources(slices.Concat(state.ArchiveURLs, listRosterURLs(change.swarm))) {
		if slices.Contains(change.unverifiedURIs, uri) && !state.NamedURLs.ContainsSource(uri) {
			fmt.Fprintln(command.ErrOrStderr(), "warning:", describeUnverifiedSource(uri))
		}
	}
	return err
}

func printRestoredPaths(command *cobra.Command, paths []string) {
	for _, path := range paths {
		fmt.Fprintf(command.OutOrStdout(), "restored %s, which pkgswarm 0.1.0 had changed\n", path)
	}
}

func newAptDisableCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "disable", Short: "Remove what 'apt enable' added to apt, for one archive or all", Args: cobra.NoArgs,
	}
	name, resolveSystem := addNameFlag(command), addAptRootFlag(command)
	includesAll := command.Flags().Bool("all", false, "disable the default archive and every named one")
	command.MarkFlagsMutuallyExclusive(nameFlag, "all")
	command.RunE = func(*cobra.Command, []string) error {
		system, err := resolveSystem()
		if err != nil {
			return err
		}
		system.ArchiveName = string(*name)
		return disableApt(command, system, *includesAll)
	}
	return command
}

// disableApt disables the archive that system selects, or every archive.
func disableApt(command *cobra.Command, system aptconfig.System, includesAll bool) error {
	ctx, output := command.Context(), command.OutOrStdout()
	programPath, err := os.Executable()
	if err != nil {
		return err
	}
	disable := func() ([]string, error) { return system.Disable(programPath) }
	if includesAll {
		disable = system.DisableAll
	}
	restoredPaths, err := disable()
	printRestoredPaths(command, restoredPaths)
	if err != nil {
		return err
	}
	// A running update still uses pkgswarm, and may commit lists that are ahead.
	lists := system.LocateLists(ctx, aptprotocol.ReadMirrorList)
	unlock, err := lists.Lock(ctx, func() { fmt.Fprintln(output, "waiting for the running update of apt") })
	if err != nil {
		return err
	}
	defer unlock()
	if hasRemoved, err := (ahead.Records{Lists: lists}).RemoveLists(); err != nil {
		return err
	} else if hasRemoved {
		fmt.Fprintln(output, "deleted the package lists that were ahead of the mirror; run 'apt update'")
	}
	configuration, _ := system.ReadConfiguration(ctx) // Without a valid configuration, apt uses nothing.
	archives := slices.DeleteFunc(configuration.ListArchives(), func(archive aptconfig.Settings) bool {
		return archive.Name == system.ArchiveName
	})
	if len(archives) == 0 {
		fmt.Fprintln(output, "apt does not use pkgswarm")
		return nil
	}
	fmt.Fprintln(output, "apt does not use pkgswarm for", archiveName(system.ArchiveName).describeArchive())
	for _, archive := range archives {
		fmt.Fprintln(output, "apt still uses it for", archiveName(archive.Name).describeArchive())
	}
	return nil
}

func newAptMethodCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "method SCHEME",
		Short:  "Speak apt's method protocol on standard input and output",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return aptmethod.Run(command.Context(), arguments[0], command.InOrStdin(), command.OutOrStdout())
		},
	}
}

// addAptRootFlag adds --apt-root, and returns a function that resolves its value.
func addAptRootFlag(command *cobra.Command) func() (aptconfig.System, error) {
	root := command.Flags().String("apt-root", "/", "`DIR` that is apt's Dir setting")
	return func() (aptconfig.System, error) {
		absoluteRoot, err := filepath.Abs(*root)
		return aptconfig.System{Root: absoluteRoot}, err
	}
}
