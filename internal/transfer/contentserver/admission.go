package contentserver

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/network/transport"
)

// Admission limits of the HTTP server. Sessions, which carry the first copies, have their own.
const (
	DefaultMaxTransfers     = 256
	maxTransfersPerSource   = 64
	maxConnectionCount      = 8192
	maxConnectionsPerSource = 512
	// At a limit, a new connection replaces one that has had no request in progress for minConnectionIdleTime.
	minConnectionIdleTime = 250 * time.Millisecond
	// At a limit, a new transfer replaces one whose client has read nothing for minTransferStallTime.
	minTransferStallTime = 5 * time.Second
	// writeStallTimeout ends a transfer whose client has stopped reading.
	writeStallTimeout = time.Minute
)

type connectionContextKey struct{}

// connectionTable applies the connection limits through the hooks of [http.Server].
type connectionTable struct {
	limiter *transport.EvictingLimiter
	proxies trustedProxies
	// slots maps each admitted net.Conn to its *transport.Slot.
	slots sync.Map
}

// admittedConnection is the value of connectionContextKey.
type admittedConnection struct {
	net.Conn
	slot *transport.Slot
}

func newConnectionTable(proxies trustedProxies) *connectionTable {
	totalLimit := transport.ComputeConnectionLimit(maxConnectionCount)
	// Under a low limit of open files, one address still cannot occupy every connection.
	sourceLimit := min(maxConnectionsPerSource, totalLimit/2)
	return &connectionTable{
		limiter: transport.NewEvictingLimiter(totalLimit, sourceLimit, minConnectionIdleTime),
		proxies: proxies,
	}
}

// admitConnection blocks the accept loop at the total limit. It closes connection at the limit of its source.
func (t *connectionTable) admitConnection(ctx context.Context, connection net.Conn) context.Context {
	source := parseSource(connection.RemoteAddr().String())
	if t.proxies.containsAddress(source) {
		source = netip.IPv6Loopback() // Only the total limit applies to loopback.
	}
	slot, err := t.limiter.WaitForSlot(ctx, source, func() { connection.Close() })
	if err != nil {
		connection.Close()
		return ctx
	}
	t.slots.Store(connection, slot)
	return context.WithValue(ctx, connectionContextKey{}, admittedConnection{connection, slot})
}

// handleStateChange releases the slot of a connection that is closed, or upgraded to a session.
func (t *connectionTable) handleStateChange(connection net.Conn, state http.ConnState) {
	if state != http.StateHijacked && state != http.StateClosed {
		return
	}
	if slot, wasAdmitted := t.slots.LoadAndDelete(connection); wasAdmitted {
		slot.(*transport.Slot).Release()
	}
}

// isControlRequest reports whether requestPrefix asks for the state, a session or replication, and not for a file.
func (s *Server) isControlRequest(requestPrefix []byte) bool {
	_, target, _ := strings.Cut(string(requestPrefix), " /")
	if end := strings.IndexAny(target, " ?"); end >= 0 {
		target = target[:end]
	}
	return s.config.Handlers[target] != nil || target == index.StatePath || target == index.WithdrawnPath
}

// serveTransfer answers a request for a file within the transfer limits, and refuses it beyond them.
func (s *Server) serveTransfer(writer http.ResponseWriter, request *http.Request, requestPath string) {
	connection := request.Context().Value(connectionContextKey{}).(admittedConnection)
	slot, err := s.transfers.AcquireSlot(parseSource(request.RemoteAddr), func() { connection.Close() })
	if err != nil {
		s.refusedRequestCount.Add(1)
		s.retries.RefuseRequest(writer)
		return
	}
	defer slot.Release()
	slot.WatchSocket(connection.Conn)
	// The transfer limit bounds these connections, so a flood of new ones does not evict a slow client.
	connection.slot.AddWork(1)
	defer connection.slot.AddWork(-1)
	slot.AddWork(1)
	s.serveFile(slotWriter{writer, slot}, request, requestPath)
}

// slotWriter marks slot as blocked during each write.
type slotWriter struct {
	http.ResponseWriter
	slot *transport.Slot
}

func (w slotWriter) Write(data []byte) (int, error) {
	w.slot.AddWork(-1)
	defer w.slot.AddWork(1)
	return w.ResponseWriter.Write(data)
}

func (w slotWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
