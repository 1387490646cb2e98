package replication

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/daemon/service"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/index/indextest"
	"pkgswarm/internal/network/transport"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/storage/store/storetest"
	"pkgswarm/internal/testing/testcheck"
)

var discardLogger = slog.New(slog.DiscardHandler)

// testReplica keeps its port while it is stopped, and then closes each connection.
type testReplica struct {
	index.Replica
	t         *testing.T
	swarm     *index.Swarm
	key       ed25519.PrivateKey
	directory string
	// intercept is the store's [store.Options.InterceptOperation].
	intercept store.Interceptor
	receiver  atomic.Pointer[Receiver]
	stop      func()
}

func newTestReplica(t *testing.T, swarm *index.Swarm) *testReplica {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testcheck.RequireNoError(t, err)
	r := &testReplica{t: t, swarm: swarm, key: index.GenerateKey(), directory: t.TempDir(), stop: func() {}}
	r.Replica = index.Replica{Address: listener.Addr().String(), PublicKey: index.DerivePublicKey(r.key)}
	handler := func(writer http.ResponseWriter, request *http.Request) {
		if receiver := r.receiver.Load(); receiver != nil {
			receiver.UpgradeHandler().ServeHTTP(writer, request)
		} else {
			writer.WriteHeader(http.StatusBadGateway)
		}
	}
	go func() { _ = service.ServeHTTP(t.Context(), &http.Server{Handler: http.HandlerFunc(handler)}, listener) }()
	t.Cleanup(func() { r.stop() })
	return r
}

func (r *testReplica) start() {
	r.t.Helper()
	identity, err := transport.NewIdentityFromKey(r.key)
	testcheck.RequireNoError(r.t, err)
	pins, err := OpenPins(filepath.Join(r.directory, "pins"), discardLogger)
	testcheck.RequireNoError(r.t, err)
	contents, err := store.Open(filepath.Join(r.directory, "store"), store.Options{
		IsProtected: pins.IsPinned, Logger: discardLogger, InterceptOperation: r.intercept,
		OnRemove: func(blob index.Blob) {
			if receiver := r.receiver.Load(); receiver != nil {
				receiver.HandleRemoval(blob.SHA256)
			}
		},
	})
	testcheck.RequireNoError(r.t, err)
	states := index.NewStateHolder(r.swarm)
	receiver := NewReceiver(ReceiverConfig{
		Identity: identity, Store: contents, Pins: pins, States: states, ReceiveState: states.Receive,
		RecordDirectory: r.directory, DataDirectories: []string{r.directory}, Logger: discardLogger,
	})
	stopReceiver := runInBackground(func(ctx context.Context) { _ = receiver.Run(ctx) })
	r.receiver.Store(receiver)
	r.stop = sync.OnceFunc(func() {
		r.receiver.Store(nil)
		stopReceiver()
		testcheck.RequireNoError(r.t, contents.Close())
		testcheck.RequireNoError(r.t, pins.Close())
	})
}

func (r *testReplica) store() *store.Store { return r.receiver.Load().config.Store }

// hasAll reports whether the replica has blobs under their keys.
func (r *testReplica) hasAll(blobs ...index.Blob) bool {
	return !slices.ContainsFunc(blobs, func(blob index.Blob) bool {
		stored, isComplete := r.store().LookupComplete(blob.Key)
		return !isComplete || stored != blob
	})
}

func (r *testReplica) collectGarbage() {
	r.t.Helper()
	_, err := r.store().Collect(r.t.Context())
	testcheck.RequireNoError(r.t, err)
}

func runInBackground(run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { run(ctx) })
	return func() { cancel(); running.Wait() }
}

// testOrigin is a [Source] whose catalog is a list of blobs.
type testOrigin struct {
	*Set
	t      *testing.T
	store  *store.Store
	states *index.StateHolder
	stop   func()

	mutex         sync.Mutex
	manifest      Manifest
	manifestCount int
	lastDecided   uint64
	records       map[RecordName][]byte
	missingHashes map[index.Hash]bool
	// restoreBlob stands for the download from a replica.
	restoreBlob func(index.Blob)
}

// startTestOrigin returns an origin at generation 1, which has no file.
func startTestOrigin(t *testing.T, swarm *indextest.Swarm, majorityTimeout time.Duration) *testOrigin {
	t.Helper()
	contents, err := store.Open(t.TempDir(), store.Options{Logger: discardLogger})
	testcheck.RequireNoError(t, err)
	o := &testOrigin{
		t: t, store: contents, states: index.NewStateHolder(swarm.Swarm), records: map[RecordName][]byte{},
		manifest:    Manifest{CatalogVersion: CatalogVersion{Generation: 1}, IsExhaustive: true},
		restoreBlob: func(index.Blob) {},
	}
	testcheck.RequireNoError(t, o.states.Merge(swarm.NewState(nil)))
	o.Set, err = NewSet(Config{
		Key: swarm.SigningKey, Source: o, Store: contents, States: o.states, RetainedGenerations: 40,
		MajorityTimeout: majorityTimeout, Logger: discardLogger,
	})
	testcheck.RequireNoError(t, err)
	o.stop = runInBackground(o.Run)
	t.Cleanup(func() { o.stop(); contents.Close() })
	return o
}

func newTestSwarm(t *testing.T, replicaCount int) (*indextest.Swarm, []*testReplica) {
	t.Helper()
	swarm := indextest.NewSwarm(t)
	var replicas []*testReplica
	for range replicaCount {
		replica := newTestReplica(t, swarm.Swarm)
		replicas, swarm.Roster.Replicas = append(replicas, replica), append(swarm.Roster.Replicas, replica.Replica)
	}
	return swarm, replicas
}

func (o *testOrigin) ReadCatalogVersion() CatalogVersion {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.manifest.CatalogVersion
}

func (o *testOrigin) ReadLastDecided() uint64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.lastDecided
}

func (o *testOrigin) ReadManifest(context.Context) (Manifest, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.manifestCount++
	return o.manifest, nil
}

func (o *testOrigin) FindMissing(context.Context) (missing []index.Location, _ error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.missingHashes = map[index.Hash]bool{}
	for _, blob := range o.manifest.Blobs {
		if !o.store.IsComplete(blob.SHA256) {
			missing, o.missingHashes[blob.SHA256] = append(missing, index.LocateObject(blob, 0)), true
		}
	}
	return missing, nil
}

func (o *testOrigin) ListKnownMissing() map[index.Hash]bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.missingHashes
}

func (o *testOrigin) RestoreMissing(_ context.Context, missing []index.Location) error {
	o.mutex.Lock()
	restoreBlob := o.restoreBlob
	o.mutex.Unlock()
	for _, location := range missing {
		restoreBlob(location.Blob)
	}
	return nil
}

func (o *testOrigin) ReadRecord(name RecordName) ([]byte, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.records[name], nil
}

func (o *testOrigin) MergeRecord(name RecordName, content []byte) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.records[name] == nil {
		o.records[name] = content
	}
	return nil
}

func (o *testOrigin) ReceiveState(encoded []byte) error { return o.states.Receive(encoded) }

func (o *testOrigin) update(change func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	change()
}

// storeBlobs stores count blobs of different sizes, with the keys from firstKey on.
func (o *testOrigin) storeBlobs(firstKey index.BlobKey, count int) (blobs []index.Blob) {
	o.t.Helper()
	batch := o.store.NewBatch()
	defer batch.Release()
	for blobIndex := range count {
		blob := storetest.GenerateBlob(firstKey+index.BlobKey(blobIndex), 100+blobIndex%5*20_000)
		_, err := batch.Import(bytes.NewReader(blob.Content), blob.Size)
		testcheck.RequireNoError(o.t, err)
		blobs = append(blobs, blob.Blob)
	}
	testcheck.RequireNoError(o.t, batch.Commit(blobs...))
	return blobs
}

// prepareGeneration waits for a majority, and leaves the publish undecided.
func (o *testOrigin) prepareGeneration(blobs []index.Blob) (*Copy, error) {
	ctx, replicaCopy := o.StartCopy(o.t.Context())
	replicaCopy.AddContents(listHashes(blobs)...)
	parent := o.ReadCatalogVersion().Generation
	return replicaCopy, replicaCopy.WaitForMajority(ctx, Change{parent, parent + 1, blobs}, func(Status) {})
}

// publishBlobs commits a generation that adds blobs.
func (o *testOrigin) publishBlobs(blobs []index.Blob) error {
	replicaCopy, err := o.prepareGeneration(blobs)
	defer replicaCopy.End()
	if err != nil {
		return err
	}
	o.update(func() {
		o.manifest.Generation, o.manifest.Blobs = o.manifest.Generation+1, slices.Concat(o.manifest.Blobs, blobs)
	})
	_, err = replicaCopy.SaveRecords(o.t.Context())
	return err
}

func (o *testOrigin) waitForCopies(expected int) {
	o.t.Helper()
	testcheck.WaitUntil(o.t, "another copy count", func() bool { return o.ReadStatus().CopyCount == expected })
}
