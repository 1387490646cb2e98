package tracker

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/trackerwire"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/network/transport"
)

const (
	// maxStoredLateDeltaCount holds the results of a mass rebuild of several architectures, in about 60 MB.
	maxStoredLateDeltaCount = 1 << 17
	// maxLateDeltaWaitCount limits the sum of all peers' waits. A peer beyond it gets only the stored results.
	maxLateDeltaWaitCount = 1 << 22
	// lateDeltaDelay batches the results that one peer waits for.
	lateDeltaDelay = 50 * time.Millisecond
)

// storedLateDelta holds the signed results for one pending delta.
type storedLateDelta struct {
	// document is the last result, or nil if that was empty and is obsolete. segments are those that it names.
	document []byte
	segments []segmentID
	// replaced is the last earlier result with other segments, or nil. Peers and replicas may still have those.
	replaced []byte
}

type segmentID struct {
	key  index.BlobKey
	size int64
}

// lateDeltaTable passes the origin's signed late deltas to the peers that ask for them. It is safe for concurrent use.
type lateDeltaTable struct {
	// mutex guards the fields below.
	mutex   sync.Mutex
	results *simplelru.LRU[index.DeltaID, *storedLateDelta]
	// segmentCounts counts the results that name each segment. emptyIDs are those whose document names none.
	segmentCounts map[segmentID]int
	emptyIDs      map[index.DeltaID]bool
	waiters       map[index.DeltaID]map[*trackerwire.Stream]struct{}
	// awaitedIDs holds the IDs of each peer's last query that had no result. waitCount is the sum of their lengths.
	awaitedIDs map[*trackerwire.Stream][]index.DeltaID
	waitCount  int
}

func newLateDeltaTable() *lateDeltaTable {
	t := &lateDeltaTable{
		segmentCounts: map[segmentID]int{}, emptyIDs: map[index.DeltaID]bool{},
		waiters:    map[index.DeltaID]map[*trackerwire.Stream]struct{}{},
		awaitedIDs: map[*trackerwire.Stream][]index.DeltaID{},
	}
	t.results, _ = simplelru.NewLRU(maxStoredLateDeltaCount, t.unindexResult) // The size is positive.
	return t
}

// unindexResult removes stored from segmentCounts and emptyIDs. It needs mutex.
func (t *lateDeltaTable) unindexResult(id index.DeltaID, stored *storedLateDelta) {
	delete(t.emptyIDs, id)
	for _, segment := range stored.segments {
		if t.segmentCounts[segment]--; t.segmentCounts[segment] == 0 {
			delete(t.segmentCounts, segment)
		}
	}
}

// hasSegment reports whether a result names a segment with key and size.
func (t *lateDeltaTable) hasSegment(key index.BlobKey, size int64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.segmentCounts[segmentID{key, size}] > 0
}

// removeEmptyResults makes later queries wait again, because each publish and each start of the origin repeats the
// builds that have failed.
func (t *lateDeltaTable) removeEmptyResults() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id := range t.emptyIDs {
		if stored, isStored := t.results.Peek(id); isStored {
			stored.document = nil
		}
	}
	clear(t.emptyIDs)
}

// listBuiltDocuments returns the results with segments, also replaced ones, for the first
// [trackerwire.MaxLateDeltaCount] of encodedIDs.
func (t *lateDeltaTable) listBuiltDocuments(encodedIDs []uint64) (documents [][]byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, encodedID := range encodedIDs[:min(len(encodedIDs), trackerwire.MaxLateDeltaCount)] {
		stored, isStored := t.results.Peek(index.DeltaID(encodedID))
		if isStored && len(stored.segments) > 0 {
			documents = append(documents, stored.document)
		}
		if isStored && stored.replaced != nil {
			documents = append(documents, stored.replaced)
		}
	}
	return documents
}

// answerQuery sends peer the stored results of query, which may be nil, and makes it wait for exactly the others.
func (t *lateDeltaTable) answerQuery(peer *trackerwire.Stream, query *trackerpb.LateDeltaQuery) error {
	if query == nil {
		return nil
	}
	if len(query.Ids) > trackerwire.MaxLateDeltaCount {
		return fmt.Errorf("%w: late delta count: expected at most %d, actual %d",
			trackerwire.ErrMalformed, trackerwire.MaxLateDeltaCount, len(query.Ids))
	}
	t.removePeer(peer)
	answer := &trackerpb.LateDeltas{AnsweredSerial: query.Serial}
	t.mutex.Lock()
	for _, encodedID := range query.Ids {
		id := index.DeltaID(encodedID)
		if stored, isStored := t.results.Get(id); isStored && stored.document != nil {
			answer.Documents = append(answer.Documents, stored.document)
		} else if t.waitCount < maxLateDeltaWaitCount {
			if t.waiters[id] == nil {
				t.waiters[id] = map[*trackerwire.Stream]struct{}{}
			}
			t.waiters[id][peer], t.awaitedIDs[peer] = struct{}{}, append(t.awaitedIDs[peer], id)
			t.waitCount++
		}
	}
	t.mutex.Unlock()
	peer.Send(&trackerpb.ServerMessage{LateDeltas: answer}, 0)
	return nil
}

func (t *lateDeltaTable) removePeer(peer *trackerwire.Stream) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range t.awaitedIDs[peer] {
		if delete(t.waiters[id], peer); len(t.waiters[id]) == 0 {
			delete(t.waiters, id)
		}
	}
	t.waitCount -= len(t.awaitedIDs[peer])
	delete(t.awaitedIDs, peer)
}

// addDocument stores a signed late delta, and sends it to the peers that wait for it.
func (t *lateDeltaTable) addDocument(result index.LateDelta, document []byte) {
	id, stored := result.ID, &storedLateDelta{document: document}
	for _, blob := range result.Segments.ListBlobs() {
		stored.segments = append(stored.segments, segmentID{blob.Key, blob.Size})
	}
	t.mutex.Lock()
	if previous, isStored := t.results.Peek(id); isStored {
		t.unindexResult(id, previous)
		stored.replaced = previous.replaced
		if len(previous.segments) > 0 && !slices.Equal(previous.segments, stored.segments) {
			stored.replaced = previous.document
		}
	}
	t.results.Add(id, stored)
	for _, segment := range stored.segments {
		t.segmentCounts[segment]++
	}
	if len(stored.segments) == 0 {
		t.emptyIDs[id] = true
	}
	waiters := t.waiters[id]
	delete(t.waiters, id)
	t.mutex.Unlock()
	message := &trackerpb.ServerMessage{LateDeltas: &trackerpb.LateDeltas{Documents: [][]byte{document}}}
	for peer := range waiters {
		peer.Send(message, lateDeltaDelay)
	}
}

// countWaiters returns the number of waiting peers for at most [trackerwire.MaxKeyCount] deltas with the most.
func (t *lateDeltaTable) countWaiters() map[uint64]uint32 {
	type idCount struct {
		id    index.DeltaID
		count int
	}
	t.mutex.Lock()
	counts := make([]idCount, 0, len(t.waiters))
	for id, waiters := range t.waiters {
		counts = append(counts, idCount{id, len(waiters)})
	}
	t.mutex.Unlock()
	slices.SortFunc(counts, func(a, b idCount) int { return b.count - a.count })
	waiterCounts := map[uint64]uint32{}
	for _, counted := range counts[:min(len(counts), trackerwire.MaxKeyCount)] {
		waiterCounts[uint64(counted.id)] = uint32(counted.count)
	}
	return waiterCounts
}

// serveLateDeltas receives late deltas from the owner of the signing key, until conn fails or ctx is canceled.
func (s *server) serveLateDeltas(ctx context.Context, conn *transport.Conn) error {
	stream := trackerwire.NewStream(conn, trackerwire.MaxServerMessageSize)
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Close)()
	if s.hasSigningKey(conn) {
		s.lateDeltas.removeEmptyResults() // The origin sends those again that still hold.
	}
	for s.hasSigningKey(conn) {
		var message trackerpb.LateDeltas
		if err := stream.Receive(&message, trackerwire.MaxClientMessageSize); err != nil {
			return err
		}
		if !s.hasSigningKey(conn) {
			break
		}
		// The answer comes first, because the origin's timeout is shorter than the delivery to a large swarm.
		answer := &trackerpb.LateDeltaDemand{HasCounts: message.RequestsDemand}
		if answer.HasCounts {
			answer.WaiterCounts = s.lateDeltas.countWaiters()
		}
		stream.Send(answer, 0)
		for _, document := range message.Documents {
			result, err := index.DecodeLateDelta(document)
			if err != nil {
				return err
			}
			s.lateDeltas.addDocument(result, document)
		}
	}
	return transport.ErrUnexpectedIdentity
}

// hasSigningKey reports whether the remote end of conn has proved the key of the newest certificate.
func (s *server) hasSigningKey(conn *transport.Conn) bool {
	state := s.state.Load()
	return state != nil && slices.Equal(state.Certificate.SigningKey[:], conn.RemoteKey())
}
