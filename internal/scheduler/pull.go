package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"pkgswarm/internal/index"
	"pkgswarm/internal/wire/sessionpb"
)

// Mesh pull: peers broadcast haves, uploaders unchoke some neighbors, and those
// request the rarest pieces. The origin still makes offers.
var (
	usesPull        = readTuning("PULL", 0) != 0
	haveInterval    = readTuningDuration("HAVE", 0.25)
	unchokeDuration = readTuningDuration("UNCHOKE", 1)
	// slotRate is the upload rate, in bytes per second, for each unchoked neighbor.
	slotRate = readTuning("SLOTRATE", 100e3)
	// isUnchokeRandom ignores the urgency that neighbors report.
	isUnchokeRandom = readTuning("RANDOMUNCHOKE", 0) != 0
)

type pullTimers struct{ broadcastAt, rechokeAt time.Duration }

type pullState struct {
	isUnchoked bool
	unchokedAt time.Duration
	// mayRequest is set while the neighbor unchokes this node.
	mayRequest bool
	held       orderedMap[index.BlobKey, *bitset.BitSet]
	rate       rateMeter
}

func (s *Scheduler) advancePull() {
	if s.now >= s.pullTimers.broadcastAt {
		s.pullTimers.broadcastAt = s.now + haveInterval
		for _, n := range s.neighbors.values {
			s.sendHaves(n)
		}
	}
	if s.now >= s.pullTimers.rechokeAt {
		s.pullTimers.rechokeAt = s.now + 10*time.Millisecond
		s.selectUnchoked()
	}
	for _, n := range s.flushQueue {
		s.sendHaves(n)
	}
}

// sendHaves omits the pieces that n is known to have, unless they fit in a message that is sent anyway.
func (s *Scheduler) sendHaves(n *neighbor) {
	for _, sub := range n.offerable {
		if sub.isFullyAdvertised || sub.blob.pieceCount == 0 {
			continue
		}
		have := &sessionpb.OfferedBlob{Key: uint64(sub.blob.Key)}
		if d := sub.blob.download; d != nil {
			if d.stored.DifferenceCardinality(&sub.advertised) == 0 {
				continue
			}
			added := d.stored.Difference(&sub.advertised)
			if n.message == nil && added.DifferenceCardinality(&sub.excluded) == 0 {
				continue
			}
			firstIndex, _ := added.NextSet(0)
			have.Pieces = encodePieceSet(added, firstIndex)
			sub.advertised.InPlaceUnion(added)
		} else {
			sub.isFullyAdvertised = true
		}
		message := s.prepareMessage(n)
		message.Haves = append(message.Haves, have)
	}
}

// selectUnchoked fills the upload slots with the interested neighbors of the highest priority.
func (s *Scheduler) selectUnchoked() {
	type candidate struct {
		neighbor *neighbor
		priority float64
	}
	u := &s.uplinks[wideAreaLink]
	freeCount := 1 + int(u.predictRate(s.now)/slotRate)
	isOfferable := func(sub *subscription) bool { return s.countOfferableBytes(sub) > 0 }
	keepsSlot := func(n *neighbor) bool {
		return n.pull.isUnchoked && s.now-n.pull.unchokedAt < unchokeDuration && (n.queuedBytes > 0 || slices.ContainsFunc(n.offerable, isOfferable))
	}
	var candidates []candidate
	for _, n := range s.neighbors.values {
		if keepsSlot(n) {
			freeCount--
		}
	}
	for _, n := range s.neighbors.values {
		if keepsSlot(n) || (freeCount <= 0 && !n.pull.isUnchoked) {
			continue
		}
		priority := math.Inf(-1)
		for _, sub := range n.offerable {
			if value := s.computePriority(sub); value > priority && isOfferable(sub) {
				priority = value
			}
		}
		if math.IsInf(priority, -1) {
			s.setUnchoked(n, false)
			continue
		}
		if isUnchokeRandom {
			priority = 0
		}
		candidates = append(candidates, candidate{n, priority + tNoise*s.Random.Float64()})
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.priority, a.priority) })
	for rank, c := range candidates {
		s.setUnchoked(c.neighbor, rank < freeCount)
	}
}

func (s *Scheduler) setUnchoked(n *neighbor, isUnchoked bool) {
	n.pull.unchokedAt = s.now
	if n.pull.isUnchoked != isUnchoked {
		n.pull.isUnchoked, s.prepareMessage(n).Unchoked = isUnchoked, new(isUnchoked)
	}
}

func (s *Scheduler) applyPullMessage(n *neighbor, message *sessionpb.Message) error {
	for _, have := range message.Haves {
		if d := s.downloads.get(index.BlobKey(have.Key)); d != nil {
			applyHave(n, d, have.Pieces)
		}
	}
	if message.Unchoked != nil {
		n.pull.mayRequest = *message.Unchoked
	}
	if message.Unchoked != nil || len(message.Haves) > 0 {
		s.requestPieces(n)
	}
	if len(message.Requests) > 0 {
		n.lastTransferAt = s.now
	}
	_, err := s.queueAccepted(n, message.Requests, maxWindow)
	return err
}

func applyHave(n *neighbor, d *download, pieces *sessionpb.PieceSet) {
	held, sub := n.pull.held.get(d.Key), n.subscriptions.get(d.Key)
	if held == nil {
		held = &bitset.BitSet{}
		n.pull.held.add(d.Key, held)
	}
	if d.advertisedCounts == nil {
		d.advertisedCounts = make([]uint16, d.pieceCount)
	}
	recordPiece := func(pieceIndex int) {
		if !held.Test(uint(pieceIndex)) {
			held.Set(uint(pieceIndex))
			d.advertisedCounts[pieceIndex]++
			if sub != nil {
				sub.exclude(pieceIndex)
			}
		}
	}
	for pieceIndex := range decodePieceSet(pieces, d.pieceCount) {
		recordPiece(pieceIndex)
	}
	for pieceIndex := 0; pieces == nil && pieceIndex < d.pieceCount; pieceIndex++ {
		recordPiece(pieceIndex)
	}
}

// requestPieces fills the request pipeline to n. If n has no needed piece, it reports that, so that n frees the slot.
func (s *Scheduler) requestPieces(n *neighbor) {
	depth := 2 + int(n.pull.rate.read(s.now)*0.4)/index.SelectedPieceSize
	for !n.removed && n.pull.mayRequest && len(n.inbound) < depth && (len(n.inbound) == 0 || s.downlink.countFreeBytes(s.now) > 0) {
		d, pieceIndex := s.findRarestPiece(n)
		if d == nil {
			if len(n.inbound) == 0 || n.message != nil {
				s.prepareMessage(n)
				for _, key := range n.pull.held.keys {
					if d := s.downloads.get(key); d != nil && n.pull.held.get(key).DifferenceCardinality(&d.excluded) == 0 {
						s.reportProgress(n, d)
					}
				}
			}
			return
		}
		indexes := s.acceptPieces(n, d, []int{pieceIndex}, &acceptBudget{maxWindow, 2})
		message := s.prepareMessage(n)
		message.Requests = append(message.Requests, &sessionpb.PieceList{Key: uint64(d.Key), Indexes: indexes})
		if d.Size >= largeBlobSize {
			s.reportProgress(n, d)
		}
	}
}

// findRarestPiece returns the needed piece of n that the fewest neighbors have, or a nil download.
func (s *Scheduler) findRarestPiece(n *neighbor) (best *download, bestIndex int) {
	bestCount, tieCount := uint16(math.MaxUint16), 0
	for keyIndex, key := range n.pull.held.keys {
		d := s.downloads.get(key)
		if d == nil || d.ended || (!d.hasPieceHashes && d.pieceHashesSource != nil && d.pieceHashesSource != n &&
			d.getPieceLength(PieceHashesIndex) > smallPieceHashesSize) {
			continue
		}
		for pieceIndex := range n.pull.held.values[keyIndex].Difference(&d.excluded).EachSet() {
			if count := d.advertisedCounts[pieceIndex]; count < bestCount {
				best, bestIndex, bestCount, tieCount = d, int(pieceIndex), count, 1
			} else if count == bestCount {
				if tieCount++; s.Random.IntN(tieCount) == 0 {
					best, bestIndex = d, int(pieceIndex)
				}
			}
		}
	}
	return best, bestIndex
}
