package testbed

import (
	"context"
	"errors"
	"os"
	"path/filepath"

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
