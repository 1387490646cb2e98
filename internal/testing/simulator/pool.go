package simulator

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"pkgswarm/internal/transfer/scheduler"
)

// These values are those of the mirror pool.
const (
	maxTransferCount       = 48
	maxServerTransferCount = 16
	// maxSharedTimeouts is the number of stall timeouts that a transfer gets while others progress.
	maxSharedTimeouts = 6
	stallTimeout      = 10 * time.Second
	// staleDuration is how long a mirror is assumed to lack a generation.
	staleDuration = 8 * time.Second
	// bypassDuration is how long a mirror is skipped after a stall.
	bypassDuration = time.Minute
	// contentProbeInterval is the time for which a content server's answer is awaited before the next one is probed.
	contentProbeInterval = 300 * time.Millisecond
)

// pool models a peer's mirror pool: server selection, limits of concurrency, and persistent connections.
type pool struct {
	// servers is indexed like simulation.servers. It is nil before the first request.
	servers []*serverHistory
	// queue holds the requests that wait for a transfer to end.
	queue      []*serverRequest
	progressAt time.Duration
}

// serverHistory is what a pool knows about one server.
type serverHistory struct {
	server          *server
	transferCount   int
	idleConnections []*httpConnection
	// confirmedGeneration is the highest generation of which the server delivered a piece.
	confirmedGeneration int
	staleGeneration     int
	staleEnd, bypassEnd time.Duration
}

// serverRequest is one call of FetchFromServer.
type serverRequest struct {
	*scheduler.ServerRequest
	download  *download
	nextPiece int
	// candidates holds the servers that have not been tried.
	candidates []*serverHistory
	hasStalled bool
	// transfer is nil while the request is queued.
	transfer *transfer
}

// transfer is one attempt of a request on one server.
type transfer struct {
	target   *serverHistory
	response *response
	// bufferedSize is the received part of the next piece. It is negative before the first piece begins.
	bufferedSize int
	progressAt   time.Duration
}

func (n *node) FetchFromServer(request *scheduler.ServerRequest) {
	for _, s := range n.servers[len(n.pool.servers):] {
		n.pool.servers = append(n.pool.servers, &serverHistory{server: s})
	}
	candidates := slices.Clone(n.pool.servers[len(n.contentServers):])
	if request.FromOrigin {
		candidates = slices.Clone(n.pool.servers[:len(n.contentServers)])
	}
	n.scheduler.Random.Shuffle(len(candidates), func(i, j int) {
		candidates[i], candidates[j] = candidates[j], candidates[i]
	})
	d := n.downloads[request.Key]
	r := &serverRequest{ServerRequest: request, download: d, nextPiece: request.FirstPiece, candidates: candidates}
	d.serverRequests = append(d.serverRequests, r)
	n.pool.queue = append(n.pool.queue, r)
	n.scheduleAt(n.now, n.startTransfers)
}

// startTransfers starts the queued requests for which a server has room, and fails those without a server.
func (n *node) startTransfers() {
	queue := n.pool.queue
	n.pool.queue = nil
	for _, r := range queue {
		n.removeUnusableServers(r)
		if len(r.candidates) == 0 {
			result := scheduler.ServerNotFound
			if r.hasStalled {
				result = scheduler.ServerFailed
			}
			n.finishServerRequest(r, result)
		} else if target := n.selectServer(r); target != nil {
			n.startTransfer(r, target)
		} else {
			n.pool.queue = append(n.pool.queue, r)
		}
	}
}

func (n *node) removeUnusableServers(r *serverRequest) {
	r.candidates = slices.DeleteFunc(r.candidates, func(h *serverHistory) bool {
		isBypassed := n.now < h.bypassEnd
		r.hasStalled = r.hasStalled || isBypassed
		return isBypassed || h.staleGeneration == r.download.generation && n.now < h.staleEnd
	})
}

// selectServer returns the least loaded candidate, with a preference for those known to have the generation.
// It returns nil if the request must wait.
func (n *node) selectServer(r *serverRequest) *serverHistory {
	var best *serverHistory
	var bestCost, totalCount int
	limit := maxServerTransferCount
	if !r.FromOrigin {
		limit = cmp.Or(n.trace.Servers.MirrorConnectionLimit, limit)
	}
	for _, h := range r.candidates {
		totalCount += h.transferCount
		cost := h.transferCount
		if !r.FromOrigin && h.confirmedGeneration < r.download.generation {
			cost += maxServerTransferCount / 4
		}
		if h.transferCount < limit && (best == nil || cost < bestCost) {
			best, bestCost = h, cost
		}
	}
	if totalCount >= maxTransferCount {
		return nil
	}
	return best
}

func (n *node) startTransfer(r *serverRequest, target *serverHistory) {
	d, s := r.download, target.server
	t := &transfer{target: target, bufferedSize: -httpHeaderSize, progressAt: n.now}
	if d.NeedsPieceHashes() && !d.hasPieceHashes {
		t.bufferedSize -= httpHeaderSize + d.PieceCount()*sha256.Size
	}
	offset, _ := d.PieceRange(r.nextPiece)
	lastOffset, lastSize := d.PieceRange(r.FirstPiece + r.PieceCount - 1)
	t.response = &response{
		client: n.host, unsentSize: lastOffset + int64(lastSize-t.bufferedSize) - offset,
		onChunk: func(size int) { n.handleChunk(r, t, size) },
	}
	r.transfer = t
	r.candidates = slices.DeleteFunc(r.candidates, func(h *serverHistory) bool { return h == target })
	target.transferCount++

	sendTime := n.now
	if lastIndex := len(target.idleConnections) - 1; lastIndex >= 0 {
		t.response.connection = target.idleConnections[lastIndex]
		target.idleConnections = target.idleConnections[:lastIndex]
	} else {
		t.response.connection = &httpConnection{window: initialCongestionWindow}
		sendTime += 2 * n.computeDelay(s.host)
	}
	n.scheduleAt(sendTime, func() {
		if r.transfer == t {
			n.sendHTTPRequest(r, t)
		}
	})
	n.watchTransfer(r, t)
}

func (n *node) sendHTTPRequest(r *serverRequest, t *transfer) {
	b, s, isOrigin := r.download.blob, t.target.server, r.FromOrigin
	if isOrigin && s.host == n.origin.host && n.origin.isDestroyed {
		n.scheduleAt(n.now+contentProbeInterval, func() {
			if r.transfer == t {
				t.target.bypassEnd, r.hasStalled = n.now+bypassDuration, true
				n.endTransfer(r)
				n.pool.queue = append(n.pool.queue, r)
			}
		})
		return
	}
	n.transmit(s.host, httpHeaderSize, func() {
		if isOrigin || n.isOnMirrors(b, s.now) {
			s.startResponse(t.response)
			return
		}
		s.transmit(n.host, httpHeaderSize, func() {
			if r.transfer == t {
				n.handleNotFound(r, t)
			}
		})
	})
}

// handleNotFound probes all other mirrors at once, which takes a connection and a request. All mirrors
// synchronize together, so none has the blob.
func (n *node) handleNotFound(r *serverRequest, t *transfer) {
	if r.EndsAtFirstMiss {
		r.candidates = nil
	}
	var probeTime time.Duration
	for _, h := range r.candidates {
		probeTime = max(probeTime, 4*n.computeDelay(h.server.host))
	}
	n.scheduleAt(n.now+probeTime, func() {
		if r.transfer != t {
			return
		}
		for _, h := range append(r.candidates, t.target) {
			if r.download.generation > h.confirmedGeneration {
				h.staleGeneration, h.staleEnd = r.download.generation, n.now+staleDuration
			}
		}
		t.target.idleConnections = append(t.target.idleConnections, t.response.connection)
		n.finishServerRequest(r, scheduler.ServerNotFound)
	})
}

// watchTransfer queues r for its next server once t has stalled.
func (n *node) watchTransfer(r *serverRequest, t *transfer) {
	if r.transfer != t {
		return
	}
	deadline := min(max(t.progressAt, n.pool.progressAt)+stallTimeout, t.progressAt+maxSharedTimeouts*stallTimeout)
	if n.now < deadline {
		n.scheduleAt(deadline, func() { n.watchTransfer(r, t) })
		return
	}
	if !r.FromOrigin {
		t.target.bypassEnd = n.now + bypassDuration
	}
	r.hasStalled = true
	n.abortTransfer(r)
	n.pool.queue = append(n.pool.queue, r)
}

func (n *node) handleChunk(r *serverRequest, t *transfer, size int) {
	d := r.download
	payloadSize := max(min(size, t.bufferedSize+size), 0)
	n.counters.HTTPBytes += int64(payloadSize)
	n.countPayload(d, payloadSize)
	t.bufferedSize += size
	t.progressAt, n.pool.progressAt = n.now, n.now
	for r.transfer == t {
		_, pieceSize := d.PieceRange(r.nextPiece)
		if t.bufferedSize < pieceSize {
			return
		}
		t.bufferedSize -= pieceSize
		d.hasPieceHashes, t.target.bypassEnd = true, 0
		t.target.confirmedGeneration = max(t.target.confirmedGeneration, d.generation)
		n.applyEvent(func() { n.scheduler.HandleServerPiece(r.ServerRequest, r.nextPiece) })
		r.nextPiece++
		if r.nextPiece == r.FirstPiece+r.PieceCount {
			t.target.idleConnections = append(t.target.idleConnections, t.response.connection)
			n.finishServerRequest(r, scheduler.ServerDelivered)
		}
	}
}

// abortTransfer closes the connection of r's transfer, if any. The chunks in flight still arrive.
func (n *node) abortTransfer(r *serverRequest) {
	if t := r.transfer; t != nil {
		n.transmit(t.target.server.host, 0, func() { t.response.unsentSize = 0 })
		n.endTransfer(r)
	}
}

func (n *node) endTransfer(r *serverRequest) {
	if r.transfer != nil {
		r.transfer.target.transferCount--
		r.transfer = nil
		n.scheduleAt(n.now, n.startTransfers)
	}
}

func (n *node) finishServerRequest(r *serverRequest, result scheduler.ServerResult) {
	isFinished := func(other *serverRequest) bool { return other == r }
	n.pool.queue = slices.DeleteFunc(n.pool.queue, isFinished)
	r.download.serverRequests = slices.DeleteFunc(r.download.serverRequests, isFinished)
	n.endTransfer(r)
	n.applyEvent(func() { n.scheduler.HandleServerResult(r.ServerRequest, result) })
}

// cancelServerRequests ends the requests of a download that has ended. Each still gets its result.
func (n *node) cancelServerRequests(d *download) {
	for len(d.serverRequests) > 0 {
		r := d.serverRequests[0]
		n.abortTransfer(r)
		n.finishServerRequest(r, scheduler.ServerFailed)
	}
}
