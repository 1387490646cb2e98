package simulator

import "time"

const (
	httpHeaderSize = 250
	// chunkSize is the unit in which a server sends a response.
	chunkSize = 16 << 10
	// queueDelay is the length of a link's queue. TCP keeps it full, and loses the packets beyond it.
	queueDelay = 100 * time.Millisecond
)

// server is the HTTP server of a mirror or of the origin. Its responses share the uplink equally, as TCP flows do.
type server struct {
	*host
	// ready holds the responses whose congestion window permits another chunk.
	ready       []*response
	isScheduled bool
}

// httpConnection is the server's end of a TCP connection.
type httpConnection struct {
	window, inFlightSize int
	// reducedAt is the time of the last loss, or zero during the first slow start.
	reducedAt  time.Duration
	lastSentAt time.Duration
}

// response is the body of one HTTP response. Once it is started, only the server accesses its mutable fields.
type response struct {
	// Immutable.
	client     *host
	connection *httpConnection
	// onChunk is called as an event of the client.
	onChunk func(size int)

	unsentSize int64
	isReady    bool
}

func (s *server) startResponse(r *response) {
	c := r.connection
	idleTimeoutCount := (s.now - c.lastSentAt) / (minRetransmissionTimeout + 2*s.computeDelay(r.client))
	c.window = max(c.window>>idleTimeoutCount, initialCongestionWindow)
	s.markReady(r)
	s.sendChunks()
}

func (s *server) markReady(r *response) {
	if !r.isReady && r.unsentSize > 0 && r.connection.inFlightSize < r.connection.window {
		r.isReady = true
		s.ready = append(s.ready, r)
	}
}

func (s *server) sendChunks() {
	for len(s.ready) > 0 && !s.isScheduled {
		if sendTime := s.uplink.freeAt - queueDelay; sendTime > s.now {
			s.isScheduled = true
			s.scheduleAt(sendTime, func() {
				s.isScheduled = false
				// This chunk is unconditional, so that the origin's sessions cannot starve its responses.
				s.sendChunk()
				s.sendChunks()
			})
			return
		}
		s.sendChunk()
	}
}

func (s *server) sendChunk() {
	r := s.ready[0]
	s.ready, r.isReady = s.ready[1:], false
	size := int(min(chunkSize, r.unsentSize))
	if size == 0 {
		return
	}
	r.unsentSize -= int64(size)
	r.connection.inFlightSize += size
	r.connection.lastSentAt = s.now
	s.markReady(r)
	client := r.client
	s.transmit(client, size, func() {
		isLoss := client.downlink.freeAt > client.now+queueDelay
		client.scheduleOn(s.process, client.now+client.computeDelay(s.host), func() {
			s.handleAcknowledgement(r, size, isLoss)
		})
		r.onChunk(size)
	})
}

// handleAcknowledgement applies slow start, additive increase, and CUBIC's multiplicative decrease.
func (s *server) handleAcknowledgement(r *response, size int, isLoss bool) {
	switch c := r.connection; {
	case isLoss && s.now-c.reducedAt > queueDelay+2*s.computeDelay(r.client):
		c.window, c.reducedAt = max(c.window*7/10, initialCongestionWindow), s.now
	case isLoss || c.window > 2*c.inFlightSize:
	case c.reducedAt == 0:
		c.window += size
	default:
		c.window += size * chunkSize / c.window
	}
	r.connection.inFlightSize -= size
	s.markReady(r)
	s.sendChunks()
}
