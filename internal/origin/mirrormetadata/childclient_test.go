package mirrormetadata

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/testcheck"
)

func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != WriterCommandName {
		m.Run()
	} else if err := ServeWrites(context.Background()); err != nil {
		panic(err)
	}
}

func startTestChild(ctx context.Context, t *testing.T, directory string) *childClient {
	started, err := startChild(ctx, directory)
	testcheck.RequireNoError(t, err)
	t.Cleanup(started.Close)
	return started
}

func TestWriterReplacesAFileOnlyWithCompleteContent(t *testing.T) {
	directory := t.TempDir()
	w := startTestChild(t.Context(), t, directory)
	for _, size := range []int{2*maxChunkSize + 1, maxChunkSize, 1, 0} {
		expected := bytes.Repeat([]byte("abc"), size)[:size]
		testcheck.RequireNoError(t, w.replaceFileDurably(t.Context(), "a/b", expected))
		truncated := strings.NewReader(strings.Repeat("x", maxChunkSize+1))
		if err := w.replaceFile(t.Context(), "a/b", truncated, 2*maxChunkSize, false); err == nil {
			t.Error("truncated content: expected an error, actual nil")
		}
		entries, _ := os.ReadDir(filepath.Join(directory, "a"))
		if actual, err := os.ReadFile(filepath.Join(directory, "a/b")); err != nil || !bytes.Equal(actual, expected) ||
			len(entries) != 1 {
			t.Errorf("expected one file of %d bytes, actual %v with %d bytes, error %v",
				size, entries, len(actual), err)
		}
	}
}

func TestNextWriterStartsOnlyAfterThePreviousOneCanNoLongerWrite(t *testing.T) {
	directory := t.TempDir()
	firstContext, abandonFirst := context.WithCancel(t.Context())
	defer abandonFirst()
	first := startTestChild(firstContext, t, directory)
	waitContext, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if _, err := startChild(waitContext, directory+"/."); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("beside a running writer: expected error %v, actual %v", context.DeadlineExceeded, err)
	}
	abandonFirst()
	startTestChild(t.Context(), t, directory)
	if err := first.replaceFileDurably(t.Context(), index.StatePath, []byte("late")); err == nil {
		t.Error("write of the abandoned writer: expected an error, actual nil")
	}
}
