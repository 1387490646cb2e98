package quorum

import (
	"flag"
	"hash/maphash"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

var exploresLargeModels = flag.Bool("large-models", false, "also explore the models that take minutes")

// plantedBug disables one protocol rule around the production machines.
type plantedBug string

const (
	ignoreParent           plantedBug = "reservation ignores the parent"
	ignorePieceMark        plantedBug = "voters forget reserved piece numbers"
	grantBallotTwice       plantedBug = "a ballot is reserved twice"
	acceptBelowReservation plantedBug = "accept ignores later reservations"
	releaseOnFirstGrant    plantedBug = "release before a majority"
	ignoreBootID           plantedBug = "votes carry no boot ID"
	voteWithoutCatchUp     plantedBug = "no catch-up"
	catchUpFromOneVoter    plantedBug = "catch-up from one voter"
	countEmptyDisks        plantedBug = "catch-up counts empty disks"
	readEmptyDisksOnce     plantedBug = "catch-up reads empty disks once"
)

func (b plantedBug) handleRequest(voter *acceptor, sent request) response {
	previousReservation := voter.reserved
	switch {
	case b == ignoreParent:
		sent.parentBallot = math.MaxUint64
	case b == grantBallotTwice && sent.kind == reserveRequest && sent.reservation.Generation == voter.reserved.ballot,
		b == acceptBelowReservation && sent.kind == acceptRequest:
		voter.reserved = highWaterMark{}
	}
	result := voter.handleRequest(sent)
	switch b {
	case grantBallotTwice, acceptBelowReservation:
		voter.reserved.raiseTo(previousReservation)
	case ignorePieceMark:
		voter.reserved.nextPieceNumber = voter.accepted.nextPieceNumber
	case ignoreBootID:
		result.bootID = 0
	case countEmptyDisks:
		result.initialized = true
	}
	return result
}

// exploration is the result of a search, which ends at the first violation.
type exploration struct {
	stateCount int
	// maxReleaseCount is the highest number of released heads in one state.
	maxReleaseCount int
	violation       string
	trace           []step
}

func (e *exploration) recordState(state *modelState) {
	e.stateCount++
	e.maxReleaseCount = max(e.maxReleaseCount, bits.OnesCount8(state.releasedGenerations))
	e.violation = state.violation
}

// exploreExhaustively visits every reachable state depth first. States are identified by a 64-bit hash.
func (m model) exploreExhaustively() exploration {
	var result exploration
	seed := maphash.MakeSeed()
	visited := make(map[uint64]struct{})
	var stack []*modelState
	var visitState func(state *modelState)
	visitState = func(state *modelState) {
		hash := maphash.Comparable(seed, state.modelVariables)
		if _, isVisited := visited[hash]; isVisited && state.violation == "" {
			return
		}
		visited[hash] = struct{}{}
		result.recordState(state)
		depth := len(result.trace)
		if depth == len(stack) {
			stack = append(stack, new(modelState))
		}
		for _, next := range m.listSteps(state) {
			if result.violation != "" {
				return
			}
			result.trace = append(result.trace[:depth], next)
			*stack[depth] = *state
			m.applyStep(stack[depth], next)
			visitState(stack[depth])
		}
	}
	visitState(new(m.newInitialState()))
	return result
}

// exploreRandomly runs walkCount seeded executions to their end. Each restart
// waits for a random step index, because it is always enabled and would otherwise come first.
func (m model) exploreRandomly(walkCount int) exploration {
	const maxRestartStepIndex = 60
	var result exploration
	random := rand.New(rand.NewPCG(1, 1))
	for walkIndex := 0; walkIndex < walkCount && result.violation == ""; walkIndex++ {
		state, restartStepIndex := m.newInitialState(), random.IntN(maxRestartStepIndex)
		// Half of the executions isolate some voters until the first restart, so that bare majorities occur.
		isolated := voterSet(random.Uint32() * random.Uint32N(2))
		for result.trace = nil; result.violation == ""; result.recordState(&state) {
			steps := slices.DeleteFunc(m.listSteps(&state), func(next step) bool {
				isIsolated := next.kind != startStep && isolated&selectVoter(next.message.voterIndex) != 0
				return len(result.trace) < restartStepIndex && (next.kind == restartStep || isIsolated)
			})
			if len(steps) == 0 {
				break
			}
			next := steps[random.IntN(len(steps))]
			result.trace = append(result.trace, next)
			m.applyStep(&state, next)
		}
	}
	return result
}

func checkExploration(t *testing.T, result exploration, expectedReleaseCount int) {
	t.Helper()
	t.Logf("%d states", result.stateCount)
	if result.violation != "" {
		t.Fatalf("%s after:\n%v", result.violation, result.trace)
	}
	if result.maxReleaseCount != expectedReleaseCount {
		t.Errorf("expected an execution with %d released heads, actual maximum %d",
			expectedReleaseCount, result.maxReleaseCount)
	}
}

func TestNoReachableStateViolatesAnInvariant(t *testing.T) {
	for _, testCase := range []struct {
		name         string
		model        model
		releaseCount int
		isLarge      bool
	}{
		{"one voter", model{voterCount: 1, publishCounts: []int{2, 1}, maxBallot: 3, restartCount: 1}, 3, false},
		{"two origins", model{voterCount: 3, publishCounts: []int{1, 1}, maxBallot: 2}, 2, false},
		{
			"two publishes and a disk loss",
			model{voterCount: 3, publishCounts: []int{2}, maxBallot: 3, diskLossCount: 1}, 2, false,
		},
		{
			"voter completes a commit",
			model{voterCount: 3, publishCounts: []int{1, 0}, maxBallot: 2, diskLossCount: 1, sharesReleases: true}, 1,
			true,
		},
		{
			"all voters restart",
			model{voterCount: 3, publishCounts: []int{2}, maxBallot: 2, diskLossCount: 1, restartCount: 2}, 2, true,
		},
		{
			"successive disk losses", model{voterCount: 3, publishCounts: []int{2}, maxBallot: 3, diskLossCount: 3}, 2,
			true,
		},
		{
			"two origins and a disk loss",
			model{voterCount: 3, publishCounts: []int{1, 1}, maxBallot: 2, diskLossCount: 1}, 2, true,
		},
		{
			"two origins preempt each other",
			model{voterCount: 3, publishCounts: []int{1, 1}, maxBallot: 3, sharesReleases: true}, 2, true,
		},
		{"five voters catch up", model{voterCount: 5, maxBallot: 1, diskLossCount: 3, startsCommitted: true}, 1, false},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			if testCase.isLarge && !*exploresLargeModels {
				t.Skip("needs -large-models")
			}
			t.Parallel()
			checkExploration(t, testCase.model.exploreExhaustively(), testCase.releaseCount)
		})
	}
}

func TestRandomExecutionsOfLargerModelsKeepTheInvariants(t *testing.T) {
	for voterCount := 2; voterCount <= MaxVoterCount; voterCount++ {
		large := model{
			voterCount: voterCount, publishCounts: []int{2, 1, 0}, maxBallot: modelBallotLimit, diskLossCount: 3,
			restartCount: 2,
		}
		checkExploration(t, large.exploreRandomly(1000), 3)
	}
}

func TestModelCheckFindsEachPlantedBug(t *testing.T) {
	twoOrigins := model{voterCount: 3, publishCounts: []int{1, 1}, maxBallot: 2}
	diskLoss := model{voterCount: 3, publishCounts: []int{2}, maxBallot: 3, diskLossCount: 1}
	fiveVoters := model{voterCount: 5, maxBallot: 1, diskLossCount: 3, startsCommitted: true}
	for bug, buggyModel := range map[plantedBug]model{
		ignoreParent:           twoOrigins,
		ignorePieceMark:        twoOrigins,
		grantBallotTwice:       twoOrigins,
		acceptBelowReservation: twoOrigins,
		releaseOnFirstGrant:    twoOrigins,
		ignoreBootID:           diskLoss,
		voteWithoutCatchUp:     diskLoss,
		catchUpFromOneVoter:    diskLoss,
		countEmptyDisks:        fiveVoters,
		readEmptyDisksOnce:     fiveVoters,
	} {
		t.Run(string(bug), func(t *testing.T) {
			t.Parallel()
			buggyModel.bug = bug
			result := buggyModel.exploreExhaustively()
			if result.violation == "" {
				t.Fatalf("expected a violation, found none in %d states", result.stateCount)
			}
			t.Logf("%q after %d states, in %d steps", result.violation, result.stateCount, len(result.trace))
		})
	}
}
