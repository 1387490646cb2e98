// Package resolver finds the entry at an archive path, after it has waited for whatever could change the answer.
package resolver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/gateway"
	"pkgswarm/internal/storage/catalog"
)

const (
	// An unknown path waits for the tracker's newest head, and then for the switch to it.
	unknownPathTrackerTimeout = 5 * time.Second
	unknownPathTimeout        = 15 * time.Second
	// unknownPathServerTimeout limits the query of the origin and the mirrors that replaces a tracker's answer.
	unknownPathServerTimeout = 2 * time.Second
	// Beyond unknownPathBurst, unknown paths are resolved at unknownPathRate per second, which takes about
	// half a core. Known paths then do not wait behind them for a processor.
	unknownPathRate  = 5000
	unknownPathBurst = 100
)

// ErrNoGeneration reports an empty catalog.
var ErrNoGeneration = errors.New("the peer has no generation yet")

// Heads is the part of [headsource.Source] that a [Resolver] uses.
type Heads interface {
	Confirm(ctx context.Context) error
	Refresh(ctx context.Context) error
	WaitForFirstAnswer(ctx context.Context)
	WasCurrent() bool
	MatchesCurrentNeighbor() bool
}

// Switcher is the part of [generation.Switcher] that a [Resolver] uses.
type Switcher interface {
	WaitForTarget(ctx context.Context) error
	WaitUntilIdle(ctx context.Context)
	IsPending() bool
	LoadSection(ctx context.Context, name string) error
	RequestSection(name string)
	RequestAllSections()
}

// Resolver is safe for concurrent use. Its exported fields are immutable.
type Resolver struct {
	Catalog    *catalog.Catalog
	States     *index.StateHolder
	Heads      Heads
	Switcher   Switcher
	OpenObject catalog.FetchFunc

	IsOnHold, IsInRollout, IsTrackerDisconnected func() bool
	// IsStored reports whether the store has the complete content.
	IsStored func(index.Hash) bool
	// CheckEpoch returns an error if the current generation is beyond the epoch of the signing key.
	CheckEpoch func() error
	// SynchronizeTracker returns nil once the peer has the newest head of its tracker.
	SynchronizeTracker func(context.Context) error
	// QueryLAN starts a search for neighbors, and does not block.
	QueryLAN func()

	// HasCaughtUp is set once the peer has served the newest generation since its start.
	HasCaughtUp *atomic.Bool

	unknownPathsOnce sync.Once
	unknownPaths     *rate.Limiter
}

// CheckRollout returns an error if the rollout percentage sends this machine to the mirrors.
func (r *Resolver) CheckRollout() error {
	if r.IsInRollout() {
		return nil
	}
	return fmt.Errorf("this machine is outside the swarm's rollout of %d%%", r.States.Roster().RolloutPercent)
}

// WaitForConfirmedGeneration returns nil once the peer serves a generation that a tracker, the
// origin or a mirror has confirmed as the newest during the call, or the one on which it is held.
func (r *Resolver) WaitForConfirmedGeneration(ctx context.Context) error {
	if !r.IsOnHold() {
		r.QueryLAN()
		if err := r.Heads.Confirm(ctx); err != nil {
			return err
		}
	}
	confirmed := r.States.StateVersion().Generation
	if err := r.Switcher.WaitForTarget(ctx); err != nil {
		return err
	}
	// The switcher has no target outside the rollout, which may have changed meanwhile.
	if current := r.Catalog.Generation(); current < confirmed && !r.IsOnHold() {
		return fmt.Errorf("the peer has not switched from generation %d to %d", current, confirmed)
	}
	if err := r.CheckEpoch(); err != nil {
		return err
	}
	return r.CheckRollout()
}

// WaitForMissedState delays an answer after a start until the peer knows the withdrawals that it missed.
// A mutable archivePath also needs an answer and the switch, because a restored state directory
// has an earlier generation than clients have seen.
func (r *Resolver) WaitForMissedState(ctx context.Context, archivePath string) error {
	r.Heads.WaitForFirstAnswer(ctx)
	if debian.IsImmutablePath(archivePath) || r.HasCaughtUp.Load() {
		return nil
	}
	if !r.IsOnHold() && !r.Heads.WasCurrent() && !r.Heads.MatchesCurrentNeighbor() {
		if err := r.Heads.Confirm(ctx); err != nil {
			return err
		}
	}
	if err := r.Switcher.WaitForTarget(ctx); err != nil {
		return err
	}
	r.HasCaughtUp.Store(true)
	return nil
}

// WaitForNewestGeneration is like WaitForConfirmedGeneration, but accepts an unconfirmed generation.
func (r *Resolver) WaitForNewestGeneration(ctx context.Context) error {
	var headErr error
	if !r.IsOnHold() {
		r.QueryLAN()
		headErr = r.Heads.Refresh(ctx)
	}
	if err := r.Switcher.WaitForTarget(ctx); err != nil || r.Catalog.Generation() > 0 {
		return err
	}
	return headErr
}

// Resolution is the answer to a path in one generation.
type Resolution struct {
	catalog.Record
	// ShownGeneration is the generation that was current at the lookup.
	ShownGeneration uint64
	// CanonicalPath is the ordinary name of a by-hash alias, or else Path.
	CanonicalPath string
}

// LookupPath returns the live entry at path. A retired one is an answer only at
// an immutable path, which apt's older lists may name.
func (r *Resolver) LookupPath(path string) (resolved Resolution, err error) {
	err = r.Catalog.View(func(generation catalog.Reader) error {
		record, isFound, err := generation.Lookup(path)
		resolved = Resolution{record, generation.Generation(), path}
		switch {
		case err != nil:
			return err
		case generation.Generation() == 0:
			return ErrNoGeneration
		case !isFound || record.Retired && !debian.IsImmutablePath(path):
			return fmt.Errorf("%s: %w in generation %d", path, gateway.ErrNotFound, generation.Generation())
		}
		return resolved.resolveAlias(generation)
	})
	return resolved, err
}

// resolveAlias gives a by-hash alias the name and the patches of the index that it stands for.
func (resolved *Resolution) resolveAlias(generation catalog.Reader) error {
	if !debian.IsByHashPath(resolved.Path) {
		return nil
	}
	directory, _, _ := strings.Cut(resolved.Path, "/by-hash/")
	for record, err := range generation.Records(directory + "/") {
		if err != nil {
			return err
		}
		if record.SHA256 == resolved.SHA256 && strings.LastIndexByte(record.Path, '/') == len(directory) {
			resolved.CanonicalPath, resolved.Patches = record.Path, record.Patches
			break
		}
	}
	return nil
}

// ResolvePath is like LookupPath, but first loads what could change the answer: a pending generation, the index
// section of the path's architecture, and the retired entries. If that fails, the error is not [gateway.ErrNotFound].
// If no tracker confirms the head, an unknown path waits up to serverTimeout for the origin and the mirrors.
func (r *Resolver) ResolvePath(ctx context.Context, path string, serverTimeout time.Duration) (Resolution, error) {
	section := debian.InferSection(path)
	resolved, err := r.resolveInSections(ctx, path, serverTimeout, func() []string { return []string{section} })
	if err == nil && section != "" && resolved.Section != section && !debian.IsIndexPath(path) {
		// An index may list the package later, which moves it there. Only a loaded section protects it.
		r.Switcher.RequestSection(section)
	}
	return resolved, err
}

// ResolveInAnySection is like ResolvePath. If the name of a package or by-hash path does
// not name a section of the head, it loads one section after another until one has the path.
func (r *Resolver) ResolveInAnySection(ctx context.Context, path string) (Resolution, error) {
	head, _ := r.Catalog.Head()
	section := debian.InferSection(path)
	if _, isInHead := head.FindSection(section); section != "" && isInHead || !debian.IsImmutablePath(path) ||
		strings.HasSuffix(path, "_all.deb") || strings.Contains(path, "/i18n/") {
		return r.ResolvePath(ctx, path, unknownPathServerTimeout)
	}
	resolved, err := r.resolveInSections(ctx, path, unknownPathServerTimeout, func() (names []string) {
		head, _ := r.Catalog.Head()
		for _, section := range head.Sections {
			names = append(names, section.Name)
		}
		return names
	})
	if err == nil && !debian.IsByHashPath(path) && !r.IsStored(resolved.SHA256) {
		// The answer for a retired path needs every section, and the servers may be unreachable by then.
		r.Switcher.RequestAllSections()
	}
	return resolved, err
}

// resolveInSections implements ResolvePath. listSections returns the sections in which path may be live.
func (r *Resolver) resolveInSections(
	ctx context.Context, path string, serverTimeout time.Duration, listSections func() []string,
) (Resolution, error) {
	resolved, err := r.LookupPath(path)
	if err == nil && resolved.Retired && !slices.Contains(r.Catalog.LoadedSections(), resolved.Section) {
		// Unloading a section retires its entries, and only a live entry is protected from deletion.
		if err := r.Switcher.LoadSection(ctx, resolved.Section); err != nil && !r.IsStored(resolved.SHA256) {
			return Resolution{}, err
		}
		return r.LookupPath(path)
	}
	var knownGeneration uint64
	var headErr error
	switch {
	case err == nil:
	case !errors.Is(err, gateway.ErrNotFound):
		if err := r.WaitForNewestGeneration(ctx); err != nil {
			return Resolution{}, err
		}
	case !r.IsOnHold():
		r.unknownPathsOnce.Do(func() { r.unknownPaths = rate.NewLimiter(unknownPathRate, unknownPathBurst) })
		_ = r.unknownPaths.Wait(ctx) // If ctx ends, the next step fails.
		headErr = r.confirmHead(ctx, serverTimeout)
		knownGeneration = r.waitForPendingGeneration(ctx)
	}
	// A retired entry may have moved to another section with other content, unless its path names the hash.
	isFinal := func() bool { return err == nil && (!resolved.Retired || debian.IsByHashPath(path)) }
	if isFinal() {
		return resolved, nil
	}
	resolved, err = r.LookupPath(path)
	for _, name := range listSections() {
		if isFinal() {
			break
		}
		if err := r.Switcher.LoadSection(ctx, name); err != nil {
			return Resolution{}, err
		}
		resolved, err = r.LookupPath(path)
	}
	if errors.Is(err, gateway.ErrNotFound) && debian.IsImmutablePath(path) {
		resolved, err = r.resolveRetiredPath(ctx, path)
	}
	switch {
	case !errors.Is(err, gateway.ErrNotFound):
	case resolved.ShownGeneration < knownGeneration && r.Switcher.IsPending():
		return Resolution{}, fmt.Errorf("%s may be in generation %d, to which the peer has not switched from %d",
			path, knownGeneration, resolved.ShownGeneration)
	case headErr != nil:
		return Resolution{}, fmt.Errorf("%s may be in a generation after %d: %w",
			path, resolved.ShownGeneration, headErr)
	}
	return resolved, err
}

// resolveRetiredPath repeats a lookup with the retired lists. It returns [gateway.ErrNotFound] only if
// the catalog has all of them.
func (r *Resolver) resolveRetiredPath(ctx context.Context, path string) (Resolution, error) {
	ctx, cancel := context.WithTimeout(ctx, unknownPathTimeout)
	defer cancel()
	loadErr := r.Catalog.LoadRetired(ctx, r.OpenObject)
	resolved, err := r.LookupPath(path)
	if errors.Is(err, gateway.ErrNotFound) && loadErr != nil {
		return Resolution{}, fmt.Errorf("%s may be a retired path: %w", path, loadErr)
	}
	return resolved, err
}

// confirmHead returns nil once the peer has the newest head of a tracker, or else of the origin and the mirrors.
// A serverTimeout of 0 returns [gateway.ErrUnconfirmedAbsence] instead of asking those servers.
func (r *Resolver) confirmHead(ctx context.Context, serverTimeout time.Duration) error {
	trackerContext, cancel := context.WithTimeout(ctx, unknownPathTrackerTimeout)
	defer cancel()
	if !r.IsTrackerDisconnected() && r.SynchronizeTracker(trackerContext) == nil {
		return nil
	}
	if serverTimeout == 0 {
		return gateway.ErrUnconfirmedAbsence
	}
	serverContext, cancel := context.WithTimeout(ctx, serverTimeout)
	defer cancel()
	return r.Heads.Confirm(serverContext)
}

// waitForPendingGeneration returns the newest generation that the peer knew before its wait for the switch.
func (r *Resolver) waitForPendingGeneration(ctx context.Context) uint64 {
	knownGeneration := r.States.StateVersion().Generation
	switchContext, cancel := context.WithTimeout(ctx, unknownPathTimeout)
	defer cancel()
	r.Switcher.WaitUntilIdle(switchContext)
	return knownGeneration
}
