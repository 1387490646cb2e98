package durable

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestFailedWriteKeepsPreviousContent(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "parent", "child")
	path := filepath.Join(directory, "key")
	if err := errors.Join(MkdirAll(directory, 0o700), WriteFile(path, []byte("first"), 0o600),
		SyncDirectory(directory)); err != nil {
		t.Fatal(err)
	}
	err := WriteStream(path, 0o644, func(writer io.Writer) error {
		_, _ = io.WriteString(writer, "second")
		return io.ErrUnexpectedEOF
	})
	if !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("expected error %v, actual %v", io.ErrUnexpectedEOF, err)
	}
	if content, _ := os.ReadFile(path); string(content) != "first" {
		t.Errorf("expected content %q, actual %q", "first", content)
	}
	if info, _ := os.Stat(path); info.Mode() != 0o600 {
		t.Errorf("expected mode 0600, actual %v", info.Mode())
	}
	if entries, _ := os.ReadDir(directory); len(entries) != 1 {
		t.Errorf("expected no temporary file, actual entries %v", entries)
	}
}

func TestLockDirectoryIsExclusiveUntilClosed(t *testing.T) {
	directory := t.TempDir()
	for range 2 {
		lock, err := LockDirectory(directory)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := LockDirectory(directory); !errors.Is(err, ErrLocked) {
			t.Errorf("second lock: expected error %v, actual %v", ErrLocked, err)
		}
		lock.Close()
	}
}

func TestLockDirectoryRemovesOnlyTemporaryFiles(t *testing.T) {
	directory := t.TempDir()
	if err := WriteFile(filepath.Join(directory, ".kept1"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	// During the write the directory has the content that a crash would leave.
	_ = WriteStream(filepath.Join(directory, "state"), 0o600, func(io.Writer) error {
		lock, err := LockDirectory(directory)
		if err != nil {
			t.Fatal(err)
		}
		if entries, _ := os.ReadDir(directory); len(entries) != 1 || entries[0].Name() != ".kept1" {
			t.Errorf("expected only .kept1, actual %v", entries)
		}
		return lock.Close()
	})
}
