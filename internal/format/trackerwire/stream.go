package trackerwire

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"pkgswarm/internal/concurrency/stack"
	"pkgswarm/internal/format/wire"
)

const (
	// ResponseTimeout is the silence after which an end that owes a response counts as failed.
	ResponseTimeout = 2 * time.Second
	// KeepaliveInterval is the time between pings on an idle connection.
	KeepaliveInterval = time.Minute
	// idleTimeout is the silence after which any connection is closed.
	idleTimeout  = 2*KeepaliveInterval + 10*time.Second
	writeTimeout = 30 * time.Second
	// TimeoutSlack is the time by which idleTimeout and writeTimeout may end earlier.
	TimeoutSlack = 5 * time.Second
	// maxPooledQueueSize keeps the snapshot of a link out of queuePool.
	maxPooledQueueSize = 16 << 10
	// readBufferSize is small because TLS buffers a whole record already.
	readBufferSize = 64
)

// ErrSilent is the result of [Stream.WaitForInput] after a timeout.
var ErrSilent = fmt.Errorf("no response: %w", os.ErrDeadlineExceeded)

var queuePool = sync.Pool{New: func() any { return new([]byte) }}

// Stream sends and receives messages on a connection. Sending never blocks, and
// an idle stream has no goroutine or buffer for it. All methods except HasInput,
// WaitForInput, Receive and TakeReceivedSize are safe for concurrent use.
type Stream struct {
	conn           net.Conn
	reader         *bufio.Reader
	queueSizeLimit int
	// receivedSize and isBetweenMessages belong to the caller of Receive, and writeDeadline to that of flushQueue.
	isBetweenMessages bool
	receivedSize      int
	writeDeadline     time.Time

	mu sync.Mutex
	// queue is nil while no message waits.
	queue      *[]byte
	flushTimer *time.Timer
	// flushAt is the time at which flushTimer fires, or zero if it is not set.
	flushAt          time.Time
	isFlushing       bool
	awaitingResponse bool
	readDeadline     time.Time
	failure          error
}

// NewStream returns a stream that fails when more than queueSizeLimit bytes wait to be written.
func NewStream(conn net.Conn, queueSizeLimit int) *Stream {
	stream := &Stream{conn: conn, queueSizeLimit: queueSizeLimit}
	stream.reader = bufio.NewReaderSize(deadlineReader{stream}, readBufferSize)
	return stream
}

// SetReadBufferSize suits the stream to a high rate of messages. It must precede the first Receive.
func (s *Stream) SetReadBufferSize(size int) { s.reader = bufio.NewReaderSize(deadlineReader{s}, size) }

// Send queues message. It is written after at most maxDelay, in one batch with every other queued message.
func (s *Stream) Send(message proto.Message, maxDelay time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return
	}
	var err error
	if s.queue == nil {
		s.queue = queuePool.Get().(*[]byte)
	}
	*s.queue, err = wire.AppendMessage(*s.queue, message)
	if err != nil {
		s.closeLocked(fmt.Errorf("encode message: %w", err))
		return
	}
	if len(*s.queue) > s.queueSizeLimit {
		s.closeLocked(fmt.Errorf("send queue of %d bytes exceeds the limit %d", len(*s.queue), s.queueSizeLimit))
		return
	}
	if s.isFlushing {
		return
	}
	if maxDelay <= 0 {
		s.isFlushing = true
		go s.flushQueue()
		return
	}
	flushAt := time.Now().Add(maxDelay)
	switch {
	case s.flushTimer == nil:
		s.flushTimer = time.AfterFunc(maxDelay, s.handleFlushTimer)
	case s.flushAt.IsZero():
		s.flushTimer.Reset(maxDelay)
	case flushAt.Before(s.flushAt):
		// Resetting a pending timer to an earlier time makes the runtime scan all timers, one for each connection.
		s.flushTimer.Stop()
		s.flushTimer = time.AfterFunc(maxDelay, s.handleFlushTimer)
	default:
		return
	}
	s.flushAt = flushAt
}

func (s *Stream) handleFlushTimer() {
	s.mu.Lock()
	// A timer that Send has just replaced may get here too. It writes the messages of its successor early.
	s.flushAt = time.Time{}
	isDue := !s.isFlushing && s.queue != nil
	s.isFlushing = s.isFlushing || isDue
	s.mu.Unlock()
	if isDue {
		s.flushQueue()
	}
}

// flushQueue is called by whoever has set isFlushing.
func (s *Stream) flushQueue() {
	stack.Reserve()
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.queue != nil {
		batch := s.queue
		s.queue = nil
		s.mu.Unlock()
		err := s.writeBatch(*batch)
		if *batch = (*batch)[:0]; cap(*batch) <= maxPooledQueueSize {
			queuePool.Put(batch)
		}
		s.mu.Lock()
		if err != nil {
			s.closeLocked(err)
		}
	}
	s.isFlushing = false
}

func (s *Stream) writeBatch(batch []byte) error {
	if deadline := time.Now().Add(writeTimeout); deadline.Sub(s.writeDeadline) >= TimeoutSlack {
		s.writeDeadline = deadline
		if err := s.conn.SetWriteDeadline(deadline); err != nil {
			return err
		}
	}
	_, err := s.conn.Write(batch)
	return err
}

// ExpectResponse makes Receive fail unless data arrives within [ResponseTimeout].
// It returns false if a response was expected already.
func (s *Stream) ExpectResponse() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.awaitingResponse {
		return false
	}
	s.awaitingResponse = true
	s.resetReadDeadlineLocked()
	return true
}

func (s *Stream) resetReadDeadlineLocked() {
	timeout := idleTimeout
	if s.awaitingResponse {
		timeout = ResponseTimeout
	}
	deadline := time.Now().Add(timeout)
	// Changing the timer for every read took 3% of a loaded tracker's time.
	if !s.awaitingResponse && deadline.Sub(s.readDeadline) < TimeoutSlack {
		return
	}
	s.readDeadline = deadline
	if err := s.conn.SetReadDeadline(deadline); err != nil {
		s.closeLocked(err)
	}
}

// HasInput reads the connection once, and returns false if that fails with [syscall.EAGAIN].
// The next Receive gets the data or any other error.
func (s *Stream) HasInput() bool {
	_, err := s.reader.Peek(1)
	if errors.Is(err, syscall.EAGAIN) {
		return false
	}
	_ = s.closeOnError(err)
	return true
}

// WaitForInput returns nil when the next message has begun. A timeout returns [ErrSilent] and leaves the stream open.
// Any other failure is like one of Receive.
func (s *Stream) WaitForInput() error {
	s.isBetweenMessages = true
	_, err := s.reader.Peek(1)
	s.isBetweenMessages = false
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return ErrSilent
	}
	return s.closeOnError(err)
}

// CloseIfSilent applies the timeouts to a stream that no goroutine is reading.
func (s *Stream) CloseIfSilent(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.readDeadline.IsZero() && now.After(s.readDeadline) {
		s.closeLocked(os.ErrDeadlineExceeded)
	}
}

// Receive reads the next message, which may have up to sizeLimit bytes. On
// failure it closes the stream and returns the stream's first error.
func (s *Stream) Receive(message proto.Message, sizeLimit int) error {
	return s.closeOnError(wire.ReadMessage(s.reader, message, sizeLimit))
}

func (s *Stream) closeOnError(err error) error {
	if err == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closeLocked(err)
	return s.failure
}

// TakeReceivedSize returns the number of bytes read since its previous call.
func (s *Stream) TakeReceivedSize() int {
	size := s.receivedSize
	s.receivedSize = 0
	return size
}

// Close closes the connection and discards the queued messages.
func (s *Stream) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closeLocked(net.ErrClosed)
}

func (s *Stream) closeLocked(cause error) {
	if s.failure == nil {
		s.failure, s.queue = cause, nil
		s.conn.Close()
	}
}

// deadlineReader applies the timeouts to each read, so that neither a long
// message on a slow link nor a slow consumer counts as silence.
type deadlineReader struct{ stream *Stream }

func (r deadlineReader) Read(buffer []byte) (int, error) {
	s := r.stream
	s.mu.Lock()
	s.resetReadDeadlineLocked()
	s.mu.Unlock()
	length, err := s.conn.Read(buffer)
	s.receivedSize += length
	s.mu.Lock()
	s.awaitingResponse = false
	if errors.Is(err, os.ErrDeadlineExceeded) && !s.isBetweenMessages {
		// The decoder repeats a read that fails inside a frame, which would start another timeout.
		s.closeLocked(err)
	}
	s.mu.Unlock()
	return length, err
}
