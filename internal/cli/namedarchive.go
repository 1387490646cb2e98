package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/peer"
)

const nameFlag = "name"

// Each of these directories of the Debian package has a subdirectory for each named archive.
const (
	archivesConfigDirectory = "/etc/pkgswarm/archives"
	archivesStateDirectory  = "/var/lib/pkgswarm-archives"
)

// peerConfigPath is the configuration of the default archive's packaged peer.
const peerConfigPath = "/etc/pkgswarm/peer.toml"

// firstArchivePort is the gateway's port of the first named archive. The next port is that of its sessions.
const firstArchivePort = 9984

// archiveName names one of the machine's archives, and locates its packaged files. That of the default one is empty.
type archiveName string

// Set implements [pflag.Value].
func (n *archiveName) Set(text string) error {
	*n = archiveName(text)
	return aptconfig.CheckArchiveName(text)
}

// String implements [pflag.Value].
func (n *archiveName) String() string { return string(*n) }

// Type implements [pflag.Value].
func (*archiveName) Type() string { return "NAME" }

func addNameFlag(command *cobra.Command) *archiveName {
	name := new(archiveName)
	command.Flags().Var(name, nameFlag, "`NAME` of one of the machine's further archives")
	return name
}

func (n archiveName) locateSwarmFile() string {
	if n == "" {
		return defaultSwarmPath
	}
	return filepath.Join(archivesConfigDirectory, string(n), "swarm.toml")
}

// locateConfigFile applies only to a named archive.
func (n archiveName) locateConfigFile() string {
	return filepath.Join(archivesConfigDirectory, string(n), "peer.toml")
}

func (n archiveName) locateStateDirectory() string {
	if n == "" {
		return peerStateDirectory
	}
	return filepath.Join(archivesStateDirectory, string(n))
}

func (n archiveName) formatUnitName() string {
	if n == "" {
		return "pkgswarm-peer.service"
	}
	return "pkgswarm-peer@" + string(n) + ".service"
}

// formatFlag returns what a command needs appended to concern the archive.
func (n archiveName) formatFlag() string {
	if n == "" {
		return ""
	}
	return " --" + nameFlag + " " + string(n)
}

func (n archiveName) describeArchive() string {
	if n == "" {
		return "the default archive"
	}
	return fmt.Sprintf("the archive %q", string(n))
}

// listNamedArchives returns the archives that "join --name" has installed under root.
func listNamedArchives(root string) (names []archiveName) {
	entries, _ := os.ReadDir(filepath.Join(root, archivesConfigDirectory))
	for _, entry := range entries {
		if entry.IsDir() && aptconfig.CheckArchiveName(entry.Name()) == nil {
			names = append(names, archiveName(entry.Name()))
		}
	}
	return names
}

// addPeerDirectoryFlags adds --state-directory, and --name as another way to set it.
func addPeerDirectoryFlags(command *cobra.Command) *string {
	stateDirectory := addStateDirectoryFlag(command, peerStateDirectory)
	name := addNameFlag(command)
	command.MarkFlagsMutuallyExclusive(stateDirectoryFlag, nameFlag)
	command.PreRun = func(*cobra.Command, []string) {
		if *name != "" {
			*stateDirectory = name.locateStateDirectory()
		}
	}
	return stateDirectory
}

// selectsDaemon reports whether the command line has one of the flags of [addPeerDirectoryFlags].
func selectsDaemon(command *cobra.Command) bool {
	return command.Flags().Changed(stateDirectoryFlag) || command.Flags().Changed(nameFlag)
}

// readAddresses returns the gateway's and the sessions' address in the named archive's configuration under root.
func (n archiveName) readAddresses(root string) (gatewayAddress, listenAddress string, err error) {
	flags := newPeerCommand().Flags()
	if err := config.ApplyFile(flags, filepath.Join(root, n.locateConfigFile())); err != nil {
		return "", "", err
	}
	return flags.Lookup("http-listen").Value.String(), flags.Lookup("listen").Value.String(), nil
}

// findGatewayAddress returns the address of the gateway of the archive's packaged peer.
func (n archiveName) findGatewayAddress(root string) (string, error) {
	if n == "" {
		return defaultGatewayAddress, nil
	}
	address, _, err := n.readAddresses(root)
	if errors.Is(err, os.ErrNotExist) {
		return "", fmt.Errorf("%s has no peer: run 'pkgswarm join URL%s', or pass --gateway and --state-directory",
			n.describeArchive(), n.formatFlag())
	}
	return address, err
}

// selectFreeAddresses returns the first pair of ports that no other named archive and no running program uses.
func selectFreeAddresses(root string, reservedAddress string) (gatewayAddress, listenAddress string, err error) {
	const maxPairCount = 100
	usedAddresses := []string{reservedAddress}
	for _, name := range listNamedArchives(root) {
		otherGateway, otherListen, _ := name.readAddresses(root) // Such a peer cannot start.
		usedAddresses = append(usedAddresses, otherGateway, otherListen)
	}
	isFree := func(port int) bool {
		hasPort := func(address string) bool {
			_, usedPort, _ := net.SplitHostPort(address)
			return usedPort == strconv.Itoa(port)
		}
		listener, err := net.Listen("tcp", ":"+strconv.Itoa(port))
		return err == nil && listener.Close() == nil && !slices.ContainsFunc(usedAddresses, hasPort)
	}
	for port := firstArchivePort; port < firstArchivePort+2*maxPairCount; port += 2 {
		if isFree(port) && isFree(port+1) {
			return fmt.Sprint("127.0.0.1:", port), fmt.Sprint(":", port+1), nil
		}
	}
	return "", "", fmt.Errorf("no two free TCP ports from %d to %d", firstArchivePort, firstArchivePort+2*maxPairCount)
}

// sharedKeys lists the settings of --shared-config that concern the machine, rather than one archive.
var sharedKeys = []string{
	"sharing", "max-upload-rate", "max-download-rate", "monthly-upload-limit", "pause-when-metered",
	"pause-on-battery", "port-mapping", "mdns", "site", "site-network", "region", "prefetch", "deltas", "dpkg-status",
	"max-store-size", "min-free-space", "log-level", "log-format",
}

// addSharedConfigFlag must follow [configureDaemon].
func addSharedConfigFlag(command *cobra.Command) {
	flags, applyConfigFile := command.Flags(), command.PreRunE
	sharedPath := flags.String("shared-config", "",
		"another peer's TOML `FILE`, whose settings for the whole machine apply unless this peer has its own")
	command.PreRunE = func(command *cobra.Command, arguments []string) error {
		if err := applyConfigFile(command, arguments); err != nil || *sharedPath == "" {
			return err
		}
		return applySharedConfig(flags, *sharedPath)
	}
}

func applySharedConfig(flags *pflag.FlagSet, sharedPath string) error {
	prefetch := flags.Lookup("prefetch")
	hasOwnPrefetch := prefetch.Changed
	if err := config.InheritKeys(flags, sharedPath, sharedKeys); err != nil {
		return configurationError{err}
	}
	// A mirror of one archive has not asked for a copy of every other.
	if !hasOwnPrefetch && prefetch.Value.String() == "all" {
		return prefetch.Value.Set("installed")
	}
	return nil
}

func newLeaveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "leave",
		Short: "Remove an archive that 'join --name' has added",
		Long: `Make apt stop using the archive's peer, stop that peer, and delete its settings and its
stored files. apt's sources and the machine's other archives do not change.`,
		Args: cobra.NoArgs,
	}
	name, resolveSystem := addNameFlag(command), addAptRootFlag(command)
	requireFlags(command, nameFlag)
	command.RunE = func(*cobra.Command, []string) error {
		system, err := resolveSystem()
		if err != nil {
			return err
		}
		system.ArchiveName = string(*name)
		return leaveArchive(command, system)
	}
	return command
}

// findStateDirectory returns the state directory of the named archive of system, which lies below its root.
func findStateDirectory(ctx context.Context, system aptconfig.System) (string, error) {
	name, flags := archiveName(system.ArchiveName), newPeerCommand().Flags()
	directory := name.locateStateDirectory()
	if config.ApplyFile(flags, filepath.Join(system.Root, name.locateConfigFile())) == nil &&
		flags.Changed(stateDirectoryFlag) {
		directory = flags.Lookup(stateDirectoryFlag).Value.String()
	}
	configuration, _ := system.ReadConfiguration(ctx) // Without one, apt names no state directory.
	for _, archive := range configuration.ListArchives() {
		if archive.Name == system.ArchiveName && archive.StateDirectory != "" {
			directory = archive.StateDirectory
		}
	}
	isBelow := func(root, path string) bool {
		relativePath, err := filepath.Rel(root, path)
		return err == nil && filepath.IsLocal(relativePath)
	}
	if !isBelow(system.Root, directory) { // It was recorded inside that root.
		directory = filepath.Join(system.Root, directory)
	}
	root, rootErr := filepath.EvalSymlinks(system.Root)
	if target, err := filepath.EvalSymlinks(directory); rootErr == nil && err == nil && !isBelow(root, target) {
		return "", fmt.Errorf("%s leads to %s, outside of %s: run the command inside that root",
			directory, target, root)
	}
	return directory, nil
}

// leaveArchive deletes the settings last, so that a repetition completes an interrupted call.
func leaveArchive(command *cobra.Command, system aptconfig.System) error {
	name := archiveName(system.ArchiveName)
	if names := listNamedArchives(system.Root); !slices.Contains(names, name) {
		return fmt.Errorf("this machine has not joined %s; its named archives are %v", name.describeArchive(), names)
	}
	stateDirectory, err := findStateDirectory(command.Context(), system)
	if err != nil {
		return err
	}
	hasUnit := system.Root == "/" && canStartUnit(name.formatUnitName())
	if !hasUnit && control.IsListening(stateDirectory) {
		return fmt.Errorf("a peer runs in %s: stop it first", stateDirectory)
	}
	if err := disableApt(command, system, false); err != nil {
		return err
	}
	if hasUnit {
		if err := stopUnit(command.Context(), name.formatUnitName()); err != nil {
			return err
		}
	}
	output := command.OutOrStdout()
	remainingNames, err := peer.RemoveState(stateDirectory)
	if err != nil {
		return fmt.Errorf("delete the peer's files in %s: %w", stateDirectory, err)
	}
	fmt.Fprintln(output, "deleted the peer's files in", stateDirectory)
	if len(remainingNames) > 0 {
		fmt.Fprintf(output, "kept %q there: they have mounts, or files that are not the peer's\n", remainingNames)
	}
	if err := name.removeUserDropIn(system.Root); err != nil {
		return err
	}
	configDirectory := filepath.Join(system.Root, archivesConfigDirectory)
	if err := durable.RemoveOwned(configDirectory, string(name), durable.OwnsAll); err != nil {
		return err
	}
	fmt.Fprintln(output, "deleted", filepath.Join(configDirectory, string(name)))
	return durable.SyncDirectory(configDirectory)
}
