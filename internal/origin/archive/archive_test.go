package archive

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/dirscan"
)

// countingContents records descriptions only. The origin's tests cover Debian archives with a real store.
type countingContents struct {
	blobs       sync.Map
	importCount atomic.Int64
	onImport    func()
}

func (c *countingContents) Lookup(contentHash index.Hash) (index.Blob, bool) {
	stored, _ := c.blobs.Load(contentHash)
	blob, found := stored.(index.Blob)
	return blob, found
}

func (c *countingContents) Import(content io.Reader, size int64) (index.Blob, error) {
	c.importCount.Add(1)
	c.onImport()
	blob, _, err := index.HashBlob(content, size)
	c.blobs.Store(blob.SHA256, blob)
	return blob, err
}

func (*countingContents) Open(index.Hash) (io.ReadCloser, bool) { return nil, false }

func newOptions(contents Contents) Options {
	return Options{
		Contents: contents, Cache: &dirscan.HashCache{}, OnImported: func() error { return nil },
		OnProgress: func(int64, int64) {},
	}
}

// writeFile gives every file the same modification time.
func writeFile(t *testing.T, directory, name, content string) {
	filePath := filepath.Join(directory, name)
	err := errors.Join(os.WriteFile(filePath, []byte(content), 0o600),
		os.Chtimes(filePath, time.Time{}, time.Unix(1000, 0)))
	if err != nil {
		t.Error(err)
	}
}

func TestOnlyChangedOrLostFilesAreRead(t *testing.T) {
	directory, contents := t.TempDir(), &countingContents{onImport: func() {}}
	options := newOptions(contents)
	for stepIndex, step := range []struct {
		prepare             func()
		expectedImportCount int64
	}{
		{func() { writeFile(t, directory, "a", "1"); writeFile(t, directory, "b", "2") }, 2},
		{func() {}, 0},
		{func() { writeFile(t, directory, "a", "3") }, 1},
		{contents.blobs.Clear, 2},
	} {
		step.prepare()
		_, err := Read(t.Context(), directory, options)
		if actual := contents.importCount.Swap(0); err != nil || actual != step.expectedImportCount {
			t.Errorf("step %d: expected %d imports, actual %d with error %v",
				stepIndex, step.expectedImportCount, actual, err)
		}
	}
}

func TestChangeOfAnyFileDuringTheReadIsRefused(t *testing.T) {
	for _, changedName := range []string{"cached", "imported", "created"} {
		directory, contents := t.TempDir(), &countingContents{onImport: func() {}}
		options := newOptions(contents)
		writeFile(t, directory, "cached", "1")
		if _, err := Read(t.Context(), directory, options); err != nil {
			t.Fatal(err)
		}
		writeFile(t, directory, "imported", "2")
		contents.onImport = func() { writeFile(t, directory, changedName, "3") }
		if _, err := Read(t.Context(), directory, options); !errors.Is(err, dirscan.ErrChanged) {
			t.Errorf("change of file %q: expected error %v, actual %v", changedName, dirscan.ErrChanged, err)
		}
	}
}
