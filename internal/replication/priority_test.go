package replication

import (
	"context"
	"slices"
	"testing"
)

// linkModel divides an origin's link equally among the uploads that do not yield, up to each replica's downlink.
type linkModel struct {
	priorities uploadPriorities
	uploads    []*upload
	sentBytes  []int64
}

func newLinkModel(replicaCount int) *linkModel {
	model := &linkModel{sentBytes: make([]int64, replicaCount)}
	for replicaIndex := range replicaCount {
		started := &upload{member: &member{}}
		started.member.remainingBytes.Store(1 << 30)
		started.member.passMeter.Track(func() int64 { return model.sentBytes[replicaIndex] })
		model.priorities.beginUpload(started)
		model.uploads = append(model.uploads, started)
	}
	return model
}

func (m *linkModel) runSamples(sampleCount int, uplink int64, downlinks []int64) {
	for range sampleCount {
		rates := make([]int64, len(m.uploads))
		for unused, previous := uplink, int64(0); unused != previous; {
			previous = unused
			for replicaIndex, sending := range m.uploads {
				if unused > 0 && !sending.isYielding.Load() && rates[replicaIndex] < downlinks[replicaIndex] {
					rates[replicaIndex]++
					m.sentBytes[replicaIndex]++
					unused--
				}
			}
		}
		m.priorities.recordSample(computeMajority(len(m.uploads)) - 1)
	}
}

func TestUploadsYieldOnlyWhileThatSpeedsUpTheMajority(t *testing.T) {
	const sampleCount, uplink = 200, 1000
	for name, test := range map[string]struct {
		downlinks []int64
		// minRates holds the least mean rate of each replica, in ascending order.
		minRates []int64
	}{
		"shared link":       {[]int64{1000, 1000}, []int64{0, 980}},
		"four replicas":     {[]int64{1000, 1000, 1000, 1000}, []int64{0, 0, 490, 490}},
		"slow replica":      {[]int64{50, 1000}, []int64{40, 940}},
		"independent links": {[]int64{300, 300}, []int64{250, 300}},
		"hung replica":      {[]int64{0, 1000}, []int64{0, 1000}},
	} {
		t.Run(name, func(t *testing.T) {
			model := newLinkModel(len(test.downlinks))
			model.runSamples(sampleCount, uplink, test.downlinks)
			for rank, sentBytes := range slices.Sorted(slices.Values(model.sentBytes)) {
				if rate := sentBytes / sampleCount; rate < test.minRates[rank] {
					t.Errorf("rate of replica %d: expected at least %d, actual %d", rank, test.minRates[rank], rate)
				}
			}
		})
	}
}

func TestYieldingUploadLeadsOnceTheLeaderHangs(t *testing.T) {
	model := newLinkModel(2)
	model.runSamples(20, 1000, []int64{1000, 1000})
	if !model.uploads[1].isYielding.Load() {
		t.Fatal("expected the second upload to yield")
	}
	previousBytes := model.sentBytes[1]
	model.runSamples(20, 1000, []int64{0, 1000})
	if sentBytes := model.sentBytes[1] - previousBytes; sentBytes < 17_000 {
		t.Errorf("bytes of the second upload: expected at least 17000, actual %d", sentBytes)
	}
}

func TestFasterUploadDoesNotLeadIfItHasFailedOrWillEndLater(t *testing.T) {
	for name, change := range map[string]func(faster, slower *upload){
		"failed":        func(faster, _ *upload) { faster.hasFailed = true },
		"nearly at end": func(_, slower *upload) { slower.endCount = 10_000 },
	} {
		t.Run(name, func(t *testing.T) {
			model := newLinkModel(2)
			change(model.uploads[0], model.uploads[1])
			model.runSamples(3, 1000, []int64{1000, 400})
			if !model.uploads[0].isYielding.Load() || model.uploads[1].isYielding.Load() {
				t.Error("expected only the faster upload to yield")
			}
		})
	}
}

func TestUnfinishedFetchesEndWhenTheLeaderLosesItsRate(t *testing.T) {
	model := newLinkModel(2)
	follower := model.uploads[1]
	follower.fetchContext, follower.cancelFetches = context.WithCancel(t.Context())
	model.runSamples(20, 1000, []int64{1000, 1000})
	follower.hasStartedFetch.Store(true)
	if model.runSamples(20, 1000, []int64{1000, 1000}); follower.fetchContext.Err() != nil {
		t.Fatal("expected the fetches to continue while the leader keeps its rate")
	}
	if model.runSamples(3, 1000, []int64{100, 1000}); follower.fetchContext.Err() == nil {
		t.Error("expected the fetches to end")
	}
}
