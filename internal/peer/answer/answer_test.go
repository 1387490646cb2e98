package answer

import (
	"context"
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/peer/gateway"
	"pkgswarm/internal/peer/resolver"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/peertest"
	"pkgswarm/internal/testing/testcheck"
)

// fakeParts is a Heads and an Exchange whose received bytes grow by byteStep at each call.
type fakeParts struct {
	Heads
	Exchange
	confirmError                 error
	areMirrorsUnreachable        bool
	hasRecoveredMirror           bool
	byteCount, byteStep, maxRate int64
}

func (f *fakeParts) Confirm(context.Context) error { return f.confirmError }
func (f *fakeParts) AreMirrorsUnreachable() bool   { return f.areMirrorsUnreachable }
func (f *fakeParts) SetMaxDownloadRate(rate int64) { f.maxRate = rate }

func (f *fakeParts) ProbeMirrors(context.Context) { f.areMirrorsUnreachable = !f.hasRecoveredMirror }

func (f *fakeParts) ReceivedBytes() int64 {
	f.byteCount += f.byteStep
	return f.byteCount
}

func TestSourceCheckFailsOnlyWithoutData(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		for parts, expected := range map[*fakeParts]error{
			{}:                               nil,
			{confirmError: context.Canceled}: gateway.ErrOffline,
			{areMirrorsUnreachable: true}:    gateway.ErrNoMirror,
			{confirmError: context.Canceled, byteStep: 1}:           nil,
			{areMirrorsUnreachable: true, hasRecoveredMirror: true}: nil,
		} {
			archive := NewArchive(Config{Heads: parts, Exchange: parts})
			if err := archive.checkSources(t.Context(), time.Second); !errors.Is(err, expected) {
				t.Errorf("%+v: expected error %v, actual %v", *parts, expected, err)
			}
		}
	})
}

func TestHighestClientLimitAppliesWithinThePeersOwn(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		parts := &fakeParts{}
		archive := NewArchive(Config{Exchange: parts, MaxDownloadRate: 1000})
		archive.AddClientLimit(t.Context(), 100)
		for clientRate, expected := range map[int64]int64{50: 100, 200: 200, 2000: 1000, 0: 1000} {
			ctx, cancel := context.WithCancel(t.Context())
			archive.AddClientLimit(ctx, clientRate)
			actual := parts.maxRate
			cancel()
			if synctest.Wait(); actual != expected || parts.maxRate != 100 {
				t.Errorf("second client with %d: expected %d and then 100, actual %d and %d",
					clientRate, expected, actual, parts.maxRate)
			}
		}
	})
}

func TestRefusedReleaseRefusesOnlyTheMutablePathsOfItsSuite(t *testing.T) {
	testcheck.RunInBubble(t, func(t *testing.T) {
		const indexPath = "dists/s/main/binary-amd64/Packages"
		archive := NewArchive(Config{})
		archive.recordReleaseResult("dists/s/InRelease", gateway.ErrOffline)
		for archivePath, expected := range map[string]bool{
			indexPath: true, "dists/s2/main/binary-amd64/Packages": false, "pool/a_1_all.deb": false,
		} {
			if err := archive.checkSuiteNotRefused(archivePath); (err != nil) != expected {
				t.Errorf("%s is refused: expected %t, actual error %v", archivePath, expected, err)
			}
		}
		time.Sleep(suiteRefusalDuration)
		testcheck.RequireNoError(t, archive.checkSuiteNotRefused(indexPath))
	})
}

func TestIndexNeedsSpaceForItsCopies(t *testing.T) {
	archive := NewArchive(Config{StateDirectory: t.TempDir(), Store: peertest.OpenStore(t, store.Options{})})
	var resolved resolver.Resolution
	resolved.Path, resolved.Blob = "dists/s/main/binary-amd64/Packages", index.Blob{Size: math.MaxInt64 / 4}
	_, err := archive.openWithinSpace(t.Context(), resolved, aptprotocol.Request{RequiredSpace: 1})
	if !errors.Is(err, gateway.ErrSpaceRequired) {
		t.Errorf("expected error %v, actual %v", gateway.ErrSpaceRequired, err)
	}
}
