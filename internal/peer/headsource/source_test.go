package headsource

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/concurrency/progress"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/index/indextest"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/transfer/trackerclient"
)

const (
	mirrorURL    = "http://127.0.0.1:2"
	roundTrip    = 50 * time.Millisecond
	pollInterval = 30 * time.Second
	// As a server's generation, these make it refuse connections or never answer.
	refusing = 0
	hanging  = -1
	// pastID is a neighbor of the previous process, and unknownID is not.
	pastID, unknownID discovery.PeerID = 1, 2
)

var errHanging = errors.New("the tracker never answers")

// network describes how the sources answer.
type network struct {
	trackerErr                         error
	originGeneration, mirrorGeneration int
}

type fixture struct {
	*Source
	encodedStates map[int][]byte
	network       atomic.Pointer[network]
	requestCount  atomic.Int64
	// Each state follows paddingSize bytes, which arrive at bytesPerSecond.
	paddingSize, bytesPerSecond   atomic.Int64
	activeRequestCount            atomic.Int64
	swarmSize, queriedServerCount atomic.Int64
}

// startSource runs a source that has generation 2, and returns when its first query has ended.
func startSource(t *testing.T, initial network, otherMirrorURLs ...string) *fixture {
	swarm := indextest.NewSwarm(t, "127.0.0.1:3")
	swarm.Roster.Mirrors = append(otherMirrorURLs, mirrorURL)
	f := &fixture{encodedStates: map[int][]byte{}}
	for generation := 1; generation <= 3; generation++ {
		f.encodedStates[generation] = swarm.NewStateAt(uint64(generation)).Encode()
	}
	states, err := index.OpenStateHolder(swarm.Swarm, filepath.Join(t.TempDir(), "state"))
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, states.Receive(f.encodedStates[2]))
	f.network.Store(&initial)
	f.Source = New(Config{
		States: states, PollInterval: pollInterval, Logger: slog.New(slog.DiscardHandler),
		Contacts:           []discovery.Contact{{ID: pastID}},
		SynchronizeTracker: f.synchronizeTracker, FetchStates: f.fetchStates,
		EstimateSwarmSize: func() int { return int(f.swarmSize.Load()) },
		ConnectNeighbors:  func([]discovery.Contact) bool { return false },
		OnStateChange:     func() {}, OnProgress: func() {},
	})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { f.Run(t.Context()) })
	testcheck.RequireNoError(t, f.changes.WaitUntil(t.Context(), f.IsFirstQueryDone))
	f.requestCount.Store(0)
	return f
}

func (f *fixture) synchronizeTracker(ctx context.Context) error {
	err := f.network.Load().trackerErr
	if errors.Is(err, errHanging) {
		<-ctx.Done()
	}
	notify.WaitForDelay(ctx, roundTrip)
	return err
}

// fetchStates makes the origin answer later than the mirror.
func (f *fixture) fetchStates(ctx context.Context, serverURLs []string, onState func([]byte)) {
	f.requestCount.Add(1)
	f.queriedServerCount.Add(int64(len(serverURLs)))
	f.activeRequestCount.Add(1)
	defer f.activeRequestCount.Add(-1)
	generation, delay := f.network.Load().originGeneration, 2*roundTrip
	if strings.HasPrefix(serverURLs[0], mirrorURL) {
		generation, delay = f.network.Load().mirrorGeneration, roundTrip
	}
	if generation == hanging {
		<-ctx.Done()
	} else if notify.WaitForDelay(ctx, delay) && generation != refusing {
		for remaining := f.paddingSize.Load(); remaining > 0; remaining -= f.bytesPerSecond.Load() {
			if !notify.WaitForDelay(ctx, time.Second) {
				return
			}
			_, _ = io.ReadAll(progress.NewReader(ctx, bytes.NewReader(make([]byte, f.bytesPerSecond.Load()))))
		}
		onState(f.encodedStates[generation])
	}
}

func TestConfirmDecidesWithinItsCallersTimeout(t *testing.T) {
	const timeout = time.Second
	disconnected, behind := trackerclient.ErrDisconnected, trackerclient.ErrMayBeBehind
	type result struct {
		err        error
		generation uint64
		duration   time.Duration
	}
	for name, test := range map[string]struct {
		network  network
		expected result
	}{
		"hanging servers":      {network{nil, hanging, hanging}, result{nil, 2, roundTrip}},
		"cut off a moment ago": {network{errHanging, hanging, hanging}, result{ErrUnconfirmed, 2, timeout}},
		"every source refuses": {network{disconnected, refusing, refusing}, result{ErrUnconfirmed, 2, 3 * roundTrip}},
		"only a stale mirror":  {network{disconnected, refusing, 1}, result{ErrUnconfirmed, 2, 3 * roundTrip}},
		"origin ahead":         {network{disconnected, 3, 2}, result{nil, 3, 3 * roundTrip}},
		"silent tracker":       {network{errHanging, 3, 3}, result{nil, 3, serverQueryDelay + 2*roundTrip}},
		"only the mirror":      {network{errHanging, hanging, 2}, result{nil, 2, timeout}},
		"tracker behind":       {network{behind, 3, refusing}, result{nil, 3, serverQueryDelay + 2*roundTrip}},
		"isolated tracker":     {network{behind, refusing, refusing}, result{ErrUnconfirmed, 2, timeout}},
	} {
		t.Run(name, func(t *testing.T) {
			testcheck.RunInBubble(t, func(t *testing.T) {
				f := startSource(t, network{nil, 2, 2})
				testcheck.RequireNoError(t, f.Confirm(t.Context()))
				f.network.Store(&test.network)
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				startTime := time.Now()
				actual := result{f.Confirm(ctx), f.config.States.StateVersion().Generation, time.Since(startTime)}
				if actual != test.expected {
					t.Errorf("expected %+v, actual %+v", test.expected, actual)
				}
			})
		})
	}
}

func TestConcurrentConfirmationsShareServerRequests(t *testing.T) {
	for trackerErr, maxRequestCount := range map[error]int64{nil: 0, trackerclient.ErrDisconnected: 4} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			f := startSource(t, network{trackerErr, 2, 2})
			var calls sync.WaitGroup
			for range 100 {
				calls.Go(func() {
					if err := f.Confirm(t.Context()); err != nil {
						t.Error(err)
					}
				})
			}
			calls.Wait()
			if actual := f.requestCount.Load(); actual > maxRequestCount {
				t.Errorf("tracker error %v: expected at most %d requests, actual %d",
					trackerErr, maxRequestCount, actual)
			}
		})
	}
}

func TestServersArePolledSoonOnlyWithoutAReliableTracker(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f := startSource(t, network{nil, 2, 2})
		f.network.Store(&network{nil, 3, 2})
		time.Sleep(5 * pollInterval)
		if actual := f.requestCount.Load(); actual != 0 {
			t.Errorf("requests with a reliable tracker: expected 0, actual %d", actual)
		}
		f.SetTrackerReliable(false)
		time.Sleep(pollInterval + time.Second)
		if actual := f.config.States.StateVersion().Generation; actual != 3 {
			t.Errorf("generation after one poll interval: expected 3, actual %d", actual)
		}
	})
}

func TestLargeSwarmPollsNoMoreOftenWithoutATracker(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f := startSource(t, network{nil, 2, 2})
		f.swarmSize.Store(200_000)
		countRequests := func(isTrackerReliable bool) int64 {
			f.SetTrackerReliable(isTrackerReliable)
			f.requestCount.Store(0)
			time.Sleep(1000 * pollInterval)
			return f.requestCount.Load()
		}
		if expected, actual := countRequests(true), countRequests(false); actual == 0 || actual > expected*11/10 {
			t.Errorf("requests without a tracker: expected about %d, actual %d", expected, actual)
		}
	})
}

func TestLargeSwarmAsksEveryServerOnlyIfTheOriginDoesNotConfirm(t *testing.T) {
	otherMirrorURLs := []string{mirrorURL + "/a", mirrorURL + "/b", mirrorURL + "/c", mirrorURL + "/d"}
	const serverCount = 6
	for _, test := range []struct {
		swarmSize, expectedCount int64
		originGeneration         int
	}{
		{100, serverCount, 3},
		{200_000, polledServerCount, 3},
		{200_000, serverCount, 2},
		{200_000, serverCount, refusing},
		{200_000, serverCount, hanging},
	} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			f := startSource(t, network{trackerclient.ErrDisconnected, 2, 2}, otherMirrorURLs...)
			f.swarmSize.Store(test.swarmSize)
			f.network.Store(&network{trackerclient.ErrDisconnected, test.originGeneration, 3})
			f.queriedServerCount.Store(0)
			testcheck.RequireNoError(t, f.Confirm(t.Context()))
			if actual := f.queriedServerCount.Load(); actual != test.expectedCount {
				t.Errorf("%+v: queried servers: actual %d", test, actual)
			}
		})
	}
}

func TestQueryWaitsForTheTrackersReportOfAnUnknownSwarmSize(t *testing.T) {
	otherMirrorURLs := []string{mirrorURL + "/a", mirrorURL + "/b", mirrorURL + "/c", mirrorURL + "/d"}
	for reportedSize, expectedCount := range map[int64]int64{0: 6, 100: 6, 200_000: polledServerCount} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			f := startSource(t, network{trackerclient.ErrDisconnected, 2, 2}, otherMirrorURLs...)
			f.queriedServerCount.Store(0)
			time.AfterFunc(sampleTimeout-time.Millisecond, func() {
				f.swarmSize.Store(reportedSize)
				f.changes.NotifyAll()
			})
			f.queryServers(t.Context(), f.listServers(), func(bool) {})
			if actual := f.queriedServerCount.Load(); actual != expectedCount {
				t.Errorf("size %d: queried servers: expected %d, actual %d", reportedSize, expectedCount, actual)
			}
		})
	}
}

func TestNeitherANeighborNorAStaleMirrorMakesThePeerCurrent(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f := startSource(t, network{trackerclient.ErrDisconnected, refusing, 1})
		f.SetTrackerReliable(false)
		version := f.config.States.StateVersion()
		version.Generation = 3
		f.HandleCurrentNeighbor(unknownID, false, version)
		if f.MatchesCurrentNeighbor() {
			t.Error("the peer matches a neighbor with a newer head")
		}
		testcheck.RequireNoError(t, f.Receive(f.encodedStates[3]))
		if !f.MatchesCurrentNeighbor() {
			t.Error("the peer does not match a neighbor with its state")
		}
		if f.IsCurrent() {
			t.Error("the peer is current although no server has its head")
		}
		testcheck.RequireError(t, f.Confirm(t.Context()), ErrUnconfirmed)
		f.network.Store(&network{trackerclient.ErrDisconnected, refusing, 3})
		time.Sleep(pollInterval + time.Second)
		if !f.IsCurrent() {
			t.Error("the peer is not current after the mirror has answered with its head")
		}
	})
}

func TestOnlyATrustedNeighborReplacesUnreachableServers(t *testing.T) {
	for name, test := range map[string]struct {
		id                discovery.PeerID
		isOnLAN, expected bool
	}{
		"past neighbor":           {pastID, false, true},
		"unknown LAN neighbor":    {unknownID, true, true},
		"unknown remote neighbor": {unknownID, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			testcheck.RunInBubble(t, func(t *testing.T) {
				f := startSource(t, network{trackerclient.ErrDisconnected, refusing, refusing})
				version := f.config.States.StateVersion()
				version.Generation = 1
				f.HandleCurrentNeighbor(test.id, test.isOnLAN, version)
				time.Sleep(pollInterval)
				if f.IsCurrent() {
					t.Error("the peer is current because of a neighbor with an older version")
				}
				version.Generation = 3
				f.HandleCurrentNeighbor(test.id, test.isOnLAN, version)
				f.HandleCurrentNeighbor(unknownID, false, index.StateVersion{})
				time.Sleep(pollInterval)
				if f.IsCurrent() {
					t.Error("the peer is current without the neighbor's state")
				}
				testcheck.RequireNoError(t, f.Receive(f.encodedStates[3]))
				if actual := f.IsCurrent(); actual != test.expected {
					t.Errorf("IsCurrent: expected %t, actual %t", test.expected, actual)
				}
				testcheck.RequireError(t, f.Confirm(t.Context()), ErrUnconfirmed)
			})
		})
	}
}

func TestTrustedNeighborCountsOnlyAfterTheSecondServerTimeout(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f := startSource(t, network{trackerclient.ErrDisconnected, refusing, hanging})
		f.HandleCurrentNeighbor(pastID, true, f.config.States.StateVersion())
		time.Sleep(secondQueryTimeout - time.Second)
		if f.IsCurrent() {
			t.Error("the peer is current while the mirror may still answer")
		}
		time.Sleep(2 * time.Second)
		if !f.IsCurrent() {
			t.Error("the peer is not current after secondQueryTimeout")
		}
	})
}

func TestConfirmWaitsForALargeStateButNotForATrickle(t *testing.T) {
	for bytesPerSecond, expected := range map[int64]error{progress.MinRate: nil, 100: ErrUnconfirmed} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			f := startSource(t, network{trackerclient.ErrDisconnected, refusing, 2})
			f.paddingSize.Store(index.MaxStateSize)
			f.bytesPerSecond.Store(bytesPerSecond)
			startTime := time.Now()
			err := f.Confirm(t.Context())
			if elapsed := time.Since(startTime); !errors.Is(err, expected) || err != nil && elapsed > 2*serverTimeout {
				t.Errorf("%d bytes per second: expected %v, actual %v after %v", bytesPerSecond, expected, err, elapsed)
			}

			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			testcheck.RequireError(t, f.Confirm(ctx), ErrUnconfirmed)
			time.Sleep(serverTimeout + time.Second)
			if actual := f.activeRequestCount.Load(); actual != 0 {
				t.Errorf("requests of an abandoned round: expected 0, actual %d", actual)
			}
		})
	}
}

func TestRequestsWaitForTheQueryAfterAnInterruption(t *testing.T) {
	for mirrorGeneration, expected := range map[int]uint64{3: 3, hanging: 2} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			f := startSource(t, network{nil, 2, 2})
			f.network.Store(&network{errHanging, refusing, mirrorGeneration})
			startTime := time.Now()
			f.HandleInterruption()
			f.WaitForFirstAnswer(t.Context())
			actual, elapsed := f.config.States.StateVersion().Generation, time.Since(startTime)
			if actual != expected || elapsed > serverTimeout {
				t.Errorf("generation: expected %d within %v, actual %d after %v",
					expected, serverTimeout, actual, elapsed)
			}
		})
	}
}

func TestOnlyARouteChangeOfAPeerWithATrackerIsABriefInterruption(t *testing.T) {
	for name, interrupt := range map[string]func(*Source){
		"route change": (*Source).HandleInterruption,
		"suspension":   (*Source).HandleSuspension,
		"route change without a tracker": func(s *Source) {
			s.SetTrackerReliable(false)
			s.HandleInterruption()
		},
	} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			f := startSource(t, network{nil, 2, 2})
			f.network.Store(&network{errHanging, hanging, hanging})
			interrupt(f.Source)
			if expected, actual := name == "route change", f.IsBrieflyInterrupted(); actual != expected {
				t.Errorf("%s: expected %t, actual %t", name, expected, actual)
			}
		})
	}
}

func TestSourceIsNotCurrentDuringTheQueryAfterAnInterruption(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f := startSource(t, network{nil, 2, 2})
		f.network.Store(&network{errHanging, hanging, hanging})
		f.HandleInterruption()
		if f.IsCurrent() {
			t.Error("IsCurrent during the query: expected false, actual true")
		}
		f.WaitForFirstAnswer(t.Context())
		if !f.IsCurrent() {
			t.Error("IsCurrent after the query: expected true, actual false")
		}
	})
}

func TestSourceIsNotCurrentAfterASuspensionUntilASourceAnswers(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		f := startSource(t, network{nil, 2, 2})
		synctest.Wait() // runSecondQuery must end before the suspension.
		requireCurrent := func(event string, expected bool) {
			f.WaitForFirstAnswer(t.Context())
			if actual := f.IsCurrent(); actual != expected {
				t.Errorf("IsCurrent after %s: expected %t, actual %t", event, expected, actual)
			}
		}
		f.network.Store(&network{errHanging, refusing, hanging})
		f.HandleSuspension()
		requireCurrent("a failed query", false)
		f.HandleCurrentNeighbor(unknownID, false, f.config.States.StateVersion())
		requireCurrent("the claim of an unknown neighbor", false)
		f.HandleCurrentNeighbor(pastID, false, f.config.States.StateVersion())
		requireCurrent("the claim of a past neighbor", true)
		f.network.Store(&network{nil, refusing, refusing})
		f.HandleSuspension()
		requireCurrent("the answer of a tracker", true)
	})
}

func TestProbeClearsUnreachableMirrorsOnlyAfterAnAnswer(t *testing.T) {
	for mirrorGeneration, expected := range map[int]bool{refusing: true, hanging: true, 1: false, 2: false} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			f := startSource(t, network{nil, 2, refusing})
			f.network.Store(&network{nil, 2, mirrorGeneration})
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			f.ProbeMirrors(ctx)
			if actual := f.AreMirrorsUnreachable(); actual != expected {
				t.Errorf("mirror generation %d: expected unreachable %t, actual %t", mirrorGeneration, expected, actual)
			}
		})
	}
}
