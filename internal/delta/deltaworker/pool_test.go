package deltaworker

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"pkgswarm/internal/delta"
	"pkgswarm/internal/delta/deltatest"
	"pkgswarm/internal/durable"
)

func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != CommandName {
		os.Exit(m.Run())
	}
	if err := Serve(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func createFile(t *testing.T, content []byte) *os.File {
	t.Helper()
	file, err := durable.CreateUnlinked(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	if _, err := file.WriteAt(content, 0); err != nil {
		t.Fatal(err)
	}
	return file
}

// prepareRebuild returns the rebuild of a package of two parts, and the expected output.
func prepareRebuild(t *testing.T, seed uint64) (Rebuild, []byte) {
	t.Helper()
	old := deltatest.NewPackage("library", seed, 5000)
	newDeb := old.Upgrade("2.0", seed).Build()
	generation := Generation{
		Base: createFile(t, old.Build()), Target: createFile(t, newDeb), TargetHash: sha256.Sum256(newDeb),
		Output: createFile(t, nil), ScratchDirectory: t.TempDir(), ThreadCount: 1,
	}
	if result := generation.Run(t.Context()); result.Error != "" {
		t.Fatal(result.Error)
	}
	return Rebuild{
		Deltas: []*os.File{generation.Output}, Base: generation.Base, Form: delta.FormPublished,
		Output: createFile(t, nil), ScratchDirectory: t.TempDir(), MaxPartCount: 2,
	}, newDeb
}

func startProcess(t *testing.T, pool *Pool, r Rebuild) *Process {
	t.Helper()
	t.Cleanup(pool.CloseIdle)
	process, err := pool.Start(r)
	if err != nil {
		t.Fatal(err)
	}
	return process
}

// requireRebuild runs both parts, and returns the ID of the child and the number of its scratch and passed files.
func requireRebuild(t *testing.T, pool *Pool, r Rebuild, expected []byte) (processID, fileCount int) {
	t.Helper()
	process := startProcess(t, pool, r)
	defer process.Close()
	process.StartPart(0)
	process.StartPart(1)
	for range 2 {
		if result, isRunning := <-process.Results; !isRunning {
			t.Fatal(process.Kill())
		} else if result.Error != "" {
			t.Fatal(result.Error)
		}
	}
	actual, err := io.ReadAll(io.NewSectionReader(r.Output, 0, 1<<20))
	if err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("expected %d bytes, actual %d other ones with error %v", len(expected), len(actual), err)
	}
	processID = process.member.command.Process.Pid
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", processID))
	for _, path := range paths {
		if target, _ := os.Readlink(path); strings.HasSuffix(target, "(deleted)") {
			fileCount++
		}
	}
	return processID, fileCount
}

func TestChildServesSeveralPackagesAndKeepsNoFileOfEarlierOnes(t *testing.T) {
	var pool Pool
	first, firstDeb := prepareRebuild(t, 1)
	second, secondDeb := prepareRebuild(t, 2)
	expectedID, expectedCount := requireRebuild(t, &pool, first, firstDeb)
	if actualID, actualCount := requireRebuild(t, &pool, second, secondDeb); actualID != expectedID ||
		actualCount != expectedCount || actualCount == 0 {
		t.Errorf("expected process %d with %d files, actual %d with %d",
			expectedID, expectedCount, actualID, actualCount)
	}
}

func TestAwaitedRebuildDoesNotInheritIdlePriority(t *testing.T) {
	var pool Pool
	r, newDeb := prepareRebuild(t, 1)
	background := r
	background.IsBackground = true
	process := startProcess(t, &pool, background)
	process.Close()
	if processID, _ := requireRebuild(t, &pool, r, newDeb); processID == process.member.command.Process.Pid {
		t.Errorf("both rebuilds used process %d", processID)
	}
}

func TestStoppedChildBlocksNoCallAndIsNotReused(t *testing.T) {
	var pool Pool
	r, newDeb := prepareRebuild(t, 1)
	process := startProcess(t, &pool, r)
	if err := process.member.command.Process.Signal(syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	for range 5000 {
		process.StartPart(0)
	}
	process.Close()
	requireRebuild(t, &pool, r, newDeb)
}

func TestDeltaForAnotherHashIsAnError(t *testing.T) {
	deb := deltatest.NewPackage("library", 1, 5000).Build()
	result := Generation{
		Base: createFile(t, deb), Target: createFile(t, deb), Output: createFile(t, nil),
		ScratchDirectory: t.TempDir(), ThreadCount: 1,
	}.Run(t.Context())
	if !strings.Contains(result.Error, "verify the delta") || result.IsUnsupported {
		t.Errorf("expected a failed verification, actual %+v", result)
	}
}
