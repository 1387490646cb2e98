package prefetch

import (
	"context"
	"io"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

// timedDeltas maps the path of each package to the time at which its delta, which has the same path, is built.
type timedDeltas map[string]time.Time

func (timedDeltas) FetchResults(context.Context, []index.Entry) {}

func (d timedDeltas) WaitForAny(ctx context.Context, pending []index.Entry) {
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		for _, entry := range pending {
			if !d[entry.Path].After(time.Now()) {
				return
			}
		}
		if deadline, _ := ctx.Deadline(); !deadline.After(time.Now()) {
			return
		}
	}
}

func TestPassOrdersByUrgencyAndWaitsOnlyForEachPackagesOwnDelta(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		const fetchTime = 3 * time.Second
		startTime, headTime := time.Now(), time.Unix(1000, 0)
		deltas := timedDeltas{"late": startTime.Add(30 * time.Second), "too late": startTime.Add(time.Hour)}
		var mutex sync.Mutex
		actual := map[string]time.Duration{}
		pass := Pass{
			HeadTime: headTime, SwitchTime: startTime, Delay: 10 * time.Second, Deltas: deltas,
			ListPendingDeltas: func(entry index.Entry) []index.Entry {
				if deltas[entry.Path].After(time.Now()) {
					return []index.Entry{{Path: entry.Path, ModTime: headTime.Add(2 * time.Minute)}}
				}
				return nil
			},
			ReadUrgencies: func(context.Context, []index.Entry) map[string]Urgency {
				return map[string]Urgency{"security": UrgencySecurity, "popular": UrgencyPopular}
			},
			FetchEntry: func(_ context.Context, entry index.Entry) error {
				mutex.Lock()
				actual[entry.Path] = time.Since(startTime)
				mutex.Unlock()
				time.Sleep(fetchTime)
				return nil
			},
		}
		expected := map[string]time.Duration{
			"security": 0, "popular": fetchTime, "normal": fetchTime, "late": 35 * time.Second,
			"too late": 125 * time.Second,
		}
		var entries []index.Entry
		for path := range expected {
			entries = append(entries, index.Entry{Path: path, Blob: index.Blob{Size: minDeferredSize}})
		}
		if err := pass.Run(t.Context(), entries); err != nil || !maps.Equal(expected, actual) {
			t.Errorf("start times: expected %v, actual %v, error %v", expected, actual, err)
		}
	})
}

func TestUrgencyComesFromTheSuiteAndThePriority(t *testing.T) {
	const indexPath = "/main/binary-amd64/Packages"
	contents := map[string]string{
		"dists/stable/InRelease": "1", "dists/stable-security/InRelease": "2",
		"dists/stable" + indexPath: "Priority: required\n" + formatPackages("libc_2_all") +
			"Priority: standard\n" + formatPackages("ssl_2_all") +
			"Priority: optional\n" + formatPackages("game_2_all"),
		"dists/stable-security" + indexPath: formatPackages("ssl_2_all", "absent_2_all"),
	}
	suites, err := SelectSuites(stageArchive(t, contents),
		[]string{"dists/stable" + indexPath, "dists/stable-security" + indexPath})
	if err != nil {
		t.Fatal(err)
	}
	actual, err := ReadUrgencies(t.Context(),
		[]index.Entry{{Path: "libc_2_all"}, {Path: "ssl_2_all"}, {Path: "game_2_all"}}, suites,
		func(_ context.Context, entry index.Entry, read func(io.Reader) error) error {
			return read(strings.NewReader(contents[entry.Path]))
		})
	expected := map[string]Urgency{"libc_2_all": UrgencyPopular, "ssl_2_all": UrgencySecurity, "game_2_all": 0}
	if err != nil || !maps.Equal(expected, actual) {
		t.Errorf("expected %v, actual %v, error %v", expected, actual, err)
	}
}

func TestDelaysFillAWindowThatFollowsTheSwarmSize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for swarmSize, window := range map[int]time.Duration{
		0: 0, 2000: time.Second, 200_000: 100 * time.Second, 1_000_000: maxWindow,
	} {
		var longest time.Duration
		for range 1000 {
			longest = max(longest, DrawDelay(swarmSize, random))
		}
		if longest > window || longest < window*9/10 {
			t.Errorf("%d peers: expected a longest delay just below %v, actual %v", swarmSize, window, longest)
		}
	}
}

func TestPacerDelaysNeitherTheFirstPassNorOneThatIsDue(t *testing.T) {
	var pacer Pacer
	now := time.Unix(1000, 0)
	if startTime := pacer.HandlePublish(now, time.Minute); startTime.After(now) {
		t.Errorf("first pass: expected no delay, actual %v", startTime.Sub(now))
	}
	pacer.FinishPass()
	for publishIndex := range 10 {
		startTime := pacer.HandlePublish(now.Add(time.Duration(publishIndex)*time.Second), time.Minute)
		if actual := startTime.Sub(now); actual != time.Minute {
			t.Errorf("publish %d: expected a start after %v, actual %v", publishIndex, time.Minute, actual)
		}
	}
}
