package aptprotocol

import (
	"context"
	"crypto/ed25519"
	"net"
	"net/http"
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

// DetectForwarder reports whether a port forwarder on a loopback address leads to the peer with key. It is false for a
// host name, because another user can relay the challenge from a further address of that name.
func (g Gateway) DetectForwarder(ctx context.Context, key ed25519.PublicKey, timeout time.Duration) bool {
	if host, _, _ := net.SplitHostPort(g.Address); !net.ParseIP(host).IsLoopback() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	identity, err := g.sendRequest(ctx, http.MethodGet, ChallengePath, func(*http.Response) error { return nil })
	return err == nil && identity.IsForwarded && identity.GatewayKey.Equal(key)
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
