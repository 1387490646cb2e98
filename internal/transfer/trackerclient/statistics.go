package trackerclient

import (
	"context"
	"fmt"
	"slices"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/network/transport"
)

// FetchGenerationCounts returns the number of tracker's own peers on each
// generation. The tracker answers only if identity has the current signing key.
func FetchGenerationCounts(
	ctx context.Context, identity *transport.Identity, tracker index.Tracker,
) (map[uint64]int, error) {
	statistics, err := fetchStatistics(ctx, identity, tracker, nil)
	return convertCounts[uint64](statistics.GetPeersByGeneration()), err
}

// FetchHolderCounts is like FetchGenerationCounts for the sampled holders of at most trackerwire.MaxKeyCount keys.
func FetchHolderCounts(
	ctx context.Context, identity *transport.Identity, tracker index.Tracker, keys []index.BlobKey,
) (map[index.BlobKey]int, error) {
	query := &trackerpb.HolderQuery{Keys: discovery.EncodeKeys(slices.Sorted(slices.Values(keys)))}
	statistics, err := fetchStatistics(ctx, identity, tracker, query)
	return convertCounts[index.BlobKey](statistics.GetHoldersByKey()), err
}

// FetchBuiltLateDeltas returns the unverified results with segments that tracker has received for ids, which has at
// most trackerwire.MaxLateDeltaCount elements. A tracker of release 0.3.0 returns none.
func FetchBuiltLateDeltas(
	ctx context.Context, identity *transport.Identity, tracker index.Tracker, ids []index.DeltaID,
) ([][]byte, error) {
	query := &trackerpb.HolderQuery{}
	for _, id := range ids {
		query.LateDeltaIds = append(query.LateDeltaIds, uint64(id))
	}
	statistics, err := fetchStatistics(ctx, identity, tracker, query)
	return statistics.GetLateDeltas(), err
}

func convertCounts[Key ~uint64](encoded map[uint64]uint32) map[Key]int {
	counts := map[Key]int{}
	for key, count := range encoded {
		counts[Key(key)] = int(count)
	}
	return counts
}

// fetchStatistics returns the answer to query, or the tracker's first frame if query is nil.
func fetchStatistics(
	ctx context.Context, identity *transport.Identity, tracker index.Tracker, query *trackerpb.HolderQuery,
) (*trackerpb.Statistics, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := identity.Dial(ctx, tracker.Address, trackerwire.StatisticsProtocol, tracker.PublicKey[:])
	if err != nil {
		return nil, fmt.Errorf("connect to tracker %s: %w", tracker.Address, err)
	}
	stream := trackerwire.NewStream(conn, trackerwire.MaxClientMessageSize)
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Close)()
	statistics := &trackerpb.Statistics{}
	err = stream.Receive(statistics, trackerwire.MaxServerMessageSize)
	if err == nil && query != nil {
		stream.Send(query, 0)
		err = stream.Receive(statistics, trackerwire.MaxServerMessageSize)
	}
	if err != nil {
		return nil, fmt.Errorf("read statistics of tracker %s: %w", tracker.Address, err)
	}
	return statistics, nil
}
