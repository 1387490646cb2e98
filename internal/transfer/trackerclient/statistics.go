package trackerclient

import (
	"context"
	"fmt"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/network/transport"
)

// FetchGenerationCounts returns the number of tracker's own peers on each
// generation. The tracker answers only if identity has the current signing key.
func FetchGenerationCounts(ctx context.Context, identity *transport.Identity, tracker index.Tracker) (map[uint64]int, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := identity.Dial(ctx, tracker.Address, trackerwire.StatisticsProtocol, tracker.PublicKey[:])
	if err != nil {
		return nil, fmt.Errorf("connect to tracker %s: %w", tracker.Address, err)
	}
	stream := trackerwire.NewStream(conn, 0)
	defer stream.Close()
	stream.ExpectResponse()
	var statistics trackerpb.Statistics
	if err := stream.Receive(&statistics, trackerwire.MaxServerMessageSize); err != nil {
		return nil, fmt.Errorf("read statistics of tracker %s: %w", tracker.Address, err)
	}
	counts := map[uint64]int{}
	for generation, peerCount := range statistics.PeersByGeneration {
		counts[generation] = int(peerCount)
	}
	return counts, nil
}
