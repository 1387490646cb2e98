package aptprotocol

import (
	"context"
	"net"
	"path/filepath"
	"time"

	"pkgswarm/internal/format/index"
)

// CopyOverrides returns what apt keeps beside its scripts: the overrides in stateDirectory, or else those of g.
// The result has no SwarmName if neither supplies one within timeout. The error is that of the request to g.
func (g Gateway) CopyOverrides(ctx context.Context, stateDirectory string, timeout time.Duration) (Overrides, error) {
	var err error
	saved := ReadOverrides(stateDirectory)
	if saved.SwarmName == "" || !g.hasLoopbackAddress() {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		var answer Overrides
		if answer, err = g.FetchOverrides(ctx, NoConfirmation); saved.SwarmName == "" && answer.SwarmName != "" {
			return answer, nil
		}
		saved.GatewayIdentity = answer.GatewayIdentity // The state directory may be that of another peer.
	}
	saved.SignedStates, saved.ServedGeneration = ReadSignedStates(saved, stateDirectory), 0
	return saved, err
}

func (g Gateway) hasLoopbackAddress() bool {
	host, _, _ := net.SplitHostPort(g.Address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// ReadSignedStates returns the encoded states in stateDirectory that are valid for the swarm of overrides.
func ReadSignedStates(overrides Overrides, stateDirectory string) [][]byte {
	if overrides.SwarmName == "" {
		return nil
	}
	swarm := &index.Swarm{Name: overrides.SwarmName, RootKey: overrides.RootKey}
	states, err := index.ReadForeignStates(swarm, filepath.Join(stateDirectory, SignedStateName))
	if err != nil {
		return nil
	}
	return EncodeStates(states)
}
