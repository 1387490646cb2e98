package peer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/peer/gateway"
	"pkgswarm/internal/storage/catalog"
)

const (
	// An unknown path waits for the tracker's newest head, and then for the switch to it.
	unknownPathTrackerTimeout = 5 * time.Second
	unknownPathTimeout        = 15 * time.Second
	// unknownPathServerTimeout limits the query of the origin and the mirrors that replaces a tracker's answer.
	unknownPathServerTimeout = 2 * time.Second
	// firstSwitchTimeout is below the timeout of the health check.
	firstSwitchTimeout = 3 * time.Second
)

var errNoGeneration = errors.New("the peer has no generation yet")

// checkRollout returns an error if the rollout percentage sends this machine to the mirrors.
func (p *peer) checkRollout() error {
	if p.isInRollout() {
		return nil
	}
	return fmt.Errorf("this machine is outside the swarm's rollout of %d%%", p.states.Roster().RolloutPercent)
}

// waitForConfirmedGeneration returns nil once the peer serves a generation that a tracker, the
// origin or a mirror has confirmed as the newest during the call, or the one on which it is held.
func (p *peer) waitForConfirmedGeneration(ctx context.Context) error {
	if !p.isOnHold() {
		p.lanQueryRequests.NotifyAll()
		if err := p.heads.Confirm(ctx); err != nil {
			return err
		}
	}
	confirmed := p.states.StateVersion().Generation
	if err := p.switcher.WaitForTarget(ctx); err != nil {
		return err
	}
	// The switcher has no target outside the rollout, which may have changed meanwhile.
	if current := p.catalog.Generation(); current < confirmed && !p.isOnHold() {
		return fmt.Errorf("the peer has not switched from generation %d to %d", current, confirmed)
	}
	if err := p.checkEpoch(); err != nil {
		return err
	}
	return p.checkRollout()
}

// waitForMissedState delays an answer after a start until the peer knows the withdrawals that it missed.
// A mutable archivePath also needs an answer and the switch, because a restored state directory
// has an earlier generation than clients have seen.
func (p *peer) waitForMissedState(ctx context.Context, archivePath string) error {
	p.heads.WaitForFirstAnswer(ctx)
	if debian.IsImmutablePath(archivePath) || p.hasCaughtUp.Load() {
		return nil
	}
	if !p.isOnHold() && !p.heads.WasCurrent() && !p.heads.MatchesCurrentNeighbor() {
		if err := p.heads.Confirm(ctx); err != nil {
			return err
		}
	}
	if err := p.switcher.WaitForTarget(ctx); err != nil {
		return err
	}
	p.hasCaughtUp.Store(true)
	return nil
}

// waitForFirstSwitch delays a report of the generation after a start, because a restored state directory has an
// earlier one than was reported before. It returns at firstSwitchDeadline at the latest.
func (p *peer) waitForFirstSwitch(ctx context.Context) {
	if time.Now().Before(p.firstSwitchDeadline) && !p.isOnHold() {
		ctx, cancel := context.WithDeadline(ctx, p.firstSwitchDeadline)
		defer cancel()
		p.switcher.WaitUntilIdle(ctx)
	}
}

// waitForNewestGeneration is like waitForConfirmedGeneration, but accepts an unconfirmed generation.
func (p *peer) waitForNewestGeneration(ctx context.Context) error {
	var headErr error
	if p.local.State().HeldHead == nil {
		p.lanQueryRequests.NotifyAll()
		headErr = p.heads.Refresh(ctx)
	}
	if err := p.switcher.WaitForTarget(ctx); err != nil || p.catalog.Generation() > 0 {
		return err
	}
	return headErr
}

// resolvedPath is the answer to a path in one generation.
type resolvedPath struct {
	catalog.Record
	// shownGeneration is the generation that was current at the lookup.
	shownGeneration uint64
	// canonicalPath is the ordinary name of a by-hash alias, or else Path.
	canonicalPath string
}

// lookupPath returns the live entry at path. A retired one is an answer only at
// an immutable path, which apt's older lists may name.
func (p *peer) lookupPath(path string) (resolved resolvedPath, err error) {
	err = p.catalog.View(func(generation catalog.Reader) error {
		record, isFound, err := generation.Lookup(path)
		resolved = resolvedPath{record, generation.Generation(), path}
		switch {
		case err != nil:
			return err
		case generation.Generation() == 0:
			return errNoGeneration
		case !isFound || record.Retired && !debian.IsImmutablePath(path):
			return fmt.Errorf("%s: %w in generation %d", path, gateway.ErrNotFound, generation.Generation())
		}
		return resolved.resolveAlias(generation)
	})
	return resolved, err
}

// resolveAlias gives a by-hash alias the name and the patches of the index that it stands for.
func (r *resolvedPath) resolveAlias(generation catalog.Reader) error {
	if !debian.IsByHashPath(r.Path) {
		return nil
	}
	directory, _, _ := strings.Cut(r.Path, "/by-hash/")
	for record, err := range generation.Records(directory + "/") {
		if err != nil {
			return err
		}
		if record.SHA256 == r.SHA256 && strings.LastIndexByte(record.Path, '/') == len(directory) {
			r.canonicalPath, r.Patches = record.Path, record.Patches
			break
		}
	}
	return nil
}

// resolvePath is like lookupPath, but first loads what could change the answer: a pending generation, the index
// section of the path's architecture, and the retired entries. If that fails, the error is not [gateway.ErrNotFound].
// If no tracker confirms the head, an unknown path waits up to serverTimeout for the origin and the mirrors.
func (p *peer) resolvePath(ctx context.Context, path string, serverTimeout time.Duration) (resolvedPath, error) {
	return p.resolveInSections(ctx, path, serverTimeout, func() []string { return []string{debian.InferSection(path)} })
}

// resolveInAnySection is like resolvePath. If the name of a package or by-hash path does
// not tell its section, it loads one section after another until one has the path.
func (p *peer) resolveInAnySection(ctx context.Context, path string) (resolvedPath, error) {
	if debian.InferSection(path) != "" || !debian.IsImmutablePath(path) ||
		strings.HasSuffix(path, "_all.deb") || strings.Contains(path, "/i18n/") {
		return p.resolvePath(ctx, path, unknownPathServerTimeout)
	}
	resolved, err := p.resolveInSections(ctx, path, unknownPathServerTimeout, func() (names []string) {
		head, _ := p.catalog.Head()
		for _, section := range head.Sections {
			names = append(names, section.Name)
		}
		return names
	})
	if err == nil && !debian.IsByHashPath(path) && !p.store.IsComplete(resolved.SHA256) {
		// The answer for a retired path needs every section, and the servers may be unreachable by then.
		p.switcher.RequestAllSections()
	}
	return resolved, err
}

// resolveInSections implements resolvePath. listSections returns the sections in which path may be live.
func (p *peer) resolveInSections(
	ctx context.Context, path string, serverTimeout time.Duration, listSections func() []string,
) (resolvedPath, error) {
	resolved, err := p.lookupPath(path)
	if err == nil && resolved.Retired && !slices.Contains(p.catalog.LoadedSections(), resolved.Section) {
		// Unloading a section retires its entries, and only a live entry is protected from deletion.
		if err := p.switcher.LoadSection(ctx, resolved.Section); err != nil && !p.store.IsComplete(resolved.SHA256) {
			return resolvedPath{}, err
		}
		return p.lookupPath(path)
	}
	var knownGeneration uint64
	var headErr error
	switch {
	case err == nil:
	case !errors.Is(err, gateway.ErrNotFound):
		if err := p.waitForNewestGeneration(ctx); err != nil {
			return resolvedPath{}, err
		}
	case !p.isOnHold():
		headErr = p.confirmHead(ctx, serverTimeout)
		knownGeneration = p.waitForPendingGeneration(ctx)
	}
	// A retired entry may have moved to another section with other content, unless its path names the hash.
	isFinal := func() bool { return err == nil && (!resolved.Retired || debian.IsByHashPath(path)) }
	if isFinal() {
		return resolved, nil
	}
	resolved, err = p.lookupPath(path)
	for _, name := range listSections() {
		if isFinal() {
			break
		}
		if err := p.switcher.LoadSection(ctx, name); err != nil {
			return resolvedPath{}, err
		}
		resolved, err = p.lookupPath(path)
	}
	if errors.Is(err, gateway.ErrNotFound) && debian.IsImmutablePath(path) {
		resolved, err = p.resolveRetiredPath(ctx, path)
	}
	switch {
	case !errors.Is(err, gateway.ErrNotFound):
	case resolved.shownGeneration < knownGeneration && p.switcher.IsPending():
		return resolvedPath{}, fmt.Errorf("%s may be in generation %d, to which the peer has not switched from %d",
			path, knownGeneration, resolved.shownGeneration)
	case headErr != nil:
		return resolvedPath{}, fmt.Errorf("%s may be in a generation after %d: %w",
			path, resolved.shownGeneration, headErr)
	}
	return resolved, err
}

// resolveRetiredPath repeats a lookup with the retired lists. It returns [gateway.ErrNotFound] only if
// the catalog has all of them.
func (p *peer) resolveRetiredPath(ctx context.Context, path string) (resolvedPath, error) {
	ctx, cancel := context.WithTimeout(ctx, unknownPathTimeout)
	defer cancel()
	loadErr := p.catalog.LoadRetired(ctx, p.fetcher.OpenObject)
	resolved, err := p.lookupPath(path)
	if errors.Is(err, gateway.ErrNotFound) && loadErr != nil {
		return resolvedPath{}, fmt.Errorf("%s may be a retired path: %w", path, loadErr)
	}
	return resolved, err
}

// confirmHead returns nil once the peer has the newest head of a tracker, or else of the origin and the mirrors.
// A serverTimeout of 0 returns [gateway.ErrUnconfirmedAbsence] instead of asking those servers.
func (p *peer) confirmHead(ctx context.Context, serverTimeout time.Duration) error {
	trackerContext, cancel := context.WithTimeout(ctx, unknownPathTrackerTimeout)
	defer cancel()
	if !p.network.isTrackerDisconnected.Load() && p.tracker.Synchronize(trackerContext) == nil {
		return nil
	}
	if serverTimeout == 0 {
		return gateway.ErrUnconfirmedAbsence
	}
	serverContext, cancel := context.WithTimeout(ctx, serverTimeout)
	defer cancel()
	return p.heads.Confirm(serverContext)
}

// waitForPendingGeneration returns the newest generation that the peer knew before its wait for the switch.
func (p *peer) waitForPendingGeneration(ctx context.Context) uint64 {
	knownGeneration := p.states.StateVersion().Generation
	switchContext, cancel := context.WithTimeout(ctx, unknownPathTimeout)
	defer cancel()
	p.switcher.WaitUntilIdle(switchContext)
	return knownGeneration
}
