package simulator

import (
	"math"
	"slices"
	"time"

	"pkgswarm/internal/experiment"
	"pkgswarm/internal/index"
)

// Tracker-assigned distribution trees. One tracker knows every peer's link rates
// and assigns a parent for each chunk of each download. A parent forwards a
// chunk piece by piece while it still receives it. Index objects use the mesh.
var (
	usesTrees = experiment.ReadParameter("TREE", 0) != 0
	chunkSize = int(experiment.ReadParameter("CHUNK", 128)) << 10
	// assignmentTime is the transfer time, in seconds, of the bytes that may be assigned to one link.
	assignmentTime = experiment.ReadParameter("ASSIGN", 0.4)
	// treeRarityWeight is the priority, in seconds, that a chunk loses when its member count doubles.
	treeRarityWeight = experiment.ReadParameter("TREERARE", 3)
	treeNominalRate  = experiment.ReadParameter("TREENOMINAL", 2e6)
	// treeServerShare is the share of the compulsory bytes that servers may send as second copies.
	treeServerShare = experiment.ReadParameter("SHARE", 0.6)
)

const planningInterval = 25 * time.Millisecond

// chunk is the unit of assignment. Its members form one tree for each complete copy.
type chunk struct {
	blob    *blob
	size    int
	members []*treeMember
	waiters []*treePeer
}

type treeMember struct {
	peer          *treePeer
	chunk         *chunk
	receivedBytes int
	// isReported is set once the tracker knows that the member has the whole chunk.
	isReported bool
	// resumeChildren holds one function for each child, which forwards what has arrived.
	resumeChildren []func()
}

type treePeer struct {
	*host
	isServer bool
	members  []*treeMember
	// connected and hasPieceHashes tell which transfers need a handshake and a piece hash list.
	connected      map[*treePeer]bool
	hasPieceHashes map[*blob]bool

	// The tracker's view.
	uploadBytes, downloadBytes, unassignedBytes int
	startedAt                                   time.Duration
	assignments                                 []func()

	missingChunkCount int
	onComplete        func(*blob)
}

type treePlanner struct {
	*simulation
	peers       []*treePeer
	chunks      map[*blob][]*chunk
	serverBytes int // remaining budget for second copies
}

func newTreePlanner(s *simulation) *treePlanner {
	p := &treePlanner{simulation: s, chunks: map[*blob][]*chunk{}, serverBytes: int(treeServerShare * float64(s.trace.ComputeCompulsoryBytes()))}
	for mirrorIndex := range s.mirrors {
		p.addTreePeer(&s.mirrors[mirrorIndex], true)
	}
	s.origin.tree = p.addTreePeer(&s.origin.host, true)
	for machineIndex, n := range s.nodes[1:] {
		n.tree = p.addTreePeer(&n.host, false)
		for _, b := range s.resolveFiles(s.trace.Machines[machineIndex].Stored) {
			for _, c := range p.resolveChunks(b) {
				n.tree.addMember(c, true)
			}
		}
	}
	s.scheduleAt(epoch, p.assignChunks)
	return p
}

func (p *treePlanner) addTreePeer(h *host, isServer bool) *treePeer {
	peer := &treePeer{host: h, isServer: isServer, connected: map[*treePeer]bool{}, hasPieceHashes: map[*blob]bool{}}
	p.peers = append(p.peers, peer)
	return peer
}

func (peer *treePeer) addMember(c *chunk, isComplete bool) *treeMember {
	m := &treeMember{peer: peer, chunk: c, isReported: isComplete}
	if isComplete {
		m.receivedBytes = c.size
	}
	if peer.members = append(peer.members, m); !peer.isServer {
		c.members = append(c.members, m)
	}
	return m
}

func (p *treePlanner) resolveChunks(b *blob) []*chunk {
	for offset := len(p.chunks[b]) * chunkSize; offset < int(b.Size); offset += chunkSize {
		c := &chunk{blob: b, size: min(chunkSize, int(b.Size)-offset)}
		p.chunks[b] = append(p.chunks[b], c)
		for _, server := range p.peers[:len(p.mirrors)+1] {
			server.addMember(c, true)
		}
	}
	return p.chunks[b]
}

func (n *node) fetchThroughTrees(blobs []*blob, onComplete func(*blob)) {
	peer := n.tree
	peer.startedAt, peer.onComplete = n.now, onComplete
	n.transmit(&n.host, &n.origin.host, len(blobs)*fileRecordSize, func() {
		for _, b := range blobs {
			for _, c := range n.planner.resolveChunks(b) {
				if !n.stored[b.Key] {
					c.waiters = append(c.waiters, peer)
					peer.unassignedBytes += c.size
					peer.missingChunkCount++
				}
			}
		}
	})
}

func (p *treePlanner) hasCapacity(l *link, assignedBytes int, factor float64) bool {
	return float64(assignedBytes) < float64(l.rate)*factor*(assignmentTime+6*p.delay.Seconds())
}

// assignChunks gives work to every uplink with spare capacity, and sends each child one message.
func (p *treePlanner) assignChunks() {
	for _, parent := range p.peers {
		for p.hasCapacity(&parent.uplink, parent.uploadBytes, 1) {
			source, child := p.selectChild(parent)
			if child == nil {
				break
			}
			p.assignChunk(source, child)
		}
	}
	for _, child := range p.peers {
		if assignments := child.assignments; len(assignments) > 0 {
			child.assignments = nil
			p.sendControl(&p.origin.host, child.host, len(assignments)*(contactSize+fileRecordSize), func() {
				for _, start := range assignments {
					start()
				}
			})
		}
	}
	p.scheduleAt(p.now+planningInterval, p.assignChunks)
}

func (p *treePlanner) sendControl(from, to *host, size int, deliver func()) {
	p.result.ControlBytes += int64(size + tlsOverhead + 2*segmentHeader)
	p.transmit(from, to, size, deliver)
}

// selectChild prefers rare chunks with many waiters, long predicted waits, and fast children near a root.
func (p *treePlanner) selectChild(parent *treePeer) (source *treeMember, child *treePeer) {
	bestPriority := math.Inf(-1)
	for _, m := range parent.members {
		c := m.chunk
		if len(c.waiters) == 0 {
			continue
		}
		chunkPriority := -treeRarityWeight * math.Log2(float64(len(c.members)+1))
		if !m.isReported {
			chunkPriority -= 2 * treeRarityWeight
		}
		if parent.isServer {
			isMissing := parent != p.origin.tree && c.blob.isNew && p.now < epoch+p.trace.Servers.MirrorSyncDelay
			if isMissing || (len(c.members) > 0 && !p.needsSecondCopy(c)) {
				continue
			}
			if len(c.members) == 0 {
				chunkPriority += 100
			}
		}
		forwardingWeight := math.Log2(1 + float64(len(c.waiters)-1)/float64(len(c.members)+1))
		for _, waiter := range c.waiters {
			priority := chunkPriority + (p.now - waiter.startedAt).Seconds() + float64(waiter.unassignedBytes)/treeNominalRate +
				forwardingWeight*(1+float64(waiter.uplink.rate)/2e6-float64(waiter.downloadBytes)/float64(waiter.uplink.rate))
			if priority > bestPriority && p.hasCapacity(&waiter.downlink, waiter.downloadBytes, 1.5) {
				source, child, bestPriority = m, waiter, priority
			}
		}
	}
	return source, child
}

// needsSecondCopy reports whether the members of c would take over 8 s to upload its blob once.
func (p *treePlanner) needsSecondCopy(c *chunk) bool {
	var rate int64
	for _, m := range c.members {
		rate += int64(m.peer.uplink.rate)
	}
	return p.serverBytes >= c.size && c.blob.Size > 8*rate
}

func (p *treePlanner) assignChunk(source *treeMember, child *treePeer) {
	parent, c := source.peer, source.chunk
	if parent.isServer && len(c.members) > 0 {
		p.serverBytes -= c.size
	}
	c.waiters = slices.DeleteFunc(c.waiters, func(waiter *treePeer) bool { return waiter == child })
	target := child.addMember(c, false)
	parent.uploadBytes += c.size
	child.downloadBytes += c.size
	child.unassignedBytes -= c.size
	requestChunk := func() {
		p.sendControl(child.host, parent.host, fileRecordSize, func() { p.streamChunk(source, target) })
	}
	exchangeMessages := func(size int, onReply func()) {
		p.transmit(child.host, parent.host, size, func() { p.transmit(parent.host, child.host, size, onReply) })
	}
	child.assignments = append(child.assignments, func() {
		if child.connected[parent] {
			requestChunk()
			return
		}
		child.connected[parent], parent.connected[child] = true, true
		p.result.SessionCount++
		exchangeMessages(0, func() { exchangeMessages(handshakeSize, requestChunk) })
	})
}

func (p *treePlanner) streamChunk(source, target *treeMember) {
	parent, child, c := source.peer, target.peer, source.chunk
	if c.blob.NeedsPieceHashes() && !child.hasPieceHashes[c.blob] {
		child.hasPieceHashes[c.blob] = true
		p.transmit(parent.host, child.host, c.blob.PieceCount()*len(index.Hash{}), func() {})
	}
	window := index.MinPieceSize + int(2*p.delay.Seconds()*float64(parent.uplink.rate))
	sentBytes := 0
	var forwardPieces func()
	forwardPieces = func() {
		for sentBytes < source.receivedBytes && sentBytes-target.receivedBytes < window {
			size := min(index.MinPieceSize, c.size-sentBytes)
			sentBytes += size
			p.transmit(parent.host, child.host, size+fileRecordSize, func() {
				target.receivedBytes += size
				for _, resume := range target.resumeChildren {
					resume()
				}
				if forwardPieces(); target.receivedBytes == c.size {
					p.completeChunk(parent, target)
				}
			})
		}
	}
	source.resumeChildren = append(source.resumeChildren, forwardPieces)
	forwardPieces()
}

func (p *treePlanner) completeChunk(parent *treePeer, target *treeMember) {
	child, c := target.peer, target.chunk
	if child.missingChunkCount--; child.missingChunkCount == 0 {
		p.scheduleAt(p.now+commitTime, func() { child.onComplete(c.blob) })
	}
	p.sendControl(child.host, &p.origin.host, fileRecordSize, func() {
		target.isReported = true
		parent.uploadBytes -= c.size
		child.downloadBytes -= c.size
	})
}
