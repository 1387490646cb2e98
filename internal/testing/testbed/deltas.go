package testbed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"pkgswarm/internal/testing/workload"
)

// DeltaStatus holds the fields about deltas of the status of a peer or an origin, and of the result of a publish.
type DeltaStatus struct {
	BytesRebuilt      int64 `json:"bytes_rebuilt"`
	BytesSaved        int64 `json:"bytes_saved_with_deltas"`
	FailureTotal      int64 `json:"rebuild_failure_total"`
	DeltaCount        int   `json:"delta_count"`
	PendingDeltaCount int   `json:"pending_delta_count"`
}

// FetchDeltaStatus runs "pkgswarm status".
func (n *Node) FetchDeltaStatus(ctx context.Context) (DeltaStatus, error) {
	return RunJSONCommand[DeltaStatus](ctx, n, "status")
}

// WaitForDeltaBuilds returns once the origin has no pending delta. Its timeout is long, because a worker runs at a low
// priority.
func (n *Node) WaitForDeltaBuilds(ctx context.Context) error {
	return WaitUntil(ctx, 10*time.Minute, func(ctx context.Context) error {
		status, err := n.FetchDeltaStatus(ctx)
		if err == nil && status.PendingDeltaCount > 0 {
			err = fmt.Errorf("pending deltas: expected 0, actual %d", status.PendingDeltaCount)
		}
		return err
	})
}

// RootDirectory returns the root directory of the peer's machine, which is that of [Node.NewAptRoot].
func (n *Node) RootDirectory() string { return n.StateDirectory + "-apt" }

// UseDeltas makes the stopped peer rebuild every package that it can, also from the files in [Node.RootDirectory].
func (n *Node) UseDeltas() {
	root := AptRoot{Directory: n.RootDirectory()}
	n.Flags = append(n.Flags, "--deltas=always", "--dpkg-status", root.StatusPath())
}

// InstallFiles unpacks files, which have [workload.CompressedContent], into [Node.RootDirectory] without dpkg, and
// makes dpkg's status list exactly them.
func (n *Node) InstallFiles(archive *workload.Archive, files []workload.File) error {
	root := AptRoot{Directory: n.RootDirectory()}
	return errors.Join(os.MkdirAll(filepath.Dir(root.StatusPath()), 0o755),
		archive.InstallFiles(root.Directory, files), root.SetInstalled(archive, files))
}

// ListChildren returns the IDs of the child processes of processID.
func ListChildren(processID int) (childIDs []int) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", processID))
	for _, path := range paths {
		list, _ := os.ReadFile(path) // The thread may have ended.
		for field := range strings.FieldsSeq(string(list)) {
			if childID, err := strconv.Atoi(field); err == nil {
				childIDs = append(childIDs, childID)
			}
		}
	}
	return childIDs
}

// SignalDeltaWorkers sends signal to the children of the process that are delta workers.
func (p *Process) SignalDeltaWorkers(signal syscall.Signal) {
	for _, childID := range ListChildren(p.PID()) {
		// The handle refers to one process even if its ID is reused. The second listing shows that it is the child.
		child, _ := os.FindProcess(childID)
		commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", childID))
		if strings.Contains(string(commandLine), "\x00delta-worker\x00") &&
			slices.Contains(ListChildren(p.PID()), childID) && p.CheckRunning() == nil {
			_ = child.Signal(signal) // The child may have ended.
		}
		_ = child.Release()
	}
}
