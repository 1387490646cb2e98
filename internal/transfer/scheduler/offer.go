package scheduler

import (
	"cmp"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"pkgswarm/internal/format/wire/sessionpb"
	"pkgswarm/internal/transfer/pacer"
)

const (
	// extraBlobCount blobs are offered beyond the credit, in case the receiver has obtained the first ones elsewhere.
	extraBlobCount = 3
	// An origin with an empty queue is idle if less than maxIdleAcceptance of its credit is accepted.
	maxIdleAcceptance = 0.7
)

// pendingOffer is an offer that awaits its answer.
type pendingOffer struct {
	credit int
	shares []offerShare
	pacer.Probe
	expired bool
}

// offerShare is the part of an offer's credit that one subscription is expected to use.
type offerShare struct {
	subscription *subscription
	size         int
	// reserved holds the pieces that the origin offers to nobody else meanwhile.
	reserved *bitset.BitSet
}

// countOfferableBytes returns an upper bound of the bytes that sub may accept beyond its unanswered offers.
func (s *Scheduler) countOfferableBytes(sub *subscription) int64 {
	b := sub.blob
	var pieceCount int
	switch {
	case s.IsOrigin && !isResending(sub):
		return min(int64(sub.countUncoveredPieces())*int64(b.PieceSize()), b.Size)
	case b.download != nil:
		pieceCount = int(b.download.stored.DifferenceCardinality(&sub.excluded))
	default:
		pieceCount = b.pieceCount - int(sub.excluded.Count())
	}
	return min(int64(pieceCount)*int64(b.PieceSize()), b.Size) - int64(sub.offeredBytes)
}

// offerPieces sends n an offer for its subscriptions of the highest priority.
func (s *Scheduler) offerPieces(n *neighbor) {
	for _, sub := range n.offerable {
		sub.offerRank = s.computeBlobPriority(sub)
	}
	slices.SortStableFunc(n.offerable, func(a, b *subscription) int { return cmp.Compare(b.offerRank, a.offerRank) })
	creditLimit := s.uplinks[n.linkClass()].computeCredit(s.now)
	if n.creditLimit > 0 {
		creditLimit = min(creditLimit, n.creditLimit)
	} else if s.IsOrigin {
		creditLimit = s.shareOriginCredit(creditLimit)
	}
	var offer pendingOffer
	var blobs []*sessionpb.OfferedBlob
	for _, sub := range n.offerable {
		size := int(min(s.countOfferableBytes(sub), int64(creditLimit)))
		if size <= 0 {
			continue
		}
		share := offerShare{subscription: sub, size: min(size, creditLimit-offer.credit)}
		if len(blobs) == maxOfferedBlobs || len(blobs) == len(offer.shares)+extraBlobCount ||
			(s.IsOrigin && share.size == 0) {
			break
		}
		var pieces *bitset.BitSet
		if s.IsOrigin && !isResending(sub) {
			share.reserved = reserveUncoveredPieces(sub, share.size)
			pieces = share.reserved
		} else if sub.lacksScarcePiece() {
			pieces = sub.blob.scarce.Difference(&sub.excluded)
			share.size = min(share.size, int(pieces.Count())*sub.blob.PieceSize())
		} else if d := sub.blob.download; d != nil {
			pieces, d.relay.offeredAt = d.stored.Difference(&sub.excluded), s.now
		}
		offered := &sessionpb.OfferedBlob{Key: uint64(sub.blob.Key)}
		if pieces != nil {
			firstIndex, _ := pieces.NextSet(0)
			offered.Pieces = encodePieceSet(pieces, firstIndex)
		}
		blobs = append(blobs, offered)
		if share.size > 0 {
			sub.offeredBytes += share.size
			offer.credit += share.size
			offer.shares = append(offer.shares, share)
		}
	}
	s.sendOffer(n, offer, blobs)
}

func (s *Scheduler) sendOffer(n *neighbor, offer pendingOffer, blobs []*sessionpb.OfferedBlob) {
	u := &s.uplinks[n.linkClass()]
	creditKiB := (offer.credit + 1023) >> 10
	offer.credit = creditKiB << 10
	// An origin with many sessions evicts the ones that have a delay base.
	offer.Probe = u.StartProbe(s.now, &n.path, len(s.neighbors.values) > maxOriginNeighbors/4)
	u.offeredBytes += offer.credit
	n.offers = append(n.offers, offer)
	message := s.prepareMessage(n)
	message.Offers = append(message.Offers, &sessionpb.Offer{
		Credit: uint32(creditKiB), Blobs: blobs, Timestamp: pacer.EncodeTimestamp(s.now),
		Idle: s.IsOrigin && u.queuedBytes == 0 && u.acceptance < maxIdleAcceptance,
	})
}

// releaseOffer returns the credit and the reserved pieces of an answered or overdue offer.
func (s *Scheduler) releaseOffer(n *neighbor, offer *pendingOffer) {
	if offer.expired {
		return
	}
	offer.expired = true
	s.uplinks[n.linkClass()].offeredBytes -= offer.credit
	for _, share := range offer.shares {
		share.subscription.offeredBytes -= share.size
		share.subscription.markOfferable()
		if share.reserved != nil {
			share.subscription.blob.releaseOfferedPieces(share.reserved)
		}
	}
}
