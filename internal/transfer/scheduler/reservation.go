package scheduler

import "pkgswarm/internal/format/index"

// ReservePieces keeps the network from fetching the pieces from firstIndex up to endIndex of the
// download of key, because a local source will supply them. Pieces in flight still arrive.
// A reservation ends through ReleasePieces, HandleLocalPiece or StopDownload.
func (s *Scheduler) ReservePieces(key index.BlobKey, firstIndex, endIndex int) {
	s.setReserved(key, firstIndex, endIndex, true)
}

// ReleasePieces returns to the network the reserved pieces from firstIndex up to endIndex.
func (s *Scheduler) ReleasePieces(key index.BlobKey, firstIndex, endIndex int) {
	s.setReserved(key, firstIndex, endIndex, false)
}

func (s *Scheduler) setReserved(key index.BlobKey, firstIndex, endIndex int, isReserved bool) {
	d := s.downloads.get(key)
	if d == nil {
		return
	}
	wasIdle := d.countNetworkBytes() == 0
	if !isReserved && !d.relay.active {
		s.downlink.recordResume(s.now)
	}
	s.countDownload(d, -1)
	for pieceIndex := max(firstIndex, 0); pieceIndex < min(endIndex, d.pieceCount); pieceIndex++ {
		if d.stored.Test(uint(pieceIndex)) || d.reserved.Test(uint(pieceIndex)) == isReserved {
			continue
		}
		d.reserved.SetTo(uint(pieceIndex), isReserved)
		if isReserved {
			d.excluded.Set(uint(pieceIndex))
			d.reservedBytes += int64(d.pieceLength(pieceIndex))
		} else {
			d.releasePiece(pieceIndex)
			d.lease.pieces.SetTo(uint(pieceIndex), d.lease.isHolder)
			d.reservedBytes -= int64(d.pieceLength(pieceIndex))
		}
	}
	s.countDownload(d, 1)
	if wasIdle && d.countNetworkBytes() > 0 && !d.ended {
		s.queueStart(d)
	}
}

// HandleLocalPiece reports a verified and stored piece from a local source.
func (s *Scheduler) HandleLocalPiece(key index.BlobKey, pieceIndex int) {
	if d := s.downloads.get(key); d != nil && !d.ended {
		s.recordPiece(d, pieceIndex)
	}
}

// countNetworkBytes returns the size of the pieces that are neither stored nor reserved.
func (d *download) countNetworkBytes() int64 { return d.remainingBytes - d.reservedBytes }
