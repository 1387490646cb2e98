package mirror

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
)

const (
	// maxUnlistedSize is the size up to which a whole blob is fetched without
	// its piece hash list, which saves a request.
	maxUnlistedSize = 128 << 10
	// preferredProgressBytes replaces minProgressBytes under [transferPlan.hasRateTarget].
	preferredProgressBytes = 256 << 10
	// interruptionTime is the age from which a transfer is interrupted if its rest would take that long again.
	interruptionTime = 3 * time.Second
	// A rest of up to maxUninterruptedSize is probably in flight already.
	maxUninterruptedSize = 64 << 10
)

var (
	// errNeedsWholeFile reports a range that cannot be verified, because no server has sent the piece hash list.
	errNeedsWholeFile = errors.New("no server has the piece hash list")
	// errExceedsGrant reports that only the whole file is available, without [transferPlan.allowsWholeFile].
	errExceedsGrant = errors.New("the whole file would exceed the mirror's rate")
)

// transferPlan holds the decisions of a fetch for one transfer.
type transferPlan struct {
	target       *server
	stallTimeout time.Duration
	// hasRateTarget ends a verified body that is below the preferred rate, because another server may be faster.
	hasRateTarget bool
	// isStaged requests the file up to its end, for the staged file, and not the piece hash list.
	isStaged bool
	// allowsWholeFile permits the whole file in place of a range.
	allowsWholeFile         bool
	fetchesListConcurrently bool
	// endsIfListStalls saves a second timeout, which the body would most likely cost.
	endsIfListStalls bool
	// listServers are asked in turn for a piece hash list that target lacks.
	listServers []*server
}

// transferResult describes an ended transfer.
type transferResult struct {
	err error
	// isStoreError is set if err is a local failure, which no other server can remedy.
	isStoreError bool
	// The fetch sets isRepeatable if the same server may succeed at once, and replacement if it ended the transfer.
	isRepeatable bool
	replacement  *replacement

	startTime time.Time     // zero if no request was sent
	activeAt  time.Time     // startTime, or when the body last delivered bytes
	timeout   time.Duration // the plan's stallTimeout
	// storedBytes are the verified bytes that the transfer added, and stagedBytes the unverified ones.
	storedBytes, stagedBytes int64
	requestCount             int  // the highest number of its concurrent HTTP requests
	hadRateTarget            bool // the body was read under a rate target
	isSilent                 bool // the body stopped, as opposed to being slow
	ignoresRange             bool // the server answered a range request with the whole file
}

// transfer is one attempt of a fetch on one server. It carries out its plan, and decides nothing.
type transfer struct {
	fetch *fetch
	transferPlan
	transferResult
}

func newTransfer(f *fetch, plan transferPlan) *transfer {
	now := time.Now()
	result := transferResult{startTime: now, activeAt: now, timeout: plan.stallTimeout, requestCount: 1}
	return &transfer{f, plan, result}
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
	f := t.fetch
	offset, endOffset := t.selectRange()
	isWholeFile := offset == 0 && endOffset == f.Location.Size
	needsList := f.lacksPieceHashes() && !t.isStaged && (!isWholeFile || f.Location.Size > maxUnlistedSize)
	ctx, cancel := context.WithCancel(ctx)
	waitForList := func() error { return nil }
	if needsList {
		waitForList = t.startListRequest(ctx)
	}
	defer func() {
		cancel()
		_ = waitForList()
	}()
	body, err := t.openBody(ctx, path, offset, endOffset)
	if isRefusal(err) {
		_ = waitForList() // The server would count a canceled list request against the next attempt.
	}
	if err != nil {
		return err
	}
	defer body.Close()
	t.ignoresRange = !isWholeFile && body.StatusCode == http.StatusOK
	if needsList {
		if err := t.completeList(ctx, waitForList()); err != nil {
			return err
		}
	}
	return t.storeBody(ctx, body, isWholeFile)
}

// selectRange returns the byte range that the transfer requests.
func (t *transfer) selectRange() (offset, endOffset int64) {
	f := t.fetch
	if t.isStaged {
		return f.selectStagedOffset(t.target), f.Location.Size
	}
	offset, _ = f.Location.PieceRange(f.nextPiece)
	lastOffset, lastLength := f.Location.PieceRange(f.endPiece - 1)
	return offset, lastOffset + int64(lastLength)
}

// openBody returns a response for the range, or for the whole file. Its reads are counted and rate-limited.
func (t *transfer) openBody(ctx context.Context, path string, offset, endOffset int64) (*response, error) {
	f, p := t.fetch, t.fetch.pool
	request := t.newRequest(t.target, path, newFileHeader(path))
	if offset > 0 || endOffset < f.Location.Size {
		request.header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, endOffset-1))
	}
	body, err := p.client.sendRequest(withLatencyTrace(ctx, f.OnLatency), request)
	if err != nil {
		return nil, err
	}
	if err := body.checkRange(offset, f.Location.Size); err != nil {
		body.Close()
		return nil, err
	}
	serverURL := t.target.configuredURL
	body.onRead = func(byteCount int) {
		p.receivedBytes[f.Source].Add(int64(byteCount))
		p.bytesByServer.AddBytes(serverURL, int64(byteCount))
		if f.UsesSpareCapacity {
			p.spareBytes.Add(int64(byteCount))
		}
		p.downloadLimit.WaitAfterBytes(ctx, byteCount)
		if byteCount > 0 {
			t.activeAt = time.Now()
		}
	}
	return body, nil
}

func (t *transfer) newRequest(target *server, path string, header http.Header) httpRequest {
	return httpRequest{
		method: http.MethodGet, url: target.formatURL(path), header: header,
		stallTimeout: t.stallTimeout, requiresTLS: t.fetch.RequiresTLS,
	}
}

// startListRequest asks the target for the piece hash list. wait returns the result, and may be called again.
func (t *transfer) startListRequest(ctx context.Context) (wait func() error) {
	var request sync.WaitGroup
	var err error
	request.Go(func() { err = t.fetchPieceHashes(ctx, t.target) })
	if t.fetchesListConcurrently {
		t.requestCount = 2
	} else {
		request.Wait()
	}
	return func() error {
		request.Wait()
		return err
	}
}

// completeList handles listErr, the target's answer to the request for the piece hash list.
func (t *transfer) completeList(ctx context.Context, listErr error) error {
	if errors.Is(listErr, errStalled) && t.endsIfListStalls || t.fetchesListConcurrently && isRefusal(listErr) {
		return fmt.Errorf("piece hash list: %w", listErr)
	}
	// The open response waits meanwhile, and can be staged without a list.
	ctx, cancel := context.WithTimeout(ctx, t.fetch.pool.options.StallTimeout/probeTimeoutDivisor)
	defer cancel()
	for _, other := range t.listServers {
		if t.fetch.lacksPieceHashes() {
			_ = t.fetchPieceHashes(ctx, other)
		}
	}
	return nil
}

// fetchPieceHashes sets the piece hash list of the file from target.
func (t *transfer) fetchPieceHashes(ctx context.Context, target *server) error {
	f := t.fetch
	path := index.FormatObjectPath(f.Location.PieceRoot)
	pieceHashes, err := f.pool.client.fetchContent(ctx, t.newRequest(target, path, http.Header{}),
		int64(f.Location.PieceCount())*sha256.Size)
	if err == nil {
		err = f.File.SetPieceHashes(pieceHashes)
	}
	if err != nil && ctx.Err() == nil {
		f.pool.options.Logger.Debug("request failed", "server", target, "path", path, "error", err)
	}
	return err
}

// storeBody stores body as verified pieces, or else in the staged file.
func (t *transfer) storeBody(ctx context.Context, body *response, isWholeFile bool) error {
	f := t.fetch
	lacksList := f.lacksPieceHashes()
	if !t.isStaged && !isWholeFile && (t.ignoresRange || lacksList) {
		if !t.allowsWholeFile {
			return errExceedsGrant
		} else if !t.ignoresRange {
			return errNeedsWholeFile
		}
	}
	if t.isStaged || lacksList {
		return t.stageBody(body)
	}
	if t.hasRateTarget {
		t.hadRateTarget = true
		body.progressTarget.Store(preferredProgressBytes)
	}
	f.unlockPieceHashes()
	if t.ignoresRange {
		return t.storeWholeResponse(ctx, body)
	}
	return t.storePieces(body, f.nextPiece, f.endPiece)
}

// storeWholeResponse keeps every piece from a server that ignores Range, so that
// the transfers of the blob's other ranges need not read the file again.
func (t *transfer) storeWholeResponse(ctx context.Context, body *response) error {
	f, hasWaited := t.fetch, false
	unlock, err := f.pool.wholeFileLocks.lockKey(ctx, f.Location.SHA256, func() {
		hasWaited = true
		body.Close()
	})
	if err != nil {
		return err
	}
	defer unlock()
	if hasWaited || f.reportPieces() {
		return nil
	}
	firstPiece := 0
	for firstPiece < f.nextPiece && f.File.HasPiece(firstPiece) {
		firstPiece++
	}
	offset, _ := f.Location.PieceRange(firstPiece)
	err = t.skipPrefix(body, offset)
	f.pool.unverifiedBytes.CompareAndDelete(f.Location.SHA256, &f.unverifiedBytes)
	if err != nil {
		return err
	}
	return t.storePieces(body, firstPiece, f.Location.PieceCount())
}

// skipPrefix reads a whole-file response up to offset.
func (t *transfer) skipPrefix(body *response, offset int64) error {
	if _, err := io.CopyN(t.fetch.startUnverifiedCounter(), body, offset); err != nil {
		t.isSilent = body.isSilent()
		return fmt.Errorf("read up to offset %d: %w", offset, err)
	}
	return nil
}

// storePieces reads the pieces from firstPiece up to endPiece from body.
func (t *transfer) storePieces(body *response, firstPiece, endPiece int) error {
	f := t.fetch
	_, bufferSize := f.Location.PieceRange(firstPiece)
	buffer := make([]byte, bufferSize)
	for pieceIndex := firstPiece; pieceIndex < endPiece; pieceIndex++ {
		_, length := f.Location.PieceRange(pieceIndex)
		if _, err := io.ReadFull(body, buffer[:length]); err != nil {
			t.isSilent = body.isSilent()
			return fmt.Errorf("read piece %d: %w", pieceIndex, err)
		}
		if !f.File.HasPiece(pieceIndex) {
			if err := t.handleWrite(body, int64(length), f.File.WritePiece(pieceIndex, buffer[:length])); err != nil {
				return err
			}
		}
		if !f.reportPieces() && t.isTooSlow(pieceIndex+1-firstPiece, endPiece-pieceIndex-1) {
			return ErrInterrupted
		}
	}
	return nil
}

// isTooSlow reports whether an interruptible transfer ends after readCount pieces, with remainingCount pieces unread.
func (t *transfer) isTooSlow(readCount, remainingCount int) bool {
	f, age := t.fetch, time.Since(t.startTime)
	if !f.IsInterruptible || t.ignoresRange || remainingCount*f.Location.PieceSize() <= maxUninterruptedSize {
		return false
	}
	return age > interruptionTime && age/time.Duration(readCount)*time.Duration(remainingCount) > interruptionTime
}

// handleWrite attributes err, the result of a verified write of size bytes, to the server or to the store.
func (t *transfer) handleWrite(body *response, size int64, err error) error {
	switch {
	case errors.Is(err, index.ErrHashMismatch):
		return body.describeMismatch(err)
	case err != nil:
		t.isStoreError = true
	case t.storedBytes == 0:
		t.fetch.recordDelivery(t.target)
		fallthrough
	default:
		t.storedBytes += size
	}
	return err
}
