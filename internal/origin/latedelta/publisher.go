// Package latedelta publishes the package deltas that a generation lists as pending, without a new head.
//
// Each result is a signed [index.LateDelta], which the trackers pass to the peers that ask for it. It states a fact
// that no crash, restore or second origin can contradict, so nothing is saved beyond the builder's results.
package latedelta

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/deltabuild"
	"pkgswarm/internal/origin/deltaplan"
	"pkgswarm/internal/origin/importer"
	"pkgswarm/internal/storage/store"
)

const (
	// replicaTimeout limits the time for which a late delta waits for its copies. The origin can build it again.
	replicaTimeout = 2 * time.Second
	// After a pass, the next one waits for passPauseFactor times the duration of its search.
	passPauseFactor = 10
	retryDelay      = 5 * time.Second
)

// Config holds the dependencies of a [Publisher]. All are required.
type Config struct {
	Swarm   *index.Swarm
	Key     ed25519.PrivateKey
	Builder *deltabuild.Builder
	Store   *store.Store
	Logger  *slog.Logger

	NewImporter func() *importer.Importer
	// CopyContents returns once a majority of the origin and the replicas has the contents.
	CopyContents func(context.Context, []index.Hash) error
	// ReadRoster returns the newest roster. ReadSettledRoster first waits for a running change.
	ReadRoster, ReadSettledRoster func() index.Roster
	// OnPublish is called once for each delta that is no alternative.
	OnPublish func(deltaSize, targetSize int64)
}

// lateDelta is the state of one pending entry.
type lateDelta struct {
	deltaplan.PendingDelta
	// segments is the stored delta, or zero.
	segments index.DeltaSegments
	// document is the last signed result, or nil. isAvailable is set if that names segments.
	document    []byte
	isAvailable bool
	// serial is the value of documentCount for document. A tracker gets each, even a repeated one.
	serial uint64
	// rosterSequence is that of the roster under which the origin had no such delta. Zero requests another check.
	rosterSequence uint64
	// isCounted is set once OnPublish was called.
	isCounted bool
}

// Publisher is safe for concurrent use.
type Publisher struct {
	config Config
	// passRequests wakes runPasses. changes is notified when the roster, deltas or a document changes.
	passRequests chan struct{}
	changes      notify.Broadcast

	// historyMutex guards publishedHashes, the results of [Publisher.ListPublishedHashes].
	historyMutex    sync.Mutex
	publishedHashes map[string][]index.Hash

	// mutex guards the fields below, and the elements of deltas except for their PendingDelta.
	mutex         sync.Mutex
	generation    uint64
	documentCount uint64
	deltas        map[index.DeltaID]*lateDelta
	// contents is the set of the hashes of the blobs in deltas.
	contents map[index.Hash]bool
	// waiterCounts holds the last answer of each tracker.
	waiterCounts map[index.PublicKey]map[uint64]uint32
}

// New returns a publisher without pending deltas.
func New(config Config) *Publisher {
	return &Publisher{
		config: config, passRequests: make(chan struct{}, 1), contents: map[index.Hash]bool{},
		waiterCounts: map[index.PublicKey]map[uint64]uint32{}, publishedHashes: map[string][]index.Hash{},
	}
}

// SetPending replaces the pending deltas with those of generation, whose builds are queued. It returns the set of the
// earlier pairs that OnPublish has counted.
func (p *Publisher) SetPending(generation uint64, pending []deltaplan.PendingDelta) map[deltabuild.PairID]bool {
	defer p.NotifyChange()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous, isCounted := p.deltas, map[deltabuild.PairID]bool{}
	for _, delta := range previous {
		isCounted[delta.ID()] = delta.isCounted
	}
	isNewGeneration := generation != p.generation
	p.generation, p.deltas, p.contents = generation, map[index.DeltaID]*lateDelta{}, map[index.Hash]bool{}
	for _, delta := range pending {
		id := index.DeriveDeltaID(delta.Path)
		if p.deltas[id] = previous[id]; p.deltas[id] == nil || p.deltas[id].ID() != delta.ID() {
			p.deltas[id] = &lateDelta{PendingDelta: delta}
		}
		p.deltas[id].rosterSequence = 0
		if isNewGeneration && !p.deltas[id].isAvailable {
			p.deltas[id].document = nil // The trackers have dropped it, and the build is repeated.
		}
		for _, blob := range p.deltas[id].segments.ListBlobs() {
			p.contents[blob.SHA256] = true
		}
	}
	return isCounted
}

// NotifyChange must follow the end of a build, a change of the roster, and the loss of a late delta. It never blocks.
func (p *Publisher) NotifyChange() {
	notify.SendSignal(p.passRequests)
	p.changes.NotifyAll()
}

// Generation returns that of the last call of [Publisher.SetPending].
func (p *Publisher) Generation() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.generation
}

// HasContent reports whether contentHash is that of a late delta.
func (p *Publisher) HasContent(contentHash index.Hash) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.contents[contentHash]
}

// ListBlobs returns the late deltas that are stored.
func (p *Publisher) ListBlobs() (blobs []index.Blob) {
	p.visitDeltas(func(_ index.DeltaID, delta *lateDelta) {
		blobs = append(blobs, delta.segments.ListBlobs()...)
	})
	return blobs
}

// CountPending returns the number of pending deltas without a signed result.
func (p *Publisher) CountPending() (pendingCount int) {
	p.visitDeltas(func(_ index.DeltaID, delta *lateDelta) {
		if delta.document == nil {
			pendingCount++
		}
	})
	return pendingCount
}

// visitDeltas calls visit with mutex held.
func (p *Publisher) visitDeltas(visit func(index.DeltaID, *lateDelta)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for id, delta := range p.deltas {
		visit(id, delta)
	}
}

// Run signs the results and sends them to the trackers, until ctx ends.
func (p *Publisher) Run(ctx context.Context) {
	var feeds sync.WaitGroup
	defer feeds.Wait()
	feeds.Go(func() { notify.RunForEachInput(ctx, &p.changes, p.readFeedInput, p.runFeeds) })
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.passRequests:
		case <-retry:
		}
		startTime := time.Now()
		outdated := p.listOutdated()
		pause := passPauseFactor * time.Since(startTime)
		if retry = nil; len(outdated) > 0 {
			if err := p.publishResults(ctx, outdated); err != nil && ctx.Err() == nil {
				p.config.Logger.Warn("late deltas are not published yet", "error", err)
				retry = time.After(retryDelay)
			}
		}
		notify.WaitForDelay(ctx, pause)
	}
}

// listOutdated returns the deltas whose build has ended, and whose document may not state its result.
func (p *Publisher) listOutdated() (outdated []*lateDelta) {
	roster, blobs := p.config.ReadRoster(), map[*lateDelta][]index.Blob{}
	p.visitDeltas(func(_ index.DeltaID, delta *lateDelta) {
		if delta.isAvailable && !isWithdrawn(roster, delta) {
			blobs[delta] = delta.segments.ListBlobs()
		} else if delta.isAvailable || delta.rosterSequence == 0 || delta.rosterSequence != roster.Sequence {
			outdated = append(outdated, delta)
		}
	})
	isLost := func(blob index.Blob) bool {
		_, isStored := p.config.Store.LookupComplete(blob.Key)
		return !isStored
	}
	for delta, segments := range blobs {
		if slices.ContainsFunc(segments, isLost) {
			outdated = append(outdated, delta)
		}
	}
	// The builds are read last, because each is queued before its delta becomes pending.
	isBuilding := p.config.Builder.ListPending()
	return slices.DeleteFunc(outdated, func(delta *lateDelta) bool { return isBuilding[delta.ID()] })
}

func isWithdrawn(roster index.Roster, delta *lateDelta) bool {
	return roster.IsWithdrawn(delta.Target.SHA256) || slices.ContainsFunc(delta.segments.ListBlobs(),
		func(blob index.Blob) bool { return roster.IsWithdrawn(blob.SHA256) })
}

// publishResults stores, copies and signs the results of deltas.
func (p *Publisher) publishResults(ctx context.Context, deltas []*lateDelta) error {
	imports := p.config.NewImporter()
	defer imports.Release()
	results, importErr := p.importResults(imports, deltas)
	var blobs []index.Blob
	var hashes []index.Hash
	p.mutex.Lock()
	for delta, segments := range results {
		if p.deltas[index.DeriveDeltaID(delta.Path)] != delta {
			continue
		}
		for _, blob := range segments.ListBlobs() {
			delta.segments, p.contents[blob.SHA256] = segments, true
			blobs, hashes = append(blobs, blob), append(hashes, blob.SHA256)
		}
	}
	p.mutex.Unlock()
	if len(blobs) > 0 {
		if err := imports.CommitKeys(blobs); err != nil {
			return err
		}
		copyContext, cancel := context.WithTimeout(ctx, replicaTimeout)
		defer cancel()
		if err := p.config.CopyContents(copyContext, hashes); err != nil {
			p.config.Logger.Debug("late deltas are published before their copies", "error", err)
		}
	}
	// A withdrawal that starts later finds the builder's results.
	p.signResults(results, p.config.ReadSettledRoster())
	return importErr
}

// importResults returns no segment for each of deltas that the origin does not have, and omits the failed imports.
func (p *Publisher) importResults(
	imports *importer.Importer, deltas []*lateDelta,
) (results map[*lateDelta]index.DeltaSegments, failure error) {
	results = map[*lateDelta]index.DeltaSegments{}
	for _, delta := range deltas {
		if results[delta] = (index.DeltaSegments{}); imports.IsWithdrawn(delta.Target.SHA256) {
			continue
		}
		hasWithdrawnSegment := false
		importSegment := func(content io.Reader, size int64) (index.Blob, error) {
			blob, err := imports.Import(content, size)
			blob.Key = index.DeriveLateKey(blob.SHA256)
			hasWithdrawnSegment = hasWithdrawnSegment || imports.IsWithdrawn(blob.SHA256)
			return blob, err
		}
		switch result, err := p.config.Builder.ImportResult(delta.Pair, importSegment); {
		case err == nil && !hasWithdrawnSegment:
			results[delta] = result.Segments
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			delete(results, delta)
			failure = err
		}
	}
	return results, failure
}

func (p *Publisher) signResults(results map[*lateDelta]index.DeltaSegments, roster index.Roster) {
	defer p.changes.NotifyAll()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for delta, segments := range results {
		result := index.LateDelta{ID: index.DeriveDeltaID(delta.Path)}
		isAvailable := segments.SumSizes() > 0 && !isWithdrawn(roster, delta)
		delta.rosterSequence = roster.Sequence
		if p.deltas[result.ID] != delta || !isAvailable && !delta.isAvailable && delta.document != nil {
			continue
		}
		if delta.isAvailable = isAvailable; isAvailable {
			result.Segments = segments
			if !delta.isCounted && !delta.IsAlternative {
				delta.isCounted = true
				p.config.OnPublish(segments.SumSizes(), delta.Target.Size)
			}
		}
		p.documentCount++
		delta.document, delta.serial = p.config.Swarm.SignLateDelta(p.config.Key, result), p.documentCount
		p.config.Logger.Debug("late delta signed", "path", delta.Target.Path, "size", result.Segments.SumSizes())
	}
}
