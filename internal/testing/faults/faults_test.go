package faults

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

var isHostIdle = flag.Bool("idle-host", false, "also enforce the limits on times, rates and server bytes")

var usesRaceDaemons = flag.Bool("race-daemons", false, "build the daemons with the race detector even without -race")

func TestSchedulesAreReproducibleAndCoverEveryKind(t *testing.T) {
	for _, generateSchedule := range []func(uint64, int, int) Schedule{GenerateSchedule, GenerateDenseSchedule} {
		faultCounts := make(map[string]int)
		for seed := uint64(1); seed <= 200; seed++ {
			schedule := generateSchedule(seed, 30, 3)
			if fmt.Sprint(schedule) != fmt.Sprint(generateSchedule(seed, 30, 3)) {
				t.Errorf("seed %d gave two different schedules", seed)
			}
			for _, fault := range schedule.listFaults() {
				faultCounts[fault.Name()]++
			}
		}
		if expected := len(listKinds()); len(faultCounts) != expected {
			t.Errorf("expected %d kinds of fault, actual %v", expected, faultCounts)
		}
	}
}

// listCoveringSchedules deals every kind of fault to one of a few small schedules.
func listCoveringSchedules() []Schedule {
	sustainedNames := []string{
		"peer/mixed-misbehavior",
		"peer/no-sessions",
		"tracker/kill",
		"origin/pause",
		"mirror/hanging-body",
	}
	var schedules []Schedule
	for _, kind := range listKinds() {
		schedule := Schedule{Seed: uint64(len(schedules)), PeerCount: minPeerCount, TrackerCount: 3}
		schedule.SustainedFault = schedule.newSustainedFault(kind)
		if slices.Contains(sustainedNames, schedule.SustainedFault.Name()) {
			schedules = append(schedules, schedule)
		}
	}
	// The kinds of one exclusion group become adjacent, and so go to different schedules.
	kinds := slices.SortedStableFunc(
		slices.Values(listKinds()),
		func(first, second faultKind) int { return int(first.group - second.group) },
	)
	random := workload.NewRandom(1, "covering schedules")
	for scheduleIndex := range schedules {
		var faults []Fault
		for kindIndex := scheduleIndex; kindIndex < len(kinds); kindIndex += len(schedules) {
			faults = append(faults, schedules[scheduleIndex].drawFault(random, kinds[kindIndex]))
		}
		random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
		schedules[scheduleIndex].Rounds = slices.Collect(slices.Chunk(faults, faultsPerRound+1))
	}
	return schedules
}

// newReplicaCoveringSchedule has every kind of fault of a roster replica. Each round also has one of the origin.
func newReplicaCoveringSchedule() Schedule {
	schedule := Schedule{Seed: 3, PeerCount: minPeerCount, TrackerCount: 3, RosterReplicaCount: 2}
	random, kinds := workload.NewRandom(schedule.Seed, "covering schedules"), listDaemonKinds(RoleReplica)
	originNames := []string{"origin/power-loss", "origin/empty-disk", "origin/kill", "origin/old-disk"}
	schedule.Rounds = make([][]Fault, len(originNames))
	for _, name := range originNames {
		kinds = append(kinds, findKind(name))
	}
	for kindIndex, kind := range kinds {
		fault, round := schedule.drawFault(random, kind), &schedule.Rounds[kindIndex%len(originNames)]
		*round = append(*round, fault)
	}
	schedule.SustainedFault = schedule.newSustainedFault(findKind("replica/kill"))
	return schedule
}

func TestRosterReplicasOnlyAddFaultsOfReplicas(t *testing.T) {
	replicaKinds := make(map[string]bool)
	for seed := uint64(1); seed <= 50; seed++ {
		campaign := Campaign{PeerCount: 30, RoundCount: 3}
		expected := campaign.generateSchedule(seed)
		campaign.RosterReplicaCount = 2
		schedule := campaign.generateSchedule(seed)
		actual := slices.DeleteFunc(schedule.listFaults(), func(fault Fault) bool {
			if fault.kind.role == RoleReplica {
				replicaKinds[fault.Name()] = true
			}
			return fault.kind.role == RoleReplica
		})
		if fmt.Sprint(actual) != fmt.Sprint(expected.listFaults()) {
			t.Errorf("seed %d: expected the faults %v, actual %v", seed, expected.listFaults(), actual)
		}
	}
	if expected := len(listDaemonKinds(RoleReplica)); len(replicaKinds) != expected {
		t.Errorf("expected %d kinds of fault of replicas, actual %v", expected, replicaKinds)
	}
}

// buildTestBinary builds daemons with the race detector if this test has it, or with -race-daemons.
func buildTestBinary(t *testing.T) string {
	if err := CheckSupport(); err != nil || testing.Short() {
		t.Skip("skipped with -short, or without root:", err)
	}
	var buildFlags []string
	info, _ := debug.ReadBuildInfo()
	if *usesRaceDaemons || slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		buildFlags = []string{"-race"}
	}
	binary, err := BuildBinary(t.Context(), t.TempDir(), buildFlags...)
	if err != nil && strings.Contains(err.Error(), "GOMODCACHE") {
		t.Skip("go build refuses an overlay for a downloaded toolchain:", err)
	} else if err != nil {
		t.Fatal(err)
	}
	return binary
}

func TestPromisesHoldUnderEveryKindOfFault(t *testing.T) {
	binary := buildTestBinary(t)
	var runs sync.WaitGroup
	defer runs.Wait()
	// The limits need processors that no other schedule uses.
	const processorsPerSchedule = 8
	slots := make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/processorsPerSchedule))
	startSchedule := func(name string, schedule Schedule, options Options) {
		if *isHostIdle {
			slots <- struct{}{}
		}
		runs.Go(func() {
			if *isHostIdle {
				defer func() { <-slots }()
			}
			t.Run(name, func(t *testing.T) {
				directory, err := os.MkdirTemp("", "faults-")
				options.Binary, options.Directory, options.EnforcesLimits = binary, directory, *isHostIdle
				if err == nil {
					_, err = RunSchedule(t.Context(), schedule, options)
				}
				if err != nil {
					t.Fatalf(
						"%v\nend of %s/runner.log:\n%s",
						err,
						directory,
						testbed.ReadLogTail(filepath.Join(directory, "runner.log")),
					)
				}
				os.RemoveAll(directory)
			})
		})
	}
	for _, schedule := range listCoveringSchedules() {
		startSchedule(schedule.SustainedFault.Name(), schedule, Options{})
	}
	startSchedule("roster replicas", newReplicaCoveringSchedule(), Options{})
	startSchedule("dense", GenerateDenseSchedule(1, minPeerCount, 3), Options{})
	startSchedule(
		"site with larger packages",
		GenerateSchedule(1, minPeerCount, 1),
		Options{SiteSize: 8, ArchiveSize: 6_000_000},
	)
	shaped := GenerateSchedule(2, minPeerCount, 1)
	shaped.Shape = Shape{Links: slowLinks, LacksReplica: true}
	startSchedule("slow links without a replica", shaped, Options{})
	t.Run("runner reports an unannounced loss of state", func(t *testing.T) {
		plantedKind := faultKind{role: RolePeer, name: "planted", inject: injectOnEach(loseStateSilently)}
		schedule := Schedule{PeerCount: minPeerCount, TrackerCount: 1}
		schedule.SustainedFault = schedule.newSustainedFault(plantedKind)
		if _, err := RunSchedule(
			t.Context(),
			schedule,
			Options{Binary: binary, Directory: t.TempDir()},
		); err == nil ||
			!strings.Contains(err.Error(), "P3: ") {
			t.Errorf("expected a violation of P3, actual %v", err)
		}
	})
}

func TestRollingUpgradeFromThePreviousReleaseKeepsThePromises(t *testing.T) {
	releasedBinary := os.Getenv(testbed.ReleasedBinaryVariable)
	if releasedBinary == "" {
		t.Skip(testbed.ReleasedBinaryVariable, "is not set")
	}
	options := Options{Binary: buildTestBinary(t), Directory: t.TempDir()}
	if _, err := RunRollingUpgrade(t.Context(), 1, 4, releasedBinary, options); err != nil {
		t.Fatalf("%v\nend of runner.log:\n%s", err, testbed.ReadLogTail(filepath.Join(options.Directory, "runner.log")))
	}
}

func TestLiarSourcesMatchTheProduct(t *testing.T) {
	if _, err := generateLiarSources(t.Context()); err != nil {
		t.Fatal(err)
	}
}

// loseStateSilently acts like a peer that loses its files in a crash. It first checks that clock jumps take effect.
func loseStateSilently(ctx context.Context, d *daemon, _ *rand.Rand) (revertFaultFunc, error) {
	const offset = 48 * time.Hour
	if err := setClockOffset(d.node(), offset); err != nil {
		return nil, err
	}
	response, err := d.node().Host.NewHTTPClient().Get("http://" + d.node().GatewayAddress + "/-/healthz")
	if err != nil {
		return nil, err
	}
	response.Body.Close()
	if date, _ := http.ParseTime(response.Header.Get("Date")); time.Until(date).Round(time.Hour) != offset {
		return nil, fmt.Errorf("expected a date %s ahead, actual %s", offset, date)
	}
	return nil, errors.Join(d.killProcess(), os.RemoveAll(d.formatPath("store")), d.startProcess(ctx))
}
