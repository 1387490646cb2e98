package trackerload

import (
	"log/slog"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
	"pkgswarm/internal/tracker/sourcetable"
)

func TestEveryAnnounceIsAnsweredAfterTrackerIsKilled(t *testing.T) {
	binary, err := testbed.BuildBinary(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	result, err := Run(t.Context(), Config{
		Cluster:   testbed.Config{Binary: binary, Directory: t.TempDir(), TrackerCount: 3},
		PeerCount: 60, AnnounceCount: 60, Window: time.Second, Fault: FaultKill,
		Seed: 1, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil || result.UnansweredCount > 0 || result.LeaseRatio < 1 || result.ContactsPerAnnounce < 1 ||
		result.ReachablePeerCount != 30 {
		t.Errorf("unexpected result %+v, error %v", result, err)
	}
}

// replyDiscarder implements the only effect that a single tracker's announces have.
type replyDiscarder struct{ sourcetable.Effects }

func (replyDiscarder) SendReply(discovery.PeerID, discovery.Reply) {}

// BenchmarkTableAnnounce measures the serial part of a tracker with 100,000 peers, without sockets.
func BenchmarkTableAnnounce(b *testing.B) {
	const peerCount, activeCount, announceInterval = 100_000, 25_000, 200 * time.Microsecond
	var now time.Duration
	table := sourcetable.New(sourcetable.Config{
		Now: func() time.Duration { return now }, Random: workload.NewRandom(1, "table"), Effects: replyDiscarder{},
	})
	interests := newInterests(1, heldGenerationCount+1)
	for peerIndex := range peerCount {
		description := sourcetable.Description{
			Address: netip.AddrPortFrom(derivePeerAddress(peerIndex), 7000), Reachable: peerIndex%2 == 0,
		}
		table.AddPeer(discovery.PeerID(peerIndex), sourcetable.Profile{Description: description})
		table.Announce(discovery.PeerID(peerIndex), discovery.Announce{Completed: interests.listHeldKeys(peerIndex)})
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	upgrades := make([][]discovery.FileRequest, peerCount)
	for peerIndex := range upgrades {
		upgrades[peerIndex] = interests.listUpgrade(peerIndex, 0)
	}
	for announceIndex := 0; b.Loop(); announceIndex++ {
		now += announceInterval
		peerIndex := announceIndex % peerCount
		table.Announce(discovery.PeerID(peerIndex), discovery.Announce{Requests: upgrades[peerIndex]})
		if peerIndex = (announceIndex - activeCount) % peerCount; peerIndex >= 0 {
			table.Announce(discovery.PeerID(peerIndex), discovery.Announce{
				Completed: appendKeys(nil, upgrades[peerIndex]),
			})
		}
	}
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "table-MB")
}
