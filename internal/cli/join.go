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
	"pkgswarm/internal/transfer/mirror"
)

const peerUnitName = "pkgswarm-peer.service"

func newJoinCommand() *cobra.Command {
	const rootKeyFlag = "root-key"
	command := &cobra.Command{
		Use:   "join URL",
		Short: "Install the swarm.toml of the origin at URL, start the peer, and make apt use it",
		Long: `Install the swarm.toml of the origin at URL, start the package's peer, and run
"apt enable". For an http URL, give --root-key, or confirm the key that is shown.
One of apt's sources must already be the swarm's archive: no source or key is added.`,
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
		if err := mirror.CheckPublicURL(arguments[0]); err != nil {
			return err
		}
		originURL, _ := url.Parse(arguments[0])
		swarm, err := swarmfetch.FetchSwarm(command.Context(), originURL, expectedKey)
		if err != nil {
			return err
		}
		if expectedKey == nil && originURL.Scheme != "https" {
			if err := confirmRootKey(command, swarm); err != nil {
				return err
			}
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
	system, err := options.resolveSystem()
	if err != nil {
		return err
	}
	swarmPath := filepath.Join(system.Root, defaultSwarmPath)
	if installed, err := index.LoadSwarm(swarmPath); err == nil && installed.ID() != swarm.ID() {
		return fmt.Errorf("this machine is in another swarm, %q with root key %s: to leave it, "+
			"run 'pkgswarm apt disable', stop %s, and delete %s and %s",
			installed.Name, installed.RootKey, peerUnitName, swarmPath, *options.stateDirectory)
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w; correct or delete the file", err)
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
			change.overrides.SwarmName, peerUnitName, change.settings.StateDirectory)
	}
	content, err := swarm.Encode()
	if err != nil {
		return err
	}
	if err := durable.MkdirAllPublic(filepath.Dir(swarmPath)); err != nil {
		return err
	}
	if err := durable.WriteFile(swarmPath, content, 0o644); err != nil {
		return err
	}
	output := command.OutOrStdout()
	fmt.Fprintf(output, "%s has the swarm %q\n", swarmPath, swarm.Name)
	if system.Root != "/" || !canStartUnit(peerUnitName) {
		fmt.Fprintf(output, "systemd does not run the peer here: start 'pkgswarm peer --swarm %s'\n", swarmPath)
	} else if err := startUnit(command.Context(), peerUnitName); err != nil {
		return err
	}
	// The peer may answer now, with its withdrawals.
	if change, err = options.planChange(command, system, loadSwarm); err != nil {
		return err
	}
	return enableApt(command, system, change)
}
