// Package contentserver is the HTTP server of the origin and of each replica. It serves the signed state, the
// objects, the archive's paths and the upgrade to a session.
package contentserver

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"path"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"pkgswarm/internal/daemon/service"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/storage/catalog"
	"pkgswarm/internal/storage/store"
)

// Config holds the dependencies of a [Server]. Its functions are called concurrently.
type Config struct {
	Store  *store.Store
	Logger *slog.Logger
	// MaxTransfers limits the concurrent transfers of files.
	MaxTransfers int
	// TrustedProxies lists the reverse proxies besides loopback ones. It is optional.
	TrustedProxies []netip.Prefix
	// Handlers maps paths without a leading slash, such as [index.SessionPath], to the handler of their GET requests.
	Handlers map[string]http.Handler
	// ReadState returns nil while the signed state must not leave the node. Sessions are then refused too.
	ReadState func() *index.SignedState
	// HasState, if not nil, reports whether the node has a state even though ReadState returns nil. The 503 then has
	// the header Retry-After.
	HasState func() bool
	// LookupPath returns the live or retired entry at an archive path.
	LookupPath func(ctx context.Context, archivePath string) (catalog.Record, bool, error)
	// IsRecovering reports whether any path or object may be absent only temporarily.
	IsRecovering func() bool
	// MayLackEntries reports whether an immutable path that LookupPath does not find may be published.
	MayLackEntries func() bool
	// ReportMissing is told of requested content that Store lacks. It reports whether the node may still get it.
	ReportMissing func(index.Hash) bool
	// ConfirmWithdrawals returns once IsWithdrawn is current, or no other node has answered in time.
	ConfirmWithdrawals func(context.Context)
	// IsWithdrawn reports whether the content must not leave the node, even if Store still has it.
	IsWithdrawn func(index.Hash) bool
	// MayBeWithdrawn reports whether stored content may be that of a withdrawal whose hash the node cannot know.
	MayBeWithdrawn func(index.Blob) bool
	// ConfirmGeneration reports whether another node confirms that ReadState has the newest generation.
	ConfirmGeneration func(context.Context) bool
	// IsKnownHash reports whether the catalog or a withdrawal names the content.
	IsKnownHash func(index.Hash) bool
}

// Server answers 503 with [index.PendingHeader] for a file that the node may still get, and 404 for any other
// that it lacks.
type Server struct {
	config                         Config
	transfers                      *transport.EvictingLimiter
	retries                        transport.RetrySchedule
	sentBytes, refusedRequestCount atomic.Int64
}

// New returns a server, which does nothing until [Server.Serve].
func New(config Config) *Server {
	return &Server{
		config:    config,
		transfers: transport.NewEvictingLimiter(config.MaxTransfers, maxTransfersPerSource, minTransferStallTime),
	}
}

// SentBytes returns the number of body bytes sent.
func (s *Server) SentBytes() int64 { return s.sentBytes.Load() }

// RefusedRequestCount returns the number of requests that exceeded a transfer limit.
func (s *Server) RefusedRequestCount() int64 { return s.refusedRequestCount.Load() }

// Serve answers the requests of listener until ctx is canceled.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	proxies := trustedProxies(s.config.TrustedProxies)
	handler := func(writer http.ResponseWriter, request *http.Request) {
		request.RemoteAddr = netip.AddrPortFrom(proxies.findClient(request), 0).String()
		requestPath := strings.TrimPrefix(path.Clean("/"+request.URL.Path), "/")
		// A response without content does not pass a transferWriter. An upgrade to a session clears the deadline.
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(writeStallTimeout))
		writer.Header().Set(wire.ProtocolVersionHeader, strconv.Itoa(wire.ProtocolVersion))
		switch {
		case request.Method != http.MethodGet && request.Method != http.MethodHead:
			writer.Header().Set("Allow", "GET, HEAD")
			writer.WriteHeader(http.StatusMethodNotAllowed)
		case request.ContentLength != 0:
			// net/http would wait for the body before it sends the response, while the request holds a slot.
			writer.Header().Set("Connection", "close")
			writer.WriteHeader(http.StatusBadRequest)
		case (requestPath == index.SessionPath || requestPath == index.StatePath ||
			requestPath == index.WithdrawnPath) && s.config.ReadState() == nil:
			if s.config.HasState != nil && s.config.HasState() {
				writer.Header().Set("Retry-After", "1")
			}
			writer.WriteHeader(http.StatusServiceUnavailable)
		case s.config.Handlers[requestPath] != nil:
			s.config.Handlers[requestPath].ServeHTTP(writer, request)
		case requestPath == index.StatePath:
			writer.Header().Set("Cache-Control", "no-cache")
			s.sendContent(writer, request, time.Time{}, bytes.NewReader(s.config.ReadState().Encode()))
		case requestPath == index.WithdrawnPath:
			writer.Header().Set("Cache-Control", "no-cache")
			s.sendContent(writer, request, time.Time{}, bytes.NewReader(s.config.ReadState().Roster.EncodeWithdrawn()))
		default:
			// net/http cancels the request's context at a half-close, after which the client still reads.
			if s.config.ConfirmWithdrawals(ctx); ctx.Err() != nil {
				panic(http.ErrAbortHandler)
			}
			s.serveTransfer(writer, request.WithContext(context.WithoutCancel(request.Context())), requestPath)
		}
	}
	connections := newConnectionTable(proxies)
	server := &http.Server{
		Handler:     http.HandlerFunc(handler),
		ConnContext: connections.admitConnection, ConnState: connections.handleStateChange,
	}
	listener = transport.DeferLateConnections(listener, s.config.Logger, s.isControlRequest)
	return service.ServeHTTP(ctx, server, listener)
}

func parseSource(remoteAddress string) netip.Addr {
	source, _ := netip.ParseAddrPort(remoteAddress)
	return source.Addr().Unmap()
}

// serveFile answers a request for an archive path or an object path.
func (s *Server) serveFile(writer http.ResponseWriter, request *http.Request, requestPath string) {
	// A recovery that ends during the lookups has still hidden the file from them.
	wasRecovering := s.config.IsRecovering()
	lackedEntries, generation := s.config.MayLackEntries(), s.config.ReadState().Version().Generation
	// A cut or a suspension may be undetected, and may have hidden a generation from the lookups.
	mayLackEntries := func() bool {
		return lackedEntries || !s.config.ConfirmGeneration(request.Context()) ||
			s.config.ReadState().Version().Generation != generation
	}
	sendAbsence := func(mayExist bool) {
		if mayExist || wasRecovering || s.config.IsRecovering() {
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
		record, found, err := s.config.LookupPath(request.Context(), requestPath)
		if err != nil {
			s.config.Logger.Error("catalog lookup failed", "path", requestPath, "error", err)
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		// A retired mutable path would mix generations.
		if !found || record.Retired && debian.IsIndexPath(requestPath) && !debian.IsByHashPath(requestPath) {
			sendAbsence(debian.IsImmutablePath(requestPath) && mayLackEntries())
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
	if s.config.IsWithdrawn(contentHash) {
		writer.WriteHeader(http.StatusNotFound)
	} else if blob, found := s.config.Store.LookupHash(contentHash); found && s.config.MayBeWithdrawn(blob) {
		sendAbsence(mayLackEntries())
	} else if file, found := s.config.Store.AcquireHash(contentHash); found {
		defer file.Release()
		s.sendContent(writer, request, modTime, file.NewReader())
	} else if pieceHashes, found := s.config.Store.LookupPieceHashes(contentHash); found {
		s.sendContent(writer, request, modTime, bytes.NewReader(pieceHashes))
	} else {
		sendAbsence(s.config.ReportMissing(contentHash) || !s.config.IsKnownHash(contentHash) && mayLackEntries())
	}
}

func (s *Server) sendContent(
	writer http.ResponseWriter, request *http.Request, modTime time.Time, content io.ReadSeeker,
) {
	// Each of thousands of ranges would cost the verification of a piece.
	if strings.Contains(request.Header.Get("Range"), ",") {
		request.Header.Del("Range")
	}
	writer.Header()["Content-Type"] = nil // Suppresses content sniffing.
	http.ServeContent(transferWriter{writer, &s.sentBytes}, request, "", modTime, content)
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
