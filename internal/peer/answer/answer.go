// Package answer decides what the gateway answers to apt and to other HTTP clients.
package answer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"pkgswarm/internal/transfer/mirror"

	"pkgswarm/internal/concurrency/confirmation"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/plainlist"
	"pkgswarm/internal/peer/content"
	"pkgswarm/internal/peer/gateway"
	"pkgswarm/internal/peer/localstate"
	"pkgswarm/internal/peer/rebuild"
	"pkgswarm/internal/peer/resolver"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/transfer/exchange"
)

// maxSuiteCount limits the suites for which an [Archive] keeps a refusal or a mirror's Date.
const maxSuiteCount = 256

// Heads is the part of [headsource.Source] that an [Archive] uses.
type Heads interface {
	Confirm(ctx context.Context) error
	Confirmation() *confirmation.Shared
	WaitForFirstAnswer(ctx context.Context)
	IsBrieflyInterrupted() bool
	AreMirrorsUnreachable() bool
	ProbeMirrors(ctx context.Context)
}

// Exchange is the part of [exchange.Exchange] that an [Archive] uses.
type Exchange interface {
	ReceivedBytes() int64
	Stats() exchange.Stats
	SetMaxDownloadRate(bytesPerSecond int64)
}

// Config holds the settings and dependencies of an [Archive].
type Config struct {
	StateDirectory string
	// MaxDownloadRate is the peer's own limit in bytes per second, or 0.
	MaxDownloadRate     int64
	MirrorCheckInterval time.Duration
	// StoresEveryFile is set if a generation switch first copies the whole archive.
	StoresEveryFile bool

	Logger   *slog.Logger
	Resolver *resolver.Resolver
	States   *index.StateHolder
	Local    *localstate.File
	Store    *store.Store
	Fetcher  *content.Fetcher
	Heads    Heads
	Exchange Exchange

	// NewTemporaryPool returns a pool of serverURLs, which the caller closes.
	NewTemporaryPool func(serverURLs []string) *mirror.Pool
	// FindWithdrawal reports whether the peer refuses contentHash, and the publisher's reason.
	FindWithdrawal func(contentHash index.Hash) (reason string, isWithdrawn bool)
	// CountRebuildProgress returns a number that grows while the peer rebuilds the content from a delta.
	CountRebuildProgress func(index.Hash) int
	// FetchPlain is [rebuild.Rebuilder.FetchPlain].
	FetchPlain func(context.Context, index.Location, plainlist.Form) *rebuild.PlainFile
	// CancelEarlyFetch ends the switch's download of an uncompressed index, whose compressed form a client takes.
	CancelEarlyFetch func(indexPath string)
	// RecordIndexUse and RecordTLSUse record a client's request, for later switches and repairs.
	RecordIndexUse func(indexPath string)
	RecordTLSUse   func(ctx context.Context)
	// OnServedGeneration is called after the first release file of a generation.
	OnServedGeneration func()
}

// Archive implements [gateway.Archive]. It is safe for concurrent use.
type Archive struct {
	Config
	// mirrorChecks is keyed by the path of a Release file.
	mirrorChecks *lru.Cache[string, mirrorCheckResult]
	// refusalTimes is keyed by the directory of a suite whose Release file was refused last.
	refusalTimes *lru.Cache[string, time.Time]
	clientLimits clientLimitState
	// awaitedReleases has one key, a *string with its path, for each request of a Release file that is in progress.
	awaitedReleases sync.Map
	// serverQueries merges the calls of queryServers.
	serverQueries  singleflight.Group
	unknownPathLog rate.Sometimes
}

// NewArchive returns the archive of the peer that config describes.
func NewArchive(config Config) *Archive {
	a := &Archive{Config: config, unknownPathLog: rate.Sometimes{First: 100, Interval: time.Second}}
	// lru.New fails only for a size below 1.
	a.mirrorChecks, _ = lru.New[string, mirrorCheckResult](maxSuiteCount)
	a.refusalTimes, _ = lru.New[string, time.Time](maxSuiteCount)
	return a
}

// ListAwaitedReleases returns the path of each request for a release file that is in progress.
func (a *Archive) ListAwaitedReleases() (releasePaths []string) {
	for key := range a.awaitedReleases.Range {
		releasePaths = append(releasePaths, *key.(*string))
	}
	return releasePaths
}

// Open implements [gateway.Archive].
func (a *Archive) Open(ctx context.Context, archivePath string) (gateway.File, error) {
	a.AddClientLimit(ctx, 0)
	if debian.IsSuiteReleasePath(archivePath) {
		file, err := a.openRelease(ctx, aptprotocol.Request{Path: archivePath})
		// A client that has disconnected gets no refusal. That of an unknown suite would cover the others below it.
		if !errors.Is(context.Cause(ctx), context.Canceled) && (err == nil || a.mayHaveSuite(path.Dir(archivePath))) {
			a.recordReleaseResult(archivePath, err)
		}
		return file, err
	}
	if err := errors.Join(a.Resolver.CheckRollout(), a.checkSuiteNotRefused(archivePath)); err != nil {
		return nil, err
	}
	if err := a.Resolver.WaitForMissedState(ctx, archivePath); err != nil {
		return nil, err
	}
	resolved, err := a.Resolver.ResolveInAnySection(ctx, archivePath)
	if errors.Is(err, gateway.ErrNotFound) && !debian.IsIndexPath(archivePath) && debian.IsImmutablePath(archivePath) {
		a.unknownPathLog.Do(func() {
			a.Logger.Warn("a requested package is unknown; run 'apt update'",
				"path", archivePath, "generation", resolved.ShownGeneration)
		})
	}
	if err != nil {
		return nil, err
	}
	// The query overlaps the download.
	a.Heads.Confirmation().StartQuery()
	file, err := a.openResolved(ctx, resolved)
	a.Heads.Confirmation().StartQuery().Wait(ctx)
	withdrawal := a.CheckWithdrawal(resolved.SHA256)
	if withdrawal != nil && err == nil {
		file.Close()
	}
	// A withdrawal also replaces an error after which the client would use its mirror.
	if err = cmp.Or(withdrawal, err); err != nil {
		return nil, err
	}
	return file, nil
}

func (a *Archive) openResolved(ctx context.Context, resolved resolver.Resolution) (gateway.File, error) {
	if err := a.CheckWithdrawal(resolved.SHA256); err != nil {
		return nil, err
	}
	if uncompressedPath := debian.TrimCompression(resolved.CanonicalPath); uncompressedPath != resolved.CanonicalPath {
		a.CancelEarlyFetch(uncompressedPath)
	}
	stream, err := a.Fetcher.OpenEntry(ctx, resolved.Entry)
	if err != nil {
		return nil, a.translateFileError(resolved.SHA256, err)
	}
	a.RecordIndexUse(resolved.CanonicalPath)
	return gatewayFile{stream, a, resolved.SHA256}, nil
}

// gatewayFile is a stream whose errors select the gateway's status code.
type gatewayFile struct {
	*content.Stream
	archive     *Archive
	contentHash index.Hash
}

func (f gatewayFile) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	byteCount, err := f.Stream.ReadAt(ctx, buffer, offset)
	return byteCount, f.archive.translateFileError(f.contentHash, err)
}

func (f gatewayFile) WaitComplete(ctx context.Context) error {
	return f.archive.translateFileError(f.contentHash, f.Stream.WaitComplete(ctx))
}

// translateFileError is like TranslateFetchError, but a withdrawal of contentHash replaces any result.
func (a *Archive) translateFileError(contentHash index.Hash, err error) error {
	if err := a.CheckWithdrawal(contentHash); err != nil {
		return err
	}
	return a.TranslateFetchError(err)
}

// CheckWithdrawal returns an error if contentHash is withdrawn. It does not use the disk.
func (a *Archive) CheckWithdrawal(contentHash index.Hash) error {
	if reason, isWithdrawn := a.FindWithdrawal(contentHash); isWithdrawn {
		return fmt.Errorf("%w: %w", gateway.ErrNotFound, aptprotocol.WithdrawnError{Reason: reason})
	}
	return nil
}

// TranslateFetchError turns the errors of content that no longer exists into a 404, and
// [exchange.ErrNoOriginSession] into a 504.
func (a *Archive) TranslateFetchError(err error) error {
	if errors.Is(err, exchange.ErrNoOriginSession) {
		return fmt.Errorf("%w: %w", gateway.ErrMirrorPreferred, err)
	}
	if errors.Is(err, exchange.ErrUnavailable) || errors.Is(err, store.ErrWithdrawn) {
		a.Logger.Warn("a requested file is unavailable; run 'apt update'", "error", err)
		return fmt.Errorf("%w: %w", gateway.ErrNotFound, err)
	}
	return err
}
