package mirror

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
)

// errExceedsGrant refuses a whole file from a mirror with a rate, because the tracker has granted only a range.
var errExceedsGrant = errors.New("the whole file would exceed the mirror's rate")

type spareCapacityKey struct{}

// UseSpareCapacity marks the fetches of ctx as ones that only shorten a client's wait. They use
// the mirrors without a rate or, if all have one, a single mirror chosen in proportion to its rate.
func UseSpareCapacity(ctx context.Context) context.Context {
	return context.WithValue(ctx, spareCapacityKey{}, true)
}

// SetMirrorRates replaces the rates, by mirror URL, that the operator allows for [UseSpareCapacity]. It keeps rates.
func (p *Pool) SetMirrorRates(rates map[string]int64) {
	p.updateServers(func() { p.mirrorRates = rates })
}

// selectServers returns the part of ranked that a fetch with ctx may use.
func (p *Pool) selectServers(ctx context.Context, ranked []*server) []*server {
	if ctx.Value(spareCapacityKey{}) == nil {
		return ranked
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var drawn []*server
	var totalRate float64
	unrated := slices.DeleteFunc(ranked, func(mirror *server) bool {
		rate, hasRate := p.mirrorRates[mirror.configuredURL]
		totalRate += float64(rate)
		if rand.Float64()*totalRate < float64(rate) {
			drawn = []*server{mirror}
		}
		return hasRate
	})
	if len(unrated) > 0 {
		return unrated
	}
	return drawn
}

// isRateLimited reports whether a fetch with ctx counts against a signed rate of target.
func (p *Pool) isRateLimited(ctx context.Context, target *server) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, hasRate := p.mirrorRates[target.configuredURL]
	return hasRate && ctx.Value(spareCapacityKey{}) != nil
}
