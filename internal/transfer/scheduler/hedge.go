package scheduler

import (
	"slices"
	"time"
)

// serverSilenceTimeout, plus the time of one piece at minProgressRate, is the time without data
// from any server after which sessions compete with a request. The request goes on until its own timeout.
const serverSilenceTimeout = 2500 * time.Millisecond

// hedgeServerRequests lets neighbors and the origin's session deliver what silent servers withhold.
func (s *Scheduler) hedgeServerRequests() {
	isSilent := false
	for _, request := range s.servers.requests {
		d := request.download
		timeout := serverSilenceTimeout + computeTransferTime(int64(d.PieceSize()), minProgressRate)
		if d.ended || s.now-max(request.sentAt, s.servers.rate.updatedAt) < timeout {
			continue
		}
		if isSilent = true; !request.isHedged {
			request.isHedged, d.fallback.isDelivering = true, false
			for pieceIndex := request.FirstPiece; pieceIndex < request.FirstPiece+request.PieceCount; pieceIndex++ {
				d.releasePiece(pieceIndex)
			}
			s.grantOriginAccess(d)
		}
	}
	// Other leases would wait for the request slots.
	for _, d := range s.downloads.values {
		if isSilent && d.lease.hasPieces() {
			s.grantOriginAccess(d)
		}
	}
}

func (s *serverState) removeRequest(request *ServerRequest) {
	s.requests = slices.DeleteFunc(s.requests, func(other *ServerRequest) bool { return other == request })
}
