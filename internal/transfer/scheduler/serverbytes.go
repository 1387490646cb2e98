package scheduler

// HandleServerBytes reports that half a piece of the smallest size has arrived from all servers together. On a
// slow link, concurrent requests complete no piece for seconds, and more requests would only cause packet loss.
func (s *Scheduler) HandleServerBytes() { s.servers.deliveredAt = s.now }

func (s *Scheduler) isReceivingFromServers() bool {
	return s.now-s.servers.deliveredAt < maxFallbackDelay
}

// A server request is overtaken once its download has received overtakingFactor times its size.
// For an overdue request, twice its size or all other pieces suffice.
const overtakingFactor = 16

// releaseIfOvertaken lets faster sources deliver the pieces of a slow request,
// which would stop the client's reading and the hashing of the whole file.
func (r *ServerRequest) releaseIfOvertaken() {
	d := r.download
	progress := r.remainingAtStart - d.remainingBytes
	size := int64(r.PieceCount * d.PieceSize())
	isOvertaken := progress >= overtakingFactor*max(size, largeBlobSize) ||
		(r.isOverdue && (progress >= 2*size || !d.lacksPieces()))
	if d.ended || r.isHedged || r.remainingAtStart == 0 || !isOvertaken {
		return
	}
	r.remainingAtStart = 0
	for pieceIndex := r.FirstPiece; pieceIndex < r.FirstPiece+r.PieceCount; pieceIndex++ {
		d.releasePiece(pieceIndex)
	}
}

// releaseIfPassed lets another mirror deliver a spare request that has had no piece, although a later one has ended.
func (s *Scheduler) releaseIfPassed(r *ServerRequest) {
	d, last := r.download, s.servers.lastDelivered
	age := s.now - r.sentAt
	isPassed := last.sentAt >= r.sentAt && age >= max(scheduleLeadTime, 4*last.duration)
	isSilent := s.servers.deliveredAt < r.sentAt && age >= minStallTime+s.computeSetupTime() && d.servers.passedCount == 0
	if d.ended || r.isPassed || !r.UsesSpareCapacity || r.progressAt != r.sentAt || len(s.mirrorPolicy.Rates) < 2 || !isPassed && !isSilent {
		return
	}
	d.servers.passedCount++
	r.isPassed, r.isHedged = true, true
	for pieceIndex := r.FirstPiece; pieceIndex < r.FirstPiece+r.PieceCount; pieceIndex++ {
		d.releasePiece(pieceIndex)
	}
}
