package mirror

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
)

const (
	// maxUnlistedSize is the size up to which a whole blob is fetched without
	// its piece hash list, which saves a request.
	maxUnlistedSize = 128 << 10
	// preferredProgressBytes replaces minProgressBytes while an untried server remains.
	preferredProgressBytes = 256 << 10
	// maxListFallbackCount limits the other mirrors that are asked for a piece hash list.
	maxListFallbackCount = 2
)

// transfer is one attempt of a fetch on one server.
type transfer struct {
	*fetch
	target         *server
	hasAlternative bool
	// hedgeProgressTarget is the progressTarget of fetchFromOthers in a hedged transfer, and otherwise zero.
	hedgeProgressTarget int
	hedge               *hedgeState // nil except in a hedged transfer
	hedgeAlternatives   []*server   // the servers that a hedged transfer precedes
	isDryRun            bool        // a hedged transfer that stores nothing
	replacement         *server     // the server whose dry run has completed before this transfer

	startTime     time.Time // zero if no request was sent
	activeAt      time.Time // startTime, or when the body last delivered bytes
	stallTimeout  time.Duration
	startLimit    int   // of the server's window
	isConcurrent  bool  // it overlapped with another request to the server
	isRefused     bool  // it should be repeated under the lowered limit
	storedCount   int   // pieces that this transfer added to the file
	isSuperseded  bool  // a hedged transfer stored the file first
	hasRateTarget bool  // a target above minProgressBytes applied
	isSilent      bool  // the body stopped, as opposed to being slow
	ignoresRange  bool  // the server answered a range request with the whole file
	isListMissing bool  // no server delivered the piece hash list
	storeErr      error // a local failure, which no other server can remedy
}

// runInWindow waits until the server's window has room, transfers the range, and adjusts the window.
func (t *transfer) runInWindow(ctx context.Context, isRetry bool) error {
	p, window := t.pool, &t.target.window
	wasQueued, err := p.startTransfer(ctx, t.target)
	if err != nil {
		return err
	}
	defer p.endTransfer(t.target)
	if p.activeSlots[t.source].Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer p.activeSlots[t.source].Release(1)
	if wasQueued || isRetry {
		err = p.checkUsable(ctx, t.target, t.location)
	}
	p.updateServers(func() {
		t.stallTimeout = p.computeStallTimeout(ctx, t.target)
		t.startLimit = window.limit
		t.isConcurrent = window.activeCount > 1
		if p.isBypassed(ctx, t.target) {
			err = errBypassed
		}
	})
	if err != nil || t.reportPieces() {
		return err
	}
	t.startTime = time.Now()
	t.activeAt = t.startTime
	err = t.tryPaths(func(path string) error { return t.transferPath(ctx, path) })
	if t.accumulateSilence(err != nil && ctx.Err() != nil) {
		p.recordStall(t.target)
	}
	p.updateServers(func() {
		if err == nil {
			window.raiseLimit()
		} else if isRefusal(err) && (t.isConcurrent || window.activeCount > 1) {
			window.lowerLimit(t.startLimit)
			t.isRefused = t.startLimit > 1 && readRetryAfter(err) == 0
		}
	})
	if isRefusal(err) && !t.isRefused {
		// The queued transfers must see the backoff when they start.
		p.recordFailure(t.target, t.location, err)
	}
	return err
}

// newFileHeader returns the header of a request for path. A cache must revalidate a mutable path.
func newFileHeader(path string) http.Header {
	if debian.IsImmutablePath(path) || strings.HasPrefix(path, index.MetadataDirectory+"/objects/") {
		return http.Header{}
	}
	return http.Header{"Cache-Control": {"max-age=0"}}
}

// transferPath requests the rest of the range at path and stores it.
func (t *transfer) transferPath(ctx context.Context, path string) error {
	blob := t.location.Blob
	isWholeFile := t.isListMissing || t.nextPiece == 0 && t.endPiece == blob.PieceCount()
	needsList := t.lacksPieceHashes() && !t.isListMissing && (!isWholeFile || blob.Size > maxUnlistedSize)
	var listRequest sync.WaitGroup
	defer listRequest.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var listErr error
	isListConcurrent := needsList && t.startLimit == maxServerTransferCount
	if needsList && !isListConcurrent {
		listErr = t.fetchPieceHashes(ctx, t.target)
	} else if needsList {
		t.isConcurrent = true
		listRequest.Go(func() { listErr = t.fetchPieceHashes(ctx, t.target) })
	}

	header := newFileHeader(path)
	offset, _ := blob.PieceRange(t.nextPiece)
	if lastOffset, lastLength := blob.PieceRange(t.endPiece - 1); !isWholeFile {
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, lastOffset+int64(lastLength)-1))
	}
	body, err := t.pool.client.sendRequest(ctx, http.MethodGet, t.target.formatURL(path), header, t.stallTimeout)
	if isRefusal(err) {
		// The server would count a canceled list request against the next attempt.
		listRequest.Wait()
	}
	if err != nil {
		return err
	}
	defer body.Close()
	if err := body.checkRange(offset, blob.Size); err != nil {
		return err
	}
	body.onRead = func(byteCount int) {
		t.pool.receivedBytes[t.source].Add(int64(byteCount))
		if delay := t.pool.downloadLimit.ChargeBytes(byteCount); delay > 0 {
			notify.WaitForDelay(ctx, delay)
		}
		if byteCount > 0 {
			t.activeAt = time.Now()
		}
	}
	t.ignoresRange = !isWholeFile && body.StatusCode == http.StatusOK

	listRequest.Wait()
	if errors.Is(listErr, errStalled) && t.pool.canReplace(ctx, t.target) {
		// The body would most likely cost a second timeout.
		return fmt.Errorf("piece hash list: %w", listErr)
	}
	if isListConcurrent && isRefusal(listErr) {
		return fmt.Errorf("piece hash list: %w", listErr)
	}
	if needsList && t.lacksPieceHashes() {
		t.fetchPieceHashesFromOthers(ctx)
	}
	if !isWholeFile && (t.ignoresRange || t.lacksPieceHashes()) && t.pool.isRateLimited(ctx, t.target) {
		return errExceedsGrant
	}
	if t.lacksPieceHashes() && !isWholeFile && !t.ignoresRange {
		// Only the whole file can be verified.
		body.Close()
		t.isListMissing = true
		return t.transferPath(ctx, path)
	}
	if t.lacksPieceHashes() || t.isListMissing {
		return t.storeUnverifiedResponse(ctx, body)
	}
	t.unlockPieceHashes()
	t.setRateTarget(body)
	if t.ignoresRange {
		return t.storeWholeResponse(ctx, body)
	}
	return t.storePieces(body, t.nextPiece, t.endPiece)
}

// setRateTarget requires the preferred rate of body if another server may be faster.
func (t *transfer) setRateTarget(body *response) {
	if t.hasAlternative && t.stallTimeout == t.pool.options.StallTimeout && !t.pool.isLinkSlow() {
		t.hasRateTarget = true
		body.progressTarget.Store(preferredProgressBytes)
	}
}

// storeWholeResponse keeps every piece from a server that ignores Range, so that
// the transfers of the blob's other ranges need not read the file again.
func (t *transfer) storeWholeResponse(ctx context.Context, body *response) error {
	hasWaited := false
	unlock, err := t.pool.wholeFileLocks.lockKey(ctx, t.location.SHA256, func() {
		hasWaited = true
		body.Close()
	})
	if err != nil {
		return err
	}
	defer unlock()
	if hasWaited || t.reportPieces() {
		return nil
	}
	firstPiece, err := t.skipStoredPrefix(body)
	if err != nil {
		t.isSilent = body.isSilent()
		return fmt.Errorf("read up to piece %d: %w", firstPiece, err)
	}
	return t.storePieces(body, firstPiece, t.location.PieceCount())
}

// skipStoredPrefix reads a whole-file response up to the first missing piece, whose index it returns.
func (t *transfer) skipStoredPrefix(body *response) (pieceIndex int, err error) {
	for pieceIndex < t.nextPiece && t.file.HasPiece(pieceIndex) {
		pieceIndex++
	}
	counter, stopCounting := t.pool.startUnverifiedCounter(t.location.SHA256)
	defer stopCounting()
	offset, _ := t.location.PieceRange(pieceIndex)
	_, err = io.CopyN(counter, body, offset)
	return pieceIndex, err
}

// storePieces reads the pieces from firstPiece up to endPiece from body.
func (t *transfer) storePieces(body *response, firstPiece, endPiece int) error {
	_, bufferSize := t.location.PieceRange(firstPiece)
	buffer := make([]byte, bufferSize)
	for pieceIndex := firstPiece; pieceIndex < endPiece; pieceIndex++ {
		_, length := t.location.PieceRange(pieceIndex)
		if _, err := io.ReadFull(body, buffer[:length]); err != nil {
			t.isSilent = body.isSilent()
			return fmt.Errorf("read piece %d: %w", pieceIndex, err)
		}
		if !t.file.HasPiece(pieceIndex) {
			if err := t.handleWriteResult(body, t.file.WritePiece(pieceIndex, buffer[:length])); err != nil {
				return err
			}
		}
		if !t.reportPieces() && t.shouldInterrupt(pieceIndex+1-firstPiece, endPiece-pieceIndex-1) {
			return ErrInterrupted
		}
	}
	return nil
}

// handleWriteResult attributes the result of a write to the server or to the store.
func (t *transfer) handleWriteResult(body *response, err error) error {
	switch {
	case err == nil:
		t.storedCount++
		if t.storedCount == 1 {
			t.pool.recordDelivery(t.target, t.location.Generation)
			if t.location.IsRetired {
				t.pool.updateServers(func() { t.target.retired.deliveredAt = time.Now() })
			}
			t.unlockGeneration()
		}
	case errors.Is(err, index.ErrHashMismatch):
		return body.describeMismatch(err)
	case body.readErr != nil && (errors.Is(err, body.readErr) || errors.Is(err, io.ErrUnexpectedEOF)):
		// WriteAll could not read the body.
	default:
		t.storeErr = err
	}
	return err
}

// fetchPieceHashes sets the piece hash list of the file from target.
func (t *transfer) fetchPieceHashes(ctx context.Context, target *server) error {
	path := index.FormatObjectPath(t.location.PieceRoot)
	pieceHashes, err := t.pool.fetchContent(ctx, target, path, int64(t.location.PieceCount())*sha256.Size,
		t.stallTimeout)
	if err == nil {
		err = t.file.SetPieceHashes(pieceHashes)
	}
	if err != nil && ctx.Err() == nil {
		t.pool.options.Logger.Debug("request failed", "server", target, "path", path, "error", err)
	}
	return err
}

// fetchPieceHashesFromOthers asks a few other mirrors and then the origin.
func (t *transfer) fetchPieceHashesFromOthers(ctx context.Context) {
	listUsable := func(source Source) []*server {
		return slices.DeleteFunc(t.pool.rankServers(source, t.location.Generation), func(other *server) bool {
			return other == t.target || t.pool.checkUsable(ctx, other, t.location) != nil
		})
	}
	// The open response waits meanwhile, and can be staged without a list.
	ctx, cancel := context.WithTimeout(ctx, t.pool.options.StallTimeout/probeTimeoutDivisor)
	defer cancel()
	mirrors := listUsable(Mirrors)
	for _, other := range append(mirrors[:min(len(mirrors), maxListFallbackCount)], listUsable(Origin)...) {
		if t.fetchPieceHashes(ctx, other) == nil {
			return
		}
	}
}

// checkRange checks that the response is a whole file of expectedSize, or its part from expectedOffset.
func (r *response) checkRange(expectedOffset, expectedSize int64) error {
	if r.StatusCode == http.StatusOK {
		return r.checkSize(r.ContentLength, expectedSize)
	}
	offset, size, err := parseContentRange(r.Header.Get("Content-Range"))
	if err != nil {
		return err
	}
	if offset != expectedOffset {
		return fmt.Errorf("expected a range from offset %d, actual %d", expectedOffset, offset)
	}
	return r.checkSize(size, expectedSize)
}

// checkSize accepts a negative actualSize, which means unknown.
func (r *response) checkSize(actualSize, expectedSize int64) error {
	if actualSize >= 0 && actualSize != expectedSize {
		return r.describeMismatch(fmt.Errorf("expected %d bytes, actual %d", expectedSize, actualSize))
	}
	return nil
}

// describeMismatch wraps errWrongContent, unless the response is the page of a
// captive portal or proxy, which says nothing about the files of the server.
func (r *response) describeMismatch(cause error) error {
	if strings.HasPrefix(r.Header.Get("Content-Type"), "text/html") {
		return fmt.Errorf("unexpected HTML page: %w", cause)
	}
	return fmt.Errorf("%w: %w", errWrongContent, cause)
}
