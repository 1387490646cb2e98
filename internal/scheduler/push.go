package scheduler

import "pkgswarm/internal/index"

// usesPush selects blind sender push: a peer sends pieces without an offer, and
// learns a receiver's pieces only from its subscriptions and receipts.
var usesPush = readTuning("PUSH", 0) != 0

// pushPieces selects each piece only when the uplink can send it, so that it uses the newest receipts.
func (s *Scheduler) pushPieces(class linkClass) {
	u := &s.uplinks[class]
	for s.uploadLimit.enabled {
		if !u.hasRoom(s.now, index.SelectedPieceSize) || s.now < u.nextSendTime {
			u.limitedAt = s.now
			return
		}
		n := s.selectReceiver(class)
		if n == nil {
			return
		}
		if u.inFlightBytes == 0 && !n.delayBase.isValid(s.now) {
			s.sendProbe(n)
			s.flushMessages()
			u.isDraining = false
		}
		var best *subscription
		bestPriority := 0.0
		for _, sub := range n.offerable {
			// The noise keeps many senders from selecting the same blob.
			if priority := s.computePriority(sub) + tNoise*s.Random.Float64(); (best == nil || priority > bestPriority) && s.countOfferableBytes(sub) > 0 {
				best, bestPriority = sub, priority
			}
		}
		if best.blob.NeedsPieceHashes() && best.excluded.None() {
			s.pushPiece(best, PieceHashesIndex)
		}
		pieceIndex := s.selectPushedPiece(best)
		best.exclude(pieceIndex)
		s.pushPiece(best, pieceIndex)
	}
}

// selectPushedPiece returns a random piece that sub is not known to have, a scarce one if there is any.
func (s *Scheduler) selectPushedPiece(sub *subscription) int {
	b, isScarce, candidates := sub.blob, sub.lacksScarcePiece(), s.candidateBuffer[:0]
	for i := range uint(b.pieceCount) {
		if !sub.excluded.Test(i) && (b.download == nil || b.download.stored.Test(i)) && (!isScarce || b.scarce.Test(i)) {
			candidates = append(candidates, int(i))
		}
	}
	s.candidateBuffer = candidates
	return candidates[s.Random.IntN(len(candidates))]
}

func (s *Scheduler) pushPiece(sub *subscription, pieceIndex int) {
	n, size := sub.neighbor, sub.blob.getPieceLength(pieceIndex)
	n.sent = append(n.sent, transfer{key: sub.blob.Key, pieceIndex: pieceIndex, size: size, startedAt: s.now})
	n.queuedBytes, n.lastTransferAt = n.queuedBytes+size, s.now
	s.uplinks[n.linkClass()].recordSend(s.now, size)
	s.Effects.SendPiece(n.id, sub.blob.Key, pieceIndex, size)
}

// confirmPushedPiece sends a receipt with the download's current bitmap.
func (s *Scheduler) confirmPushedPiece(n *neighbor, key index.BlobKey, pieceIndex int) {
	n.lastMessageAt, n.lastPieceAt, n.lastTransferAt = s.now, s.now, s.now
	s.prepareMessage(n).ReceiptCount++
	if d := s.downloads.get(key); d != nil {
		if sub := n.subscriptions.get(key); sub != nil && pieceIndex != PieceHashesIndex {
			sub.exclude(pieceIndex)
		}
		s.reportProgress(n, d)
	}
}
