package origin

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/daemon/service"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
)

// Admission limits of the HTTP server. A transfer beyond them gets an empty 503 at once.
const (
	maxConnectionCount      = 8192
	maxConnectionsPerSource = 512
	maxTransfersPerSource   = 64
	// writeStallTimeout ends a transfer whose client has stopped reading.
	writeStallTimeout = time.Minute
)

func (o *origin) serveHTTP(ctx context.Context, listener net.Listener) error {
	sessions := transport.UpgradeHandler(o.identity, o.exchange.AddSession)
	transfers := transport.NewSourceLimiter(o.MaxTransfers, maxTransfersPerSource)
	handler := func(writer http.ResponseWriter, request *http.Request) {
		requestPath := strings.TrimPrefix(path.Clean("/"+request.URL.Path), "/")
		// A response without content does not pass a transferWriter. An upgrade to a session clears the deadline.
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeStallTimeout))
		switch {
		case request.Method != http.MethodGet && request.Method != http.MethodHead:
			writer.Header().Set("Allow", "GET, HEAD")
			writer.WriteHeader(http.StatusMethodNotAllowed)
		case request.ContentLength != 0:
			// net/http would wait for the body before it sends the response, while the request holds a slot.
			writer.Header().Set("Connection", "close")
			writer.WriteHeader(http.StatusBadRequest)
		case (requestPath == index.SessionPath || requestPath == index.StatePath) && !o.isStateReleased():
			writer.WriteHeader(http.StatusServiceUnavailable)
		case requestPath == index.SessionPath:
			sessions.ServeHTTP(writer, request)
		case requestPath == index.StatePath:
			writer.Header().Set("Cache-Control", "no-cache")
			o.sendContent(writer, request, time.Time{}, bytes.NewReader(o.states.State().Encode()))
		default:
			release, err := transfers.AcquireSlot(parseSource(request.RemoteAddr))
			if err != nil {
				o.statistics.refusedRequestCount.Add(1)
				writer.Header().Set("Retry-After", "1")
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			defer release()
			o.serveFile(writer, request, requestPath)
		}
	}
	return service.ServeHTTP(ctx, &http.Server{Handler: http.HandlerFunc(handler), ConnState: newConnectionLimit()},
		listener)
}

// newConnectionLimit returns a hook that closes a connection above the limits at
// once. An upgraded connection counts against the limits of sessions instead.
func newConnectionLimit() func(net.Conn, http.ConnState) {
	limiter := transport.NewSourceLimiter(maxConnectionCount, maxConnectionsPerSource)
	var releases sync.Map
	return func(connection net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			if release, err := limiter.AcquireSlot(parseSource(connection.RemoteAddr().String())); err == nil {
				releases.Store(connection, release)
			} else {
				connection.Close()
			}
		case http.StateHijacked, http.StateClosed:
			if release, wasAdmitted := releases.LoadAndDelete(connection); wasAdmitted {
				release.(func())()
			}
		}
	}
}

func parseSource(remoteAddress string) netip.Addr {
	source, _ := netip.ParseAddrPort(remoteAddress)
	return source.Addr().Unmap()
}

// serveFile answers a request for an archive path or an object path.
func (o *origin) serveFile(writer http.ResponseWriter, request *http.Request, requestPath string) {
	// A recovery that ends during the lookups has still hidden the file from them.
	wasRecovering := o.isRecovering()
	// Without a tracker majority, a restored origin cannot know that a later generation exists.
	mayLackEntries := o.catalog.LacksRetired() || !o.statistics.isSynchronized.Load()
	sendAbsence := func(mayExist bool) {
		if mayExist || wasRecovering || o.isRecovering() {
			writer.Header().Set(index.PendingHeader, "1")
			writer.Header().Set("Retry-After", "1")
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			writer.WriteHeader(http.StatusNotFound)
		}
	}
	var modTime time.Time
	contentHash, err := index.ParseHash(path.Base(requestPath))
	if err != nil || requestPath != index.FormatObjectPath(contentHash) {
		record, found, err := o.catalog.Lookup(requestPath)
		if err != nil {
			o.Logger.Error("catalog lookup failed", "path", requestPath, "error", err)
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		// A retired mutable path would mix generations.
		if !found || record.Retired && debian.IsIndexPath(requestPath) && !debian.IsByHashPath(requestPath) {
			sendAbsence(debian.IsImmutablePath(requestPath) && mayLackEntries)
			return
		}
		contentHash, modTime = record.SHA256, record.ModTime
	}
	if debian.IsIndexPath(requestPath) {
		// Two publishes within one second would look like one.
		request.Header.Del("If-Modified-Since")
	}
	if debian.IsSuiteReleasePath(requestPath) && request.Header.Get("If-Range") != "" {
		// Two versions can have the same Date, which is their modification time.
		request.Header.Del("Range")
	}
	if file, found := o.store.AcquireHash(contentHash); found {
		defer file.Release()
		o.sendContent(writer, request, modTime, file.NewReader())
	} else if pieceHashes, found := o.store.LookupPieceHashes(contentHash); found {
		o.sendContent(writer, request, modTime, bytes.NewReader(pieceHashes))
	} else {
		sendAbsence(o.reportMissing(contentHash) || mayLackEntries && !o.isKnownHash(contentHash))
	}
}

// isKnownHash reports whether the catalog or a withdrawal names contentHash.
func (o *origin) isKnownHash(contentHash index.Hash) bool {
	_, isFile, _ := o.catalog.LookupHash(contentHash)
	return isFile || o.states.Roster().IsWithdrawn(contentHash)
}

// isRecovering reports whether the catalog or the store's database may lack a file that the origin has.
func (o *origin) isRecovering() bool {
	generation := o.catalog.Generation()
	if generation < o.states.StateVersion().Generation || generation == 0 && !o.statistics.isSynchronized.Load() {
		return true
	}
	return o.isStoreRebuilding()
}

// isStoreRebuilding reports whether the store's database may lack a stored file.
func (o *origin) isStoreRebuilding() bool {
	expired, cancel := context.WithTimeout(context.Background(), 0)
	defer cancel()
	return o.store.WaitForRebuild(expired) != nil
}

func (o *origin) sendContent(
	writer http.ResponseWriter, request *http.Request, modTime time.Time, content io.ReadSeeker,
) {
	// Each of thousands of ranges would cost the verification of a piece.
	if strings.Contains(request.Header.Get("Range"), ",") {
		request.Header.Del("Range")
	}
	writer.Header()["Content-Type"] = nil // Suppresses content sniffing.
	http.ServeContent(transferWriter{writer, &o.statistics.httpBytes}, request, "", modTime, content)
}

// transferWriter counts a response's bytes and gives each write a deadline.
type transferWriter struct {
	http.ResponseWriter
	sentBytes *atomic.Int64
}

func (w transferWriter) Write(data []byte) (int, error) {
	if err := http.NewResponseController(w.ResponseWriter).SetWriteDeadline(
		time.Now().Add(writeStallTimeout)); err != nil {
		return 0, err
	}
	length, err := w.ResponseWriter.Write(data)
	w.sentBytes.Add(int64(length))
	return length, err
}
