package planner

import (
	"math"
	"testing"
	"time"
)

const (
	testPartSize, testDeltaSize = 6e6, 1.5e6
	testStep                    = 10 * time.Millisecond
)

// model is a machine with two workers. Its network serves all requests at equal rates.
type model struct {
	packageCount int
	networkRate  float64
	// slowdown is the wall time of a part divided by its cost.
	slowdown     float64
	isBackground bool
	// lacksDeltas makes the network deliver no delta.
	lacksDeltas bool
	// isPlain makes the packages indivisible, and their rebuilds ten times as fast.
	isPlain bool
}

// simulate returns the duration of an upgrade in seconds, and the received bytes.
func (m model) simulate() (float64, int64) {
	planner, startTime := Planner{WorkerCount: 2}, time.Unix(1, 0)
	part := Part{
		Size: testPartSize, MissingBytes: testPartSize, DeltaSize: testDeltaSize, MissingDeltaBytes: testDeltaSize,
		Cost: 2 * time.Second,
	}
	if m.isPlain {
		part.Cost /= 10
	}
	for range m.packageCount {
		pkg := &Package{Parts: []Part{part, part}, IsAwaited: !m.isBackground, IsIndivisible: m.isPlain}
		planner.Add(pkg, startTime)
	}
	var receivedBytes int64
	for now := startTime; now.Sub(startTime) < time.Hour; now = now.Add(testStep) {
		planner.Update(now, 0)
		planner.Network.AddSample(now, receivedBytes, planner.CountRequestedBytes() > 0)
		var transfers []*int64
		isComplete := true
		for _, pkg := range planner.queue {
			total := sumParts(pkg.Parts)
			for partIndex := range pkg.Parts {
				part := &pkg.Parts[partIndex]
				if m.isPlain && total.MissingBytes > int64(len(pkg.Parts)) {
					part.MissingBytes = max(part.MissingBytes, 1) // As in a job, every part stays needed.
				}
				isComplete = isComplete && !part.IsNeeded()
				if part.State == Running && now.Sub(part.startTime).Seconds() >= m.slowdown*part.Cost.Seconds() {
					planner.FinishPart(pkg, partIndex, now)
				}
				if part.Request == RequestDelta && !m.lacksDeltas {
					transfers = append(transfers, &part.MissingDeltaBytes)
				} else if part.Request == RequestPackage || m.isPlain && total.Request == RequestPackage {
					transfers = append(transfers, &part.MissingBytes)
				}
			}
		}
		if isComplete {
			return now.Sub(startTime).Seconds(), receivedBytes
		}
		for _, missingBytes := range transfers {
			byteCount := min(*missingBytes, int64(m.networkRate*testStep.Seconds())/int64(len(transfers)))
			*missingBytes -= byteCount
			receivedBytes += byteCount
		}
	}
	return math.Inf(1), receivedBytes
}

func TestPlanMeetsItsLimitsOfTimeAndBytes(t *testing.T) {
	for name, test := range map[string]struct {
		model
		maxSeconds, maxByteShare float64
	}{
		"slow network: only deltas":              {model{packageCount: 3, networkRate: 0.5e6, slowdown: 1}, 26, 0.28},
		"short upgrade: no extra bytes":          {model{packageCount: 3, networkRate: 1.5e6, slowdown: 1}, 13.5, 0.30},
		"long upgrade: both are busy":            {model{packageCount: 40, networkRate: 4e6, slowdown: 1}, 62, 0.55},
		"fast network: not slower":               {model{packageCount: 10, networkRate: 120e6, slowdown: 1}, 1.03, 1},
		"fast network, long upgrade: not slower": {model{packageCount: 100, networkRate: 120e6, slowdown: 1}, 10.1, 1},
		"very slow processor: few deltas":        {model{packageCount: 10, networkRate: 4e6, slowdown: 20}, 32.5, 1.08},
		"hung workers":                           {model{packageCount: 3, networkRate: 1e6, slowdown: 1e9}, 75, 1.26},
		"unavailable deltas":                     {model{packageCount: 3, networkRate: 1e6, lacksDeltas: true}, 55, 1},
		"plain, slow network: only deltas": {
			model{packageCount: 5, networkRate: 1e6, slowdown: 1, isPlain: true}, 16, 0.25,
		},
		"plain, 100 Mbit/s": {
			model{packageCount: 5, networkRate: 12e6, slowdown: 1, isPlain: true}, 2.5, 0.3,
		},
		"plain, 300 Mbit/s": {
			model{packageCount: 20, networkRate: 36e6, slowdown: 2, isPlain: true}, 5.3, 0.8,
		},
		"plain, 1 Gbit/s: not slower": {
			model{packageCount: 20, networkRate: 120e6, slowdown: 2, isPlain: true}, 2.1, 1.05,
		},
		"plain, hung workers": {
			model{packageCount: 5, networkRate: 4e6, slowdown: 1e9, isPlain: true}, 22, 1.25,
		},
		"background: only deltas": {
			model{packageCount: 10, networkRate: 120e6, slowdown: 5, isBackground: true}, 102, 0.25,
		},
	} {
		seconds, receivedBytes := test.simulate()
		byteShare := float64(receivedBytes) / (2 * testPartSize * float64(test.packageCount))
		if seconds > test.maxSeconds || byteShare > test.maxByteShare {
			t.Errorf("%s: expected at most %.2f s and %.2f of the bytes, actual %.2f s and %.2f",
				name, test.maxSeconds, test.maxByteShare, seconds, byteShare)
		}
	}
}

func TestAwaitedPartDoesNotWaitForBackgroundPart(t *testing.T) {
	planner, now := Planner{WorkerCount: 1}, time.Unix(1, 0)
	for _, isAwaited := range []bool{false, true} {
		pkg := &Package{Parts: []Part{{Size: 1, MissingBytes: 1}, {Size: 1, MissingBytes: 1}}, IsAwaited: isAwaited}
		planner.Add(pkg, now)
		planner.Update(now, 0)
		if pkg.Parts[0].State != Running || pkg.Parts[1].State != Pending {
			t.Errorf("awaited %t: expected one running and one pending part, actual %+v", isAwaited, pkg.Parts)
		}
	}
}

func TestRateIsInfiniteWithoutRecentMeasurement(t *testing.T) {
	var estimator RateEstimator
	now := time.Unix(1, 0)
	for stepIndex := range 21 {
		if rate := estimator.Rate(now); math.IsInf(rate, 1) != (stepIndex <= 10) {
			t.Fatalf("before sample %d: unexpected rate %g", stepIndex, rate)
		}
		estimator.AddSample(now, int64(stepIndex)*100e3, true)
		now = now.Add(100 * time.Millisecond)
	}
	if rate := estimator.Rate(now); math.Abs(rate-1e6) > 1e3 {
		t.Errorf("expected the rate 1e6, actual %g", rate)
	}
	if rate := estimator.Rate(now.Add(measurementLifetime)); !math.IsInf(rate, 1) {
		t.Errorf("after %v: expected an infinite rate, actual %g", measurementLifetime, rate)
	}
}

func TestAwaitedPartPreemptsOneBackgroundPackage(t *testing.T) {
	planner, now := Planner{WorkerCount: 2}, time.Unix(1, 0)
	var packages []*Package
	for _, isAwaited := range []bool{false, false, true} {
		packages = append(packages, &Package{Parts: []Part{{Size: 1, MissingBytes: 1}}, IsAwaited: isAwaited})
		planner.Add(packages[len(packages)-1], now)
		planner.Update(now, 0)
	}
	checkStates := func(expectedStates ...State) {
		t.Helper()
		planner.Update(now, 0)
		for packageIndex, expected := range expectedStates {
			if actual := packages[packageIndex].Parts[0].State; actual != expected {
				t.Errorf("state of package %d: expected %d, actual %d", packageIndex, expected, actual)
			}
		}
	}
	checkStates(Running, Pending, Running)
	planner.FinishPart(packages[2], 0, now)
	checkStates(Running, Running, Rebuilt)
}

func TestDeltaFailureLiftsTheWindowUnlessTimeIsMinimized(t *testing.T) {
	for name, test := range map[string]struct {
		template      Package
		expectedCount int64
	}{
		"background": {Package{}, 4},
		"always":     {Package{IsAwaited: true, MinimizesBytes: true}, 4},
		"auto":       {Package{IsAwaited: true}, 1},
	} {
		planner, now := Planner{WorkerCount: 1}, time.Unix(1, 0)
		planner.Network.measuredRate, planner.Network.measurementTime = 1e5, now
		countRequests := func() int64 {
			planner.Update(now, 0)
			return planner.CountRequestedBytes() / minWindowSize
		}
		// The second round shows that the window applies again after the queue was empty.
		for range 2 {
			for range 4 {
				pkg := test.template
				pkg.Parts = []Part{{
					Size: 10 * minWindowSize, MissingBytes: 10 * minWindowSize,
					DeltaSize: minWindowSize, MissingDeltaBytes: minWindowSize, Cost: time.Second,
				}}
				planner.Add(&pkg, now)
			}
			initialCount := countRequests()
			planner.RecordDeltaFailure()
			if count := countRequests(); initialCount != 1 || count != test.expectedCount {
				t.Errorf("%s: requests before and after a failure: expected 1 and %d, actual %d and %d",
					name, test.expectedCount, initialCount, count)
			}
			planner.queue = nil
		}
	}
}
