package store

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/crashfs"
	"pkgswarm/internal/testing/testcheck"
)

// The page cache can keep the bytes of a failed write, and a scan would find them valid.
// The store runs in a child process: a page fault in its database would deadlock the file system's server.
func TestResumeAfterAFailedWriteCommitsOnlyDurableBytes(t *testing.T) {
	const directoryVariable = "PKGSWARM_TEST_FAILED_WRITE_DIRECTORY"
	blob := generateBlob(1, 2*index.MinPieceSize)
	if directory := os.Getenv(directoryVariable); directory != "" {
		resumeAfterFailedWrite(t, openStore(t, directory, Options{}), blob)
		return
	}
	if err := crashfs.CheckSupport(); err != nil {
		t.Skip(err)
	}
	directory := t.TempDir()
	fileSystem, err := crashfs.Mount(directory)
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { testcheck.RequireNoError(t, fileSystem.Close()) })
	writeCount := 0
	fileSystem.SetInjector(func(step crashfs.Step) crashfs.Fault {
		if step.Operation == crashfs.Write && filepath.Base(step.Path) == blob.SHA256.String() {
			if writeCount++; writeCount == 2 {
				return crashfs.NoSpace
			}
		}
		return crashfs.None
	})
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), directoryVariable+"="+directory)
	if output, err := child.CombinedOutput(); err != nil {
		t.Fatalf("child process: %v\n%s", err, output)
	}
	testcheck.RequireNoError(t, fileSystem.Reboot(nil))
	content, err := os.ReadFile(filepath.Join(directory, "blobs", blob.SHA256.String()))
	testcheck.RequireNoError(t, err)
	requireEqual(t, "the content matches", bytes.Equal(content, blob.Content), true)
}

// resumeAfterFailedWrite expects the second write to fail, and completes blob with a new File.
func resumeAfterFailedWrite(t *testing.T, s *Store, blob testBlob) {
	file := acquireFile(t, s, blob)
	testcheck.RequireNoError(t, file.SetPieceHashes(blob.PieceHashes))
	testcheck.RequireNoError(t, file.WritePiece(1, blob.Piece(1)))
	requireEqual(t, "the write fails", errors.Is(file.WritePiece(0, blob.Piece(0)), ErrNoSpace), true)
	file.Release()

	file = acquireFile(t, s, blob)
	defer file.Release()
	_, err := bufferPieces(file, blob)
	testcheck.RequireNoError(t, errors.Join(err, file.Commit()))
}
