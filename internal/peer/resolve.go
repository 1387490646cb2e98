package peer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/gateway"
	"pkgswarm/internal/storage/catalog"
)

const (
	// A client that needs the newest generation repeats a failed switch, every
	// switchAttemptDelay, unless it has waited for switchRetryTimeout.
	switchRetryTimeout = 3 * time.Second
	switchAttemptDelay = 500 * time.Millisecond
	// unknownPathTimeout limits the wait of an unknown path for a pending generation.
	unknownPathTimeout = 15 * time.Second
)

var errNoGeneration = errors.New("the peer has no generation yet")

// checkRollout returns an error if the rollout percentage sends this machine to the mirrors.
func (p *peer) checkRollout() error {
	if p.isInRollout() {
		return nil
	}
	return fmt.Errorf("this machine is outside the swarm's rollout of %d%%", p.states.Roster().RolloutPercent)
}

// waitForNewestGeneration returns once the peer shows the newest generation that
// its sources know, or the one on which it is held.
func (p *peer) waitForNewestGeneration(ctx context.Context) error {
	if p.local.getState().HeldHead == nil {
		if err := p.refreshHead(ctx); err != nil {
			return err
		}
	}
	target := p.selectTargetHead(p.states.State())
	isReached := func() bool { return p.catalog.Generation() >= target.Generation && !p.catalog.IsCorrupt() }
	for startTime := time.Now(); ; {
		if err := p.waitForSwitch(ctx, isReached); err == nil || ctx.Err() != nil || time.Since(startTime) > switchRetryTimeout {
			return err
		}
		p.changes.waitWithTimeout(ctx, switchAttemptDelay, isReached)
	}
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
	if err == nil {
		return resolved, nil
	}
	if !errors.Is(err, gateway.ErrNotFound) {
		if err := p.waitForNewestGeneration(ctx); err != nil {
			return resolvedPath{}, err
		}
	} else if p.local.getState().HeldHead == nil {
		_ = p.synchronizeTracker(ctx) // Without a tracker, the last known head decides.
		p.changes.waitWithTimeout(ctx, unknownPathTimeout, func() bool {
			return p.headQuery.isFirstQueryDone.Load() && (!p.needsSwitch() || p.switcher.lastFailure.Load() != nil)
		})
	}
	if err := p.loadSection(ctx, debian.InferSection(path)); err != nil {
		return resolvedPath{}, err
	}
	if _, err := p.lookupPath(path); errors.Is(err, gateway.ErrNotFound) && debian.IsImmutablePath(path) {
		ctx, cancel := context.WithTimeout(ctx, unknownPathTimeout)
		defer cancel()
		if err := p.catalog.LoadRetired(ctx, p.fetcher.OpenObject); err != nil {
			p.logger.Info("retired paths are unavailable", "error", err)
		}
	}
	return p.lookupPath(path)
}

// loadSection adds the section name to the catalog, if the archive has it, and keeps following it.
func (p *peer) loadSection(ctx context.Context, name string) error {
	isLoaded := func() bool { return slices.Contains(p.catalog.LoadedSections(), name) }
	head, _ := p.catalog.Head()
	if isLoaded() || !slices.ContainsFunc(head.Sections, func(section index.Section) bool { return section.Name == name }) {
		return nil
	}
	p.local.updateOrLog(func(state *localState) {
		if !slices.Contains(state.RequestedSections, name) {
			state.RequestedSections = append(state.RequestedSections, name)
		}
	})
	return p.waitForSwitch(ctx, isLoaded)
}
