// Package faults runs seeded schedules of faults against real pkgswarm processes in
// network namespaces, under continuous publishes and upgrades, and passes what the
// clients observed to package checker. docs/internals/fault-testing.md describes the method.
package faults

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pkgswarm/internal/testing/workload"
)

const (
	mirrorCount = 3
	// The faults of one round start within maxFaultStart, and so overlap.
	faultsPerRound = 5
	maxFaultStart  = 3 * time.Second
	// One fault in longFaultRatio may last up to maxLongFaultDuration.
	maxFaultDuration     = 3 * time.Second
	maxLongFaultDuration = 12 * time.Second
	longFaultRatio       = 8
	// The outage in the last round of a campaign has a log-uniform duration.
	minOutageDuration = time.Second
	maxOutageDuration = time.Minute
)

// Role is a kind of fault target.
type Role string

const (
	RolePeer    Role = "peer"
	RoleTracker Role = "tracker"
	RoleOrigin  Role = "origin"
	RoleMirror  Role = "mirror"
	// RoleReplica is a replica in the roster, unlike the exporting peer of [Shape.LacksReplica].
	RoleReplica Role = "replica"
)

func (r Role) isNeededToPublish() bool {
	return r == RoleOrigin || r == RoleTracker || r == RoleReplica
}

// Fault is one step of a schedule.
type Fault struct {
	kind faultKind
	// Targets holds ascending indexes among the nodes of the kind's role.
	Targets         []int
	Start, Duration time.Duration
	// Seed determines the details, such as the offsets of damaged bytes.
	Seed uint64
}

// Name identifies the fault's kind and role.
func (f Fault) Name() string { return string(f.kind.role) + "/" + f.kind.name }

func (f Fault) String() string {
	return fmt.Sprintf("%s %v at %s for %s", f.Name(), f.Targets, f.Start, f.Duration)
}

func (f Fault) newRandom() *rand.Rand { return workload.NewRandom(f.Seed, "fault") }

// Schedule is the complete input of one run.
type Schedule struct {
	Shape
	Seed                    uint64
	PeerCount, TrackerCount int
	// RosterReplicaCount is the number of nodes of RoleReplica.
	RosterReplicaCount int
	// IsDense is set by [GenerateDenseSchedule].
	IsDense bool
	// Each round starts when a publish has been acknowledged after the previous one.
	Rounds [][]Fault
	// SustainedFault follows them. Every upgrade must finish while it is active.
	SustainedFault Fault
}

// GenerateSchedule returns the schedule of seed.
func GenerateSchedule(seed uint64, peerCount, roundCount int) Schedule {
	schedule := Schedule{Seed: seed, PeerCount: peerCount}
	schedule.drawRounds(roundCount, faultsPerRound, faultKind.computeWeight, schedule.drawFault)
	return schedule
}

// drawRounds sets the tracker count, the rounds and the sustained fault.
func (s *Schedule) drawRounds(
	roundCount, roundSize int,
	computeWeight func(faultKind) float64,
	drawFault func(*rand.Rand, faultKind) Fault,
) {
	random := workload.NewRandom(s.Seed, "schedule")
	s.TrackerCount = drawItem(random, []int{1, 3, 3, 5})
	usedGroups := map[exclusionGroup]bool{trackerDiskGroup: s.TrackerCount == 1}
	for range roundCount {
		var round []Fault
		for len(round) < roundSize {
			kind := drawItem(random, listKinds())
			if !usedGroups[kind.group] && random.Float64() < computeWeight(kind) {
				usedGroups[kind.group] = kind.group != noGroup
				round = append(round, drawFault(random, kind))
			}
		}
		s.Rounds = append(s.Rounds, round)
	}

	role := drawItem(random, []Role{RolePeer, RolePeer, RoleTracker, RoleOrigin, RoleMirror})
	kinds := slices.DeleteFunc(listKinds(), func(kind faultKind) bool {
		return kind.role != role || !kind.isSustainable
	})
	s.SustainedFault = s.newSustainedFault(drawItem(random, kinds))
}

func (s *Schedule) listFaults() []Fault { return append(slices.Concat(s.Rounds...), s.SustainedFault) }

func (s *Schedule) countNodes(role Role) int {
	return map[Role]int{
		RolePeer: s.PeerCount, RoleTracker: s.TrackerCount, RoleOrigin: 1, RoleMirror: mirrorCount,
		RoleReplica: s.RosterReplicaCount,
	}[role]
}

func (s *Schedule) drawTargets(random *rand.Rand, kind faultKind) []int {
	nodeCount := s.countNodes(kind.role)
	maxTargetCount := nodeCount
	if kind.group != noGroup {
		maxTargetCount = 1
	} else if kind.role == RolePeer && kind.needsCrashFS && !s.IsDense {
		maxTargetCount = 2 // Each file system costs the runner CPU time throughout the schedule.
	} else if kind.role == RolePeer {
		maxTargetCount = max(1, nodeCount/5)
	}
	targets := random.Perm(nodeCount)[:1+random.IntN(maxTargetCount)]
	slices.Sort(targets)
	return targets
}

func (s *Schedule) drawFault(random *rand.Rand, kind faultKind) Fault {
	targets := s.drawTargets(random, kind)
	maxDuration := maxFaultDuration
	if random.IntN(longFaultRatio) == 0 {
		maxDuration = maxLongFaultDuration
	}
	return Fault{
		kind,
		targets,
		drawDuration(random, maxFaultStart),
		kind.minDuration + drawDuration(random, maxDuration),
		random.Uint64(),
	}
}

// newSustainedFault returns a fault of every node of the kind's role.
func (s *Schedule) newSustainedFault(kind faultKind) Fault {
	fault := Fault{kind: kind, Seed: s.Seed}
	for target := range s.countNodes(kind.role) {
		fault.Targets = append(fault.Targets, target)
	}
	return fault
}

func drawItem[Item any](random *rand.Rand, items []Item) Item { return items[random.IntN(len(items))] }

func drawLogUniformDuration(random *rand.Rand, minDuration, maxDuration time.Duration) time.Duration {
	factor := math.Pow(float64(maxDuration)/float64(minDuration), random.Float64())
	return time.Duration(float64(minDuration) * factor).Truncate(time.Millisecond)
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit))).Truncate(time.Millisecond)
}
