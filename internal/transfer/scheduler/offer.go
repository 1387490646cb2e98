package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"pkgswarm/internal/format/wire/sessionpb"
)

const (
	maxOffersPerNeighbor = 8
	maxOfferedBlobs      = 128
	maxAcceptedPieces    = 512
	maxCredit            = 2 << 20
	// spareBlobCount blobs are offered beyond the credit, in case the receiver has obtained the first ones elsewhere.
	spareBlobCount = 3
)

// pendingOffer is an offer that awaits its answer.
type pendingOffer struct {
	credit  int
	shares  []offerShare
	sentAt  time.Duration
	wasIdle bool // the uplink had no queue when the offer was sent
	// startsBase is set if the answer starts a delay base on a busy uplink. It is then no delay sample.
	startsBase bool
	// followsBurst is set if the offer was sent before the uplink's burstEndsAt.
	followsBurst bool
	expired      bool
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
	case s.Seed && !isResending(sub):
		return min(int64(b.pieceCount-int(b.seed.pieces.Count()))*int64(b.PieceSize()), b.Size)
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
		// Without a bonus, a small blob would start to spread only after all large ones.
		if sub.offerRank = s.computeBlobPriority(sub); sub.blob.Size < largeBlobSize && !s.Seed {
			sub.offerRank += smallBlobBonus
		}
	}
	slices.SortStableFunc(n.offerable, func(a, b *subscription) int { return cmp.Compare(b.offerRank, a.offerRank) })
	creditLimit := s.uplinks[n.linkClass()].computeCredit(s.now)
	if n.creditLimit > 0 {
		creditLimit = min(creditLimit, n.creditLimit)
	} else if s.Seed {
		creditLimit = s.shareSeedCredit(creditLimit)
	}
	var offer pendingOffer
	var blobs []*sessionpb.OfferedBlob
	for _, sub := range n.offerable {
		size := int(min(s.countOfferableBytes(sub), int64(creditLimit)))
		if size <= 0 {
			continue
		}
		share := offerShare{subscription: sub, size: min(size, creditLimit-offer.credit)}
		if len(blobs) == maxOfferedBlobs || len(blobs) == len(offer.shares)+spareBlobCount || (s.Seed && share.size == 0) {
			break
		}
		var pieces *bitset.BitSet
		if s.Seed && !isResending(sub) {
			share.reserved = reserveUnseededPieces(sub.blob, share.size)
			pieces = share.reserved
		} else if sub.lacksScarcePiece() {
			pieces = sub.blob.scarce.Difference(&sub.excluded)
			share.size = min(share.size, int(pieces.Count())*sub.blob.PieceSize())
		} else if d := sub.blob.download; d != nil {
			pieces = d.stored.Difference(&sub.excluded)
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
	offer.credit, offer.sentAt = creditKiB<<10, s.now
	offer.wasIdle = u.inFlightBytes == 0
	offer.startsBase = !offer.wasIdle && !n.delayBase.isValid(s.now) && len(s.neighbors.values) > maxSeedNeighbors/4 && u.isQueueEmpty(s.now)
	offer.followsBurst = !offer.wasIdle && s.now < u.burstEndsAt
	u.offeredBytes += offer.credit
	if offer.wasIdle || (n.delayBase.isValid(s.now) && !offer.followsBurst) {
		u.probedAt = s.now
	}
	n.offers = append(n.offers, offer)
	message := s.prepareMessage(n)
	message.Offers = append(message.Offers, &sessionpb.Offer{Credit: uint32(creditKiB), Blobs: blobs, Timestamp: encodeTimestamp(s.now)})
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
			releaseReservedPieces(share.subscription, share.reserved)
		}
	}
}
