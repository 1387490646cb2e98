package mirror

import (
	"math/rand/v2"
	"slices"
)

// SetMirrorRates replaces the rates, by mirror URL, that the operator allows for spare capacity. It keeps rates.
func (p *Pool) SetMirrorRates(rates map[string]int64) {
	p.updateServers(func() { p.mirrorRates = rates })
}

// selectSpareMirrors returns the part of ranked that a request with UsesSpareCapacity may use.
func (p *Pool) selectSpareMirrors(ranked []*server) []*server {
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

// hasRate reports whether the roster limits the spare capacity of target.
func (p *Pool) hasRate(target *server) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, hasRate := p.mirrorRates[target.configuredURL]
	return hasRate
}
