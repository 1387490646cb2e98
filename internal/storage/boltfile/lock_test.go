package boltfile

import (
	"log/slog"
	"path/filepath"
	"testing"

	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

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
