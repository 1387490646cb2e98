package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pkgswarm/internal/format/index"
)

// Demand states who waits for a download. The zero value is a background download, such as prefetch.
type Demand struct {
	// Client identifies the client that awaits the blob. It is zero if none does.
	Client uint64
	// Position orders the downloads of one client. The client reads the lowest first.
	Position uint64
	// ProcessingTime is the local work that must follow the blob's arrival. It raises the blob's priority.
	ProcessingTime time.Duration
}

// SetDemand replaces the demand of the download of key, if there is one.
func (s *Scheduler) SetDemand(key index.BlobKey, demand Demand) {
	if d := s.downloads.get(key); d != nil && d.demand != demand {
		if demand.Client != 0 && s.downlink.awaitedBytes == 0 && s.spare.schedule.hasRequested {
			// A client that does not pipeline would otherwise lose a maintenance interval for each file of a late wait.
			s.maintenanceAt = s.now
		}
		s.countDownload(d, -1)
		d.demand = demand
		s.countDownload(d, 1)
		s.demandOrder = nil
	}
}

func (d *download) hasClient() bool { return d.demand.Client != 0 }

// isDeprioritized reports whether d is a background download while a client waits for another one.
func (s *Scheduler) isDeprioritized(d *download) bool {
	return s.downlink.awaitedBytes > 0 && !d.hasClient() && !d.isIndex
}

// listByDemand returns the downloads in the order in which they get server requests: indexes,
// then each client's first download, each client's second and so on, and then background downloads.
// A client's first download is the one that it reads. Its late ones follow, by priority.
// Downloads of equal rank take turns. The list may contain downloads that have ended.
func (s *Scheduler) listByDemand() []*download {
	if s.demandOrder != nil {
		return s.demandOrder
	}
	order := slices.Clone(s.downloads.values)
	slices.SortStableFunc(order, func(a, b *download) int { return cmp.Compare(a.demand.Position, b.demand.Position) })
	hasFirstDownload := map[uint64]bool{}
	for _, d := range order {
		switch {
		case d.countNetworkBytes() == 0:
			// It waits for a rebuild or a commit, and must not use up its client's turn.
			d.demandRank = math.MaxInt32
			continue
		case !hasFirstDownload[d.demand.Client]:
			d.demandRank = math.MinInt32
		case d.level >= supplementLevel:
			d.demandRank = -int(s.computeDownloadPriority(d) / time.Second)
		default:
			d.demandRank = 0
		}
		hasFirstDownload[d.demand.Client] = true
	}
	compareRanks := func(a, b *download) int { return cmp.Compare(a.demandRank, b.demandRank) }
	slices.SortStableFunc(order, compareRanks)
	downloadCounts := map[uint64]int{0: MaxDownloads}
	for _, d := range order {
		downloadCounts[d.demand.Client]++
		d.demandRank = downloadCounts[d.demand.Client]
		if d.isIndex {
			d.demandRank = 0
		}
	}
	slices.SortStableFunc(order, func(a, b *download) int {
		return cmp.Or(compareRanks(a, b), cmp.Compare(a.servers.requestedAt, b.servers.requestedAt))
	})
	s.demandOrder = order
	return order
}
