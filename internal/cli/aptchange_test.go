package cli

import (
	"testing"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/index"
)

func TestSecondEnableKeepsEachSourceWithItsSwarm(t *testing.T) {
	const firstURL, secondURL, gatewayAddress = "http://first.example", "http://second.example", "127.0.0.1:1"
	first := aptprotocol.Overrides{SwarmName: "a", RootKey: index.PublicKey{1}}
	second := aptprotocol.Overrides{SwarmName: "a", RootKey: index.PublicKey{2}}
	secondFile := &index.Swarm{Name: second.SwarmName, RootKey: second.RootKey}
	for name, test := range map[string]struct {
		overrides      aptprotocol.Overrides
		swarm          *index.Swarm
		gatewayAddress string
		addedURLs      []string
		isAccepted     bool
	}{
		"another mirror":               {first, nil, gatewayAddress, []string{secondURL}, true},
		"stopped peer":                 {aptprotocol.Overrides{}, nil, gatewayAddress, []string{secondURL}, true},
		"recreated swarm":              {second, secondFile, gatewayAddress, []string{firstURL}, true},
		"other state directory":        {second, nil, gatewayAddress, []string{secondURL}, false},
		"other peer without a URL":     {second, nil, gatewayAddress, nil, false},
		"other swarm file":             {first, secondFile, gatewayAddress, []string{secondURL}, false},
		"silent gateway with a source": {first, nil, "127.0.0.1:0", []string{secondURL}, false},
		"silent gateway alone":         {first, nil, "127.0.0.1:0", nil, true},
	} {
		previous := aptconfig.State{SourceURIs: []string{firstURL, secondURL}}
		previous.GatewayAddress, previous.ArchiveURLs = gatewayAddress, []string{firstURL}
		change := aptChange{
			previous: previous, previousOverrides: first, overrides: test.overrides, swarm: test.swarm,
			addedURLs: test.addedURLs, settings: aptconfig.Settings{
				GatewayAddress: test.gatewayAddress, ArchiveURLs: append([]string{firstURL}, test.addedURLs...),
			},
		}
		if err := change.checkSingleArchive(t.Context()); (err == nil) != test.isAccepted {
			t.Errorf("%s: expected acceptance %t, actual error %v", name, test.isAccepted, err)
		}
	}
}
