package quorum

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/index/indextest"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/testing/testcheck"
)

const (
	testPieceCount = 10
	// failureTimeout is the MajorityTimeout of a proposer that is expected to fail.
	failureTimeout = 300 * time.Millisecond
)

var discardLogger = slog.New(slog.DiscardHandler)

func TestMain(m *testing.M) {
	goleak.VerifyTestMain(m, goleak.IgnoreAnyFunction("os/signal.NotifyContext.func1"))
}

// testCluster runs voters on loopback sockets and real directories.
type testCluster struct {
	*indextest.Swarm
	t        testing.TB
	trackers []*testTracker
	// initialSwarm is the swarm file with which every tracker starts.
	initialSwarm index.Swarm
}

type testTracker struct {
	*Voter
	address     string
	config      VoterConfig
	stopTracker func()
}

// startCluster starts voterCount voters and does not wait for their catch-up.
func startCluster(t testing.TB, voterCount int) *testCluster {
	cluster := &testCluster{Swarm: indextest.NewSwarm(t), t: t}
	for range voterCount {
		cluster.addTracker(true)
	}
	cluster.initialSwarm = *cluster.Swarm.Swarm
	cluster.Roster = cluster.Roster.Clone()
	cluster.startTrackers(cluster.trackers...)
	return cluster
}

// addTracker appends a tracker to the roster. It gets its own loopback address, so no other test takes its port.
func (c *testCluster) addTracker(voting bool) *testTracker {
	listener, err := net.Listen("tcp",
		fmt.Sprintf("127.%d.%d.%d:0", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254)))
	testcheck.RequireNoError(c.t, err)
	defer listener.Close()
	tracker := &testTracker{
		address: listener.Addr().String(),
		config: VoterConfig{
			Directory: c.t.TempDir(), Swarm: &c.initialSwarm, Key: index.GenerateKey(), Logger: discardLogger,
		},
	}
	c.trackers = append(c.trackers, tracker)
	c.Roster.Sequence++
	c.Roster.Trackers = append(c.Roster.Trackers, index.Tracker{
		Address: tracker.address, PublicKey: index.DerivePublicKey(tracker.config.Key), Voting: voting,
	})
	return tracker
}

func (c *testCluster) startTrackers(trackers ...*testTracker) {
	for _, tracker := range trackers {
		voter, err := OpenVoter(tracker.config)
		testcheck.RequireNoError(c.t, err)
		identity, err := transport.NewIdentityFromKey(tracker.config.Key)
		testcheck.RequireNoError(c.t, err)
		listener, err := net.Listen("tcp", tracker.address)
		testcheck.RequireNoError(c.t, err)
		ctx, cancel := context.WithCancel(context.Background())
		var tasks errgroup.Group
		tasks.Go(func() error { return voter.Run(ctx) })
		tasks.Go(func() error {
			return transport.Serve(ctx, listener, transport.ServerConfig{
				Identity: identity, Protocols: []string{Protocol},
				Handle: func(conn *transport.Conn) { voter.ServeConn(ctx, conn) },
			})
		})
		tracker.Voter, tracker.stopTracker = voter, sync.OnceFunc(func() {
			cancel()
			testcheck.RequireNoError(c.t, tasks.Wait())
		})
		c.t.Cleanup(tracker.stopTracker)
	}
}

// pauseTracker replaces tracker with a socket that never answers, like that of a stopped process.
func (c *testCluster) pauseTracker(tracker *testTracker) {
	tracker.stopTracker()
	listener, err := net.Listen("tcp", tracker.address)
	testcheck.RequireNoError(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
}

func (c *testCluster) eraseTrackers(trackers ...*testTracker) {
	for _, tracker := range trackers {
		tracker.stopTracker()
		testcheck.RequireNoError(c.t, os.RemoveAll(tracker.config.Directory))
	}
}

func (c *testCluster) waitUntilVoting(trackers ...*testTracker) {
	c.t.Helper()
	for _, tracker := range trackers {
		testcheck.WaitUntil(c.t, tracker.address+" votes", func() bool { return tracker.Status().Voting })
	}
}

func (c *testCluster) waitForRelease(expected *index.SignedState, trackers ...*testTracker) {
	c.t.Helper()
	for _, tracker := range trackers {
		testcheck.WaitUntil(c.t, fmt.Sprintf("%s has state %+v", tracker.address, expected.Version()), func() bool {
			return bytes.Equal(tracker.State().Encode(), expected.Encode())
		})
	}
}

// newOrigin returns the proposer of an origin with an empty disk.
func (c *testCluster) newOrigin() testOrigin {
	proposer, err := NewProposer(ProposerConfig{
		Swarm: &c.initialSwarm, Key: c.SigningKey, State: c.NewState(nil), MajorityTimeout: time.Minute,
		Logger: discardLogger,
	})
	testcheck.RequireNoError(c.t, err)
	c.t.Cleanup(proposer.Close)
	return testOrigin{proposer, c.t}
}

type testOrigin struct {
	*Proposer
	t testing.TB
}

func formatIndexContent(generation uint64) string {
	return strings.Repeat(fmt.Sprintln("index of generation", generation), 5000)
}

func (o testOrigin) reserveHead() (index.Head, error) {
	recovery, err := o.Recover(o.t.Context())
	if err != nil {
		return index.Head{}, err
	}
	reservation, err := o.Reserve(o.t.Context(), recovery.State.Version().Generation, testPieceCount)
	head := index.Head{Generation: reservation.Generation, NextPieceNumber: reservation.NextPieceNumber}
	if recovery.State.Head != nil {
		head.Parent = recovery.State.Head.Hash()
	}
	return head, err
}

func (o testOrigin) commitHead(head index.Head) (*index.SignedState, error) {
	state, err := o.signState(&head)
	if err != nil {
		return nil, err
	}
	content := formatIndexContent(head.Generation)
	object, _, err := index.HashBlob(strings.NewReader(content), int64(len(content)))
	if err != nil {
		return nil, err
	}
	return o.Commit(o.t.Context(), state.Head, []index.Blob{object}, func(index.Blob) (io.ReadCloser, error) {
		return io.NopCloser(strings.NewReader(content)), nil
	})
}

func (o testOrigin) commitNextHead() (*index.SignedState, error) {
	head, err := o.reserveHead()
	if err != nil {
		return nil, err
	}
	return o.commitHead(head)
}

func (o testOrigin) publishHead() *index.SignedState {
	o.t.Helper()
	state, err := o.commitNextHead()
	testcheck.RequireNoError(o.t, err)
	testcheck.RequireNoError(o.t, o.AnnounceState(o.t.Context(), state))
	return state
}

// requireRecovery checks that the origin recovers the head of expected and its index.
func (o testOrigin) requireRecovery(expected *index.SignedState) {
	o.t.Helper()
	recovery, err := o.Recover(o.t.Context())
	testcheck.RequireNoError(o.t, err)
	if !recovery.IsReplicated || recovery.State.Head.Hash() != expected.Head.Hash() {
		o.t.Fatalf("expected replicated generation %d, actual %d with IsReplicated %t",
			expected.Head.Generation, recovery.State.Version().Generation, recovery.IsReplicated)
	}
	var content strings.Builder
	testcheck.RequireNoError(o.t, o.FetchObject(o.t.Context(), recovery.Objects[0], &content))
	if content.String() != formatIndexContent(expected.Head.Generation) {
		o.t.Fatalf("recovered index differs from that of generation %d", expected.Head.Generation)
	}
}

// requireNoMajority checks that a publish fails with an error that contains expectedText.
func (o testOrigin) requireNoMajority(expectedText string) {
	o.t.Helper()
	o.config.MajorityTimeout = failureTimeout
	if _, err := o.commitNextHead(); !errors.Is(err, ErrNoMajority) || !strings.Contains(err.Error(), expectedText) {
		o.t.Fatalf("expected %q with %q, actual %v", ErrNoMajority, expectedText, err)
	}
}
