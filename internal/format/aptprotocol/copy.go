package aptprotocol

import (
	"context"
	"path/filepath"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/format/index"
)

// CopyOverrides returns what apt keeps beside its scripts: the overrides of the peer's state directory, or else
// those of its gateway. The result has no SwarmName if neither supplies one within timeout.
func CopyOverrides(ctx context.Context, settings aptconfig.Settings, timeout time.Duration) Overrides {
	saved := ReadOverrides(settings.StateDirectory)
	if saved.SwarmName == "" {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if answer, _ := FetchOverrides(ctx, settings.GatewayAddress, nil, NoConfirmation); answer.SwarmName != "" {
			return answer
		}
	}
	saved.SignedStates = ReadSignedStates(saved, settings.StateDirectory)
	// The copy outlasts a reset of the peer's local state.
	saved.GatewayKey, saved.ServedGeneration = nil, 0
	return saved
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
