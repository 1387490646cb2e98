package content

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"go.uber.org/goleak"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/index/indextest"
	"pkgswarm/internal/format/patch"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/testcheck"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const lastVersion = 4

var errUnavailable = errors.New("unavailable")

// fixture is a [Downloader] with versions 0 to lastVersion of one index. It names its
// blobs "vN", "patchN" (to version N) and "full" (the compressed last version).
type fixture struct {
	*Fetcher
	versions    []index.Entry
	names       map[index.Hash]string
	contents    map[string][]byte
	beforeFetch func(context.Context) error

	mutex      sync.Mutex
	downloaded []string
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	blobs, err := store.Open(t.TempDir(), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { blobs.Close() })
	f := &fixture{names: map[index.Hash]string{}, contents: map[string][]byte{}, beforeFetch: context.Context.Err}
	f.Fetcher = &Fetcher{
		Store: blobs, Downloader: f, TemporaryDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		LocateKey: func(index.BlobKey) (index.Location, bool) { return index.Location{}, false },
	}
	addBlob := func(name string, content []byte) index.Entry {
		entry := indextest.NewEntry(t, "dists/stable/Packages", index.BlobKey(1+100*len(f.names)), content)
		f.names[entry.SHA256], f.contents[name] = name, content
		return entry
	}
	openVersion := func(entry index.Entry) *io.SectionReader {
		return io.NewSectionReader(bytes.NewReader(f.contents[f.names[entry.SHA256]]), 0, entry.Size)
	}
	var patches []index.Patch
	addPatch := func(name string, base, target index.Entry) {
		var encoded bytes.Buffer
		if err := patch.Encode(&encoded, openVersion(base), openVersion(target), 1); err != nil {
			t.Fatal(err)
		}
		patches = append(
			patches,
			index.Patch{
				Base:       base.SHA256,
				Target:     target.SHA256,
				TargetSize: target.Size,
				Blob:       addBlob(name, encoded.Bytes()).Blob,
			},
		)
	}
	for version := range lastVersion + 1 {
		// Each version is shorter than its base, so a reused intermediate file has a stale tail.
		content := fmt.Appendf(nil, "Version: %d\n", version)
		for lineIndex := range 3000 - 100*version {
			content = fmt.Appendf(content, "Package: name%d\n", lineIndex*lineIndex*lineIndex)
		}
		f.versions = append(f.versions, addBlob(fmt.Sprint("v", version), content))
		if version > 0 {
			addPatch(fmt.Sprint("patch", version), f.versions[version-1], f.versions[version])
		}
	}
	addPatch("full", index.Entry{}, f.versions[lastVersion])
	f.versions[lastVersion].Patches = patches
	return f
}

func (f *fixture) AddComplete(index.Blob)        {}
func (f *fixture) Prioritize(index.BlobKey, int) {}

func (f *fixture) Fetch(ctx context.Context, location index.Location) error {
	if err := f.beforeFetch(ctx); err != nil {
		return err
	}
	name := f.names[location.SHA256]
	if f.contents[name] == nil {
		return errUnavailable
	}
	f.mutex.Lock()
	f.downloaded = append(f.downloaded, name)
	f.mutex.Unlock()
	return f.StoreEntry(index.Entry{Blob: location.Blob}, bytes.NewReader(f.contents[name]))
}

func TestFetchEntryUsesTheCheapestAvailableRoute(t *testing.T) {
	for name, test := range map[string]struct {
		storedVersions        []int
		unavailable, expected []string
	}{
		"nothing stored":       {nil, nil, []string{"full"}},
		"one behind":           {[]int{3}, nil, []string{"patch4"}},
		"four behind":          {[]int{0}, nil, []string{"patch1", "patch2", "patch3", "patch4"}},
		"several bases":        {[]int{0, 2}, nil, []string{"patch3", "patch4"}},
		"already stored":       {[]int{4}, nil, nil},
		"patch is unavailable": {[]int{3}, []string{"patch4"}, []string{"full"}},
		"only the plain file":  {[]int{3}, []string{"patch4", "full"}, []string{"v4"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for _, version := range test.storedVersions {
				if err := f.FetchEntry(t.Context(), f.versions[version]); err != nil {
					t.Fatal(err)
				}
			}
			for _, name := range test.unavailable {
				delete(f.contents, name)
			}
			f.downloaded = nil
			if err := f.FetchEntry(t.Context(), f.versions[lastVersion]); err != nil ||
				!f.Store.IsComplete(f.versions[lastVersion].SHA256) {
				t.Fatalf("expected a complete file, actual error %v", err)
			}
			if slices.Sort(f.downloaded); !slices.Equal(f.downloaded, test.expected) {
				t.Errorf("downloads: expected %v, actual %v", test.expected, f.downloaded)
			}
		})
	}
}

func TestPatchWithAWrongResultIsReplacedByTheFullCopy(t *testing.T) {
	f := newFixture(t)
	entry := f.versions[lastVersion]
	entry.Patches[lastVersion-1].Blob = entry.Patches[lastVersion-2].Blob
	err := errors.Join(f.FetchEntry(t.Context(), f.versions[lastVersion-1]), f.FetchEntry(t.Context(), entry))
	if err != nil {
		t.Fatal(err)
	}
	if expected := []string{"v3", "patch3", "full"}; !slices.Equal(f.downloaded, expected) {
		t.Errorf("downloads: expected %v, actual %v", expected, f.downloaded)
	}
}

func TestStreamSurvivesTheCancellationOfAStreamThatSharesItsRebuild(t *testing.T) {
	f := newFixture(t)
	started := make(chan struct{})
	var firstFetch sync.Once
	f.beforeFetch = func(ctx context.Context) error {
		firstFetch.Do(func() {
			close(started)
			<-ctx.Done()
		})
		return ctx.Err()
	}
	var streams [2]*Stream
	for streamIndex := range streams {
		var err error
		streams[streamIndex], err = f.OpenEntry(t.Context(), f.versions[lastVersion])
		if err != nil {
			t.Fatal(err)
		}
		<-started
	}
	streams[0].Close()
	defer streams[1].Close()
	const offset = index.MinPieceSize + 5
	buffer := make([]byte, index.MaxPieceSize)
	byteCount, err := streams[1].ReadAt(t.Context(), buffer, offset)
	if expected := f.contents["v4"][offset:]; err != nil || !bytes.Equal(buffer[:byteCount], expected) {
		t.Errorf("expected the %d bytes at offset %d, actual %d bytes with error %v",
			len(expected), offset, byteCount, err)
	}
}

func TestStreamReturnsTheErrorOfItsFetch(t *testing.T) {
	f := newFixture(t)
	delete(f.contents, "v0")
	if err := f.ReadEntry(t.Context(), f.versions[0], func(io.Reader) error { return nil }); !errors.Is(
		err,
		errUnavailable,
	) {
		t.Errorf("expected error %v, actual %v", errUnavailable, err)
	}
}

func TestStreamCountsThePiecesOfAPatchThatIsArriving(t *testing.T) {
	f := newFixture(t)
	// With a stored base, the rebuild decodes nothing before the fetch of its patch has ended.
	testcheck.RequireNoError(t, f.FetchEntry(t.Context(), f.versions[lastVersion-1]))
	f.beforeFetch = func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	}
	entry := f.versions[lastVersion]
	stream, err := f.OpenEntry(t.Context(), entry)
	testcheck.RequireNoError(t, err)
	defer stream.Close()
	initialCount, lastPatch := stream.CountInputPieces(), entry.Patches[lastVersion-1].Blob
	file, err := f.Store.Acquire(lastPatch)
	testcheck.RequireNoError(t, err)
	defer file.Release()
	testcheck.RequireNoError(t, file.WriteAll(bytes.NewReader(f.contents[f.names[lastPatch.SHA256]])))
	if actual := stream.CountInputPieces(); initialCount != 0 || actual != lastPatch.PieceCount() {
		t.Errorf("input pieces: expected 0 and then %d, actual %d and then %d",
			lastPatch.PieceCount(), initialCount, actual)
	}
}

func TestStreamCountsThePiecesOfAFullCopyThatIsArriving(t *testing.T) {
	f := newFixture(t)
	entry := f.versions[lastVersion]
	target, err := f.acquireEntry(entry)
	testcheck.RequireNoError(t, err)
	defer target.Release()
	// The stream has no running fetch, which would add the pieces that it decodes from the patch.
	stream := &Stream{fetcher: f.Fetcher, entry: entry, file: target}
	initialCount, fullCopy := stream.CountInputPieces(), entry.Patches[lastVersion].Blob
	file, err := f.Store.Acquire(fullCopy)
	testcheck.RequireNoError(t, err)
	defer file.Release()
	testcheck.RequireNoError(t, file.WriteAll(bytes.NewReader(f.contents["full"])))
	if actual := stream.CountInputPieces(); initialCount != 0 || actual != fullCopy.PieceCount() {
		t.Errorf("input pieces: expected 0 and then %d, actual %d and then %d",
			fullCopy.PieceCount(), initialCount, actual)
	}
}
