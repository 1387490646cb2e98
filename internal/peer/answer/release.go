package answer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"sync"
	"time"

	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/peer/gateway"
	"pkgswarm/internal/peer/localstate"
	"pkgswarm/internal/peer/resolver"
)

const maxDetachedSignatureSize = 1 << 20

// switchTimeoutFactor lengthens the source timeout of a release file that waits for a switch.
const switchTimeoutFactor = 3

// openRelease answers a suite's root file only from the newest generation, because it determines what apt installs.
func (a *Archive) openRelease(ctx context.Context, request aptprotocol.Request) (gateway.File, error) {
	releasePath := request.Path
	if err := a.Resolver.CheckRollout(); err != nil {
		return nil, err
	}
	a.awaitedReleases.Store(&releasePath, nil)
	defer a.awaitedReleases.Delete(&releasePath)
	var mirrorDate time.Time
	var mirrorCheck sync.WaitGroup
	if !a.Resolver.IsOnHold() {
		mirrorCheck.Go(func() { mirrorDate = a.fetchMirrorDate(ctx, request) })
	}
	switchContext, cancel := a.limitSwitchWait(ctx, switchTimeoutFactor*request.SourceTimeout)
	defer cancel()
	err := a.Resolver.WaitForConfirmedGeneration(switchContext)
	mirrorCheck.Wait()
	if err != nil {
		return nil, cmp.Or(context.Cause(switchContext), err)
	}
	resolved, err := a.Resolver.LookupPath(releasePath)
	if errors.Is(err, gateway.ErrNotFound) && path.Base(releasePath) == "InRelease" {
		detached, lookupErr := a.Resolver.LookupPath(path.Join(path.Dir(releasePath), "Release"))
		if lookupErr == nil && detached.ShownGeneration == resolved.ShownGeneration {
			return nil, fmt.Errorf("%s: %w", releasePath, gateway.ErrDetachedSuite)
		}
	}
	if err != nil {
		return nil, err
	}
	// Without this file a full store would protect the generation last served forever.
	reservation, err := a.Store.AcquireRequired(resolved.Blob)
	if err != nil {
		return nil, err
	}
	defer reservation.Release()
	// This also fetches the file, so that a failure counts as a refusal of the suite.
	if err := a.checkReleaseDate(ctx, resolved.Entry, mirrorDate); err != nil {
		return nil, err
	}
	if !a.Local.State().IsServed(resolved.ShownGeneration) {
		// The generation's files must stay protected after a crash.
		if err := a.Local.Update(func(state *localstate.State) {
			state.RecordServedGeneration(resolved.ShownGeneration)
		}); err != nil {
			return nil, err
		}
		a.OnServedGeneration()
	}
	release := gateway.ReleaseFile{NeedsComparison: !a.Resolver.IsOnHold()}
	if request.CanCompare && path.Base(releasePath) == "Release" {
		if release.DetachedSignature, err = a.readDetachedSignature(ctx, resolved); err != nil {
			return nil, err
		}
	}
	if release.File, err = a.openResolved(ctx, resolved); err != nil {
		return nil, err
	}
	return release, nil
}

// readDetachedSignature returns the content of the Release.gpg file that belongs to release, or nil if there is none.
func (a *Archive) readDetachedSignature(
	ctx context.Context, release resolver.Resolution,
) (signature []byte, err error) {
	resolved, err := a.Resolver.LookupPath(release.Path + ".gpg")
	switch {
	case resolved.ShownGeneration != release.ShownGeneration:
		return nil, fmt.Errorf("generation %d has replaced %d", resolved.ShownGeneration, release.ShownGeneration)
	case errors.Is(err, gateway.ErrNotFound):
		return nil, nil
	case err != nil:
		return nil, err
	case resolved.Size > maxDetachedSignatureSize:
		return nil, fmt.Errorf("size of %s: expected at most %d", resolved.Path, maxDetachedSignatureSize)
	}
	a.RecordIndexUse(resolved.Path)
	err = a.Fetcher.ReadEntry(ctx, resolved.Entry, func(content io.Reader) (err error) {
		signature, err = io.ReadAll(content)
		return err
	})
	return signature, err
}
