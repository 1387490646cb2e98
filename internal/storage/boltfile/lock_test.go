package boltfile

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"pkgswarm/internal/durable"
	"pkgswarm/internal/testing/testcheck"
)

func TestCloseReleasesTheLockWhileAChildSharesItsDescriptor(t *testing.T) {
	config := Config{
		Path: filepath.Join(t.TempDir(), "test.db"), BucketNames: []string{"bucket"},
		Initialize: func(*bbolt.Tx) error { return nil }, Logger: slog.New(slog.DiscardHandler),
	}
	db, err := Open(config)
	testcheck.RequireNoError(t, err)
	sharedDescriptor, err := unix.Dup(int(db.lock.Fd()))
	testcheck.RequireNoError(t, err)
	defer unix.Close(sharedDescriptor)
	testcheck.RequireNoError(t, db.Close())
	if db, err = Open(config); err != nil {
		t.Fatalf("open after close: expected no error, actual %v", err)
	}
	testcheck.RequireNoError(t, db.Close())
}

func TestOpenWaitsForTheMappingOfAProcessKilledDuringOpen(t *testing.T) {
	config := Config{
		Path: filepath.Join(t.TempDir(), "test.db"), BucketNames: []string{"bucket"},
		Initialize: func(*bbolt.Tx) error { return nil }, Logger: slog.New(slog.DiscardHandler),
	}
	// The mapping keeps bbolt's lock after the last descriptor is closed.
	file, err := os.Create(config.Path)
	testcheck.RequireNoError(t, err)
	mapping, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	testcheck.RequireNoError(t, errors.Join(err, durable.LockFile(file), file.Close()))
	time.AfterFunc(200*time.Millisecond, func() { _ = unix.Munmap(mapping) })

	db, err := Open(config)
	testcheck.RequireNoError(t, err)
	startTime := time.Now()
	if _, err := Open(config); !errors.Is(err, durable.ErrLocked) || time.Since(startTime) >= exclusiveLockTimeout {
		t.Errorf("second open: expected %v at once, actual %v after %v", durable.ErrLocked, err, time.Since(startTime))
	}
	testcheck.RequireNoError(t, db.Close())
}
