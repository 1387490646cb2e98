package withdrawal

import (
	"context"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/format/aptprotocol"
)

// SaveSwarmIdentity copies the swarm's name, root key and origin URL to outputDirectory, for an apt that cannot read
// the state directory while the peer is stopped. It keeps the earlier copy if the peer does not supply them.
func SaveSwarmIdentity(ctx context.Context, settings aptconfig.Settings, outputDirectory string) error {
	source := aptprotocol.ReadOverrides(settings.StateDirectory)
	if source.SwarmName == "" {
		source = aptprotocol.FetchOverrides(ctx, settings.GatewayAddress)
	}
	if source.SwarmName == "" {
		return nil
	}
	return aptprotocol.Overrides{SwarmName: source.SwarmName, RootKey: source.RootKey, OriginURL: source.OriginURL}.
		Save(outputDirectory)
}
