package scheduler

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
	"pkgswarm/internal/transfer/pacer"
)

const (
	// maxForwardingBacklog is the upload time of leased pieces beyond which a node requests no more of them.
	maxForwardingBacklog = 500 * time.Millisecond
	// minLeaseHoldTime limits how often a lease moves while every uplink is busy.
	minLeaseHoldTime = 200 * time.Millisecond
)

// lease is a download's permission to use servers. The tracker leases a whole
// blob to its first requester. If others wait for the blob, one uplink would
// forward it too slowly, so the holder delegates ranges of it to them.
type lease struct {
	// isHolder is set if the tracker has this node as the holder.
	isHolder bool
	// pieces are neither requested nor delegated yet.
	pieces     bitset.BitSet
	receivedAt time.Duration
	// supplementBytes may be spent on any pieces, also on ones that other peers have.
	supplementBytes int64
	delegations     []delegation
}

// delegation is a range of a lease that was passed to a subscriber.
type delegation struct {
	delegate             *subscription
	firstIndex, endIndex int
	sentAt               time.Duration
}

func (l *lease) hasPieces() bool { return l.pieces.Any() }

func (l *lease) addPieces(firstIndex, endIndex int) {
	for pieceIndex := firstIndex; pieceIndex < endIndex; pieceIndex++ {
		l.pieces.Set(uint(pieceIndex))
	}
}

// takeRun removes the first run of consecutive pieces, or its last limit pieces if fromEnd is set, or else its first.
func (l *lease) takeRun(limit int, fromEnd bool) (firstIndex, endIndex int) {
	first, _ := l.pieces.NextSet(0)
	end, found := l.pieces.NextClear(first)
	if !found {
		end = l.pieces.Len()
	}
	if count := min(end-first, uint(limit)); fromEnd {
		first = end - count
	} else {
		end = first + count
	}
	l.pieces.FlipRange(first, end)
	return int(first), int(end)
}

func (s *Scheduler) applyLease(d *download, file discovery.FileReply) {
	switch {
	case len(s.listLeaseCandidates(d)) > 0:
		// This answers a stall. A second lease would fetch the same pieces as the first one, from the same slow server.
		d.lease.supplementBytes = min(file.LeaseBytes, max(runSize, d.Size/8))
		d.request.interval = 0
	case file.LeaseBytes < d.Size || (file.HolderCount > 0 && !d.lease.isHolder):
		d.lease.supplementBytes = file.LeaseBytes
		if d.Size >= largeBlobSize && !d.isCommon() {
			// The content server sends second copies last, so it adds only its idle capacity to that of the mirrors.
			s.grantOriginAccess(d)
		}
		d.request.interval = 0
	case !d.lease.isHolder:
		d.lease.isHolder = true
		d.lease.addPieces(0, d.pieceCount)
	case d.request.isSlow:
		// The tracker gives a holder no supplement, so this renewal stands for one.
		d.lease.supplementBytes = runSize
		d.request.interval = 0
	}
}

// applyDelegation accepts a range from a fellow downloader. A blob with holders has no lease to delegate.
func (s *Scheduler) applyDelegation(n *neighbor, message *sessionpb.Delegation) {
	d := s.downloads.get(index.BlobKey(message.Key))
	if d == nil || !d.started || d.request.holderCount > 0 || n.subscriptions.get(d.Key) == nil {
		return
	}
	if message.FirstIndex < message.EndIndex && int64(message.EndIndex) <= int64(d.pieceCount) {
		d.lease.addPieces(int(message.FirstIndex), int(message.EndIndex))
		d.lease.receivedAt = s.now
		s.sendServerRequests(d, false)
	}
}

// isForwardingLimited reports whether others wait for d while this node cannot forward more.
func (s *Scheduler) isForwardingLimited(d *download) bool {
	if s.uploadLimit.LANOnly && s.uploadLimit.MaxRate == 0 {
		return false // A LAN is faster than the link to the servers, even before its rate has been measured.
	}
	return len(d.subscriptions) > 0 && s.uploadLimit.Enabled && s.servers.forwardedAt > s.now+maxForwardingBacklog
}

// isSpreading reports whether sessions deliver d. A neighbor's claim to have a piece counts only then.
func (s *Scheduler) isSpreading(d *download) bool {
	return d.rate.Read(s.now) > 0 && s.now-d.progressAt < maxFallbackDelay
}

// takeLeasedPieces moves up to limit pieces from the lease to request, and reports whether there were any.
func (s *Scheduler) takeLeasedPieces(d *download, limit int, request *ServerRequest) bool {
	l := &d.lease
	if !l.hasPieces() || !d.request.answered || s.isForwardingLimited(d) || s.expectsLocalHolder(d) {
		return false
	}
	isSpreading := s.isSpreading(d)
	for pieceIndex := range l.pieces.Clone().EachSet() {
		if d.excluded.Test(pieceIndex) || (isSpreading && d.availability[pieceIndex] > 0) {
			l.pieces.Clear(pieceIndex)
		}
	}
	if !l.hasPieces() {
		return false
	}
	// The origin sends a blob from its start, so a mirror supplies it from its end.
	firstIndex, endIndex := l.takeRun(limit, d.hasOriginAccess() && !request.FromOrigin)
	request.FirstPiece, request.PieceCount = firstIndex, endIndex-firstIndex
	var forwardingTime time.Duration
	if len(d.subscriptions) > 0 {
		size := min(int64(request.PieceCount*d.PieceSize()), d.Size)
		forwardingTime = pacer.ComputeTransferTime(size,
			s.uplinks[d.subscriptions[0].neighbor.linkClass()].PredictRate(s.now))
		s.servers.forwardedAt = max(s.servers.forwardedAt, s.now) + forwardingTime
	}
	request.refund = func() {
		l.addPieces(firstIndex, endIndex)
		s.servers.forwardedAt -= forwardingTime
	}
	return true
}

// delegateLease passes the pieces that this node cannot request now to a
// subscriber: half of a long range, or all of a short one.
func (s *Scheduler) delegateLease(d *download) {
	l := &d.lease
	if !l.hasPieces() || s.now < max(d.servers.mirrorRetryAt, l.receivedAt+minLeaseHoldTime) {
		return
	}
	if !s.isForwardingLimited(d) && s.hasServerCapacity() {
		return
	}
	// A relay never uses the mirrors, so pieces that were delegated to one would be lost.
	downloaders := slices.DeleteFunc(slices.Clone(d.subscriptions), func(sub *subscription) bool {
		return sub.isRelay || !sub.neighbor.isResponsive()
	})
	if len(downloaders) == 0 {
		return
	}
	delegate := downloaders[s.Random.IntN(len(downloaders))]
	if other := downloaders[s.Random.IntN(len(downloaders))]; other.neighbor.uploadRate > delegate.neighbor.uploadRate {
		delegate = other
	}
	firstIndex, endIndex := l.takeRun(max(int(l.pieces.Count())/2, 2*runSize/d.PieceSize()), true)
	l.delegations = append(l.delegations, delegation{delegate, firstIndex, endIndex, s.now})
	message := s.prepareMessage(delegate.neighbor)
	message.Delegations = append(message.Delegations,
		&sessionpb.Delegation{Key: uint64(d.Key), FirstIndex: uint32(firstIndex), EndIndex: uint32(endIndex)})
}

// reclaimDelegations returns to the lease the missing pieces of
// the delegates that have left, and of all delegates once d stalls.
func (s *Scheduler) reclaimDelegations(d *download) {
	d.lease.delegations = slices.DeleteFunc(d.lease.delegations, func(delegated delegation) bool {
		if !delegated.delegate.removed && s.now-max(delegated.sentAt, d.lastPieceAt) < maxFallbackDelay {
			return false
		}
		for pieceIndex := delegated.firstIndex; pieceIndex < delegated.endIndex; pieceIndex++ {
			if !d.stored.Test(uint(pieceIndex)) && d.availability[pieceIndex] == 0 {
				d.lease.pieces.Set(uint(pieceIndex))
			}
		}
		return true
	})
}
