package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pkgswarm/internal/format/index"
)

// Limits on the open sessions of one [UpgradeHandler].
const (
	maxUpgradedConnections          = 4096
	maxUpgradedConnectionsPerSource = 256
	// maxUpgradeRate, in handshakes per second, takes about half a core.
	maxUpgradeRate = 1000
)

const upgradeResponseFormat = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n"

// upgradeTransport uses HTTP/1.1 only, which a custom DialContext implies.
var upgradeTransport = &http.Transport{
	Proxy:                  http.ProxyFromEnvironment,
	DialContext:            NewHostDialFunc(newDialer()),
	DisableKeepAlives:      true,
	DisableCompression:     true,
	MaxResponseHeaderBytes: 16 << 10,
}

// refusalError is a response that does not upgrade the connection.
type refusalError struct {
	protocol, status string
	retryAfter       time.Duration
}

func (e *refusalError) Error() string {
	return fmt.Sprintf("expected an upgrade to %s, received status %q", e.protocol, e.status)
}

// UpgradeDialer observes the retry times of overloaded servers. The zero value is ready for concurrent use.
type UpgradeDialer struct {
	// retryTimes maps the URL of a server to the time.Time before which it is not dialed.
	retryTimes sync.Map
}

// Dial is like [DialUpgrade], but fails without a request until the retry time of the server's last refusal.
func (d *UpgradeDialer) Dial(ctx context.Context, identity *Identity, originURL string) (*Conn, error) {
	if retryTime, isSet := d.retryTimes.Load(originURL); isSet && time.Now().Before(retryTime.(time.Time)) {
		return nil, fmt.Errorf("open session with origin %s: it has requested a retry after %v", originURL, retryTime)
	}
	conn, err := DialUpgrade(ctx, identity, originURL)
	if refusal, isRefusal := errors.AsType[*refusalError](err); isRefusal {
		d.retryTimes.Store(originURL, time.Now().Add(min(refusal.retryAfter, MaxRetryAfter)))
	}
	return conn, err
}

// DialUpgrade opens a session with the origin at originURL through an HTTP
// upgrade. The remote key is not checked, because every piece is verified.
func DialUpgrade(ctx context.Context, identity *Identity, originURL string) (*Conn, error) {
	sessionURL, err := url.JoinPath(originURL, index.SessionPath)
	if err != nil {
		return nil, err
	}
	conn, err := DialProtocolUpgrade(ctx, identity, sessionURL, SessionProtocol)
	if err != nil {
		return nil, fmt.Errorf("open session with origin %s: %w", originURL, err)
	}
	return conn, nil
}

// DialProtocolUpgrade connects to the [ProtocolUpgradeHandler] at handlerURL. The caller checks the remote key.
func DialProtocolUpgrade(ctx context.Context, identity *Identity, handlerURL, protocol string) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket, err := requestUpgrade(ctx, handlerURL, protocol)
	if err != nil {
		return nil, err
	}
	return identity.Client(ctx, socket, protocol)
}

func requestUpgrade(ctx context.Context, handlerURL, protocol string) (net.Conn, error) {
	var socket net.Conn
	ctx = httptrace.WithClientTrace(
		ctx,
		&httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { socket = info.Conn }},
	)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, handlerURL, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Connection", "Upgrade")
	request.Header.Set("Upgrade", protocol)
	response, err := upgradeTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	stream, isUpgraded := response.Body.(io.ReadWriteCloser)
	if !isUpgraded {
		response.Body.Close()
		return nil, &refusalError{protocol, response.Status, ParseRetryAfter(response.Header.Get("Retry-After"))}
	}
	return upgradedSocket{Conn: socket, stream: stream}, nil
}

// upgradedSocket reads through the response body, which owns the HTTP client's read buffer.
type upgradedSocket struct {
	net.Conn
	stream io.Reader
}

func (s upgradedSocket) Read(buffer []byte) (int, error) { return s.stream.Read(buffer) }

func (s upgradedSocket) NetConn() net.Conn { return s.Conn }

// UpgradeHandler returns the handler for [index.SessionPath]. It passes each
// session to onSession, which owns it. Above its limits it answers 503 with a retry time.
func UpgradeHandler(identity *Identity, onSession func(*Conn)) http.Handler {
	return ProtocolUpgradeHandler(identity, SessionProtocol, onSession)
}

// ProtocolUpgradeHandler is [UpgradeHandler] for any protocol.
func ProtocolUpgradeHandler(identity *Identity, protocol string, onConn func(*Conn)) http.Handler {
	totalLimit := ComputeConnectionLimit(maxUpgradedConnections)
	connections := NewSourceLimiter(totalLimit, min(maxUpgradedConnectionsPerSource, totalLimit/2))
	handshakes := rate.NewLimiter(maxUpgradeRate, maxUpgradeRate)
	var retries RetrySchedule
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.EqualFold(request.Header.Get("Upgrade"), protocol) {
			writer.Header().Set("Upgrade", protocol)
			http.Error(writer, "expected header Upgrade: "+protocol, http.StatusUpgradeRequired)
			return
		}
		source, _ := netip.ParseAddrPort(request.RemoteAddr)
		conn, err := connections.admitConnection(source.Addr().Unmap(), func() (*Conn, error) {
			if !handshakes.Allow() {
				return nil, errConnectionLimit
			}
			return acceptUpgrade(request.Context(), identity, protocol, writer)
		})
		if err == nil {
			conn.clientAddress = source.Addr().Unmap()
			onConn(conn)
		} else if errors.Is(err, errConnectionLimit) {
			retries.RefuseRequest(writer)
		}
	})
}

func acceptUpgrade(
	ctx context.Context, identity *Identity, protocol string, writer http.ResponseWriter,
) (*Conn, error) {
	// The client sends nothing before it has read the response, so the server's read buffer is empty.
	socket, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return nil, err
	}
	if _, err := fmt.Fprintf(socket, upgradeResponseFormat, protocol); err != nil {
		socket.Close()
		return nil, err
	}
	return identity.Server(ctx, socket, protocol)
}
