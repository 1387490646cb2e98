package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/index"
)

// aptChange is the effect of one "apt enable".
type aptChange struct {
	previous aptconfig.State
	// previousOverrides and overrides have no SwarmName if the swarm of their peer is unknown.
	previousOverrides, overrides aptprotocol.Overrides
	settings                     aptconfig.Settings
	// addedURLs are the URLs that the command names. swarm is nil unless they come from a swarm file.
	addedURLs []string
	swarm     *index.Swarm
	// unverifiedURIs lists the sources with trusted=yes.
	unverifiedURIs []string
}

// fetchOverrides returns the peer's overrides. Unless keepsKey is set, it accepts a new gateway key, as that of a reset
// peer or of another host, and a port forwarder. A gateway that does not answer keeps its recorded identity.
func (c aptChange) fetchOverrides(ctx context.Context, system aptconfig.System, keepsKey bool) aptprotocol.Overrides {
	gateway, timeout := aptprotocol.Gateway{Address: c.settings.GatewayAddress}, aptconfig.Configuration{}.PeerTimeout()
	if keepsKey {
		gateway = aptprotocol.NewSystemGateway(c.settings, system.LocateCopy())
	}
	overrides, err := gateway.CopyOverrides(ctx, c.settings.StateDirectory, timeout)
	if recorded := c.previousOverrides.GatewayIdentity; c.settings.GatewayAddress == c.previous.GatewayAddress {
		if len(overrides.GatewayKey) == 0 && err != nil {
			overrides.GatewayIdentity = recorded
		} else if recorded.IsForwarded && recorded.GatewayKey.Equal(overrides.GatewayKey) {
			overrides.IsForwarded = true
		}
	}
	if !keepsKey && len(overrides.GatewayKey) > 0 && !overrides.IsForwarded {
		overrides.IsForwarded = gateway.DetectForwarder(ctx, overrides.GatewayKey, timeout/peerTimeoutDivisor)
	}
	return overrides
}

// checkOtherArchives returns an error if the changed archive would share a peer, a swarm or a source with another.
func (c aptChange) checkOtherArchives(system aptconfig.System) error {
	if c.previous.HasLegacySources && c.settings.Name != "" {
		return errors.New("the sources are still as pkgswarm 0.1.0 rewrote them: run 'pkgswarm apt enable' first")
	}
	for _, other := range c.previous.OtherArchives {
		system.ArchiveName = other.Name
		identities := []aptprotocol.Overrides{
			aptprotocol.ReadOverrides(other.StateDirectory), aptprotocol.ReadOverrides(system.LocateCopy()),
		}
		uris := slices.Concat(c.previous.SelectSources(c.settings.ArchiveURLs), c.settings.ArchiveURLs)
		sharedIndex := slices.IndexFunc(uris, other.ArchiveURLs.ContainsSource)
		var conflict string
		switch {
		case slices.ContainsFunc(identities, c.identifySwarmFile().IsSameSwarm):
			conflict = fmt.Sprintf("the swarm %q", c.swarm.Name)
		case other.GatewayAddress == c.settings.GatewayAddress:
			conflict = "the gateway at " + other.GatewayAddress
		case other.StateDirectory == c.settings.StateDirectory:
			conflict = "the state directory " + other.StateDirectory
		case slices.ContainsFunc(identities, c.overrides.IsSameSwarm):
			conflict = fmt.Sprintf("the swarm %q", c.overrides.SwarmName)
		case sharedIndex >= 0:
			conflict = "the URL " + aptconfig.RemoveCredentials(uris[sharedIndex])
		default:
			continue
		}
		name := archiveName(other.Name)
		return fmt.Errorf("%s already has %s, which two archives cannot share: "+
			"correct the flags, or run 'pkgswarm apt disable%s' first", name.describeArchive(), conflict,
			name.formatFlag())
	}
	return nil
}

// checkSingleArchive returns an error if the change could make one swarm answer for the sources of another.
// Sources pass to another swarm only if the command names all of them, as after a swarm was created anew.
func (c aptChange) checkSingleArchive(ctx context.Context) error {
	if c.swarm != nil && c.overrides.SwarmName != "" && !c.overrides.IsSameSwarm(c.identifySwarmFile()) &&
		len(c.previous.ArchiveURLs) == 0 {
		return fmt.Errorf("the swarm file is that of %q, but the peer at %s belongs to another swarm, %q: "+
			"check --swarm, --gateway and --state-directory", c.swarm.Name, c.settings.GatewayAddress,
			c.overrides.SwarmName)
	}
	keptSources := slices.DeleteFunc(c.previous.SelectSources(c.previous.ArchiveURLs),
		aptconfig.ArchiveURLs(c.addedURLs).ContainsSource)
	if len(keptSources) == 0 {
		return nil
	}
	identities := []aptprotocol.Overrides{
		c.previousOverrides, aptprotocol.ReadOverrides(c.previous.StateDirectory), c.overrides, c.identifySwarmFile(),
	}
	if c.settings.GatewayAddress != c.previous.GatewayAddress {
		// The state directory may still be that of the earlier gateway.
		gateway := aptprotocol.Gateway{Address: c.settings.GatewayAddress}
		answer, _ := gateway.CopyOverrides(ctx, "", aptconfig.Configuration{}.PeerTimeout())
		identities = append(identities, answer)
		hasNewSource := len(c.previous.SelectSources(c.settings.ArchiveURLs)) >
			len(c.previous.SelectSources(c.previous.ArchiveURLs))
		if hasNewSource && !identities[len(identities)-1].IsSameSwarm(c.previousOverrides) {
			return formatSecondSwarmError(keptSources, c.previous.GatewayAddress)
		}
	}
	identities = slices.DeleteFunc(identities, func(other aptprotocol.Overrides) bool { return other.SwarmName == "" })
	isOtherSwarm := func(other aptprotocol.Overrides) bool { return !identities[0].IsSameSwarm(other) }
	if slices.ContainsFunc(identities, isOtherSwarm) {
		return formatSecondSwarmError(keptSources, c.previous.GatewayAddress)
	}
	return nil
}

func formatSecondSwarmError(sourceURIs []string, gatewayAddress string) error {
	return fmt.Errorf("apt already uses the gateway at %s for %s, and each archive has one swarm: "+
		"add another archive with --name, or run 'pkgswarm apt disable' first", gatewayAddress,
		strings.Join(sourceURIs, ", "))
}

func (c aptChange) identifySwarmFile() aptprotocol.Overrides {
	if c.swarm == nil {
		return aptprotocol.Overrides{}
	}
	return aptprotocol.Overrides{SwarmName: c.swarm.Name, RootKey: c.swarm.RootKey}
}

// selectCopy returns the overrides to keep beside apt's scripts. Without an answer of the peer, those are the earlier
// copy, or else the swarm file's identity.
func (c aptChange) selectCopy() aptprotocol.Overrides {
	switch identity := c.identifySwarmFile(); {
	case c.overrides.SwarmName != "":
		return c.overrides
	case c.swarm != nil && !identity.IsSameSwarm(c.previousOverrides):
		identity.OriginURL, identity.MirrorURLs = c.swarm.Roster.OriginURL, c.swarm.Roster.Mirrors
		// Release 0.2.0 saved its hold and withdrawals without an identity.
		identity.IsOnHold, identity.Withdrawals = c.overrides.IsOnHold, c.overrides.Withdrawals
		return identity
	case c.settings.GatewayAddress != c.previous.GatewayAddress:
		c.previousOverrides.GatewayIdentity = aptprotocol.GatewayIdentity{} // The first answer supplies it.
		return c.previousOverrides
	default:
		return c.previousOverrides
	}
}

// listWithdrawnListURLs returns where the scripts fetch the withdrawn hashes if pkgswarm cannot start.
func (c aptChange) listWithdrawnListURLs() (listURLs []string) {
	const maxURLCount = 8
	serverURLs := c.selectCopy().ListServerURLs()
	for _, sourceURI := range c.previous.SelectSources(c.settings.ArchiveURLs) {
		serverURLs = slices.Concat(serverURLs, aptconfig.ListLocations(sourceURI))
	}
	for _, serverURL := range serverURLs {
		listURL := strings.TrimSuffix(serverURL, "/") + "/" + index.WithdrawnPath
		if child.CanFetchFile(listURL) && !slices.Contains(listURLs, listURL) {
			listURLs = append(listURLs, listURL)
		}
	}
	return listURLs[:min(len(listURLs), maxURLCount)]
}
