package planner

import (
	"slices"
	"testing"
	"time"
)

var testStartTime = time.Unix(1, 0)

// newMeasuredPlanner returns a planner with two workers that has measured rate, in bytes per second.
func newMeasuredPlanner(rate float64) *Planner {
	planner := &Planner{WorkerCount: 2}
	planner.Network.measuredRate, planner.Network.measurementTime = rate, testStartTime
	return planner
}

func newPart(size, deltaSize int64, cost time.Duration) Part {
	return Part{Size: size, MissingBytes: size, DeltaSize: deltaSize, MissingDeltaBytes: deltaSize, Cost: cost}
}

// addPackages adds packageCount awaited packages, each with a copy of parts.
func addPackages(planner *Planner, packageCount int, parts ...Part) (packages []*Package) {
	for range packageCount {
		packages = append(packages, &Package{Parts: slices.Clone(parts), IsAwaited: true, DeltaRatio: 0.1})
		planner.Add(packages[len(packages)-1], testStartTime)
	}
	return packages
}

func countRequests(planner *Planner, request Request) (partCount int) {
	for _, part := range planner.iterateParts {
		if part.Request == request {
			partCount++
		}
	}
	return partCount
}

func TestSlowNetworkGetsTheDeltasInStages(t *testing.T) {
	planner := newMeasuredPlanner(300e3)
	addPackages(planner, 20, newPart(1.5e6, 220e3, 500*time.Millisecond))
	planner.Update(testStartTime, 0)
	if count := countRequests(planner, RequestDelta); count != 5 {
		t.Errorf("requested deltas: expected 5 of 20, actual %d", count)
	}
}

func TestLargeDeltaLeavesRoomForOtherPackages(t *testing.T) {
	planner := newMeasuredPlanner(100e3)
	addPackages(planner, 4, newPart(20e6, 2e6, time.Second))
	planner.Update(testStartTime, 0)
	if count := countRequests(planner, RequestDelta); count < 3 {
		t.Errorf("requested deltas: expected at least 3 of 4, actual %d", count)
	}
}

func TestUnmeasuredNetworkGetsDeltasAndFewPackages(t *testing.T) {
	planner := &Planner{WorkerCount: 2}
	addPackages(planner, 30, newPart(1e6, 150e3, 300*time.Millisecond))
	planner.Update(testStartTime, 0)
	deltaCount, packageCount := countRequests(planner, RequestDelta), countRequests(planner, RequestPackage)
	if deltaCount != 6 || packageCount != 2 {
		t.Errorf("expected requests for 6 deltas and 2 packages, actual %d and %d", deltaCount, packageCount)
	}
}

func TestPartWithTheSmallestDeltaIsRequestedFirst(t *testing.T) {
	planner := newMeasuredPlanner(3e6)
	image, modules := newPart(24e6, 13e6, 7*time.Second), newPart(24e6, 3e6, 7*time.Second)
	kernel := addPackages(planner, 1, image, modules, modules, modules)[0]
	planner.Update(testStartTime, 0)
	if kernel.Parts[0].Request == RequestDelta || kernel.Parts[1].Request != RequestDelta {
		t.Errorf("expected a request for the delta of part 1 and none for that of part 0, actual %+v", kernel.Parts)
	}
}

func TestPartlyDownloadedPackageIsRebuiltLast(t *testing.T) {
	planner := newMeasuredPlanner(1e6)
	packages := addPackages(planner, 3, newPart(6e6, 600e3, time.Second))
	for _, pkg := range packages {
		pkg.Parts[0].MissingDeltaBytes = 0
	}
	packages[0].Parts[0].MissingBytes /= 2
	planner.Update(testStartTime, 0)
	if state := packages[0].Parts[0].State; state != Pending {
		t.Errorf("state of the partly downloaded package: expected %d, actual %d", Pending, state)
	}
}

func TestPlainPackagesStartInTheOrderOfTheirResponses(t *testing.T) {
	planner := newMeasuredPlanner(1e6)
	packages := addPackages(planner, 3, newPart(6e6, 0, 100*time.Millisecond))
	for packageIndex, pkg := range packages {
		pkg.IsIndivisible, pkg.Position = true, uint64(len(packages)-packageIndex)
	}
	planner.Update(testStartTime, 0)
	if state := packages[0].Parts[0].State; state != Pending {
		t.Errorf("state of the package with the last position: expected %d, actual %d", Pending, state)
	}
}

func TestOverdueLateDeltaIsUsedOnceItAdvances(t *testing.T) {
	planner := newMeasuredPlanner(300e3)
	pkg := addPackages(planner, 1, newPart(40e6, 2e6, time.Second))[0]
	pkg.HasLateDelta = true
	checkRequest := func(elapsed time.Duration, receivedBytes int64, expected Request) {
		t.Helper()
		planner.Network.AddSample(testStartTime.Add(elapsed), receivedBytes, true)
		planner.Update(testStartTime.Add(elapsed), 0)
		if actual := pkg.Parts[0].Request; actual != expected {
			t.Errorf("request after %v: expected %d, actual %d", elapsed, expected, actual)
		}
	}
	checkRequest(0, 0, RequestDelta)
	checkRequest(unmirroredStallTimeout+time.Second, 0, RequestPackage)
	checkRequest(unmirroredStallTimeout+2*time.Second, 100e3, RequestPackage)
	pkg.Parts[0].MissingDeltaBytes -= 100e3
	checkRequest(unmirroredStallTimeout+3*time.Second, 200e3, RequestDelta)
}

func TestPartOccupiesItsExtraWorker(t *testing.T) {
	planner, part := newMeasuredPlanner(1e6), newPart(24e6, 0, 5*time.Second)
	part.ExtraWorkerCount = 1
	kernel := addPackages(planner, 1, part, part)[0]
	planner.Update(testStartTime, 0)
	if kernel.Parts[0].State != Running || kernel.Parts[1].State != Pending {
		t.Errorf("expected one running and one pending part, actual %+v", kernel.Parts)
	}
}

func TestAssignedPartsStartBeforeOthers(t *testing.T) {
	planner := newMeasuredPlanner(3e6)
	slowPackage := addPackages(planner, 1, newPart(24e6, 0, time.Minute))[0]
	for _, pkg := range addPackages(planner, 2, newPart(6e6, 0, 100*time.Millisecond)) {
		pkg.IsIndivisible = true
	}
	planner.Update(testStartTime, 0)
	if state := slowPackage.Parts[0].State; state != Pending {
		t.Errorf("state of the unassigned part: expected %d, actual %d", Pending, state)
	}
}

func TestFastLinkIsNotLeftIdleAfterASlowMeasurement(t *testing.T) {
	for peakRate, isDownloadExpected := range map[float64]bool{2e6: false, 20e6: true} {
		planner := newMeasuredPlanner(1e6)
		planner.Network.peakRate = peakRate
		addPackages(planner, 30, newPart(1e6, 0, time.Second))
		planner.Update(testStartTime, 0)
		if count := countRequests(planner, RequestPackage); count > 0 != isDownloadExpected {
			t.Errorf("peak rate %g: expected a download %t, actual %d requests", peakRate, isDownloadExpected, count)
		}
	}
}

func TestNetworkStaysInUseUntilASlowMeasurementIsCertain(t *testing.T) {
	for _, test := range []struct {
		rate               float64
		duration           time.Duration
		isDownloadExpected bool
	}{{300e3, 3 * time.Second, true}, {300e3, 4 * time.Second, false}, {100e3, maxProbeDuration, false}} {
		planner := &Planner{WorkerCount: 2}
		addPackages(planner, 20, newPart(1e6, 0, time.Second))
		for elapsed := time.Duration(0); elapsed <= test.duration; elapsed += testStep {
			planner.Network.AddSample(testStartTime.Add(elapsed), int64(test.rate*elapsed.Seconds()), true)
		}
		planner.Update(testStartTime.Add(test.duration), 0)
		if count := countRequests(planner, RequestPackage); count > 0 != test.isDownloadExpected {
			t.Errorf("%+v: actual %d requests for packages", test, count)
		}
	}
}

func TestDeltasOfCostlyPartsAreRequestedOneAtATime(t *testing.T) {
	planner, part := newMeasuredPlanner(2e6), newPart(24e6, 2e6, 4*time.Second)
	part.ExtraWorkerCount = 1
	kernel := addPackages(planner, 1, part, part, part, part)[0]
	for arrivedCount := range 3 {
		planner.Update(testStartTime, 0)
		if count := countRequests(planner, RequestDelta); count != 1 {
			t.Errorf("requested deltas after %d have arrived: expected 1, actual %d", arrivedCount, count)
		}
		kernel.Parts[arrivedCount].MissingDeltaBytes = 0
	}
}

func TestDeltaIsNotRequestedForASmallerRemainder(t *testing.T) {
	planner := newMeasuredPlanner(1e6)
	part := &addPackages(planner, 1, newPart(24e6, 13e6, time.Second))[0].Parts[0]
	part.MissingBytes = 4e6
	planner.Update(testStartTime, 50e6)
	if part.Request != RequestPackage {
		t.Errorf("request for 4 MB with a delta of 13 MB: expected %d, actual %d", RequestPackage, part.Request)
	}
}

func TestSmallPartWithALargerDeltaStartsNoDownload(t *testing.T) {
	planner := newMeasuredPlanner(1e6)
	addPackages(planner, 1, newPart(2e3, 50e3, time.Millisecond), newPart(6e6, 100e3, time.Second))
	planner.Update(testStartTime, 0)
	if count := countRequests(planner, RequestPackage); count != 0 {
		t.Errorf("requests for the package: expected 0, actual %d", count)
	}
}

func TestEndsOfPlainDeltasLeaveTheWindowToOtherRequests(t *testing.T) {
	planner, part := newMeasuredPlanner(2e6), newPart(10e6, 1e6, 200*time.Millisecond)
	part.MissingDeltaBytes = 50e3
	for _, pkg := range addPackages(planner, 20, part) {
		pkg.IsIndivisible = true
	}
	addPackages(planner, 1, newPart(24e6, 13e6, time.Hour))
	planner.Update(testStartTime, 0)
	deltaCount, packageCount := countRequests(planner, RequestDelta), countRequests(planner, RequestPackage)
	if deltaCount != 20 || packageCount != 1 {
		t.Errorf("expected requests for 20 deltas and 1 package, actual %d and %d", deltaCount, packageCount)
	}
}
