package rebuild

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"pkgswarm/internal/delta"
	"pkgswarm/internal/delta/deltatest"
	"pkgswarm/internal/delta/deltaworker"
	"pkgswarm/internal/delta/plainform"
	"pkgswarm/internal/format/deltapath"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/plainlist"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/testcheck"
	"pkgswarm/internal/transfer/demand"
)

func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != deltaworker.CommandName {
		m.Run()
	} else if err := deltaworker.Serve(context.Background()); err != nil {
		panic(err)
	}
}

// deltaNetwork has only one delta. It withholds the middle piece from a background fetch.
type deltaNetwork struct {
	store   *store.Store
	entry   index.Entry
	content []byte
	hashes  []byte
}

func (n *deltaNetwork) Fetch(ctx context.Context, location index.Location) error {
	if location.Blob != n.entry.Blob {
		return fmt.Errorf("%s is unavailable", location.Paths[0])
	}
	file, err := n.store.Acquire(location.Blob)
	if err != nil {
		return err
	}
	defer file.Release()
	if err := file.SetPieceHashes(n.hashes); err != nil {
		return err
	}
	for pieceIndex := range location.PieceCount() {
		if pieceIndex == location.PieceCount()/2 && !isAwaited(ctx) {
			continue
		}
		offset, length := location.PieceRange(pieceIndex)
		if err := file.WritePiece(pieceIndex, n.content[offset:][:length]); err != nil {
			return err
		}
	}
	if !isAwaited(ctx) {
		<-ctx.Done()
		return ctx.Err()
	}
	return file.Commit()
}

func (*deltaNetwork) AddComplete(index.Blob)                          {}
func (*deltaNetwork) Prioritize(index.BlobKey, int)                   {}
func (*deltaNetwork) SetReservedPieces(index.BlobKey, *bitset.BitSet) {}
func (*deltaNetwork) NotifyStored(index.BlobKey, ...int)              {}
func (*deltaNetwork) HasPeerSource(index.BlobKey) bool                { return false }
func (*deltaNetwork) ReceivedBytes() int64                            { return 0 }

func (n *deltaNetwork) listEntries(prefix string) iter.Seq2[index.Entry, error] {
	return func(yield func(index.Entry, error) bool) {
		if strings.HasPrefix(n.entry.Path, prefix) {
			yield(n.entry, nil)
		}
	}
}

func newReader(content []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
}

func describeContent(t *testing.T, content []byte, key index.BlobKey) (index.Blob, []byte) {
	blob, hashes, err := index.HashBlob(newReader(content), int64(len(content)))
	testcheck.RequireNoError(t, err)
	blob.Key = key
	return blob, hashes
}

func buildPackages() (baseContent, targetContent []byte) {
	first := deltatest.NewPackage("app", 1, 300e3)
	second := first.Upgrade("2", 2)
	second.BlockSize = 100e3
	// The new file fills the middle of the delta, which the first parts do not need.
	second.Files = append(second.Files, deltatest.File{Path: "usr/new", Content: deltatest.NewContent(99, 200e3)})
	return first.Build(), second.Build()
}

// startRebuilder returns a rebuilder that stores the base of the package at target. Only its delta is available.
func startRebuilder(t *testing.T) (_ *Rebuilder, target index.Location) {
	baseContent, targetContent := buildPackages()
	var encoded bytes.Buffer
	testcheck.RequireNoError(t,
		delta.Generate(t.Context(), &encoded, newReader(baseContent), newReader(targetContent), 1))

	blobs, err := store.Open(t.TempDir(), store.Options{})
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { blobs.Close() })
	base, _ := describeContent(t, baseContent, 1000)
	file, err := blobs.Acquire(base)
	testcheck.RequireNoError(t, err)
	defer file.Release()
	testcheck.RequireNoError(t, file.WriteAll(newReader(baseContent)))
	testcheck.RequireNoError(t, file.Commit())

	target.Paths = []string{"app_2_all.deb"}
	target.Blob, _ = describeContent(t, targetContent, 2000)
	network := &deltaNetwork{store: blobs, content: encoded.Bytes()}
	network.entry.Path = deltapath.Name{Target: deltapath.Shorten(target.SHA256), Base: base.SHA256}.Path()
	network.entry.Blob, network.hashes = describeContent(t, network.content, 3000)
	rebuilder := New(Config{
		Mode: ModeAuto, Store: blobs, Network: network, ListEntries: network.listEntries,
		ScratchDirectory: t.TempDir(), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	var loop sync.WaitGroup
	loop.Go(func() { rebuilder.Run(t.Context()) })
	t.Cleanup(loop.Wait)
	return rebuilder, target
}

func TestClientsTakeOverABackgroundRebuildAndShareOneJob(t *testing.T) {
	rebuilder, target := startRebuilder(t)
	var fetches errgroup.Group
	fetches.Go(func() error { return rebuilder.Fetch(t.Context(), target) })
	testcheck.WaitUntil(t, "a worker runs at idle priority", func() bool {
		for _, childID := range testbed.ListChildren(os.Getpid()) {
			if attributes, err := unix.SchedGetAttr(childID, 0); err == nil && attributes.Policy == unix.SCHED_IDLE {
				return true
			}
		}
		return false
	})
	for range 3 {
		fetches.Go(func() error {
			return rebuilder.Fetch(demand.WithClient(t.Context(), demand.NewClient(), 0), target)
		})
	}
	testcheck.RequireNoError(t, fetches.Wait())
	if statistics := rebuilder.Statistics(); statistics.BytesRebuilt != target.Size || statistics.FailureTotal != 0 {
		t.Errorf("expected one rebuild of %d bytes, actual %+v", target.Size, statistics)
	}
}

func TestFetchCommitsAPackageThatHasAllItsPieces(t *testing.T) {
	rebuilder, target := startRebuilder(t)
	_, content := buildPackages()
	_, hashes := describeContent(t, content, target.Key)
	file, err := rebuilder.config.Store.Acquire(target.Blob)
	testcheck.RequireNoError(t, err)
	defer file.Release()
	testcheck.RequireNoError(t, file.SetPieceHashes(hashes))
	for pieceIndex := range target.PieceCount() {
		offset, length := target.PieceRange(pieceIndex)
		testcheck.RequireNoError(t, file.WritePiece(pieceIndex, content[offset:][:length]))
	}
	ctx, cancel := context.WithTimeout(demand.WithClient(t.Context(), demand.NewClient(), 0), time.Minute)
	defer cancel()
	testcheck.RequireNoError(t, rebuilder.Fetch(ctx, target))
	if !file.IsComplete() {
		t.Error("expected a complete package after Fetch")
	}
}

func describePlainForm(t *testing.T) plainlist.Form {
	_, content := buildPackages()
	var plain bytes.Buffer
	testcheck.RequireNoError(t, plainform.Write(&plain, newReader(content)))
	return plainlist.Form{SHA256: sha256.Sum256(plain.Bytes()), Size: int64(plain.Len())}
}

func TestPrefetchWaitsForTheInstallationOfAPlainPackage(t *testing.T) {
	rebuilder, target := startRebuilder(t)
	file := rebuilder.FetchPlain(demand.WithClient(t.Context(), demand.NewClient(), 0), target, describePlainForm(t))
	if file == nil {
		t.Fatal("expected the plain form")
	}
	file.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	testcheck.RequireError(t, rebuilder.Fetch(ctx, target), context.DeadlineExceeded)
	if rebuilder.scratchBytes != 0 {
		t.Errorf("reserved scratch space: expected 0, actual %d", rebuilder.scratchBytes)
	}
}

func TestWrongPlainFormYieldsThePublishedFile(t *testing.T) {
	for _, sizeChange := range []int64{0, 2} {
		rebuilder, target := startRebuilder(t)
		expected := plainlist.Form{Size: describePlainForm(t).Size + sizeChange}
		file := rebuilder.FetchPlain(demand.WithClient(t.Context(), demand.NewClient(), 0), target, expected)
		if isComplete := rebuilder.config.Store.IsComplete(target.SHA256); file != nil || !isComplete {
			t.Errorf("size changed by %d: expected only the published file, actual %v and %t",
				sizeChange, file, isComplete)
		}
	}
}
