package peer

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
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/peer/gateway"
	"pkgswarm/internal/peer/localstate"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/exchange"
)

const maxDetachedSignatureSize = 1 << 20

// Open implements [gateway.Archive].
func (p *peer) Open(ctx context.Context, archivePath string) (gateway.File, error) {
	p.addClientLimit(ctx, 0)
	if debian.IsSuiteReleasePath(archivePath) {
		file, err := p.openRelease(ctx, aptprotocol.Request{Path: archivePath})
		// A client that has disconnected gets no refusal.
		if !errors.Is(context.Cause(ctx), context.Canceled) {
			p.recordReleaseResult(archivePath, err)
		}
		return file, err
	}
	if err := errors.Join(p.checkRollout(), p.checkSuiteNotRefused(archivePath)); err != nil {
		return nil, err
	}
	if err := p.waitForMissedState(ctx, archivePath); err != nil {
		return nil, err
	}
	resolved, err := p.resolveInAnySection(ctx, archivePath)
	if errors.Is(err, gateway.ErrNotFound) && !debian.IsIndexPath(archivePath) && debian.IsImmutablePath(archivePath) {
		p.logger.Warn("a requested package is unknown; run 'apt update'",
			"path", archivePath, "generation", resolved.shownGeneration)
	}
	if err != nil {
		return nil, err
	}
	return p.openUnlessWithdrawn(archivePath, resolved.SHA256, func() (gateway.File, error) {
		return p.openResolved(ctx, resolved)
	})
}

// openRelease answers a suite's root file only from the newest generation, because it determines what apt installs.
func (p *peer) openRelease(ctx context.Context, request aptprotocol.Request) (gateway.File, error) {
	releasePath := request.Path
	if err := p.checkRollout(); err != nil {
		return nil, err
	}
	p.awaitedReleases.Store(&releasePath, nil)
	defer p.awaitedReleases.Delete(&releasePath)
	var mirrorDate time.Time
	var mirrorCheck sync.WaitGroup
	if !p.isOnHold() {
		mirrorCheck.Go(func() { mirrorDate = p.fetchMirrorDate(ctx, request) })
	}
	switchContext, cancel := p.limitSwitchWait(ctx, switchTimeoutFactor*request.SourceTimeout)
	defer cancel()
	err := p.waitForConfirmedGeneration(switchContext)
	mirrorCheck.Wait()
	if err != nil {
		return nil, cmp.Or(context.Cause(switchContext), err)
	}
	resolved, err := p.lookupPath(releasePath)
	if errors.Is(err, gateway.ErrNotFound) && path.Base(releasePath) == "InRelease" {
		detached, lookupErr := p.lookupPath(path.Join(path.Dir(releasePath), "Release"))
		if lookupErr == nil && detached.shownGeneration == resolved.shownGeneration {
			return nil, fmt.Errorf("%s: %w", releasePath, gateway.ErrDetachedSuite)
		}
	}
	if err != nil {
		return nil, err
	}
	// Without this file a full store would protect the generation last served forever.
	reservation, err := p.store.AcquireRequired(resolved.Blob)
	if err != nil {
		return nil, err
	}
	defer reservation.Release()
	// This also fetches the file, so that a failure counts as a refusal of the suite.
	if err := p.checkReleaseDate(ctx, resolved.Entry, mirrorDate); err != nil {
		return nil, err
	}
	if resolved.shownGeneration > p.local.State().ServedGeneration {
		// apt never returns to earlier lists, so it must not get new ones whose packages may exist nowhere.
		if err := p.checkPackageServers(ctx, request.SourceTimeout); err != nil {
			return nil, err
		}
		// The generation's files must stay protected after a crash.
		if err := p.local.Update(func(state *localstate.State) {
			state.RecordServedGeneration(resolved.shownGeneration)
		}); err != nil {
			return nil, err
		}
		p.changes.NotifyAll()
	}
	release := gateway.ReleaseFile{NeedsComparison: !p.isOnHold() && !p.isHeadRecent()}
	if request.CanCompare && path.Base(releasePath) == "Release" {
		if release.DetachedSignature, err = p.readDetachedSignature(ctx, resolved); err != nil {
			return nil, err
		}
	}
	if release.File, err = p.openResolved(ctx, resolved); err != nil {
		return nil, err
	}
	return release, nil
}

// readDetachedSignature returns the content of the Release.gpg file that belongs to release, or nil if there is none.
func (p *peer) readDetachedSignature(ctx context.Context, release resolvedPath) (signature []byte, err error) {
	resolved, err := p.lookupPath(release.Path + ".gpg")
	switch {
	case resolved.shownGeneration != release.shownGeneration:
		return nil, fmt.Errorf("generation %d has replaced %d", resolved.shownGeneration, release.shownGeneration)
	case errors.Is(err, gateway.ErrNotFound):
		return nil, nil
	case err != nil:
		return nil, err
	case resolved.Size > maxDetachedSignatureSize:
		return nil, fmt.Errorf("size of %s: expected at most %d", resolved.Path, maxDetachedSignatureSize)
	}
	p.recordIndexUse(resolved.Path)
	err = p.fetcher.ReadEntry(ctx, resolved.Entry, func(content io.Reader) (err error) {
		signature, err = io.ReadAll(content)
		return err
	})
	return signature, err
}

func (p *peer) openResolved(ctx context.Context, resolved resolvedPath) (gateway.File, error) {
	if err := p.checkWithdrawal(resolved.SHA256); err != nil {
		return nil, err
	}
	if uncompressedPath := debian.TrimCompression(resolved.canonicalPath); uncompressedPath != resolved.canonicalPath {
		p.switcher.CancelEarlyFetch(uncompressedPath)
	}
	stream, err := p.fetcher.OpenEntry(ctx, resolved.Entry)
	if err != nil {
		return nil, p.translateFileError(resolved.SHA256, err)
	}
	p.recordIndexUse(resolved.canonicalPath)
	return gatewayFile{stream, p, resolved.SHA256}, nil
}

// gatewayFile is a stream whose errors select the gateway's status code.
type gatewayFile struct {
	*content.Stream
	peer        *peer
	contentHash index.Hash
}

func (f gatewayFile) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	byteCount, err := f.Stream.ReadAt(ctx, buffer, offset)
	return byteCount, f.peer.translateFileError(f.contentHash, err)
}

func (f gatewayFile) WaitComplete(ctx context.Context) error {
	return f.peer.translateFileError(f.contentHash, f.Stream.WaitComplete(ctx))
}

// translateFileError is like translateFetchError, but a withdrawal of contentHash replaces any result.
func (p *peer) translateFileError(contentHash index.Hash, err error) error {
	if err := p.checkWithdrawal(contentHash); err != nil {
		return err
	}
	return p.translateFetchError(err)
}

// checkWithdrawal returns an error if the newest roster withdraws contentHash. It does not use the disk.
func (p *peer) checkWithdrawal(contentHash index.Hash) error {
	if roster := p.states.Roster(); roster.IsWithdrawn(contentHash) {
		withdrawal := aptprotocol.WithdrawnError{Reason: roster.WithdrawalReasons[contentHash]}
		return fmt.Errorf("%w: %w", gateway.ErrNotFound, withdrawal)
	}
	return nil
}

// translateFetchError turns the errors of content that no longer exists into a 404, and
// [exchange.ErrNoOriginSession] into a 504.
func (p *peer) translateFetchError(err error) error {
	if errors.Is(err, exchange.ErrNoOriginSession) {
		return fmt.Errorf("%w: %w", gateway.ErrMirrorPreferred, err)
	}
	if errors.Is(err, exchange.ErrUnavailable) || errors.Is(err, store.ErrWithdrawn) {
		p.logger.Warn("a requested file is unavailable; run 'apt update'", "error", err)
		return fmt.Errorf("%w: %w", gateway.ErrNotFound, err)
	}
	return err
}
