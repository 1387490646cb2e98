package mirror

import (
	"errors"
	"net/url"
	"time"

	"pkgswarm/internal/format/index"
)

// reportUnreachableMirrors calls [Options.OnMirrorReachability] if every mirror
// with a permitted scheme has left its last request without a response.
func (p *Pool) reportUnreachableMirrors(requiresTLS bool) {
	allowedCount, unreachableCount := 0, 0
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, mirror := range p.servers[Mirrors] {
		if checkScheme(mirror.baseURL, requiresTLS) == nil {
			allowedCount++
			if mirror.isUnreachable {
				unreachableCount++
			}
		}
	}
	if allowedCount > 0 && unreachableCount == allowedCount && p.options.OnMirrorReachability != nil {
		p.options.OnMirrorReachability(false)
	}
}

// updateReachability notes whether err is a response of target. The caller holds p.mutex.
func (p *Pool) updateReachability(target *server, err error) {
	// Other statuses may come from a proxy that blocks the mirror.
	hasRecovered := target.isUnreachable && errors.Is(err, ErrNotFound) && !errors.Is(err, errForbidden)
	_, target.isUnreachable = errors.AsType[*url.Error](err)
	if hasRecovered && target.source == Mirrors && p.options.OnMirrorReachability != nil {
		p.options.OnMirrorReachability(true)
	}
}

// recordDelivery notes that target has sent verified content of location.
func (p *Pool) recordDelivery(target *server, location index.Location) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.confirmedGeneration = max(target.confirmedGeneration, location.Generation)
	if location.IsRetired {
		target.retired.deliveredAt = time.Now()
	}
	target.isUnreachable = false
	if target.source == Mirrors && p.options.OnMirrorReachability != nil {
		p.options.OnMirrorReachability(true)
	}
}
