package origin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/transfer/trackerclient"
)

// GenerationsMethod is the control method that returns a [GenerationList].
const GenerationsMethod = "generations"

const (
	generationQueryTimeout = 5 * time.Second
	holderQueryTimeout     = 2 * time.Second
)

// GenerationList holds the recent generations and those that connected peers show, newest first.
type GenerationList struct {
	Generations []GenerationUsage `json:"generations"`
	// Warnings names the trackers whose peers are not counted.
	Warnings []string `json:"warnings,omitempty"`
}

// GenerationUsage is a generation with the number of connected peers that show it.
type GenerationUsage struct {
	Generation
	PeerCount int `json:"peer_count"`
}

func (o *origin) listGenerations(ctx context.Context, _ control.Empty, _ control.ProgressFunc) (GenerationList, error) {
	usages := map[uint64]GenerationUsage{}
	if head, found := o.catalog.Head(); found {
		usages[head.Generation] = GenerationUsage{Generation: Generation{Generation: head.Generation, Time: head.Time}}
	}
	for _, generation := range o.records.listPublishes() {
		usages[generation.Generation] = GenerationUsage{Generation: generation}
	}
	identity, err := transport.NewIdentityFromKey(o.key)
	if err != nil {
		return GenerationList{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, generationQueryTimeout)
	defer cancel()
	var list GenerationList
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, tracker := range o.states.Roster().Trackers {
		requests.Go(func() {
			peerCounts, err := trackerclient.FetchGenerationCounts(ctx, identity, tracker)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				list.Warnings = append(list.Warnings,
					fmt.Sprintf("the peers of tracker %s are not counted: %v", tracker.Address, err))
			}
			for generation, peerCount := range peerCounts {
				usage := usages[generation]
				usage.Generation.Generation = generation
				usage.PeerCount += peerCount
				usages[generation] = usage
			}
		})
	}
	requests.Wait()
	// A restore client reports the state's generation.
	generation := o.states.StateVersion().Generation
	if usage, isListed := usages[generation]; isListed {
		usage.PeerCount = max(0, usage.PeerCount-o.peerSource.ClientCount())
		usages[generation] = usage
	}
	list.Generations = slices.SortedFunc(maps.Values(usages), func(left, right GenerationUsage) int {
		return cmp.Compare(right.Generation.Generation, left.Generation.Generation)
	})
	return list, nil
}

// fetchHolderCounts returns, for each of keys that has a holder, the largest sample of holders
// among the trackers that answer within holderQueryTimeout. A sample has at most 64 members.
func (o *origin) fetchHolderCounts(ctx context.Context, keys []index.BlobKey) map[index.BlobKey]int {
	holderCounts := map[index.BlobKey]int{}
	identity, err := transport.NewIdentityFromKey(o.key)
	if err != nil {
		return holderCounts
	}
	ctx, cancel := context.WithTimeout(ctx, holderQueryTimeout)
	defer cancel()
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, tracker := range o.states.Roster().Trackers {
		requests.Go(func() {
			for chunk := range slices.Chunk(keys, trackerwire.MaxKeyCount) {
				counts, _ := trackerclient.FetchHolderCounts(ctx, identity, tracker, chunk)
				mutex.Lock()
				for key, count := range counts {
					holderCounts[key] = max(holderCounts[key], count)
				}
				mutex.Unlock()
			}
		})
	}
	requests.Wait()
	return holderCounts
}
