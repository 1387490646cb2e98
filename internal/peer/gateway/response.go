package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/transfer/demand"
)

// stalledTimeoutDivisor shortens the timeout of the response that follows a stalled one.
// The number of consecutive stalls, up to maxStallCount, divides it further.
const (
	stalledTimeoutDivisor = 100
	maxStallCount         = 100
)

// A file of at least largeFileSize bytes gets a buffer for several pieces, which are verified in parallel.
const (
	largeFileSize   = 64 << 20
	largeBufferSize = 4 * index.MaxPieceSize
)

var pieceBufferPool = sync.Pool{New: func() any { return new([index.MaxPieceSize]byte) }}

// serveFile answers a request for a file.
func (g *gateway) serveFile(
	connection *readAheadConn,
	writer http.ResponseWriter,
	request *http.Request,
	queued *queuedRequest,
) {
	path, opening := parseArchivePath(request), queued.opening
	// The generations that a connection sees never go backward. A request of the apt method names its content.
	if opening == nil ||
		opening.generation != g.Archive.Generation() && !debian.IsImmutablePath(path) && !isFromAptMethod(request) {
		opening = g.startOpening(connection.ctx, request)
		defer opening.close()
	}
	ctx, cancel := context.WithCancelCause(connection.ctx)
	defer cancel(nil)
	timeout := g.StallTimeout
	if connection.stallCount > 0 {
		// This file was fetched during those stalls too. Do not repeat the wait for each file.
		timeout /= stalledTimeoutDivisor * time.Duration(min(connection.stallCount, maxStallCount))
		timeout = max(timeout, g.StallTimeout-time.Since(queued.arrivalTime))
	}
	stallTimer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("%w for %v", ErrStalled, g.StallTimeout)) })
	defer stallTimer.Stop()
	extendDeadlines := func() {
		stallTimer.Reset(g.StallTimeout)
		_ = connection.SetWriteDeadline(time.Now().Add(g.StallTimeout)) // On a closed socket the write fails too.
	}

	g.resetHeader(writer.Header(), request)
	response := &fileResponse{
		ctx: ctx, writer: writer, onProgress: extendDeadlines, largeBufferSlots: g.largeBufferSlots,
	}
	if g.StartRequest != nil {
		finish := g.StartRequest(strings.TrimPrefix(path, aptprotocol.PathPrefix[1:]))
		defer func() { finish(response.countDeliveredBytes()) }()
	}
	response.stopReports = g.startProgressReports(ctx, connection, request, extendDeadlines)
	err := response.sendFile(request, opening)
	response.stopReports()
	isStalled := err != nil && ctx.Err() != nil
	if connection.stallCount++; !isStalled {
		connection.stallCount = 0
	}
	if err == nil {
		return
	}
	if isStalled && connection.ctx.Err() == nil && !response.isHeaderSent && response.file != nil {
		// A redirect restarts apt's timeout. apt follows it only to a URL that it has not requested yet.
		if pieceCount := response.file.CountInputPieces(); pieceCount > response.initialInputPieceCount {
			connection.stallCount = 0
			extendDeadlines()
			g.resetHeader(writer.Header(), request)
			redirectToSamePath(writer, request, fmt.Sprint("pieces=", pieceCount))
			return
		}
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
		opening.cancel(err)
	}
	if connection.ctx.Err() == nil && !errors.Is(err, ErrNotFound) {
		g.Logger.Warn("gateway request failed", "path", path, "error", err)
	}
	if response.isHeaderSent || connection.ctx.Err() != nil {
		// apt reconnects, and resumes a truncated body with a Range request.
		panic(http.ErrAbortHandler)
	}
	// With a body, apt would retry for 7 s before it tries the next mirror.
	extendDeadlines()
	g.resetHeader(writer.Header(), request)
	sendError(writer, request, err)
}

// fileResponse is both the content and the response writer of one call of
// [http.ServeContent]. It delays the header until there is data to send, so that
// a failed fetch still gets an error status, and it delays the file's last byte until
// the file is complete.
type fileResponse struct {
	ctx        context.Context
	writer     http.ResponseWriter
	onProgress func()
	// stopReports ends the interim responses.
	stopReports func()
	file        File
	// initialInputPieceCount is the result of file.CountInputPieces at the start of the response.
	initialInputPieceCount int

	pieceBuffer      []byte
	largeBufferSlots *semaphore.Weighted

	statusCode    int
	remainingSize int64
	sentSize      int64
	isHeaderSent  bool
	// err is the read or write error, which ServeContent does not return.
	err error
}

func (r *fileResponse) sendFile(request *http.Request, opening *fileOpening) error {
	select {
	case <-r.ctx.Done():
		return r.ctx.Err()
	case <-opening.done:
		if opening.err != nil {
			return opening.err
		}
	}
	r.file, r.initialInputPieceCount = opening.file, opening.file.CountInputPieces()
	pooled := pieceBufferPool.Get().(*[index.MaxPieceSize]byte)
	defer pieceBufferPool.Put(pooled)
	r.pieceBuffer = pooled[:]
	if r.file.Size() >= largeFileSize && r.largeBufferSlots.TryAcquire(1) {
		defer r.largeBufferSlots.Release(1)
		r.pieceBuffer = make([]byte, largeBufferSize)
	}

	// Dates have a resolution of one second, so a 304 could hide a publish.
	request.Header.Del("If-Modified-Since")
	// ServeContent would read a multipart response from another goroutine.
	if strings.Contains(request.Header.Get("Range"), ",") {
		request.Header.Del("Range")
	}
	r.Header().Set("Content-Type", "application/octet-stream")
	switch file := r.file.(type) {
	case UncompressedFile:
		r.Header().Set(aptprotocol.UncompressedHeader, "true")
	case PlainFile:
		r.Header().Set(aptprotocol.PlainHeader, "true")
	case ReleaseFile:
		file.setHeader(r.Header())
	}
	http.ServeContent(r, request, "", r.file.ModTime(), io.NewSectionReader(r, 0, r.file.Size()))
	switch {
	case r.err != nil:
	case r.file.Size() == 0:
		r.err = r.file.WaitComplete(r.ctx)
	case request.Method == http.MethodHead: // As for GET, the first piece shows that a source has the file.
		_, r.err = r.file.ReadAt(demand.WithPartialRead(r.ctx), r.pieceBuffer, 0)
	}
	if r.err == nil {
		r.sendHeader()
	}
	return r.err
}

// ReadFrom makes pieceBuffer the copy buffer, so that a run of pieces takes one write.
func (r *fileResponse) ReadFrom(content io.Reader) (int64, error) {
	return io.CopyBuffer(struct{ io.Writer }{r}, content, r.pieceBuffer)
}

// ReadAt needs room for whole pieces, whereas data ends with the requested range.
func (r *fileResponse) ReadAt(data []byte, offset int64) (int, error) {
	var byteCount int
	byteCount, r.err = r.file.ReadAt(r.ctx, r.pieceBuffer, offset)
	if r.err != nil {
		return 0, r.err
	}
	// io.SectionReader passes a short count on as a short read.
	return copy(data, r.pieceBuffer[:byteCount]), nil
}

func (r *fileResponse) Header() http.Header { return r.writer.Header() }

func (r *fileResponse) WriteHeader(statusCode int) {
	r.statusCode = statusCode
	// Only responses without content have no length.
	r.remainingSize, _ = strconv.ParseInt(r.Header().Get("Content-Length"), 10, 64)
	finalRangeSuffix := fmt.Sprintf("-%d/%d", r.file.Size()-1, r.file.Size())
	if statusCode == http.StatusPartialContent &&
		!strings.HasSuffix(r.Header().Get("Content-Range"), finalRangeSuffix) {
		r.ctx = demand.WithPartialRead(r.ctx)
	}
}

func (r *fileResponse) Write(data []byte) (int, error) {
	if r.statusCode >= http.StatusBadRequest {
		return len(data), nil
	}
	r.remainingSize -= int64(len(data))
	if r.remainingSize <= 0 && !demand.IsPartialRead(r.ctx) {
		r.err = r.file.WaitComplete(r.ctx)
		if r.err != nil {
			return 0, r.err
		}
	}
	r.onProgress()
	r.sendHeader()
	var byteCount int
	byteCount, r.err = r.writer.Write(data)
	r.sentSize += int64(byteCount)
	return byteCount, r.err
}

// countDeliveredBytes returns the bytes of the published file that the response has replaced.
func (r *fileResponse) countDeliveredBytes() int64 {
	if plain, isPlain := r.file.(PlainFile); isPlain && r.sentSize > 0 {
		return int64(float64(r.sentSize) / float64(plain.Size()) * float64(plain.PublishedSize))
	}
	return r.sentSize
}

func (r *fileResponse) sendHeader() {
	if !r.isHeaderSent {
		r.isHeaderSent = true
		r.stopReports()
		r.writer.WriteHeader(r.statusCode)
	}
}
