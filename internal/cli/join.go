package cli

import (
	"bufio"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"pkgswarm/internal/cli/swarmfetch"
	"pkgswarm/internal/durable"
	"pkgswarm/internal/format/index"
)

func newJoinCommand() *cobra.Command {
	const rootKeyFlag = "root-key"
	command := &cobra.Command{
		Use:   "join URL",
		Short: "Install the swarm.toml of the origin at URL, start the peer, and make apt use it",
		Long: `Install the swarm.toml of the origin at URL, start the package's peer, and run
"apt enable". For an http URL, give --root-key, or confirm the key that is shown;
a tracker must be reachable.
One of apt's sources must already be the swarm's archive: no source or key is added.
With --name, the machine gets a further archive, which has its own peer.`,
		Args: cobra.ExactArgs(1),
	}
	rootKeyText := command.Flags().String(rootKeyFlag, "", "the swarm's public root `KEY`, from its operator")
	options := addAptEnableFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		var expectedKey *index.PublicKey
		if command.Flags().Changed(rootKeyFlag) {
			expectedKey = new(index.PublicKey)
			if err := expectedKey.UnmarshalText([]byte(*rootKeyText)); err != nil {
				return fmt.Errorf("--root-key: expected the value of root-key in swarm.toml: %w", err)
			}
		}
		if err := index.CheckPublicURL(arguments[0]); err != nil {
			return err
		}
		originURL, _ := url.Parse(arguments[0])
		swarm, state, err := swarmfetch.FetchSwarm(command.Context(), originURL, expectedKey)
		if err != nil {
			return err
		}
		if originURL.Scheme == "https" {
			return joinSwarm(command, options, swarm)
		}
		// The key is confirmed first, so that only a trusted roster names the addresses to dial.
		if expectedKey == nil {
			if err := confirmRootKey(command, swarm); err != nil {
				return err
			}
		}
		if isCreationTimeConfirmed, err := swarmfetch.ConfirmSwarm(command.Context(), swarm, state); err != nil {
			return err
		} else if !isCreationTimeConfirmed {
			command.PrintErrln("warning: trackers of release 0.3.0 cannot confirm the swarm's creation time; " +
				"do not restore an origin from this machine's swarm.toml")
		}
		return joinSwarm(command, options, swarm)
	}
	return command
}

func confirmRootKey(command *cobra.Command, swarm *index.Swarm) error {
	command.PrintErrf("http does not authenticate the swarm %q. Compare its root key with its operator's:\n\n"+
		"    %s\n\nJoin this swarm? [y/N] ", swarm.Name, swarm.RootKey)
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n') // The end of the input is a refusal.
		answers <- strings.ToLower(strings.TrimSpace(answer))
	}()
	select {
	case <-command.Context().Done():
		return command.Context().Err()
	case answer := <-answers:
		if answer != "y" && answer != "yes" {
			return errors.New("the root key is not confirmed: answer yes, pass --root-key, or use an https URL")
		}
		return nil
	}
}

// joinSwarm changes nothing unless apt can use swarm.
func joinSwarm(command *cobra.Command, options aptEnableOptions, swarm *index.Swarm) error {
	system, err := options.selectSystem()
	if err != nil {
		return err
	}
	defer system.LockArchives()()
	name, unitName := *options.name, options.name.formatUnitName()
	swarmPath := filepath.Join(system.Root, name.locateSwarmFile())
	if err := checkInstalledSwarm(options, swarmPath, swarm); err != nil {
		return err
	}
	configContent, err := planPeerConfig(command, options, system.Root)
	if err != nil {
		return err
	}
	loadSwarm := func() (*index.Swarm, error) { return swarm, nil }
	change, err := options.planChange(command, system, loadSwarm)
	if err != nil {
		return err
	}
	// The peer would refuse its state directory, also where "apt enable" accepts the change.
	if change.swarm = swarm; change.overrides.SwarmName != "" &&
		!change.overrides.IsSameSwarm(change.identifySwarmFile()) {
		return fmt.Errorf("the peer belongs to another swarm, %q: stop %s, and delete %s",
			change.overrides.SwarmName, unitName, change.settings.StateDirectory)
	}
	if err := change.checkOtherArchives(system); err != nil {
		return err
	}
	content, err := swarm.Encode()
	if err != nil {
		return err
	}
	if err := durable.MkdirAllPublic(filepath.Dir(swarmPath)); err != nil {
		return err
	}
	peerFlags := "--swarm " + swarmPath + " --state-directory " + change.settings.StateDirectory
	// The settings of the default archive's peer include the owner's limits, which apply to every peer.
	machineConfigPath := filepath.Join(system.Root, peerConfigPath)
	if _, err := os.Stat(machineConfigPath); err == nil && name == "" {
		peerFlags += " --config " + machineConfigPath
	} else if err == nil {
		peerFlags += " --shared-config " + machineConfigPath
	}
	if configPath := filepath.Join(system.Root, name.locateConfigFile()); name != "" {
		peerFlags += " --config " + configPath
		if configContent != "" {
			if command.Flags().Changed(stateDirectoryFlag) { // "leave" needs it after "apt disable".
				configContent += fmt.Sprintf("\n%s = %q\n", stateDirectoryFlag, change.settings.StateDirectory)
			}
			err = durable.WriteFile(configPath, []byte(configContent), 0o644)
		}
	}
	if err == nil {
		err = durable.WriteFile(swarmPath, content, 0o644)
	}
	if err == nil && name != "" && system.Root == "/" {
		err = name.createUser(command.Context())
	}
	if err != nil {
		return err
	}
	output := command.OutOrStdout()
	fmt.Fprintf(output, "%s has the swarm %q\n", swarmPath, swarm.Name)
	if system.Root != "/" || !canStartUnit(unitName) {
		fmt.Fprintf(output, "systemd does not run the peer here: start 'pkgswarm peer %s'\n", peerFlags)
	} else if err := startUnit(command.Context(), unitName); err != nil {
		return err
	}
	// The peer may answer now, with its withdrawals.
	if change, err = options.planChange(command, system, loadSwarm); err != nil {
		return err
	}
	return enableApt(command, system, change)
}

// checkInstalledSwarm returns an error if the file at swarmPath is that of another swarm, or is invalid.
func checkInstalledSwarm(options aptEnableOptions, swarmPath string, swarm *index.Swarm) error {
	installed, err := index.LoadSwarm(swarmPath)
	switch name := *options.name; {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case err != nil:
		return fmt.Errorf("%w; correct or delete the file", err)
	case installed.ID() == swarm.ID():
		return nil
	case name != "":
		return fmt.Errorf("%s is in another swarm, %q with root key %s: choose another name, or run 'pkgswarm leave%s'",
			name.describeArchive(), installed.Name, installed.RootKey, name.formatFlag())
	default:
		return fmt.Errorf("this machine is in another swarm, %q with root key %s: to add this one, pass --name NAME; "+
			"to leave that one, run 'pkgswarm apt disable', stop %s, and delete %s and %s",
			installed.Name, installed.RootKey, name.formatUnitName(), swarmPath, *options.stateDirectory)
	}
}

// planPeerConfig returns the configuration file of a new named archive, and sets --gateway to its address.
// It returns "" if the archive has a file.
func planPeerConfig(command *cobra.Command, options aptEnableOptions, root string) (string, error) {
	name := *options.name
	if name == "" {
		return "", nil
	}
	if _, _, err := name.readAddresses(root); !errors.Is(err, os.ErrNotExist) {
		return "", err
	}
	gatewayAddress, listenAddress, err := selectFreeAddresses(root, *options.gatewayAddress)
	if err == nil && !command.Flags().Changed(gatewayFlag) {
		err = command.Flags().Set(gatewayFlag, gatewayAddress)
	}
	const format = `# Settings of %s. Each key is a flag of pkgswarm-peer(1).
# Files in peer.toml.d/*.toml override this file. Settings for the whole machine, such as
# sharing and the rate limits, come from /etc/pkgswarm/peer.toml unless they are set here.

listen = %q

# After a change, run "pkgswarm apt enable%s --gateway HOST:PORT".
http-listen = %q
`
	return fmt.Sprintf(format, name.formatUnitName(), listenAddress, name.formatFlag(), *options.gatewayAddress), err
}
