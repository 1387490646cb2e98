package simulator

import (
	"time"

	"pkgswarm/internal/peer/prefetch"
)

// prefetchState is the state of a peer's "--prefetch installed".
type prefetchState struct {
	// blobs holds, by timed generation, the upgrade of the machine's installed packages to that generation.
	blobs map[int][]*blob
	// generation is that of the last complete pass, and lastBlob is the blob that completed it.
	generation int
	lastBlob   *blob
	// onPass is called after the next complete pass. It may be nil.
	onPass func()
	pacer  prefetch.Pacer
}

// resolvePrefetches must precede the run, because resolveFiles does.
func (n *node) resolvePrefetches() {
	if !n.trace.HasPrefetch {
		return
	}
	if n.machine.JoinTime == 0 {
		n.prefetch.pacer.FinishPass()
	}
	n.prefetch.blobs = map[int][]*blob{}
	for _, publish := range n.trace.Publishes {
		n.prefetch.blobs[publish.Generation] = n.resolveFiles(
			n.trace.Archive.ListChangedFiles(n.machine.Installed, n.machine.Generation, publish.Generation))
	}
}

// startPrefetch starts the pass that follows a switch.
func (n *node) startPrefetch() {
	p, generation := &n.prefetch, n.catalog.generation
	if n.catalog.isSwitching {
		return
	}
	blobs, exists := p.blobs[generation]
	if !exists {
		p.pacer.FinishPass()
		return
	}
	now := time.Time{}.Add(n.now)
	startTime := p.pacer.HandlePublish(now, prefetch.DrawDelay(len(n.trace.Machines), n.scheduler.Random))
	n.scheduleAt(n.now+max(0, startTime.Sub(now)), func() {
		if n.isOnline && n.catalog.generation == generation {
			n.runPrefetch(generation, blobs)
		}
	})
}

func (n *node) runPrefetch(generation int, blobs []*blob) {
	p := &n.prefetch
	n.fetchPackages(blobs, false, func(last *blob) {
		if generation == n.catalog.generation {
			p.pacer.FinishPass()
		}
		p.generation, p.lastBlob = max(p.generation, generation), last
		if onPass := p.onPass; onPass != nil {
			p.onPass = nil
			onPass()
		}
	})
}

// waitForPrefetch calls onStored once a pass for at least generation is complete.
func (n *node) waitForPrefetch(generation int, onStored func(last *blob)) {
	if n.prefetch.generation >= generation {
		onStored(n.prefetch.lastBlob)
		return
	}
	n.prefetch.onPass = func() { n.waitForPrefetch(generation, onStored) }
}
