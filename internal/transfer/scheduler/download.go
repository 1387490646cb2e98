package scheduler

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/transfer/pacer"
)

const (
	// startBatchDelay collects the downloads of one upgrade into one announce and one subscription message.
	startBatchDelay = 3 * time.Millisecond
	// unsubscribeDelay is the longest time that an unsubscription waits for another message to carry it.
	unsubscribeDelay = 10 * time.Second
	// runSize is the size of a short run of pieces, such as a blocked reader needs.
	runSize = 256 << 10
	// largeBlobSize is the size from which a blob can determine an upgrade's wait by itself.
	largeBlobSize = 1 << 20
)

// Download describes a download to start.
type Download struct {
	Blob index.Blob
	// Stored holds the pieces that are already stored. It may be nil.
	Stored         *bitset.BitSet
	HasPieceHashes bool
	// Relay is set if the blob is fetched only to forward it.
	Relay bool
	// ExceedsCacheLimit is set for a relay that must end with its subscribers, because its blob may not be cached.
	ExceedsCacheLimit bool
	// IsRetired is set if no current path has the blob, so that the mirrors have usually deleted it.
	IsRetired bool
	// IsIndex is set for a piece index object, an apt index or a patch of one. It never waits behind packages.
	IsIndex bool
	Demand  Demand
}

// download is the state of one blob that is being fetched.
type download struct {
	*blobState
	stored bitset.BitSet
	// excluded holds the pieces that are stored, in flight or reserved.
	excluded bitset.BitSet
	// reserved holds the missing pieces that a local source will supply.
	reserved      bitset.BitSet
	reservedBytes int64
	// availability counts, for each piece, the subscribers known to have it.
	availability   []uint8
	hasPieceHashes bool
	isRetired      bool
	isIndex        bool
	demand         Demand
	demandRank     int // sort key of listByDemand
	lastPieceAt    time.Duration
	// pieceHashesSource is the neighbor from which the piece hash list is in flight.
	pieceHashesSource *neighbor
	remainingBytes    int64

	startedAt time.Duration
	started   bool // announced and subscribed
	ended     bool // EndDownload was called
	// sources lists the neighbors that have been sent the download's progress.
	sources []*neighbor
	// offeredPieces holds the pieces that peers have offered, unless isOfferedWhole is set.
	offeredPieces  bitset.BitSet
	isOfferedWhole bool
	lastOfferer    *neighbor
	// needsReset is set if sources exclude a piece that is no longer in flight.
	needsReset bool
	// hasLostInbound is set once a piece that was accepted from a neighbor has not arrived.
	hasLostInbound bool
	// reportStarvation sets these.
	hasReportedStarvation, hasReportedReaderPriority bool
	// rate and progressAt describe the pieces received through sessions.
	rate       pacer.Meter
	progressAt time.Duration
	// A reader has waited since blockedAt for the pieces from blockedIndex up to blockedEndIndex.
	blockedIndex, blockedEndIndex int
	blockedAt                     time.Duration

	request       requestState
	lease         lease
	servers       serverUse
	relay         relayState
	locality      localityState
	relayRequests relayRequests
	seeds         seedUse
	background    backgroundState
	level         sourceLevel
}

// StartDownload starts fetching a blob of at least one piece. For a blob that is
// being relayed, it turns the relay into an ordinary download.
func (s *Scheduler) StartDownload(description Download) {
	b := s.ensureBlob(description.Blob.Key)
	d := b.download
	if d == nil {
		b.describe(description.Blob)
		d = newDownload(b, description)
		if len(s.downloads.values) == 0 && s.now-s.downlink.lastPieceAt > upgradeGap {
			s.servers.bypass.progressAt = s.now
		}
		s.downloads.add(b.Key, d)
	} else {
		s.countDownload(d, -1)
	}
	d.relay.active, d.ended = description.Relay, false
	d.relay.exceedsCacheLimit = description.ExceedsCacheLimit
	d.startSeed()
	d.isIndex, d.demand = description.IsIndex || !d.Key.IsNumbered(), description.Demand
	s.demandOrder = nil
	if !d.relay.active {
		s.downlink.recordStart(s.now)
	}
	s.countDownload(d, 1)
	s.queueStart(d)
}

// queueStart restarts the timers of d, and has the next batch announce it and subscribe to it.
func (s *Scheduler) queueStart(d *download) {
	d.started = false
	d.startedAt, d.progressAt = s.now, s.now
	d.servers.jitter = s.Random.Float64()
	if len(s.startQueue) == 0 {
		s.startTime = s.now + startBatchDelay
	}
	s.startQueue = append(s.startQueue, d)
}

func newDownload(b *blobState, description Download) *download {
	b.download = &download{
		blobState:      b,
		availability:   make([]uint8, b.pieceCount),
		hasPieceHashes: description.HasPieceHashes || !b.NeedsPieceHashes(),
		isRetired:      description.IsRetired,
		remainingBytes: b.Size,
	}
	if description.Stored != nil {
		for pieceIndex := range description.Stored.EachSet() {
			b.download.markStored(int(pieceIndex))
		}
	}
	return b.download
}

// countDownload adds d to the totals if sign is 1, and subtracts it if sign is -1.
func (s *Scheduler) countDownload(d *download, sign int) {
	if d.relay.active {
		s.relayCount += sign
	} else {
		s.downlink.remainingBytes += int64(sign) * d.countNetworkBytes()
	}
	if d.hasClient() {
		s.downlink.awaitedBytes += int64(sign) * d.countNetworkBytes()
	}
}

func (s *Scheduler) processStartQueue() {
	s.maintainSite()
	s.measureSwarm()
	for _, d := range s.startQueue {
		if d.ended || d.started {
			continue
		}
		if d.remainingBytes == 0 {
			s.endDownload(d, nil)
			continue
		}
		if d.countNetworkBytes() == 0 {
			continue
		}
		s.startLocality(d)
		d.started, d.servers.isIndexUpdate = true, d.isIndex && d.Size <= maxIndexUpdateSize
		d.background.isReported = s.isBackground(d)
		s.startIndexMirrorDelay(d)
		s.subscribeAtNeighbors(d)
		s.startRequest(d)
		d.level = s.computeLevel(d)
		s.reportStarvation(d)
	}
	s.startQueue = nil
	s.fillServerRequests()
}

// StopDownload ends a download and releases its server requests and reservations.
// If complete is set, the blob is durable and stays on offer.
func (s *Scheduler) StopDownload(key index.BlobKey, complete bool) {
	d := s.downloads.get(key)
	if d == nil {
		return
	}
	s.downloads.remove(key)
	s.countDownload(d, -1)
	d.ended, d.download = true, nil
	s.servers.requests = slices.DeleteFunc(s.servers.requests, func(r *ServerRequest) bool { return r.download == d })
	for _, n := range s.neighbors.values {
		if d.isSubscribedAt(n) {
			if len(n.pendingUnsubscriptions) == 0 {
				n.unsubscribeAt = s.now + unsubscribeDelay
			}
			n.pendingUnsubscriptions = append(n.pendingUnsubscriptions, key)
		}
		if s.downlink.remainingBytes == 0 {
			// The next stage of an upgrade usually starts within this time and carries the keys.
			n.unsubscribeAt = min(n.unsubscribeAt, s.now+activeMaintenanceInterval)
		}
	}
	if complete {
		s.addComplete(d.Blob, d)
		s.addCacheRequest(d)
	} else {
		s.forgetBlob(key, d)
	}
	s.releaseBlob(d.blobState)
}

// Prioritize makes a download fetch a short run from pieceIndex next, for a reader that is blocked there.
// The rest stays rarest-first, because downloaders that all go in order have little to exchange.
func (s *Scheduler) Prioritize(key index.BlobKey, pieceIndex int) {
	if d := s.downloads.get(key); d != nil && !d.blocksReader() {
		d.blockedIndex, d.blockedAt = pieceIndex, s.now
		d.blockedEndIndex = min(pieceIndex+1+runSize/d.PieceSize(), d.pieceCount)
	}
}

func (d *download) blocksReader() bool {
	return findNextClear(&d.stored, d.blockedIndex) < d.blockedEndIndex
}

// findFirstNeededPiece returns the first piece that is not excluded, and whether a blocked reader needs it.
// If one does, earlier pieces are skipped.
func (d *download) findFirstNeededPiece() (pieceIndex int, blocksReader bool) {
	if pieceIndex := findNextClear(&d.excluded, d.blockedIndex); pieceIndex < d.blockedEndIndex {
		return pieceIndex, true
	}
	return findFirstClear(&d.excluded), false
}

func (s *Scheduler) endDownload(d *download, err error) {
	if !d.ended {
		d.ended = true
		s.Effects.EndDownload(d.Key, err)
	}
}

// lacksPieces reports whether a piece of d is neither stored, in flight nor reserved.
func (d *download) lacksPieces() bool { return findFirstClear(&d.excluded) < d.pieceCount }

// markStored records a piece and returns its size, or zero if it was already stored.
func (d *download) markStored(pieceIndex int) int {
	// A verified piece implies the piece hash list.
	d.hasPieceHashes = true
	if pieceIndex == PieceHashesIndex || d.stored.Test(uint(pieceIndex)) {
		return 0
	}
	d.stored.Set(uint(pieceIndex))
	d.excluded.Set(uint(pieceIndex))
	size := d.pieceLength(pieceIndex)
	d.remainingBytes -= int64(size)
	if d.reserved.Test(uint(pieceIndex)) {
		d.reserved.Clear(uint(pieceIndex))
		d.reservedBytes -= int64(size)
	}
	for _, sub := range d.subscriptions {
		if !sub.excluded.Test(uint(pieceIndex)) {
			sub.markOfferable()
		}
	}
	return size
}

// recordPiece is markStored with the totals and the end of the download.
func (s *Scheduler) recordPiece(d *download, pieceIndex int) int {
	s.countDownload(d, -1)
	size := d.markStored(pieceIndex)
	s.countDownload(d, 1)
	d.lastPieceAt, d.servers.isDenied, d.servers.lostSince = s.now, false, 0
	if d.hasClient() {
		s.spare.schedule.receivedBytes += int64(size)
	}
	if !d.relay.active {
		s.downlink.receivedBytes += int64(size)
		s.downlink.lastPieceAt = s.now
	}
	if d.remainingBytes == 0 {
		s.endDownload(d, nil)
	}
	return size
}

// releasePiece makes a piece that did not arrive eligible for other sources.
func (d *download) releasePiece(pieceIndex int) {
	if pieceIndex == PieceHashesIndex {
		d.pieceHashesSource = nil
	} else if !d.stored.Test(uint(pieceIndex)) && !d.reserved.Test(uint(pieceIndex)) {
		d.excluded.Clear(uint(pieceIndex))
		d.needsReset = true
	}
}

func (s *Scheduler) maintainDownloads() {
	s.demandOrder = nil
	if len(s.downloads.values) == 0 {
		return
	}
	s.measureSwarm()
	s.updateRelayUpgradePriority()
	s.measureSilence()
	s.expireServerRequests()
	s.maintainMirrorBypass()
	s.maintainSpareUse()
	for _, d := range s.downloads.values {
		if d.ended || !d.started {
			continue
		}
		s.expireIndexMirrorDelay(d)
		s.sampleHolders(d)
		s.maintainBackground(d)
		d.level = s.computeLevel(d)
		s.reportStarvation(d)
		s.maintainLocality(d)
		s.bypassSlowPeers(d)
		s.detectLostBlob(d)
		s.maintainOriginSession(d)
		if d.needsReset {
			d.needsReset = false
			for _, n := range d.sources {
				s.subscribe(n, d)
			}
		}
		s.maintainRequest(d)
		if d.relay.active {
			s.maintainRelay(d)
		} else if d.locality.isFetcher {
			s.maintainSeeds(d)
			s.requestRelay(d)
		}
		s.reclaimDelegations(d)
		s.delegateLease(d)
	}
	s.fillServerRequests()
	s.measureMirrors()
}
