package resolver

import (
	"context"
	"errors"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/gateway"
	"pkgswarm/internal/testing/peertest"
	"pkgswarm/internal/testing/testcheck"
)

var errUnreachable = errors.New("no server answers")

// fakeParts implements the methods of Heads and Switcher that a lookup in a complete catalog uses.
type fakeParts struct {
	Heads
	Switcher
	confirmError error
}

func (f fakeParts) Confirm(context.Context) error           { return f.confirmError }
func (fakeParts) WaitForTarget(context.Context) error       { return nil }
func (fakeParts) WaitUntilIdle(context.Context)             {}
func (fakeParts) IsPending() bool                           { return true }
func (fakeParts) LoadSection(context.Context, string) error { return nil }

// newResolver returns a resolver without a tracker, whose second generation has retired a package and an index.
func newResolver(t *testing.T, confirmError error) (*Resolver, *peertest.Archive) {
	archive := peertest.NewArchive(t)
	archive.Publish(map[string]string{"pool/a_1_all.deb": "1", "dists/s/Contents": "contents"})
	states := index.NewStateHolder(archive.Swarm.Swarm)
	testcheck.RequireNoError(t, states.Merge(archive.Publish(map[string]string{"pool/a_2_all.deb": "2"})))
	parts := fakeParts{confirmError: confirmError}
	return &Resolver{
		Catalog: archive.Catalog, States: states, Heads: parts, Switcher: parts, OpenObject: archive.OpenObject,
		IsOnHold: func() bool { return false }, IsInRollout: func() bool { return true },
		IsTrackerDisconnected: func() bool { return true }, IsStored: func(index.Hash) bool { return false },
		CheckEpoch: func() error { return nil }, QueryLAN: func() {},
	}, archive
}

func TestPathIsAbsentOnlyInAConfirmedGeneration(t *testing.T) {
	for _, test := range []struct {
		path                   string
		serverTimeout          time.Duration
		confirmError, expected error
	}{
		{"pool/a_2_all.deb", time.Minute, errUnreachable, nil},
		{"pool/a_1_all.deb", time.Minute, errUnreachable, nil},
		{"dists/s/Contents", time.Minute, nil, gateway.ErrNotFound},
		{"pool/a_3_all.deb", time.Minute, nil, gateway.ErrNotFound},
		{"pool/a_3_all.deb", time.Minute, errUnreachable, errUnreachable},
		{"pool/a_3_all.deb", 0, nil, gateway.ErrUnconfirmedAbsence},
	} {
		resolver, _ := newResolver(t, test.confirmError)
		_, err := resolver.ResolvePath(t.Context(), test.path, test.serverTimeout)
		if !errors.Is(err, test.expected) {
			t.Errorf("%+v: actual error %v", test, err)
		}
	}
}

func TestPendingGenerationPreventsConfirmationAndAbsence(t *testing.T) {
	resolver, archive := newResolver(t, nil)
	testcheck.RequireNoError(t, resolver.WaitForConfirmedGeneration(t.Context()))
	resolver.Catalog = peertest.OpenCatalog(t)
	testcheck.RequireNoError(t, archive.Stage(resolver.Catalog).Commit())
	testcheck.RequireNoError(t, resolver.States.Merge(archive.Publish(map[string]string{"pool/a_3_all.deb": "3"})))
	if err := resolver.WaitForConfirmedGeneration(t.Context()); err == nil {
		t.Error("confirmation of generation 2 while 3 is known: expected an error, actual none")
	}
	_, err := resolver.ResolvePath(t.Context(), "pool/a_3_all.deb", time.Minute)
	if err == nil || errors.Is(err, gateway.ErrNotFound) {
		t.Errorf("path of the pending generation: expected another error than absence, actual %v", err)
	}
}
