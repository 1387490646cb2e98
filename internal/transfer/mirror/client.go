package mirror

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/concurrency/progress"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
)

const (
	// minProgressBytes is what a body must deliver within each stall timeout.
	minProgressBytes = 16 << 10
	maxHeaderSize    = 32 << 10
	// maxDrainSize is the longest unused body that is read to keep its connection.
	maxDrainSize = 2 << 10
	idleTimeout  = 30 * time.Second
)

var (
	errWrongContent = errors.New("different content")
	errForbidden    = fmt.Errorf("%w (HTTP status 403)", ErrNotFound)
	errStalled      = errors.New("transfer stalled")
	// errSlowShare ends a transfer for which another server may be faster, although the local link may be the cause.
	errSlowShare = fmt.Errorf("%w below the preferred rate, beside other transfers", errStalled)
)

// statusError is a response status that neither delivers nor denies the content.
type statusError struct {
	statusCode int
	retryAfter time.Duration
	isPending  bool // the response has [index.PendingHeader]
}

func (e *statusError) Error() string { return fmt.Sprintf("HTTP status %d", e.statusCode) }

// readRetryAfter returns the delay that the response behind err requested, or zero.
func readRetryAfter(err error) time.Duration {
	if status, isStatus := errors.AsType[*statusError](err); isStatus {
		return status.retryAfter
	}
	return 0
}

// isFilePending reports whether err shows a working server that lacks one file at present.
func isFilePending(err error) bool {
	status, isStatus := errors.AsType[*statusError](err)
	return isStatus && status.isPending && status.statusCode == http.StatusServiceUnavailable
}

// client sends requests with stall timeouts and the redirect policy.
type client struct {
	stallTimeout time.Duration
	classify     func(netip.Addr) transport.Scope
	selectProxy  func(*http.Request) (*url.URL, error)
	// transports[scope] connects only to addresses of that scope or a wider one.
	transports [transport.ScopePublic + 1]*http.Transport

	link linkMeter

	// requests maps each running *activeRequest to nil.
	requests sync.Map
}

func newClient(
	stallTimeout time.Duration,
	classify func(netip.Addr) transport.Scope,
	selectProxy func(*http.Request) (*url.URL, error),
) *client {
	c := &client{stallTimeout: stallTimeout, classify: classify, selectProxy: selectProxy}
	c.link.periods = make(map[*response]linkSample)
	for scope := range transport.ScopePublic + 1 {
		c.transports[scope] = &http.Transport{
			Proxy:                  selectProxy,
			DialContext:            transport.NewHostDialFunc(c.newDialer(scope)),
			TLSHandshakeTimeout:    stallTimeout,
			DisableCompression:     true,
			MaxIdleConns:           2 * maxTransferCount,
			MaxIdleConnsPerHost:    2 * maxServerTransferCount,
			IdleConnTimeout:        idleTimeout,
			MaxResponseHeaderBytes: maxHeaderSize,
		}
	}
	return c
}

func (c *client) closeIdleConnections() {
	for _, scoped := range c.transports {
		scoped.CloseIdleConnections()
	}
}

// activeRequest lets resetConnections end a request.
type activeRequest struct {
	cancel context.CancelCauseFunc
	// connection is nil while the request waits for one.
	connection atomic.Pointer[net.Conn]
}

func (c *client) resetConnections(isBroken func(net.Conn) bool) {
	c.closeIdleConnections()
	for key := range c.requests.Range {
		request := key.(*activeRequest)
		if connection := request.connection.Load(); connection == nil || isBroken(*connection) {
			request.cancel(errStalled)
		}
	}
}

// newRequestContext returns a child of ctx that resetConnections can cancel.
func (c *client) newRequestContext(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	request := new(activeRequest)
	ctx, request.cancel = context.WithCancelCause(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(string) { request.connection.Store(nil) },
		GotConn: func(info httptrace.GotConnInfo) { request.connection.Store(&info.Conn) },
	}))
	c.requests.Store(request, nil)
	return ctx, func(cause error) {
		c.requests.Delete(request)
		request.cancel(cause)
	}
}

// withLatencyTrace gives onLatency, unless that is nil, the latency of each of the sequential requests under ctx.
func withLatencyTrace(ctx context.Context, onLatency func(latency, maxRoundTrip time.Duration)) context.Context {
	var sendTime atomic.Pointer[time.Time]
	var connection atomic.Pointer[net.Conn]
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:      func(info httptrace.GotConnInfo) { connection.Store(&info.Conn) },
		WroteRequest: func(httptrace.WroteRequestInfo) { sendTime.Store(new(time.Now())) },
		GotFirstResponseByte: func() {
			if sentAt, conn := sendTime.Swap(nil), connection.Load(); sentAt != nil && conn != nil && onLatency != nil {
				onLatency(time.Since(*sentAt), transport.EstimateMaxRoundTrip(*conn))
			}
		},
	})
}

// response is a successful response. Reading it fails with errStalled once a stall
// timeout was spent in Read without receiving progressTarget bytes.
type response struct {
	*http.Response
	stallTimeout   time.Duration
	stallTimer     *time.Timer
	cancel         context.CancelCauseFunc
	link           *linkMeter
	progressTarget atomic.Int64
	progressBytes  int
	waitDuration   time.Duration
	onRead         func(byteCount int) // optional
	readDuration   time.Duration       // of the last Read
}

// httpRequest is one request, with the rules for its redirects and its response.
type httpRequest struct {
	method, url  string
	header       http.Header
	stallTimeout time.Duration
	requiresTLS  bool
}

// newPrefixRequest returns a request for the first length bytes of fileURL.
func newPrefixRequest(fileURL string, length int64, stallTimeout time.Duration) httpRequest {
	header := http.Header{"Range": {fmt.Sprintf("bytes=0-%d", length-1)}}
	return httpRequest{method: http.MethodGet, url: fileURL, header: header, stallTimeout: stallTimeout}
}

// fetchContent is like fetchBody for a whole body of at most sizeLimit bytes.
func (c *client) fetchContent(ctx context.Context, request httpRequest, sizeLimit int64) ([]byte, error) {
	content, err := c.fetchBody(ctx, request, sizeLimit+1)
	if int64(len(content)) > sizeLimit {
		return nil, fmt.Errorf("the body exceeds the size limit of %d bytes", sizeLimit)
	}
	return content, err
}

// fetchBody returns the first length bytes of a response that caches must revalidate.
func (c *client) fetchBody(ctx context.Context, request httpRequest, length int64) ([]byte, error) {
	request.header.Set("Cache-Control", "max-age=0")
	response, err := c.sendRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	defer response.Close()
	return io.ReadAll(io.LimitReader(progress.NewReader(ctx, response), length))
}

// sendRequest returns a response with status 200 or 206, or else ErrNotFound, a
// *statusError or a transport error.
func (c *client) sendRequest(parentContext context.Context, request httpRequest) (*response, error) {
	ctx, cancel := c.newRequestContext(parentContext)
	r := c.newResponse(request.stallTimeout, cancel)
	outgoing, err := http.NewRequestWithContext(ctx, request.method, request.url, nil)
	if err == nil {
		outgoing.Header = request.header
		outgoing.Header.Set("User-Agent", "pkgswarm")
		r.stallTimer.Reset(request.stallTimeout)
		chain := &redirectChain{client: c, requiresTLS: request.requiresTLS}
		r.Response, err = (&http.Client{Transport: chain}).Do(outgoing)
		r.stallTimer.Stop()
	}
	if err != nil {
		r.release()
		return nil, err
	}
	if refusesRange(request.header.Get("Range"), r.Response) {
		r.Close()
		request.header = request.header.Clone()
		request.header.Del("Range")
		return c.sendRequest(parentContext, request)
	}
	switch r.StatusCode {
	case http.StatusOK, http.StatusPartialContent:
		return r, nil
	case http.StatusNotFound, http.StatusGone, http.StatusRequestedRangeNotSatisfiable:
		err = ErrNotFound
	case http.StatusForbidden:
		err = errForbidden // Object stores answer 403 for a missing key.
	default:
		err = &statusError{
			statusCode: r.StatusCode,
			retryAfter: transport.ParseRetryAfter(r.Header.Get("Retry-After")),
			isPending:  r.Header.Get(index.PendingHeader) != "",
		}
	}
	if r.ContentLength <= maxDrainSize {
		r.stallTimeout /= 10
		_, _ = io.CopyN(io.Discard, r, maxDrainSize+1) // An error only costs the connection.
	}
	r.Close()
	return nil, err
}

// refusesRange reports whether response may be that of a server which has the file, but mishandles requestedRange.
// Such a server works for apt, which sends no Range for a new file.
func refusesRange(requestedRange string, response *http.Response) bool {
	if requestedRange == "" {
		return false
	}
	offset, _, err := parseContentRange(response.Header.Get("Content-Range"))
	switch response.StatusCode {
	case http.StatusBadRequest, http.StatusForbidden, http.StatusRequestedRangeNotSatisfiable,
		http.StatusInternalServerError, http.StatusNotImplemented:
		return true
	case http.StatusOK:
		return err == nil
	case http.StatusPartialContent:
		return err != nil || !strings.HasPrefix(requestedRange, fmt.Sprintf("bytes=%d-", offset))
	}
	return false
}

// newResponse returns a response whose stall timer is stopped.
func (c *client) newResponse(stallTimeout time.Duration, cancel context.CancelCauseFunc) *response {
	r := &response{stallTimeout: stallTimeout, cancel: cancel, link: &c.link}
	r.progressTarget.Store(minProgressBytes)
	r.link.recordBytes(r, 0, true)
	r.stallTimer = time.AfterFunc(math.MaxInt64, func() {
		switch {
		case !r.link.isSharingSlowLink(r, stallTimeout):
			cancel(errStalled)
		case r.progressTarget.Load() > minProgressBytes:
			cancel(errSlowShare)
		default:
			r.stallTimer.Reset(stallTimeout / 4)
		}
	})
	r.stallTimer.Stop()
	return r
}

func (r *response) release() {
	r.link.removeResponse(r)
	r.cancel(nil)
}

func (r *response) Read(buffer []byte) (int, error) {
	startTime := time.Now()
	r.stallTimer.Reset(r.stallTimeout - r.waitDuration)
	byteCount, err := r.Body.Read(buffer)
	r.stallTimer.Stop()
	r.readDuration = time.Since(startTime)
	r.waitDuration += r.readDuration
	r.progressBytes += byteCount
	hasProgressed := int64(r.progressBytes) >= r.progressTarget.Load()
	r.link.recordBytes(r, byteCount, hasProgressed)
	if hasProgressed {
		r.progressBytes, r.waitDuration = 0, 0
	}
	if r.onRead != nil {
		r.onRead(byteCount)
	}
	return byteCount, err
}

// isSilent reports whether the last Read waited for most of the stall timeout, which a slow transfer does not.
func (r *response) isSilent() bool { return r.readDuration > r.stallTimeout/2 }

func (r *response) Close() error {
	defer r.release()
	return r.Body.Close()
}

// parseContentRange returns the offset of the first byte, and the size of the whole file or -1 if that is unknown.
func parseContentRange(value string) (offset, size int64, err error) {
	var lastOffset int64
	var sizeText string
	_, err = fmt.Sscanf(value, "bytes %d-%d/%s", &offset, &lastOffset, &sizeText)
	if err == nil && offset >= 0 && offset <= lastOffset {
		if sizeText == "*" {
			return offset, -1, nil
		}
		if size, err := strconv.ParseInt(sizeText, 10, 64); err == nil && lastOffset < size {
			return offset, size, nil
		}
	}
	return 0, 0, fmt.Errorf("invalid Content-Range %.64q", value)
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
