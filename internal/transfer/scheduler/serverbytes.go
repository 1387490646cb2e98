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
