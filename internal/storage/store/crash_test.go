package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

// simulatedFile is the content of one inode in the page cache and on the device.
type simulatedFile struct{ cached, synced []byte }

// crashImage is a possible disk state after power loss, with the reports made before it.
type crashImage struct {
	step        string
	files       map[string][]byte
	isCompleted map[index.BlobKey]bool // true after a commit, false after a removal
}

// powerLossRecorder follows the operations of a store, and records crash images after each.
type powerLossRecorder struct {
	directory   string
	random      *rand.Rand
	mutex       sync.Mutex
	cachedNames map[string]*simulatedFile
	syncedNames map[string]*simulatedFile
	isCompleted map[index.BlobKey]bool
	images      []crashImage
}

func (r *powerLossRecorder) interceptOperation(kind Operation, path string, perform func() error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := perform(); err != nil {
		return err
	}
	switch kind {
	case operationWrite:
		if r.cachedNames[path] == nil {
			r.cachedNames[path] = &simulatedFile{}
		}
		r.cachedNames[path].cached, _ = os.ReadFile(path)
	case operationSyncFile:
		r.cachedNames[path].synced = r.cachedNames[path].cached
	case operationRename:
		for oldPath, file := range r.cachedNames {
			if _, err := os.Stat(oldPath); err != nil {
				delete(r.cachedNames, oldPath)
				r.cachedNames[path] = file
			}
		}
	case operationRemove:
		delete(r.cachedNames, path)
	case operationSyncDirectory:
		maps.DeleteFunc(r.syncedNames, func(name string, _ *simulatedFile) bool { return filepath.Dir(name) == path })
		for name, file := range r.cachedNames {
			if filepath.Dir(name) == path {
				r.syncedNames[name] = file
			}
		}
	default: // A database transaction is atomic and durable.
	}
	r.recordImages(fmt.Sprint(kind, " ", filepath.Base(path)))
	return nil
}

// recordImages records three outcomes: nothing unsynced survives; all names but no
// unsynced content survive; a random part of both survives.
func (r *powerLossRecorder) recordImages(step string) {
	for _, survival := range []struct{ name, content float64 }{{0, 0}, {1, 0}, {0.5, 0.7}} {
		image := crashImage{fmt.Sprint(step, survival), map[string][]byte{}, maps.Clone(r.isCompleted)}
		image.files[databaseName], _ = os.ReadFile(filepath.Join(r.directory, databaseName))
		allNames := maps.Clone(r.syncedNames)
		maps.Copy(allNames, r.cachedNames)
		for _, path := range slices.Sorted(maps.Keys(allNames)) {
			file := r.syncedNames[path]
			if r.random.Float64() < survival.name {
				file = r.cachedNames[path]
			}
			if file == nil {
				continue
			}
			content := make([]byte, len(file.cached))
			copy(content, file.synced)
			if r.random.Float64() < survival.content {
				copy(content[:r.random.IntN(len(content)+1)], file.cached)
			}
			image.files[strings.TrimPrefix(path, r.directory)] = content
		}
		r.images = append(r.images, image)
	}
}

// runLifecycle downloads, imports, evicts and removes blobs. It calls change for
// each step, with the state that the step reports if it succeeds.
func runLifecycle(
	t *testing.T, s *Store, blobs []testBlob, change func(key index.BlobKey, isCompleted bool, apply func() error),
) {
	for blobIndex, blob := range blobs {
		writeBlob := []func(*Store, testBlob) error{downloadBlob, importBlob}[blobIndex%2]
		change(blob.Key, true, func() error { return writeBlob(s, blob) })
	}
	change(blobs[0].Key, false, func() error { return s.Withdraw([]index.Hash{blobs[0].SHA256}) })
	change(blobs[1].Key, false, func() error { return s.Remove(blobs[1].SHA256) })
	change(blobs[1].Key, true, func() error { return downloadBlob(s, blobs[1]) })
	change(blobs[2].Key, false, func() error {
		s.options.IsProtected = func(contentHash index.Hash) bool { return contentHash != blobs[2].SHA256 }
		_, err := s.Collect(t.Context())
		return err
	})
}

func generateLifecycleBlobs() []testBlob {
	return []testBlob{
		generateBlob(1, 100), generateBlob(2, 40_000), generateBlob(3, 20_000), generateBlob(4, maxRehashSize+1),
		generateBlob(5, 0),
	}
}

// requireReportsHold checks P1 and P3, and then that the store still works and leaks nothing.
func requireReportsHold(t *testing.T, directory string, blobs []testBlob, isCompleted map[index.BlobKey]bool) {
	s := openStore(t, directory, Options{IsProtected: protectNothing})
	for _, blob := range blobs {
		_, isComplete := s.LookupComplete(blob.Key)
		if expected, isReported := isCompleted[blob.Key]; isReported {
			requireEqual(t, fmt.Sprintf("blob %d is complete", blob.Key), isComplete, expected)
		}
		if !isComplete {
			testcheck.RequireNoError(t, downloadBlob(s, blob))
		}
		requireStored(t, s, blob)
	}
	s.waitGroup.Wait()
	_, err := s.Collect(t.Context())
	testcheck.RequireNoError(t, err)
	requireEmpty(t, s)
}

func TestPowerLossAfterEveryWriteKeepsEveryReport(t *testing.T) {
	blobs := generateLifecycleBlobs()
	r := &powerLossRecorder{directory: t.TempDir(), random: rand.New(rand.NewPCG(1, 2)),
		cachedNames: map[string]*simulatedFile{}, syncedNames: map[string]*simulatedFile{},
		isCompleted: map[index.BlobKey]bool{}}
	s := openStore(t, r.directory, Options{InterceptOperation: r.interceptOperation})
	runLifecycle(t, s, blobs, func(key index.BlobKey, isCompleted bool, apply func() error) {
		r.mutex.Lock()
		delete(r.isCompleted, key)
		r.mutex.Unlock()
		testcheck.RequireNoError(t, apply())
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.isCompleted[key] = isCompleted
		r.recordImages("report")
	})
	testcheck.RequireNoError(t, s.Close())
	for _, image := range r.images {
		t.Run(image.step, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			for name, content := range image.files {
				path := filepath.Join(directory, name)
				testcheck.RequireNoError(t,
					errors.Join(os.MkdirAll(filepath.Dir(path), directoryMode), os.WriteFile(path, content, fileMode)))
			}
			requireReportsHold(t, directory, blobs, image.isCompleted)
		})
	}
}

func TestErrorAtEveryWriteIsReportedAndKeepsEveryReport(t *testing.T) {
	blobs := generateLifecycleBlobs()
	for errno, expectedErr := range map[error]error{unix.EIO: nil, unix.ENOSPC: ErrNoSpace} {
		t.Run(errno.Error(), func(t *testing.T) {
			t.Parallel()
			for failingStep, hasFailed := int64(1), true; hasFailed; failingStep++ {
				var remainingCount atomic.Int64
				var isErrorExpected atomic.Bool
				directory, isCompleted := t.TempDir(), map[index.BlobKey]bool{}
				s := openStore(t, directory, Options{
					InterceptOperation: func(kind Operation, path string, perform func() error) error {
						if remainingCount.Add(-1) != 0 {
							return perform()
						}
						isErrorExpected.Store(kind != operationRemove && !strings.HasSuffix(path, pieceHashesSuffix))
						return errno
					},
				})
				s.waitGroup.Wait()
				remainingCount.Store(failingStep)
				runLifecycle(t, s, blobs, func(key index.BlobKey, isComplete bool, apply func() error) {
					err := apply()
					if isErrorExpected.Swap(false) &&
						(err == nil || expectedErr != nil && !errors.Is(err, expectedErr)) {
						t.Fatalf("step %d: expected an error for %v, actual %v", failingStep, errno, err)
					}
					if err != nil {
						testcheck.RequireNoError(t, apply())
					}
					isCompleted[key] = isComplete
				})
				testcheck.RequireNoError(t, s.Close())
				requireReportsHold(t, directory, blobs, isCompleted)
				hasFailed = remainingCount.Load() <= 0
			}
		})
	}
}

func TestFailedSyncIsNeverRetriedOnTheSameData(t *testing.T) {
	for _, blobCount := range []int{1, 128} {
		var isFailing atomic.Bool
		isFailing.Store(true)
		s := openStore(t, t.TempDir(), Options{
			InterceptOperation: func(kind Operation, _ string, perform func() error) error {
				if isFailing.Load() && kind == operationSyncFile {
					return unix.EIO
				}
				return perform()
			},
		})
		batch := s.NewBatch()
		for _, blob := range generateBlobs(blobCount, 100) {
			_, err := batch.Import(strings.NewReader(string(blob.Content)), blob.Size)
			testcheck.RequireNoError(t, err)
		}
		testcheck.RequireError(t, batch.Commit(), unix.EIO)
		isFailing.Store(false)
		testcheck.RequireError(t, batch.Commit(), ErrMissing)
		batch.Release()
		requireEmpty(t, s)
	}
}
