package scheduler

// serverReason is the rule by which a download takes a piece from a server.
type serverReason uint8

const (
	// noServerReason marks a piece from an ordinary peer.
	noServerReason serverReason = iota
	indexReason
	firstCopyReason
	rareFileReason
	lateWaitReason
	supplementReason
	fallbackReason
	exportingPeerReason
	serverReasonCount
)

var serverReasonNames = [serverReasonCount]string{
	indexReason: "index", firstCopyReason: "first_copy", rareFileReason: "rare_file", lateWaitReason: "late_wait",
	supplementReason: "supplement", fallbackReason: "fallback", exportingPeerReason: "exporting_peer",
}

// ServerBytes counts the bytes of the verified pieces from servers, duplicates included.
type ServerBytes [serverReasonCount]int64

// MapByReason returns the count of every reason under its name.
func (b ServerBytes) MapByReason() map[string]int64 {
	byteCounts := map[string]int64{}
	for reason := noServerReason + 1; reason < serverReasonCount; reason++ {
		byteCounts[serverReasonNames[reason]] = b[reason]
	}
	return byteCounts
}

// ServerBytes returns the counts since the scheduler's creation.
func (s *Scheduler) ServerBytes() ServerBytes { return s.servers.receivedBytes }

// countServerPiece ignores a piece that follows the cancellation of d, which has then lost its size.
func (s *Scheduler) countServerPiece(d *download, pieceIndex int, reason serverReason) {
	if reason == noServerReason || pieceIndex == PieceHashesIndex || d.pieceCount == 0 {
		return
	}
	if d.isIndex {
		reason = indexReason
	}
	s.servers.receivedBytes[reason] += int64(d.pieceLength(pieceIndex))
}

// classifySessionPiece returns the reason of the next piece that d accepts from n.
func classifySessionPiece(n *neighbor, d *download) serverReason {
	switch {
	case n.kind != contentServerNeighbor && n.isMirror:
		return exportingPeerReason
	case n.kind != contentServerNeighbor:
		return noServerReason
	case d.lease.supplementBytes > 0:
		return supplementReason
	case d.needsOriginResend():
		return fallbackReason
	}
	return firstCopyReason
}
