package scheduler

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

const (
	minDeclineBackoff = 10 * time.Millisecond
	maxDeclineBackoff = 640 * time.Millisecond
)

// scheduleUploads sends the queued pieces that fit the window and refills the queue with offers.
func (s *Scheduler) scheduleUploads(class linkClass) {
	u := &s.uplinks[class]
	if u.inFlightBytes == 0 {
		u.limitCapacity(s.now, false)
		if u.isDraining && len(u.queue) > 0 {
			// The probe must leave before the next piece.
			s.sendProbe(u.queue[0].neighbor)
			u.isDraining, u.nextSendTime = false, max(u.nextSendTime, s.now+time.Millisecond)
		}
	}
	for len(u.queue) > 0 && s.now >= s.uploadLimit.nextSendTime {
		piece := u.queue[0]
		if !u.hasRoom(s.now, piece.size) || s.now < u.nextSendTime {
			u.limitedAt = s.now
			break
		}
		u.queue = u.queue[1:]
		u.queuedBytes -= piece.size
		if n := piece.neighbor; !n.removed {
			piece.startedAt = s.now
			n.sent = append(n.sent, piece.transfer)
			u.recordSend(s.now, piece.size)
			s.uploadLimit.charge(s.now, piece.size)
			s.Effects.SendPiece(n.id, piece.key, piece.pieceIndex, piece.size)
		}
	}
	for s.uploadLimit.Enabled && u.needsOffer(s.now) {
		n := s.selectReceiver(class)
		if n == nil {
			break
		}
		s.offerPieces(n)
		if !u.needsOffer(s.now) && s.uploadLimit.nextSendTime <= s.now {
			u.limitedAt = s.now
		}
	}
	if u.inFlightBytes+u.queuedBytes > 0 && s.now-u.probedAt >= delaySampleInterval && s.now >= u.burstEndsAt {
		s.probeDelay(class)
	}
}

// probeDelay sends an empty offer to a neighbor whose answer yields a delay sample.
func (s *Scheduler) probeDelay(class linkClass) {
	u := &s.uplinks[class]
	u.probedAt = s.now
	var target *neighbor
	neighbors := s.neighbors.values
	offset := s.Random.IntN(len(neighbors) + 1)
	for i := range neighbors {
		n := neighbors[(i+offset)%len(neighbors)]
		if n.linkClass() == class && n.delayBase.isValid(s.now) && n.isResponsive() &&
			(target == nil || n.queuedBytes < target.queuedBytes) {
			target = n
		}
	}
	u.isDraining = target == nil
	if target != nil {
		s.sendProbe(target)
	}
}

func (s *Scheduler) sendProbe(n *neighbor) {
	if len(n.offers) < maxOffersPerNeighbor {
		s.sendOffer(n, pendingOffer{}, nil)
	}
}

// isResponsive reports whether no offer or piece sent to n is overdue.
func (n *neighbor) isResponsive() bool {
	return (len(n.offers) == 0 || !n.offers[0].expired) && (len(n.sent) == 0 || !n.sent[0].expired)
}

func (s *Scheduler) applyAnswer(n *neighbor, answer *sessionpb.Answer) error {
	if len(n.offers) == 0 {
		return errors.New("answer without an offer")
	}
	offer := n.offers[0]
	n.offers = n.offers[1:]
	s.releaseOffer(n, &offer)
	u := &s.uplinks[n.linkClass()]
	u.answerTime = smoothDuration(u.answerTime, min(s.now-offer.sentAt, u.computeTimeout()))
	n.minAnswerTime = min(cmp.Or(n.minAnswerTime, maxRoundTrip), s.now-offer.sentAt)
	u.roundTrip = smoothDuration(u.roundTrip, n.minAnswerTime)
	if delay, valid := n.delayBase.measure(s.now, answer.OneWayDelay, offer.wasIdle || offer.startsBase); valid && !offer.followsBurst && !offer.startsBase {
		u.isDraining = false
		u.recordDelay(n, s.now, delay)
	}
	acceptedBytes, err := s.queueAccepted(n, answer.Accepted, offer.credit)
	if err != nil || offer.credit == 0 {
		return err
	}
	u.acceptance += (min(float64(acceptedBytes)/float64(offer.credit), 1) - u.acceptance) / 8
	if n.creditLimit > 0 || 2*acceptedBytes < offer.credit {
		n.creditLimit = max(2*acceptedBytes, minCredit)
	}
	if acceptedBytes > 0 {
		n.declineCount, n.lastTransferAt = 0, s.now
		return nil
	}
	backoff := minDeclineBackoff << n.declineCount
	if backoff < maxDeclineBackoff {
		n.declineCount++
	}
	if answer.Busy {
		backoff = max(backoff, u.receiptTime)
	}
	n.nextOfferAt = s.now + backoff
	return nil
}

// queueAccepted queues the accepted pieces and returns their total size.
func (s *Scheduler) queueAccepted(n *neighbor, accepted []*sessionpb.PieceList, credit int) (int, error) {
	u := &s.uplinks[n.linkClass()]
	if n.queuedBytes == 0 {
		n.servedAt = s.now
	}
	acceptedBytes, pieceCount := 0, 0
	for _, list := range accepted {
		key := index.BlobKey(list.Key)
		sub := n.subscriptions.get(key)
		for _, encodedIndex := range list.Indexes {
			if pieceCount++; acceptedBytes >= credit || pieceCount > maxAcceptedPieces {
				return 0, fmt.Errorf("answer exceeds the credit of %d bytes or %d pieces", credit, maxAcceptedPieces)
			}
			pieceIndex := int(encodedIndex)
			size, err := s.recordAccepted(sub, pieceIndex)
			if err != nil {
				return 0, fmt.Errorf("blob %d: %w", key, err)
			}
			u.queue = append(u.queue, queuedPiece{n, transfer{key: key, pieceIndex: pieceIndex, size: size}})
			u.queuedBytes += size
			n.queuedBytes += size
			acceptedBytes += size
		}
	}
	return acceptedBytes, nil
}

// recordAccepted returns the size of an accepted piece. The size is zero, and the
// piece will be rejected, if it has been removed or unsubscribed since the offer.
func (s *Scheduler) recordAccepted(sub *subscription, pieceIndex int) (int, error) {
	if pieceIndex < PieceHashesIndex {
		return 0, fmt.Errorf("negative piece index %d", pieceIndex)
	}
	if sub == nil || pieceIndex >= sub.blob.pieceCount {
		return 0, nil
	}
	if pieceIndex != PieceHashesIndex {
		if d := sub.blob.download; d != nil && !d.stored.Test(uint(pieceIndex)) {
			return 0, nil
		}
		sub.exclude(pieceIndex)
		if s.Seed {
			s.recordSeededPiece(sub, pieceIndex)
		}
	}
	return sub.blob.pieceLength(pieceIndex), nil
}

func (s *Scheduler) applyReceipts(n *neighbor, receiptCount int) error {
	if receiptCount < 0 || receiptCount > len(n.sent) {
		return fmt.Errorf("%d receipts for %d sent pieces", receiptCount, len(n.sent))
	}
	for _, sent := range n.sent[:receiptCount] {
		s.uplinks[n.linkClass()].recordReceipt(s.now, sent)
		n.queuedBytes -= sent.size
		// A receiver that was busy has room again.
		n.nextOfferAt, n.servedAt = 0, s.now
	}
	n.sent = n.sent[receiptCount:]
	return nil
}

// expireUploads frees the window of the offers and pieces sent to n no later than cutoff.
func (s *Scheduler) expireUploads(n *neighbor, cutoff time.Duration) {
	for i := range n.offers {
		if n.offers[i].sentAt <= cutoff {
			s.releaseOffer(n, &n.offers[i])
		}
	}
	for i := range n.sent {
		if sent := &n.sent[i]; !sent.expired && sent.startedAt <= cutoff {
			sent.expired = true
			s.uplinks[n.linkClass()].inFlightBytes -= sent.size
		}
	}
}
