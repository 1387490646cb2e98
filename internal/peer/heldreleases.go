package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
)

// heldReleaseTimeout limits one attempt to read the held release files, for which the hold command waits.
const heldReleaseTimeout = 5 * time.Second

// heldReleaseState has the identities by which apt recognizes the held suites at any URL.
type heldReleaseState struct {
	mutex      sync.Mutex
	generation uint64
	releases   []debian.ReleaseIdentity
}

// listHeldReleases returns the held generation and those of its release files that have been read, or zero values.
func (p *peer) listHeldReleases() (generation uint64, releases []debian.ReleaseIdentity) {
	heldHead := p.local.State().HeldHead
	if heldHead == nil {
		return 0, nil
	}
	state := &p.heldReleases
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if state.generation != heldHead.Generation {
		state.generation, state.releases = heldHead.Generation, nil
		// No source may have the files after a long hold.
		if saved := aptprotocol.ReadOverrides(p.config.StateDirectory); saved.HeldGeneration == state.generation {
			state.releases = saved.HeldReleases
		}
	}
	return state.generation, slices.Clone(state.releases)
}

// runHeldReleaseReads repeats readHeldReleases until it has succeeded for the current hold, and until ctx is canceled.
func (p *peer) runHeldReleaseReads(ctx context.Context) {
	retryPolicy := backoff.Policy{Initial: time.Second, Max: time.Hour}
	var completeGeneration uint64
	for failureCount := 0; ; {
		var generation uint64
		if p.changes.WaitUntil(ctx, func() bool {
			generation = p.catalog.Generation()
			return p.isOnHold() && generation != completeGeneration
		}) != nil {
			return
		}
		err := errors.Join(p.readHeldReleases(ctx), p.saveOverrides())
		if err == nil {
			completeGeneration, failureCount = generation, 0
			continue
		}
		if failureCount++; failureCount == 1 && ctx.Err() == nil {
			p.logger.Warn("cannot read every held release file; until then, the hold covers those suites "+
				"only at the archive's known URLs", "error", err)
		}
		p.changes.WaitWithTimeout(ctx, retryPolicy.ComputeDelay(failureCount), func() bool { return !p.isOnHold() })
		if ctx.Err() != nil {
			return
		}
	}
}

// readHeldReleases fetches one release file of each suite of the held generation, and records its identity.
func (p *peer) readHeldReleases(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, heldReleaseTimeout)
	defer cancel()
	generation, _ := p.listHeldReleases()
	if generation == 0 || generation != p.catalog.Generation() {
		return nil
	}
	var entries []index.Entry
	suiteDirectories := map[string]bool{}
	// InRelease, which names its signers, precedes Release in path order.
	for entry, err := range p.catalog.Entries("") {
		if err != nil {
			return err
		}
		if debian.IsSuiteReleasePath(entry.Path) && !suiteDirectories[path.Dir(entry.Path)] {
			suiteDirectories[path.Dir(entry.Path)], entries = true, append(entries, entry)
		}
	}
	return content.FetchEach(ctx, entries, func(ctx context.Context, entry index.Entry) error {
		if p.archive.CheckWithdrawal(entry.SHA256) != nil {
			return nil
		}
		err := p.fetcher.ReadEntry(ctx, entry, func(text io.Reader) error {
			release, err := debian.ReadReleaseIdentity(text)
			if err == nil {
				signature, isFound, _ := p.catalog.Lookup(entry.Path + ".gpg")
				release.HasDetachedSignature = isFound && !signature.Retired
				p.heldReleases.addRelease(generation, release)
			}
			return err
		})
		if err != nil && !errors.Is(err, debian.ErrMalformed) {
			return fmt.Errorf("%s: %w", entry.Path, err)
		}
		return nil
	})
}

func (s *heldReleaseState) addRelease(generation uint64, release debian.ReleaseIdentity) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isKnown := func(other debian.ReleaseIdentity) bool { return other.TextHash == release.TextHash }
	if s.generation == generation && !slices.ContainsFunc(s.releases, isKnown) {
		s.releases = append(s.releases, release)
	}
}
