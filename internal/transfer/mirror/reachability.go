package mirror

import "context"

// reportUnreachableMirrors calls [Options.OnMirrorReachability] if every mirror
// that ctx allows has left its last request without a response.
func (p *Pool) reportUnreachableMirrors(ctx context.Context) {
	allowedCount, unreachableCount := 0, 0
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, mirror := range p.servers[Mirrors] {
		if checkScheme(ctx, mirror.baseURL) == nil {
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

// recordDelivery notes that target has sent verified content of generation.
func (p *Pool) recordDelivery(target *server, generation uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.confirmedGeneration = max(target.confirmedGeneration, generation)
	target.isUnreachable = false
	if target.source == Mirrors && p.options.OnMirrorReachability != nil {
		p.options.OnMirrorReachability(true)
	}
}
