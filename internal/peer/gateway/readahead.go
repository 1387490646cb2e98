package gateway

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/concurrency/stack"
	"pkgswarm/internal/daemon/service"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/transfer/demand"
)

// Limits of the unanswered requests of one connection. Beyond them, requests stay in the socket.
const (
	maxQueuedRequestCount = 1024
	maxQueuedRequestSize  = 512 << 10
)

// minQueuedRequestCount requests of a connection are read even if other clients hold every read-ahead slot.
const minQueuedRequestCount = 16

// halfClosedTimeoutDivisor shortens the stall timeout for a client that has ended its input.
const halfClosedTimeoutDivisor = 10

// queuedRequest is a request that has been read and not yet answered.
type queuedRequest struct {
	header           []byte
	route            route
	arrivalTime      time.Time
	hasReadAheadSlot bool
	// opening is nil unless the request's file is opened ahead of its response.
	opening *fileOpening
}

// fileOpening is an asynchronous call of [Archive.Open].
type fileOpening struct {
	cancel context.CancelCauseFunc
	// generation was current before the call.
	generation uint64
	// done is closed when file and err are set.
	done chan struct{}
	file File
	err  error
}

func (g *gateway) startOpening(ctx context.Context, request *http.Request) *fileOpening {
	ctx, cancel := context.WithCancelCause(ctx)
	opening := &fileOpening{cancel: cancel, generation: g.Archive.Generation(), done: make(chan struct{})}
	go func() {
		stack.Reserve()
		defer close(opening.done)
		opening.file, opening.err = g.openFile(ctx, request)
	}()
	return opening
}

// close cancels the call and closes its file.
func (o *fileOpening) close() {
	o.cancel(nil)
	<-o.done
	if o.err == nil {
		o.file.Close()
	}
}

// readAheadConn reads requests from a client ahead of net/http, which handles
// pipelined requests one at a time and does not notice a disconnect behind them.
//
// net/http reads the same requests from a pipe, and writes to the socket directly.
type readAheadConn struct {
	// Conn is net/http's end of the pipe.
	net.Conn
	socket  net.Conn
	gateway *gateway
	// slot counts a running handler as work, except during its writes.
	slot *transport.Slot
	// ctx is canceled when the client disconnects or the gateway stops.
	ctx    context.Context
	cancel context.CancelFunc
	// requests holds the requests whose handler has not started.
	requests   queue[*queuedRequest]
	queuedSize *semaphore.Weighted
	// headers holds those that net/http has not read. headerQueued signals a new one, and is closed after the last.
	headers      queue[[]byte]
	headerQueued chan struct{}
	// dequeued signals that a request has left requests.
	dequeued chan struct{}
	// handlerMutex is held while a handler runs.
	handlerMutex sync.Mutex
	// stallCount is the number of consecutive responses that timed out. handlerMutex guards it.
	stallCount int
	// writeMutex is held during a write. It guards hasWritten, which waitForResponses clears.
	writeMutex sync.Mutex
	hasWritten bool
	closeOnce  sync.Once
	closed     chan struct{}
}

// startReadAhead waits for a connection slot. It takes ownership of socket.
func (g *gateway) startReadAhead(ctx context.Context, socket net.Conn) (net.Conn, error) {
	// One address may be a proxy of many clients, so only the total limit applies.
	slot, err := g.connectionSlots.WaitForSlot(ctx, netip.IPv6Loopback(), func() { socket.Close() })
	if err != nil {
		socket.Close()
		return nil, err
	}
	slot.WatchSocket(socket)
	serverEnd, forwarderEnd := net.Pipe()
	connection := &readAheadConn{
		Conn:         serverEnd,
		socket:       socket,
		gateway:      g,
		slot:         slot,
		dequeued:     make(chan struct{}, 1),
		queuedSize:   semaphore.NewWeighted(maxQueuedRequestSize),
		headerQueued: make(chan struct{}, 1),
		closed:       make(chan struct{}),
	}
	ctx = context.WithValue(ctx, localClientContextKey{}, isClientAllowed(socket.RemoteAddr(), nil))
	connection.ctx, connection.cancel = context.WithCancel(demand.WithClient(ctx, demand.NewClient(), 0))
	g.workers.Go(func() { connection.forwardHeaders(forwarderEnd) })
	g.workers.Go(func() {
		defer slot.Release()
		if isHalfClosed := connection.readRequests(); isHalfClosed {
			connection.waitForResponses()
		}
		connection.cancel()
		close(connection.headerQueued)
		<-connection.closed
		connection.handlerMutex.Lock()
		defer connection.handlerMutex.Unlock()
		for connection.requests.countItems() > 0 {
			request, _ := connection.requests.popItem()
			connection.releaseRequest(request)
		}
	})
	return connection, nil
}

// readRequests queues requests until the client's input ends. It reports whether the client may still be reading.
func (c *readAheadConn) readRequests() (isHalfClosed bool) {
	client := demand.FromContext(c.ctx).Client
	isApt := false
	reader := bufio.NewReader(c.socket)
	parseBuffer := bufio.NewReader(nil)
	for requestIndex := 0; ; requestIndex++ {
		for c.requests.countItems() > maxQueuedRequestCount {
			select {
			case <-c.dequeued:
			case <-c.ctx.Done():
				return false
			}
		}
		header, err := readHeader(reader)
		if err != nil || c.queuedSize.Acquire(c.ctx, int64(len(header))) != nil {
			// apt never half-closes, so its downloads end at once.
			return errors.Is(err, io.EOF) && !isApt
		}
		ctx := demand.WithClient(c.ctx, client, uint64(requestIndex))
		queued := &queuedRequest{header: header, hasReadAheadSlot: c.acquireReadAheadSlot()}
		parseBuffer.Reset(bytes.NewReader(header))
		if request, err := http.ReadRequest(parseBuffer); err != nil {
			// net/http answers 400 and closes the connection, but only after 4 bytes. header has at least 3.
			header = append(header, '\n')
		} else {
			isApt = isFromApt(request)
			queued.route = routeRequest(request, requestIndex)
			if queued.route == routeRedirect {
				// apt repeats this request only after its next response. Fetch the file meanwhile.
				defer c.gateway.startOpening(ctx, request).close()
			} else if queued.route == routeFile && queued.hasReadAheadSlot {
				queued.opening = c.gateway.startOpening(ctx, request)
			}
		}
		queued.arrivalTime = time.Now()
		c.requests.pushItem(queued)
		c.headers.pushItem(header)
		notify.SendSignal(c.headerQueued)
	}
}

// forwardHeaders writes the queued headers to net/http's pipe, and closes that after the last.
func (c *readAheadConn) forwardHeaders(pipe io.WriteCloser) {
	defer pipe.Close()
	for range c.headerQueued {
		for header, isFound := c.headers.popItem(); isFound; header, isFound = c.headers.popItem() {
			_, _ = pipe.Write(header) // Fails only after Close, which also ends readRequests.
		}
	}
}

// acquireReadAheadSlot waits for a slot only while the connection has other requests to answer, so the
// slots that other clients hold never block it. Meanwhile its further requests stay in the socket.
func (c *readAheadConn) acquireReadAheadSlot() bool {
	for {
		select {
		case c.gateway.readAheadSlots <- struct{}{}:
			return true
		default:
		}
		if c.requests.countItems() < minQueuedRequestCount {
			return false
		}
		select {
		case c.gateway.readAheadSlots <- struct{}{}:
			return true
		case <-c.dequeued:
		case <-c.ctx.Done():
			return false
		}
	}
}

// waitForResponses waits until every queued request is answered. TCP does not tell a half-closed
// client from one that has left until a write fails, so the wait also ends when nothing is written.
func (c *readAheadConn) waitForResponses() {
	for hasWritten := true; hasWritten && c.ctx.Err() == nil; {
		ctx, cancel := context.WithTimeout(c.ctx, c.gateway.StallTimeout/halfClosedTimeoutDivisor)
		err := c.queuedSize.Acquire(ctx, maxQueuedRequestSize)
		cancel()
		if err == nil {
			return
		}
		c.writeMutex.Lock()
		hasWritten = c.hasWritten
		c.hasWritten = false
		c.writeMutex.Unlock()
	}
}

// readHeader skips leading empty lines, and returns the bytes up to and including the next empty line.
func readHeader(reader io.ByteReader) ([]byte, error) {
	header := make([]byte, 0, 256)
	for len(header) < service.MaxHeaderSize {
		nextByte, err := reader.ReadByte()
		if err != nil {
			return nil, err
		}
		if len(header) == 0 && (nextByte == '\r' || nextByte == '\n') {
			continue
		}
		header = append(header, nextByte)
		if nextByte == '\n' && (bytes.HasSuffix(header, []byte("\n\r\n")) || bytes.HasSuffix(header, []byte("\n\n"))) {
			return header, nil
		}
	}
	return nil, errors.New("request header exceeds the size limit")
}

// handleNextRequest passes the oldest queued request to handler, and then releases it.
func (c *readAheadConn) handleNextRequest(handler func(*queuedRequest)) {
	c.handlerMutex.Lock()
	defer c.handlerMutex.Unlock()
	request, isFound := c.requests.popItem()
	if !isFound {
		panic(http.ErrAbortHandler)
	}
	notify.SendSignal(c.dequeued)
	c.slot.AddWork(1)
	defer c.slot.AddWork(-1)
	defer c.releaseRequest(request)
	handler(request)
}

func (c *readAheadConn) releaseRequest(request *queuedRequest) {
	if request.opening != nil {
		request.opening.close()
	}
	if request.hasReadAheadSlot {
		<-c.gateway.readAheadSlots
	}
	c.queuedSize.Release(int64(len(request.header)))
}

func (c *readAheadConn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.hasWritten = true
	c.slot.AddWork(-1)
	defer c.slot.AddWork(1)
	return c.socket.Write(data)
}

func (c *readAheadConn) SetWriteDeadline(deadline time.Time) error {
	return c.socket.SetWriteDeadline(deadline)
}

func (c *readAheadConn) LocalAddr() net.Addr { return c.socket.LocalAddr() }

func (c *readAheadConn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

func (c *readAheadConn) Close() error {
	c.cancel()
	c.closeOnce.Do(func() { close(c.closed) })
	return errors.Join(c.Conn.Close(), c.socket.Close())
}
