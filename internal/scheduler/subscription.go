package scheduler

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"pkgswarm/internal/index"
	"pkgswarm/internal/wire/sessionpb"
)

// maxSubscriptions limits the blobs to which one neighbor subscribes.
const maxSubscriptions = MaxDownloads + 2*maxRelays

// blobState exists while this node downloads a blob or a neighbor subscribes to it.
type blobState struct {
	index.Blob     // only Key is set while the blob is neither stored nor downloading
	pieceCount int // zero in that case too
	// download is nil unless the blob is downloading.
	download      *download
	subscriptions []*subscription
	// subscriberTotal counts past subscribers too. It measures popularity.
	subscriberTotal int
	// rarityBonus is the part of a subscription's priority that depends on subscriberTotal.
	rarityBonus time.Duration
	// freshPieces is ordered by descending depth.
	freshPieces []freshPiece
	seed        seedState
}

func (b *blobState) describe(blob index.Blob) {
	b.Blob, b.pieceCount = blob, blob.PieceCount()
	if b.pieceCount == 0 {
		b.freshPieces = nil
	}
}

// getPieceLength returns the length of a piece or of the piece hash list.
func (b *blobState) getPieceLength(pieceIndex int) int {
	if pieceIndex == PieceHashesIndex {
		return b.pieceCount * sha256.Size
	}
	_, length := b.PieceRange(pieceIndex)
	return length
}

// subscription is a neighbor's interest in one blob.
type subscription struct {
	neighbor *neighbor
	blob     *blobState
	// excluded holds the pieces that the neighbor is known to have stored or in flight.
	excluded bitset.BitSet
	// scarcity is the subscriber's last report of computeScarcity, or zero.
	scarcity time.Duration
	// offeredBytes is the part of unanswered offers' credit that counts on this blob.
	offeredBytes int
	offerRank    float64 // sort key of offerPieces
	isOfferable  bool    // listed in neighbor.offerable
	removed      bool
	// asksForResend is set at the origin if no peer supplies the subscriber.
	asksForResend bool
}

func (sub *subscription) markOfferable() {
	if !sub.isOfferable && !sub.removed && sub.blob.pieceCount > 0 {
		sub.isOfferable = true
		sub.neighbor.offerable = append(sub.neighbor.offerable, sub)
	}
}

// exclude records that the subscriber has the piece stored or in flight.
func (sub *subscription) exclude(pieceIndex int) {
	if sub.excluded.Test(uint(pieceIndex)) {
		return
	}
	sub.excluded.Set(uint(pieceIndex))
	if d := sub.blob.download; d != nil && d.availability[pieceIndex] < math.MaxUint8 {
		d.availability[pieceIndex]++
	}
}

// countCopies returns the number of subscribers known to have the piece.
func (b *blobState) countCopies(pieceIndex int) (copyCount int) {
	for _, sub := range b.subscriptions {
		if sub.excluded.Test(uint(pieceIndex)) {
			copyCount++
		}
	}
	return copyCount
}

func (s *Scheduler) getOrAddBlob(key index.BlobKey) *blobState {
	b := s.blobs[key]
	if b == nil {
		b = &blobState{Blob: index.Blob{Key: key}}
		s.blobs[key] = b
	}
	return b
}

func (s *Scheduler) releaseBlob(b *blobState) {
	if b.download == nil && len(b.subscriptions) == 0 {
		delete(s.blobs, b.Key)
	}
}

func (s *Scheduler) addSubscription(n *neighbor, key index.BlobKey) error {
	sub := n.subscriptions.get(key)
	if sub == nil {
		if len(n.subscriptions.values) >= maxSubscriptions {
			return fmt.Errorf("subscriptions exceed the limit of %d", maxSubscriptions)
		}
		sub = &subscription{neighbor: n, blob: s.getOrAddBlob(key)}
		n.subscriptions.add(key, sub)
		sub.blob.subscriptions = append(sub.blob.subscriptions, sub)
		sub.blob.subscriberTotal++
	}
	if sub.blob.pieceCount == 0 {
		if blob, found := s.Effects.LookupComplete(key); found {
			blob.Key = key
			sub.blob.describe(blob)
			s.limitFirstCopies(sub.blob)
		} else if s.Seed {
			message := s.prepareMessage(n)
			message.MissingKeys = append(message.MissingKeys, uint64(key))
		}
	}
	sub.blob.rarityBonus = computeRarityBonus(sub.blob.subscriberTotal)
	if sub.excluded.Any() {
		sub.excluded.ClearAll()
		// The next maintenance offers again what no subscriber has.
		sub.blob.seed.isStale = true
	}
	sub.markOfferable()
	return nil
}

func (s *Scheduler) removeSubscription(sub *subscription) {
	sub.removed = true
	sub.neighbor.subscriptions.remove(sub.blob.Key)
	isSame := func(other *subscription) bool { return other == sub }
	sub.blob.subscriptions = slices.DeleteFunc(sub.blob.subscriptions, isSame)
	if sub.isOfferable {
		sub.neighbor.offerable = slices.DeleteFunc(sub.neighbor.offerable, isSame)
	}
	s.releaseBlob(sub.blob)
}

func (s *Scheduler) applyProgress(sub *subscription, progress *sessionpb.Progress) {
	if progress.Relay && sub.blob.download != nil {
		sub.blob.subscriberTotal--
		s.removeSubscription(sub)
		return
	}
	sub.scarcity = decodeUrgency(progress.Scarcity)
	prefixLength := min(8*int64(progress.Excluded.GetByteOffset()), int64(sub.blob.pieceCount))
	for pieceIndex := findFirstClear(&sub.excluded); int64(pieceIndex) < prefixLength; pieceIndex++ {
		sub.exclude(pieceIndex)
	}
	for pieceIndex := range decodePieceSet(progress.Excluded, sub.blob.pieceCount) {
		sub.exclude(pieceIndex)
	}
	if s.Seed {
		sub.blob.seed.pieces.InPlaceUnion(&sub.excluded)
		sub.blob.subscriberTotal = max(sub.blob.subscriberTotal, int(min(progress.SubscriberCount, maxNeighbors))+1)
		sub.asksForResend = progress.Resend
		sub.markOfferable()
	}
}

// findFirstClear returns the lowest index that is absent from pieces.
func findFirstClear(pieces *bitset.BitSet) int {
	if pieceIndex, found := pieces.NextClear(0); found {
		return int(pieceIndex)
	}
	return int(pieces.Len())
}

// AddComplete reports a blob that is now stored completely and durably.
func (s *Scheduler) AddComplete(blob index.Blob) {
	s.announceHolding(blob.Key, true)
	if b := s.blobs[blob.Key]; b != nil && b.download == nil {
		b.describe(blob)
		for _, sub := range b.subscriptions {
			sub.markOfferable()
		}
	}
}

// Forget reports a blob that is no longer stored.
func (s *Scheduler) Forget(key index.BlobKey) {
	if b := s.blobs[key]; b != nil {
		if b.download != nil {
			return
		}
		b.describe(index.Blob{Key: key})
	}
	s.announceHolding(key, false)
}
