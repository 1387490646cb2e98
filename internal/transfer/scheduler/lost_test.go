package scheduler

import (
	"slices"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
)

// lostBlobCase describes the sources of missingBlob, beside a neighbor and a replica that deliver another blob.
type lostBlobCase struct {
	reply discovery.FileReply
	// originResults are the results of consecutive requests to the content servers, repeated cyclically.
	originResults []ServerResult
	mirrorResult  ServerResult
	// deniesOverHTTP and deniesInSession select how the replica says that it lacks the blob.
	deniesOverHTTP, deniesInSession bool
	// hasOfferer adds a neighbor that offers the blob once. isOffererRemoved ends its session.
	hasOfferer, isOffererRemoved bool
	// hasThirdServer adds a content server that fails, so that the replica's denial is that of a minority.
	hasThirdServer bool
	// expectedLimit is the latest end, or zero if the download must not end.
	expectedLimit time.Duration
}

// measureFailureTime returns the time after which the download fails, or zero if it lasts for three minutes.
func (c lostBlobCase) measureFailureTime() time.Duration {
	const replicaID, offererID = 3, 4
	other := index.Blob{Key: 500, Size: 20_000 * index.MinPieceSize}
	r := newRecorder()
	r.SetContentServers([]ContentServerID{0, 1})
	if c.hasThirdServer {
		r.SetContentServers([]ContentServerID{0, 1, 2})
		r.HandleContentServerFailure(2)
	}
	r.AddContentServerSession(replicaID, 1)
	r.HandleContentServerFailure(0)
	r.start(Download{Blob: other, HasPieceHashes: true}, discovery.FileReply{HolderCount: 1, OriginAccess: true})
	r.start(Download{Blob: missingBlob, Demand: Demand{Client: 1}}, c.reply)
	d := r.downloads.get(missingBlob.Key)
	if c.hasOfferer {
		r.AddNeighbor(offererID, RemoteNeighbor)
	}
	for roundIndex := 0; r.now-d.startedAt < 3*time.Minute; r.advanceBy(activeMaintenanceInterval) {
		if c.hasOfferer {
			r.HandleMessage(offererID, newCompleteOffer(missingBlob, 0))
		}
		if c.isOffererRemoved {
			r.RemoveNeighbor(offererID)
			c.hasOfferer = false
		}
		r.receive(newCompleteOffer(other, 32))
		r.deliverAccepted()
		r.servers.originPieceAt = r.now
		message := &sessionpb.Message{}
		if c.deniesInSession && d.isSubscribedAt(r.neighbors.get(replicaID)) {
			message.MissingKeys = []uint64{uint64(missingBlob.Key)}
		}
		r.HandleMessage(replicaID, message)
		for ; len(r.requests) > 0; r.requests = r.requests[1:] {
			request, result := r.requests[0], c.mirrorResult
			if request.FromOrigin {
				result, roundIndex = c.originResults[roundIndex%len(c.originResults)], roundIndex+1
			}
			if request.FromOrigin && c.deniesOverHTTP {
				r.HandleServerDenial(request)
			}
			r.HandleServerResult(request, result)
		}
		if slices.Contains(r.endErrors, ErrUnreachable) {
			return r.now - d.startedAt
		}
	}
	return 0
}

func TestOtherDownloadsDelayTheFailureOnlyOfABlobThatMayBeQueued(t *testing.T) {
	const limit = unreachableTimeout + 3*serverRetryInterval
	leased := discovery.FileReply{LeaseBytes: missingBlob.Size, DownloaderCount: 3}
	for name, change := range map[string]func(*lostBlobCase){
		"origin down":       func(*lostBlobCase) {},
		"mirror down":       func(c *lostBlobCase) { c.mirrorResult = ServerFailed },
		"origin restoring":  func(c *lostBlobCase) { c.originResults = []ServerResult{ServerPending} },
		"origin restarting": func(c *lostBlobCase) { c.originResults = []ServerResult{ServerPending, ServerFailed} },
		"only in session":   func(c *lostBlobCase) { c.deniesOverHTTP = false },
		"offerer removed":   func(c *lostBlobCase) { c.hasOfferer, c.isOffererRemoved = true, true },
		"no lease": func(c *lostBlobCase) {
			c.reply.LeaseBytes, c.expectedLimit = 0, sourcelessTimeout+limit
		},

		"no denial": func(c *lostBlobCase) {
			c.deniesOverHTTP, c.deniesInSession, c.expectedLimit = false, false, 0
		},
		"queued in session": func(c *lostBlobCase) { c.deniesInSession, c.expectedLimit = false, 0 },
		"holder":            func(c *lostBlobCase) { c.reply.HolderCount, c.expectedLimit = 1, 0 },
		"offerer":           func(c *lostBlobCase) { c.hasOfferer, c.expectedLimit = true, 0 },
		"mirror busy":       func(c *lostBlobCase) { c.mirrorResult, c.expectedLimit = ServerBusy, 0 },
		"lagging replica": func(c *lostBlobCase) {
			c.hasThirdServer, c.deniesOverHTTP, c.expectedLimit = true, false, 0
		},
		"origin overloaded": func(c *lostBlobCase) {
			c.originResults, c.expectedLimit = []ServerResult{ServerBusy, ServerFailed, ServerFailed}, 0
		},
	} {
		test := lostBlobCase{
			reply: leased, originResults: []ServerResult{ServerFailed}, mirrorResult: ServerNotFound,
			deniesOverHTTP: true, deniesInSession: true, expectedLimit: limit,
		}
		change(&test)
		actual := test.measureFailureTime()
		if actual > test.expectedLimit || (test.expectedLimit > 0 && actual < unreachableTimeout) {
			t.Errorf("%s: expected a failure within %v (0 is none), actual %v", name, test.expectedLimit, actual)
		}
	}
}
