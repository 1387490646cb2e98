package usagerelay

import (
	"bufio"
	"context"
	"math"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/usage"
	"pkgswarm/internal/format/wire"
	"pkgswarm/internal/format/wire/trackerpb"
)

// newPeers returns peers of which each two share an address.
func newPeers(peerCount int) (peers []Peer) {
	for id := range peerCount {
		peer := Peer{ID: discovery.PeerID(id), Group: discovery.AddressGroup(id / 2), Profile: &Profile{}}
		peer.Profile.Store(&trackerpb.UsageProfile{UploadBucket: uint32(id % 100)})
		peers = append(peers, peer)
	}
	return peers
}

func addReport(relay *Relay, peer Peer, serial uint32) {
	relay.AddReport(peer.ID, peer.Group, &trackerpb.UsageReport{
		Receipt: &trackerpb.UsageReceipt{ReporterId: uint64(peer.ID), Serial: serial}, PackageBytes: 75e6,
		BytesFromPeers: 70e6, BytesFromServers: 5e6, BytesByServer: map[uint32]uint64{1: 5e6},
		WaitBuckets: []uint32{50},
	})
}

// connectOrigin returns a function that sends a query on one connection, and returns its answer if it has one.
func connectOrigin(t testing.TB, relay *Relay) func(*trackerpb.UsageQuery) *trackerpb.UsageAnswer {
	origin, tracker := net.Pipe()
	t.Cleanup(func() { origin.Close() })
	go func() { _ = relay.Serve(context.Background(), tracker, func() bool { return true }) }()
	reader := bufio.NewReader(origin)
	return func(query *trackerpb.UsageQuery) *trackerpb.UsageAnswer {
		answer, err := &trackerpb.UsageAnswer{}, wire.WriteMessage(origin, query)
		if err == nil && !query.IsSaved {
			err = wire.ReadMessage(reader, answer, usage.MaxAnswerSize)
		}
		if err != nil {
			t.Fatal(err)
		}
		return answer
	}
}

func TestReportStaysUntilTheOriginHasSavedIt(t *testing.T) {
	peers := newPeers(3)
	var receiptCount atomic.Int64
	relay := New(Config{
		Peers: slices.Values(peers), Send: func(discovery.PeerID, *trackerpb.ServerMessage) { receiptCount.Add(1) },
	})
	addReport(relay, peers[0], 1)
	addReport(relay, peers[1], 1)
	connectOrigin(t, relay)(&trackerpb.UsageQuery{})
	sendQuery := connectOrigin(t, relay)
	reports := sendQuery(&trackerpb.UsageQuery{}).Reports
	if len(reports) != 2 || reports[0].SourcePeerCount != 2 || reports[0].SourceHash != reports[1].SourceHash ||
		receiptCount.Load() != 0 {
		t.Fatalf("expected two reports of one source and no receipt, actual %v and %d", reports, receiptCount.Load())
	}
	addReport(relay, peers[1], 2)
	sendQuery(&trackerpb.UsageQuery{IsSaved: true})
	reports = sendQuery(&trackerpb.UsageQuery{}).Reports
	if len(reports) != 1 || reports[0].Report.Receipt.Serial != 2 || receiptCount.Load() != 2 {
		t.Errorf("expected only the later report and two receipts, actual %v and %d", reports, receiptCount.Load())
	}
}

func TestUnauthorizedConnectionGetsNoAnswer(t *testing.T) {
	origin, tracker := net.Pipe()
	go func() { _ = New(Config{}).Serve(t.Context(), tracker, func() bool { return false }) }()
	if err := wire.WriteMessage(origin, &trackerpb.UsageQuery{SourceSalt: 1}); err == nil {
		t.Error("expected a closed connection, actual an accepted query")
	}
}

func TestSurveyOfALargeSwarmAsksASample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peerCount = 50_000
		var relay *Relay
		askedCount := 0
		answerSurvey := func(id discovery.PeerID, _ *trackerpb.ServerMessage) {
			if askedCount++; id < peerCount/4 {
				relay.RecordHeldKeys(id, []index.BlobKey{5, 6})
			}
		}
		relay = New(Config{Peers: slices.Values(newPeers(peerCount)), Send: answerSurvey})
		answer := relay.surveyPeers(t.Context(), []*trackerpb.HolderQuery{
			{Keys: discovery.EncodeKeys([]index.BlobKey{5, 6})}, {Keys: []uint64{9}},
		})
		// The tolerance is seven standard errors.
		if counts := answer.HolderCounts; askedCount != maxSurveyedCount || !answer.IsEstimate || counts[1] != 0 ||
			math.Abs(float64(counts[0])/peerCount-0.25) > 0.05 {
			t.Errorf("expected about [%d 0] from %d peers, actual %v from %d",
				peerCount/4, maxSurveyedCount, answer, askedCount)
		}
	})
}

// BenchmarkStorm relays one report of each of 70,000 peers, a third of the production target.
func BenchmarkStorm(b *testing.B) {
	peers := newPeers(70_000)
	relay := New(Config{Peers: slices.Values(peers), Send: func(discovery.PeerID, *trackerpb.ServerMessage) {}})
	sendQuery := connectOrigin(b, relay)
	for b.Loop() {
		for _, peer := range peers {
			addReport(relay, peer, 1)
		}
		for len(sendQuery(&trackerpb.UsageQuery{}).Reports) > 0 {
			sendQuery(&trackerpb.UsageQuery{IsSaved: true})
		}
	}
}

// BenchmarkIdlePoll answers one query without reports.
func BenchmarkIdlePoll(b *testing.B) {
	sendQuery := connectOrigin(b, New(Config{Peers: slices.Values(newPeers(70_000))}))
	for b.Loop() {
		sendQuery(&trackerpb.UsageQuery{})
	}
}
