package catalog

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

var errUnavailable = errors.New("object is unavailable")

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// reporter is the part of testing.TB that rapid.T also has.
type reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
	Cleanup(func())
	Context() context.Context
}

func openCatalog(t reporter, path string) *Catalog {
	t.Helper()
	catalog, err := Open(path)
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { testcheck.RequireNoError(t, catalog.Close()) })
	return catalog
}

func createCatalog(t testing.TB) *Catalog {
	return openCatalog(t, filepath.Join(t.TempDir(), "catalog.db"))
}

func reopenCatalog(t reporter, catalog *Catalog) *Catalog {
	t.Helper()
	testcheck.RequireNoError(t, catalog.Close())
	return openCatalog(t, catalog.path)
}

func listEntries(t reporter, reader Reader) []index.Entry {
	t.Helper()
	var entries []index.Entry
	for entry, err := range reader.Entries("") {
		testcheck.RequireNoError(t, err)
		entries = append(entries, entry)
	}
	return entries
}

func requireEntries(t reporter, reader Reader, expected []index.Entry) {
	t.Helper()
	if actual := listEntries(t, reader); !slices.EqualFunc(actual, expected, index.Entry.Equal) {
		t.Fatalf("generation %d: expected %d entries, actual %d, or their fields differ",
			reader.Generation(), len(expected), len(actual))
	}
}

// publisher is an origin whose objects are in memory.
type publisher struct {
	*Catalog
	t               reporter
	nextPieceNumber uint64
	random          *rand.Rand
	objects         map[index.Hash][]byte
	openCount       atomic.Int64

	mutex   sync.Mutex
	fetched []index.Blob
}

func newPublisher(t reporter, catalog *Catalog) *publisher {
	p := &publisher{
		Catalog: catalog, t: t, nextPieceNumber: 1, random: rand.New(rand.NewPCG(1, 2)),
		objects: map[index.Hash][]byte{},
	}
	t.Cleanup(func() {
		if count := p.openCount.Load(); count != 0 {
			t.Fatalf("expected 0 open objects, actual %d", count)
		}
	})
	return p
}

// createEntry returns new content for path. Sizes are log-normal with Debian's median and 90th percentile.
func (p *publisher) createEntry(path, section string) index.Entry {
	generation := p.Generation() + 1
	entry := index.Entry{Path: path, Section: section, Generation: generation}
	entry.ModTime = time.Unix(1_800_000_000+int64(generation)*21600+p.random.Int64N(21600), 0)
	entry.Key = index.BlobKey(p.nextPieceNumber)
	entry.Size = 1 + min(int64(59e3*math.Exp(2.5*p.random.NormFloat64())), 2<<30)
	entry.SHA256 = sha256.Sum256(formatInteger(p.nextPieceNumber))
	if entry.NeedsPieceHashes() {
		entry.PieceRoot = sha256.Sum256(entry.SHA256[:])
	}
	p.nextPieceNumber += uint64(entry.PieceCount())
	return entry
}

func (p *publisher) createEntries(section string, count int) []index.Entry {
	entries := make([]index.Entry, count)
	for entryIndex := range entries {
		entries[entryIndex] = p.createEntry(fmt.Sprintf("pool/%06d_%s.deb", entryIndex, section), section)
	}
	return entries
}

func (p *publisher) createRequest(entries []index.Entry, removedPaths ...string) BuildRequest {
	return BuildRequest{
		Generation: p.Generation() + 1, NextPieceNumber: p.nextPieceNumber, Time: time.Now(),
		Entries: entries, RemovedPaths: removedPaths, Fetch: p.fetchObject,
		Put: func(object index.Blob, _ []byte, content *io.SectionReader) (err error) {
			p.objects[object.SHA256], err = io.ReadAll(content)
			return err
		},
	}
}

func (p *publisher) publishChanges(entries []index.Entry, removedPaths ...string) index.Head {
	p.t.Helper()
	incoming, err := p.Build(p.t.Context(), p.createRequest(entries, removedPaths...))
	testcheck.RequireNoError(p.t, err)
	testcheck.RequireNoError(p.t, incoming.Commit())
	head, _ := p.Head()
	return head
}

type countedReader struct {
	io.Reader
	openCount *atomic.Int64
}

func (r countedReader) Close() error {
	r.openCount.Add(-1)
	return nil
}

func (p *publisher) fetchObject(_ context.Context, object index.Location) (io.ReadCloser, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	content, isStored := p.objects[object.SHA256]
	if !isStored {
		return nil, errUnavailable
	}
	p.fetched = append(p.fetched, object.Blob)
	p.openCount.Add(1)
	return countedReader{bytes.NewReader(content), &p.openCount}, nil
}

// stageOn stages the publisher's generation on peer and records what that fetches.
func (p *publisher) stageOn(peer *Catalog, filter SectionFilter) *Incoming {
	p.t.Helper()
	p.fetched = nil
	head, _ := p.Head()
	incoming, err := peer.CatchUp(p.t.Context(), head, filter, p.fetchObject)
	testcheck.RequireNoError(p.t, err)
	return incoming
}

// updatePeer brings peer to the publisher's generation and returns the fetched byte count.
func (p *publisher) updatePeer(peer *Catalog, filter SectionFilter) int64 {
	p.t.Helper()
	testcheck.RequireNoError(p.t, p.stageOn(peer, filter).Commit())
	var byteCount int64
	for _, blob := range p.fetched {
		byteCount += blob.Size
	}
	return byteCount
}

// collectObjects deletes every object that ListObjects omits.
func (p *publisher) collectObjects() {
	head, _ := p.Head()
	locations, err := ListObjects(p.t.Context(), head, p.fetchObject)
	testcheck.RequireNoError(p.t, err)
	retained := map[index.Hash][]byte{}
	for _, location := range locations {
		retained[location.SHA256] = p.objects[location.SHA256]
	}
	p.objects = retained
}
