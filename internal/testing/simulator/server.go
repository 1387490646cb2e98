package simulator

const (
	httpHeaderSize = 250
	// chunkSize is the unit in which a server sends a response.
	chunkSize = 16 << 10
)

// server is the HTTP server of a mirror or of the origin. Its responses share the uplink equally, as TCP flows do.
type server struct {
	*host
	// ready holds the responses whose congestion window permits another chunk.
	ready       []*response
	isScheduled bool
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
	c, client := r.connection, r.client
	c.inFlightSize += size
	s.markReady(r)
	chunk := sentChunk{
		size: size, deliveredSize: c.deliveredSize, sentAt: s.now, isApplicationLimited: r.unsentSize == 0,
	}
	s.transmit(client, size, func() {
		delay := client.computeDelay(s.host)
		lostSize := int(client.downlink.computeLossRate(client.now, 2*delay) * float64(size))
		client.scheduleOn(s.process, client.now+delay, func() {
			s.uplink.enqueue(s.now, lostSize)
			c.handleAcknowledgement(s.now, 2*delay, chunk)
			s.markReady(r)
			s.sendChunks()
		})
		r.onChunk(size)
	})
}
