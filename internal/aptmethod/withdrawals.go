package aptmethod

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/format/index"
)

const (
	// SignedStateName is the file in the peer's state directory that has the signed state.
	SignedStateName = "state"

	// withdrawalQueryTimeout limits the delay of an installation. It includes peerHealthTimeout.
	withdrawalQueryTimeout = 800 * time.Millisecond
	peerHealthTimeout      = 200 * time.Millisecond
	queriedMirrorCount     = 2
)

// WriteMissedWithdrawals writes, in the format of [Overrides], the withdrawals that the origin or a mirror has and the
// overrides in stateDirectory lack. It asks no server if the peer is healthy. It drops the process's privileges.
func WriteMissedWithdrawals(ctx context.Context, output io.Writer, stateDirectory, gatewayAddress string) error {
	ctx, cancel := context.WithTimeout(ctx, withdrawalQueryTimeout)
	defer cancel()
	healthContext, cancelHealthCheck := context.WithTimeout(ctx, peerHealthTimeout)
	defer cancelHealthCheck()
	overrides := ReadOverrides(stateDirectory)
	if overrides.SwarmName == "" || CheckHealth(healthContext, gatewayAddress) == nil {
		return nil
	}
	configuration, err := aptconfig.System{Root: "/"}.ReadConfiguration(ctx)
	if err != nil {
		return err
	}
	if err := dropPrivileges(configuration.Lookup("APT::Sandbox::User")); err != nil {
		return err
	}
	states, err := copySavedState(&index.Swarm{Name: overrides.SwarmName, RootKey: overrides.RootKey}, stateDirectory)
	if err != nil {
		return err
	}
	receiveStates(ctx, newProxiedClient(configuration), overrides, states)
	roster, missed := states.Roster(), Overrides{Withdrawals: map[string]string{}}
	for _, contentHash := range roster.Withdrawn {
		if _, isKnown := overrides.Withdrawals[contentHash.String()]; !isKnown {
			missed.Withdrawals[contentHash.String()] = roster.WithdrawalReasons[contentHash]
		}
	}
	return json.NewEncoder(output).Encode(missed)
}

// copySavedState returns a holder that writes no file. The peer's state makes it ignore older rosters and revoked keys.
func copySavedState(swarm *index.Swarm, stateDirectory string) (*index.StateHolder, error) {
	saved, err := index.OpenStateHolder(swarm, filepath.Join(stateDirectory, SignedStateName))
	if err != nil {
		return nil, err
	}
	states := index.NewStateHolder(swarm)
	err = states.Merge(saved.State())
	for _, encodedState := range saved.EncodeUnmerged() {
		_ = states.Receive(encodedState) // The roster is merged even if the head conflicts.
	}
	return states, err
}

// receiveStates asks the origin and random mirrors, until the origin or all of them have answered, or ctx ends.
func receiveStates(ctx context.Context, client *http.Client, overrides Overrides, states *index.StateHolder) {
	serverURLs := []string{overrides.OriginURL}
	for _, mirrorIndex := range rand.Perm(len(overrides.MirrorURLs)) {
		serverURLs = append(serverURLs, overrides.MirrorURLs[mirrorIndex])
	}
	serverURLs = serverURLs[:min(len(serverURLs), 1+queriedMirrorCount)]
	results := make(chan bool, len(serverURLs))
	for _, serverURL := range serverURLs {
		go func() {
			encodedState, err := fetchState(ctx, client, serverURL)
			results <- err == nil && states.Receive(encodedState) == nil && serverURL == overrides.OriginURL
		}()
	}
	for range serverURLs {
		select {
		case <-ctx.Done():
			return
		case hasOriginState := <-results:
			if hasOriginState {
				return
			}
		}
	}
}

func fetchState(ctx context.Context, client *http.Client, serverURL string) ([]byte, error) {
	stateURL := strings.TrimSuffix(serverURL, "/") + "/" + index.StatePath
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, stateURL, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Cache-Control", "no-cache")
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	// The body of an error response fails the verification.
	return io.ReadAll(io.LimitReader(response.Body, index.MaxStateSize))
}

// newProxiedClient returns a client that uses apt's proxy for each host.
func newProxiedClient(configuration aptconfig.Configuration) *http.Client {
	proxies := aptconfig.ProxySelector{Configuration: configuration}
	selectProxy := func(request *http.Request) (*url.URL, error) {
		switch proxy := cmp.Or(proxies.SelectProxy(request.URL),
			configuration.Lookup("Acquire::"+request.URL.Scheme+"::Proxy"),
			configuration.Lookup("Acquire::http::Proxy")); proxy {
		case "":
			return http.ProxyFromEnvironment(request)
		case "DIRECT", "false":
			return nil, nil
		default:
			return url.Parse(proxy)
		}
	}
	return &http.Client{Transport: &http.Transport{Proxy: selectProxy}}
}
