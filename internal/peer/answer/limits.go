package answer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/peer/gateway"
)

// clientLimitState records the download limits of the gateway's clients.
type clientLimitState struct {
	mu sync.Mutex
	// clientCounts maps a download rate limit, or 0 for none, to the number of open requests with that limit.
	clientCounts map[int64]int
}

// AddClientLimit applies a client's maxRate, which is 0 for no limit, until ctx ends.
// Of several clients' limits the highest applies, so that none can slow down another.
func (a *Archive) AddClientLimit(ctx context.Context, maxRate int64) {
	a.updateDownloadRate(maxRate, +1)
	context.AfterFunc(ctx, func() { a.updateDownloadRate(maxRate, -1) })
}

// updateDownloadRate adds countChange clients with the limit clientRate, and applies the resulting limit.
func (a *Archive) updateDownloadRate(clientRate int64, countChange int) {
	state := &a.clientLimits
	state.mu.Lock()
	defer state.mu.Unlock()
	if state.clientCounts == nil {
		state.clientCounts = map[int64]int{}
	}
	state.clientCounts[clientRate] += countChange
	if state.clientCounts[clientRate] == 0 {
		delete(state.clientCounts, clientRate)
	}
	rate := a.MaxDownloadRate
	if len(state.clientCounts) > 0 && state.clientCounts[0] == 0 {
		highestRate := slices.Max(slices.Collect(maps.Keys(state.clientCounts)))
		rate = min(cmp.Or(rate, highestRate), highestRate)
	}
	a.Exchange.SetMaxDownloadRate(rate)
}

// CheckFreeSpace returns [gateway.ErrSpaceRequired] unless requiredSpace bytes are free for the state directory.
func (a *Archive) CheckFreeSpace(requiredSpace int64) error {
	space, err := durable.ReadSpace(a.StateDirectory)
	if err == nil && space.FreeBytes < requiredSpace {
		return fmt.Errorf("%w: expected %d free bytes, actual %d",
			gateway.ErrSpaceRequired, requiredSpace, space.FreeBytes)
	}
	return err
}
