package scheduler

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

// A piece from a server goes before other uploads until minScarceCopyCount
// subscribers have it, or one in subscribersPerScarceCopy.
const (
	minScarceCopyCount       = 3
	subscribersPerScarceCopy = 8
)

// blobState exists while this node downloads a blob or a neighbor subscribes to it.
type blobState struct {
	index.Blob     // only Key is set while the blob is neither stored nor downloading
	pieceCount int // zero in that case too
	// download is nil unless the blob is downloading.
	download      *download
	subscriptions []*subscription
	// peakSubscriberCount is the highest number of simultaneous subscribers, without relays.
	peakSubscriberCount int
	subscriberCount     int
	// rarityBonus stands in for the scarcity of subscribers that have reported none.
	rarityBonus time.Duration
	// scarce holds the pieces from servers that too few subscribers have.
	scarce      bitset.BitSet
	scarceCount int
	// isMirrorMiss is set at the origin once a subscriber has not found the blob at the mirrors.
	isMirrorMiss bool
	origin       originBlobState
	// isSeedRequested is set from a subscriber's request for a seed until the relay starts.
	isSeedRequested bool
}

func (b *blobState) describe(blob index.Blob) {
	b.Blob, b.pieceCount = blob, blob.PieceCount()
	if b.pieceCount == 0 {
		b.scarce, b.scarceCount = bitset.BitSet{}, 0
	}
}

func (b *blobState) countSubscriber(change int) {
	b.subscriberCount += change
	b.peakSubscriberCount = max(b.peakSubscriberCount, b.subscriberCount)
}

// pieceLength returns the length of a piece or of the piece hash list.
func (b *blobState) pieceLength(pieceIndex int) int {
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
	// priority is the subscriber's last report of computeDownloadPriority, or zero.
	priority time.Duration
	// offeredBytes is the part of unanswered offers' credit that counts on this blob.
	offeredBytes int
	offerRank    float64 // sort key of offerPieces
	isOfferable  bool    // listed in neighbor.offerable
	removed      bool
	// The next five fields repeat the subscriber's last progress report.
	isRelay, isSeed, isNATBlocked, isBackground bool
	localRole                                   sessionpb.LocalRole
	// asksForResend is set at the origin if no peer supplies the subscriber.
	asksForResend bool
	// originCopyCount is the subscriber's part of the origin's sentRecord.
	originCopyCount int
	// sentCount is its part of the seedBudget.
	sentCount int
}

func (sub *subscription) markOfferable() {
	if !sub.isOfferable && !sub.removed && sub.blob.pieceCount > 0 {
		sub.isOfferable, sub.neighbor.maxBlobPriority = true, cachedPriority{}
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
	if b := sub.blob; b.scarce.Test(uint(pieceIndex)) && !b.isScarce(pieceIndex) {
		b.scarce.Clear(uint(pieceIndex))
		b.scarceCount--
	}
}

// subtractAvailability stops counting the subscriber's pieces as available.
func (sub *subscription) subtractAvailability() {
	if d := sub.blob.download; d != nil {
		for pieceIndex := range sub.excluded.EachSet() {
			d.availability[pieceIndex] = max(d.availability[pieceIndex], 1) - 1
		}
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

func (b *blobState) isScarce(pieceIndex int) bool {
	return b.countCopies(pieceIndex) < max(minScarceCopyCount, len(b.subscriptions)/subscribersPerScarceCopy)
}

// markScarce records that a new piece came from a server. While seeds spread the blob, it gets no priority.
func (b *blobState) markScarce(pieceIndex int) {
	if !b.download.seeds.isSupplied && b.isScarce(pieceIndex) && !b.scarce.Test(uint(pieceIndex)) {
		b.scarce.Set(uint(pieceIndex))
		b.scarceCount++
		for _, sub := range b.subscriptions {
			sub.neighbor.maxBlobPriority = cachedPriority{}
		}
	}
}

func (sub *subscription) lacksScarcePiece() bool {
	return sub.blob.scarceCount > 0 &&
		int(sub.blob.scarce.DifferenceCardinality(&sub.excluded))*sub.blob.PieceSize() > sub.offeredBytes
}

func (s *Scheduler) ensureBlob(key index.BlobKey) *blobState {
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
	if s.LimitsOriginSession && n.kind == contentServerNeighbor {
		return nil
	}
	sub := n.subscriptions.get(key)
	if sub == nil {
		if len(n.subscriptions.values) >= maxSubscriptions {
			return fmt.Errorf("subscriptions exceed the limit of %d", maxSubscriptions)
		}
		sub = &subscription{neighbor: n, blob: s.ensureBlob(key)}
		n.subscriptions.add(key, sub)
		sub.blob.subscriptions = append(sub.blob.subscriptions, sub)
		sub.blob.countSubscriber(1)
	}
	if sub.blob.pieceCount == 0 {
		if blob, found := s.Effects.LookupComplete(key); found {
			blob.Key = key
			sub.blob.describe(blob)
			s.limitFirstCopies(sub.blob)
		} else if s.IsOrigin {
			s.reportMissingKey(n, key)
		}
	}
	sub.blob.rarityBonus = computeRarityBonus(sub.blob.peakSubscriberCount)
	if sub.excluded.Any() {
		sub.subtractAvailability()
		sub.excluded.ClearAll()
		// The next maintenance offers again what no subscriber has.
		sub.blob.origin.isStale = true
	}
	sub.markOfferable()
	return nil
}

// reportMissingKey adds key to the next message to n, whose size does not depend on how often n repeats keys.
func (s *Scheduler) reportMissingKey(n *neighbor, key index.BlobKey) {
	message := s.prepareMessage(n)
	keyCount := len(message.MissingKeys)
	if keyCount == 0 || (keyCount < maxSubscriptions && message.MissingKeys[keyCount-1] != uint64(key)) {
		message.MissingKeys = append(message.MissingKeys, uint64(key))
	}
}

func (s *Scheduler) removeSubscription(sub *subscription) {
	sub.removed = true
	if !sub.isRelay {
		sub.blob.countSubscriber(-1)
	}
	// A neighbor that has finished still supplies a downloader, but a relay counts only those that it supplies.
	if d := sub.blob.download; d != nil && (d.relay.active || sub.neighbor.removed) {
		sub.subtractAvailability()
	}
	sub.neighbor.subscriptions.remove(sub.blob.Key)
	sub.blob.subscriptions = deleteSubscription(sub.blob.subscriptions, sub)
	if sub.isOfferable {
		sub.neighbor.offerable = deleteSubscription(sub.neighbor.offerable, sub)
	}
	s.releaseBlob(sub.blob)
}

// deleteSubscription is several times faster than slices.DeleteFunc.
func deleteSubscription(subscriptions []*subscription, sub *subscription) []*subscription {
	if position := slices.Index(subscriptions, sub); position >= 0 {
		return slices.Delete(subscriptions, position, position+1)
	}
	return subscriptions
}

func (s *Scheduler) applyProgress(sub *subscription, progress *sessionpb.Progress) {
	if progress.Relay && !sub.isRelay {
		sub.blob.countSubscriber(-1)
		sub.blob.peakSubscriberCount = max(sub.blob.peakSubscriberCount-1, sub.blob.subscriberCount)
	} else if !progress.Relay && sub.isRelay {
		sub.blob.countSubscriber(1)
	}
	sub.isRelay, sub.isNATBlocked, sub.localRole = progress.Relay, progress.Isolated, progress.LocalRole
	sub.isBackground, sub.isSeed = progress.Background, progress.Seed && progress.Relay
	d := sub.blob.download
	if sub.isRelay && d != nil &&
		(d.relay.active || (int(progress.SubscriberCount) < minRelayFanOut && !sub.isNATBlocked && !sub.isSeed)) {
		s.removeSubscription(sub)
		return
	}
	sub.priority, sub.neighbor.maxBlobPriority = decodePriority(progress.Scarcity), cachedPriority{}
	prefixLength := min(8*int64(progress.Excluded.GetByteOffset()), int64(sub.blob.pieceCount))
	for pieceIndex := findFirstClear(&sub.excluded); int64(pieceIndex) < prefixLength; pieceIndex++ {
		sub.exclude(pieceIndex)
	}
	for pieceIndex := range decodePieceSet(progress.Excluded, sub.blob.pieceCount) {
		sub.exclude(pieceIndex)
	}
	if s.IsOrigin {
		sub.blob.peakSubscriberCount = max(sub.blob.peakSubscriberCount, int(progress.SubscriberCount)+1)
		sub.asksForResend = progress.Resend
		sub.blob.isMirrorMiss = sub.blob.isMirrorMiss || progress.MirrorMiss
		sub.markOfferable()
	}
}

// findFirstClear returns the lowest index that is absent from pieces.
func findFirstClear(pieces *bitset.BitSet) int { return findNextClear(pieces, 0) }

func findNextClear(pieces *bitset.BitSet, firstIndex int) int {
	if pieceIndex, found := pieces.NextClear(uint(firstIndex)); found {
		return int(pieceIndex)
	}
	return max(int(pieces.Len()), firstIndex)
}

// AddComplete reports a blob that is now stored completely and durably.
func (s *Scheduler) AddComplete(blob index.Blob) { s.addComplete(blob, nil) }

func (s *Scheduler) addComplete(blob index.Blob, ended *download) {
	s.announceHolding(blob.Key, true, ended)
	if b := s.blobs[blob.Key]; b != nil && b.download == nil {
		b.describe(blob)
		for _, sub := range b.subscriptions {
			sub.markOfferable()
		}
	}
}

// Forget reports a blob that is no longer stored.
func (s *Scheduler) Forget(key index.BlobKey) { s.forgetBlob(key, nil) }

func (s *Scheduler) forgetBlob(key index.BlobKey, ended *download) {
	if b := s.blobs[key]; b != nil {
		if b.download != nil {
			return
		}
		b.describe(index.Blob{Key: key})
	}
	s.announceHolding(key, false, ended)
}
