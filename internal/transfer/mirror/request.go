package mirror

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/storage/store"
)

var (
	// ErrUnavailable reports that no server of a source delivered the requested pieces.
	ErrUnavailable = errors.New("no server delivered the content")
	// ErrNotFound accompanies ErrUnavailable if every server that was asked lacks the content.
	// Without it a server failed or was in backoff, so a prompt retry may succeed.
	ErrNotFound = errors.New("not found")
	// ErrBusy accompanies ErrUnavailable if a server answers 429 or 503, and fewer connections do not help.
	ErrBusy = errors.New("server is busy")
	// ErrPending wraps ErrBusy. It replaces that if every server lacks the content, and one may still get it.
	ErrPending = fmt.Errorf("%w restoring the content", ErrBusy)
	// ErrDenied accompanies ErrUnavailable if at least half of the content servers lack it, and one fails or is busy.
	ErrDenied = errors.New("no majority of the content servers has it")
	// ErrTLSRequired accompanies ErrUnavailable if [Request.RequiresTLS] excluded a server, which may have the content.
	ErrTLSRequired = errors.New("a server without https was not asked")
	// ErrInterrupted reports a request with [Request.IsInterruptible] that ended after some of its pieces.
	ErrInterrupted = errors.New("transfer is too slow for the size of its range")
)

// Request describes the pieces that [Pool.FetchPieces] stores, and the servers that it may use.
type Request struct {
	Source   Source
	Location index.Location
	// File receives PieceCount pieces, from FirstPiece.
	File                   *store.File
	FirstPiece, PieceCount int
	// OnPiece, if not nil, is called on the caller's goroutine once for each piece of the range, in order, when
	// that piece is stored, even if it was stored before. Pieces outside the range may be stored too, without a call.
	OnPiece func(pieceIndex int)
	// OnLatency, if not nil, receives the time from each request for content to its first byte, on any goroutine.
	// maxRoundTrip is the result of [transport.EstimateMaxRoundTrip] for the request's connection.
	OnLatency func(latency, maxRoundTrip time.Duration)

	// RequiresTLS restricts the HTTP requests, redirects included, to https URLs.
	RequiresTLS bool
	// UsesSpareCapacity marks a request that only shortens a client's wait. It uses the mirrors
	// without a rate or, if all have one, a single mirror chosen in proportion to its rate.
	UsesSpareCapacity bool
	// IsInterruptible lets the request end with [ErrInterrupted], which ranks its server last.
	// It suits a caller that sizes each range for about a second, and requests the rest again.
	IsInterruptible bool
	// IgnoresMisses includes the mirrors that have recently lacked another file, and records no miss.
	IgnoresMisses bool
	// IgnoresStalls includes the mirrors that a content server replaces after stalls.
	IgnoresStalls bool
	// EndsAtFirstMiss omits the probes of the other servers if the best one lacks the content.
	EndsAtFirstMiss bool
	// LastResort, if not nil, includes the mirrors whose release files do not show that they have the content.
	LastResort *LastResort
}

// FetchPieces stores the pieces of request. It first gets the piece hash list if the file lacks it,
// and tries every server of the source until one succeeds. It does not commit the file.
//
// If no server delivers, the error wraps [ErrUnavailable], and possibly
// [ErrNotFound]. Errors of the store and of ctx are returned as they are.
func (p *Pool) FetchPieces(ctx context.Context, request Request) (err error) {
	location := &request.Location
	if request.FirstPiece < 0 || request.PieceCount < 0 ||
		request.PieceCount > location.PieceCount()-request.FirstPiece {
		return fmt.Errorf("blob %s: FirstPiece %d and PieceCount %d exceed its %d pieces",
			location.SHA256, request.FirstPiece, request.PieceCount, location.PieceCount())
	}
	if request.Source == ContentServers || len(location.Paths) == 0 {
		location.Paths = []string{index.FormatObjectPath(location.SHA256)}
	}
	f := &fetch{
		Request: request, pool: p, nextPiece: request.FirstPiece, endPiece: request.FirstPiece + request.PieceCount,
		unlockGeneration: func() {}, unlockPieceHashes: func() {},
	}
	if f.reportPieces() {
		return nil
	}
	if f.lacksPieceHashes() {
		f.unlockPieceHashes, err = p.pieceHashesLocks[f.Source].lockKey(ctx, location.SHA256, nil)
		if err != nil {
			return err
		}
		defer f.unlockPieceHashes()
		if !f.lacksPieceHashes() {
			f.unlockPieceHashes()
		}
	}
	f.lockGeneration(ctx)
	defer f.unlockGeneration()
	if err := p.transferSlots[f.Source].Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	defer p.transferSlots[f.Source].Release(1)
	defer p.unverifiedBytes.CompareAndDelete(location.SHA256, &f.unverifiedBytes)
	defer f.discardStagedFile()
	return f.tryServers(ctx)
}

// selectMissLocation returns the location under which the mirrors' misses are read and recorded.
func (r *Request) selectMissLocation() index.Location {
	location := r.Location
	if r.IgnoresMisses {
		location.Generation = 0
	}
	return location
}
