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
	if !p.isOnHold() && !p.heads.IsCurrent() && !p.heads.MatchesCurrentNeighbor() {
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

// resolvePath is like lookupPath, but an unknown path first waits for a pending
// generation, for the index section of its architecture, and for the retired entries.
func (p *peer) resolvePath(ctx context.Context, path string) (resolvedPath, error) {
	resolved, err := p.lookupPath(path)
	if err == nil && resolved.Retired && !slices.Contains(p.catalog.LoadedSections(), resolved.Section) {
		// Unloading a section retires its entries, and only a live entry is protected from deletion.
		if err := p.switcher.LoadSection(ctx, resolved.Section); err != nil && !p.store.IsComplete(resolved.SHA256) {
			return resolvedPath{}, err
		}
		return p.lookupPath(path)
	}
	if err == nil {
		return resolved, nil
	}
	if !errors.Is(err, gateway.ErrNotFound) {
		if err := p.waitForNewestGeneration(ctx); err != nil {
			return resolvedPath{}, err
		}
	} else if p.local.State().HeldHead == nil {
		p.waitForPendingGeneration(ctx)
	}
	if err := p.switcher.LoadSection(ctx, debian.InferSection(path)); err != nil {
		return resolvedPath{}, err
	}
	if _, err := p.lookupPath(path); errors.Is(err, gateway.ErrNotFound) && debian.IsImmutablePath(path) {
		ctx, cancel := context.WithTimeout(ctx, unknownPathTimeout)
		defer cancel()
		if err := p.catalog.LoadRetired(ctx, p.fetcher.OpenObject); err != nil && ctx.Err() != nil {
			return resolvedPath{}, fmt.Errorf("load the retired paths: %w", err)
		} else if err != nil {
			p.logger.Info("retired paths are unavailable", "error", err)
		}
	}
	return p.lookupPath(path)
}

// resolveInAnySection is like resolvePath. If the name of an unknown package or by-hash path
// does not tell its section, it loads one section after another until one has the path.
func (p *peer) resolveInAnySection(ctx context.Context, path string) (resolvedPath, error) {
	resolved, err := p.resolvePath(ctx, path)
	if !errors.Is(err, gateway.ErrNotFound) || debian.InferSection(path) != "" || !debian.IsImmutablePath(path) ||
		strings.HasSuffix(path, "_all.deb") || strings.Contains(path, "/i18n/") {
		return resolved, err
	}
	head, _ := p.catalog.Head()
	for _, section := range head.Sections {
		if err := p.switcher.LoadSection(ctx, section.Name); err != nil {
			return resolvedPath{}, err
		}
		if resolved, err = p.lookupPath(path); !errors.Is(err, gateway.ErrNotFound) {
			break
		}
	}
	return resolved, err
}

func (p *peer) waitForPendingGeneration(ctx context.Context) {
	trackerContext, cancel := context.WithTimeout(ctx, unknownPathTrackerTimeout)
	defer cancel()
	// Without a tracker, the last known head decides.
	if !p.network.isTrackerDisconnected.Load() {
		_ = p.tracker.Synchronize(trackerContext)
	}
	switchContext, cancel := context.WithTimeout(ctx, unknownPathTimeout)
	defer cancel()
	p.switcher.WaitUntilIdle(switchContext)
}
