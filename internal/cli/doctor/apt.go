package doctor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/peer"
)

func checkApt(ctx context.Context, system aptconfig.System, stateDirectory string, status peer.Status) Finding {
	const enableFix = `run "pkgswarm apt enable"`
	state, err := system.ReadState(ctx)
	sources := strings.Join(state.SelectSources(state.ArchiveURLs), ", ")
	missingPath := system.FindMissingProgram()
	switch {
	case err != nil:
		return Finding{"apt", Failure, err.Error(), "correct apt's configuration"}
	case state.HasLegacySources:
		return Finding{"apt", Warning, "the sources are still as pkgswarm 0.1.0 rewrote them", enableFix}
	case state.GatewayAddress == "" && status.Prefetch == peer.PrefetchAll:
		return Finding{"apt", OK, "not enabled, which a full replica does not need", ""}
	case state.GatewayAddress == "":
		return Finding{"apt", Failure, "apt does not use pkgswarm", enableFix}
	case missingPath != "":
		return Finding{"apt", Failure, "apt cannot run " + missingPath + ", so it uses its mirror", enableFix}
	case sources == "":
		return Finding{"apt", Failure, fmt.Sprintf("none of the sources %v is the swarm's archive", state.SourceURIs),
			`run "pkgswarm apt enable --archive-url URL" with the distribution's source`}
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := (aptprotocol.Gateway{Address: state.GatewayAddress}).CheckHealth(ctx); err != nil {
		return Finding{"apt", Failure, fmt.Sprintf("the gateway at %s does not answer: %v", state.GatewayAddress, err),
			`start the peer, or run "pkgswarm apt enable --gateway HOST:PORT" with its address`}
	}
	err = aptprotocol.NewSystemGateway(state.Settings, system.LocateCopy()).CheckHealth(ctx)
	if errors.Is(err, aptprotocol.ErrNotThePeer) {
		finding := Finding{
			"apt", Failure, "apt rejects the gateway at " + state.GatewayAddress + ", which lacks the recorded key",
			`stop the process on that port or, if it is a new peer, run "pkgswarm apt enable"`,
		}
		if hasSeparateOverrides(state.StateDirectory, stateDirectory) &&
			isLocalGateway(ctx, state.GatewayAddress, status) {
			finding.Message = "apt rejects the peer, because it expects the gateway key of " + state.StateDirectory
			finding.Fix = fmt.Sprintf(`run "pkgswarm apt enable --state-directory %s"`, stateDirectory)
		}
		return finding
	}
	if hasSeparateOverrides(state.StateDirectory, stateDirectory) && isLocalGateway(ctx, state.GatewayAddress, status) {
		return Finding{
			"apt", Failure, "apt reads the holds and withdrawals of " + state.StateDirectory + ", not the peer's",
			fmt.Sprintf(`run "pkgswarm apt enable --state-directory %s"`, stateDirectory),
		}
	}
	if path, userName := findInaccessiblePath(ctx, system, state.StateDirectory); path != "" {
		operation, mode := "enter", "a+x"
		if info, err := os.Stat(path); err == nil && !info.IsDir() {
			operation, mode = "read", "a+r"
		}
		return Finding{
			"apt", Failure, fmt.Sprintf("apt cannot read the saved hold and withdrawals: user %s cannot %s %s",
				userName, operation, path),
			fmt.Sprintf(`run "chmod %s %s"`, mode, path),
		}
	}
	if schemes := strings.Join(state.BypassedSchemes, " and "); schemes != "" {
		return Finding{"apt", Warning, "apt does not use pkgswarm for " + schemes,
			"remove the other Dir::Bin::Methods settings from apt's configuration"}
	}
	if state.LacksInstallHook {
		return Finding{"apt", Warning, "apt checks neither cached packages for a withdrawal nor its lists for a hold",
			`remove "#clear DPkg::Pre-Install-Pkgs" from apt's configuration`}
	}
	return Finding{"apt", OK, fmt.Sprintf("the gateway at %s serves %s", state.GatewayAddress, sources), ""}
}

// hasSeparateOverrides reports whether aptDirectory and peerDirectory each have their own overrides file.
func hasSeparateOverrides(aptDirectory, peerDirectory string) bool {
	isSeparate := func(name string) bool {
		aptInfo, aptErr := os.Stat(filepath.Join(aptDirectory, name))
		peerInfo, peerErr := os.Stat(filepath.Join(peerDirectory, name))
		return aptErr == nil && peerErr == nil && !os.SameFile(aptInfo, peerInfo)
	}
	// The directories are compared too, because the peer may replace the file between the two Stat calls.
	return isSeparate(".") && isSeparate(aptconfig.OverridesName)
}

// isLocalGateway reports whether address leads to the peer of status over loopback, where apt's method verifies
// the gateway key.
func isLocalGateway(ctx context.Context, address string, status peer.Status) bool {
	listenAddress, err := net.ResolveTCPAddr("tcp", status.GatewayAddress)
	if err != nil {
		return false
	}
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return false
	}
	defer connection.Close()
	remoteAddress := connection.RemoteAddr().(*net.TCPAddr)
	return remoteAddress.IP.IsLoopback() && remoteAddress.Port == listenAddress.Port &&
		(listenAddress.IP.IsUnspecified() || listenAddress.IP.Equal(remoteAddress.IP))
}
