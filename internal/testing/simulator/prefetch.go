package simulator

// prefetchState is the state of a peer's "--prefetch installed".
type prefetchState struct {
	// blobs holds, by timed generation, the upgrade of the machine's installed packages to that generation.
	blobs map[int][]*blob
	// generation is that of the last complete pass, and lastBlob is the blob that completed it.
	generation int
	lastBlob   *blob
	// onPass is called after the next complete pass. It may be nil.
	onPass func()
}

// resolvePrefetches must precede the run, because resolveFiles does.
func (n *node) resolvePrefetches() {
	if !n.trace.HasPrefetch {
		return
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
	blobs, exists := p.blobs[generation]
	if !exists || n.catalog.isSwitching {
		return
	}
	n.fetchPackages(blobs, false, func(last *blob) {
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
