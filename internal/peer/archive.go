package peer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/peer/gateway"
	"pkgswarm/internal/peer/localstate"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/exchange"
)

// Open implements [gateway.Archive].
func (p *peer) Open(ctx context.Context, archivePath string) (gateway.File, error) {
	p.addClientLimit(ctx, 0)
	if debian.IsSuiteReleasePath(archivePath) {
		file, err := p.openRelease(ctx, archivePath)
		p.recordReleaseResult(archivePath, err)
		return file, err
	}
	if err := errors.Join(p.checkRollout(), p.checkSuiteNotRefused(archivePath)); err != nil {
		return nil, err
	}
	resolved, err := p.resolvePath(ctx, archivePath)
	if errors.Is(err, gateway.ErrNotFound) && !debian.IsIndexPath(archivePath) && debian.IsImmutablePath(archivePath) {
		p.logger.Warn("a requested package is unknown; run 'apt update'",
			"path", archivePath, "generation", resolved.shownGeneration)
	}
	if err != nil {
		return nil, err
	}
	return p.openResolved(ctx, resolved)
}

// openRelease answers a suite's root file only from the newest generation, because it determines what apt installs.
func (p *peer) openRelease(ctx context.Context, releasePath string) (gateway.File, error) {
	if err := p.checkRollout(); err != nil {
		return nil, err
	}
	p.awaitedReleases.Store(&releasePath, nil)
	defer p.awaitedReleases.Delete(&releasePath)
	var mirrorDate time.Time
	var mirrorCheck sync.WaitGroup
	if p.local.State().HeldHead == nil {
		mirrorCheck.Go(func() { mirrorDate = p.fetchMirrorDate(ctx, releasePath) })
	}
	err := p.waitForConfirmedGeneration(ctx)
	mirrorCheck.Wait()
	if err != nil {
		return nil, err
	}
	resolved, err := p.lookupPath(releasePath)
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
		// The generation's files must stay protected after a crash.
		if err := p.local.Update(func(state *localstate.State) {
			state.ServedGeneration = max(state.ServedGeneration, resolved.shownGeneration)
		}); err != nil {
			return nil, err
		}
	}
	return p.openResolved(ctx, resolved)
}

func (p *peer) openResolved(ctx context.Context, resolved resolvedPath) (gateway.File, error) {
	if uncompressedPath := debian.TrimCompression(resolved.canonicalPath); uncompressedPath != resolved.canonicalPath {
		p.switcher.CancelEarlyFetch(uncompressedPath)
	}
	stream, err := p.fetcher.OpenEntry(ctx, resolved.Entry)
	if err != nil {
		return nil, p.translateFetchError(err)
	}
	p.recordIndexUse(resolved.canonicalPath)
	return gatewayFile{stream, p}, nil
}

// gatewayFile is a stream whose errors select the gateway's status code.
type gatewayFile struct {
	*content.Stream
	peer *peer
}

func (f gatewayFile) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	byteCount, err := f.Stream.ReadAt(ctx, buffer, offset)
	return byteCount, f.peer.translateFetchError(err)
}

func (f gatewayFile) WaitComplete(ctx context.Context) error {
	return f.peer.translateFetchError(f.Stream.WaitComplete(ctx))
}

// translateFetchError turns the errors of content that no longer exists into a 404.
func (p *peer) translateFetchError(err error) error {
	if errors.Is(err, exchange.ErrUnavailable) || errors.Is(err, store.ErrWithdrawn) {
		p.logger.Warn("a requested file is unavailable; run 'apt update'", "error", err)
		return fmt.Errorf("%w: %w", gateway.ErrNotFound, err)
	}
	return err
}
