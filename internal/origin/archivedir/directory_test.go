package archivedir

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/mirrormetadata"
	"pkgswarm/internal/origin/publishlog"
	"pkgswarm/internal/storage/store"
	"pkgswarm/internal/testing/origintest"
	"pkgswarm/internal/testing/testcheck"
)

// statelessSigner has no state, so the catalog's generation is the committed one.
type statelessSigner struct{ mirrormetadata.Signer }

func (statelessSigner) State() *index.SignedState { return nil }

func createDirectory(t *testing.T) (*Directory, *origintest.Storage) {
	storage := origintest.OpenStorage(t, store.Options{})
	directory := &Directory{
		Log:    publishlog.Load(filepath.Join(t.TempDir(), "log")),
		Writer: &mirrormetadata.Writer{Swarm: &index.Swarm{}, Signer: statelessSigner{}, Catalog: storage.Catalog},
	}
	t.Cleanup(directory.Monitor.Close)
	return directory, storage
}

func TestSettingPrecedesTheLastPublishAndThatTheRunningOne(t *testing.T) {
	directory, _ := createDirectory(t)
	requirePaths := func(expected, expectedSource string) {
		t.Helper()
		if actual, source := directory.SelectPath(), directory.SelectSourcePath(); actual != expected ||
			source != expectedSource {
			t.Errorf("expected %q and source %q, actual %q and %q", expected, expectedSource, actual, source)
		}
	}
	markEnded := directory.MarkPublishRunning("/running")
	requirePaths("/running", "/running")
	testcheck.RequireNoError(t, directory.Log.SaveArchiveDirectory("/last"))
	requirePaths("/last", "/running")
	markEnded()
	directory.ConfiguredPath = "/configured"
	requirePaths("/configured", "/configured")
}

func TestDirectoryNeedsTheHeadThatWasCommittedBeforeItsRunningPublish(t *testing.T) {
	directory, storage := createDirectory(t)
	requireError := func(expected string) {
		t.Helper()
		if err := directory.CheckHead(t.Context()); (err == nil) != (expected == "") ||
			err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("expected error %q, actual %v", expected, err)
		}
	}
	path := t.TempDir()
	markEnded := directory.MarkPublishRunning(path)
	storage.CommitGeneration(map[string]string{"a": "x"})
	requireError("")
	markEnded()
	requireError(errUnknown.Error())
	// The log vouches only for a directory that does not answer.
	testcheck.RequireNoError(t, directory.Log.RecordPublish(path, publishlog.Generation{Generation: 1}, nil))
	requireError("has no valid " + index.StatePath)
	if entries, err := os.ReadDir(path); err != nil || len(entries) > 0 {
		t.Errorf("expected an untouched directory, actual %v, error %v", entries, err)
	}
}
