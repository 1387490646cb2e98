package testbed

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"pkgswarm/internal/testing/workload"
)

// readyTimeout limits the wait for a daemon to start or to reach a generation.
const readyTimeout = time.Minute

// Node is one daemon: origin, tracker or peer. Its exported fields may be changed while it is stopped.
type Node struct {
	Name           string
	Host           *Host
	Binary         string
	StateDirectory string
	LogPath        string
	// Address is the value of --listen.
	Address string
	// GatewayAddress is a peer's --http-listen, on its host's loopback interface.
	GatewayAddress string
	// Flags holds all other flags.
	Flags []string
	// Environment holds additional NAME=VALUE entries.
	Environment []string

	role           string
	process        atomic.Pointer[Process]
	binaryOverride atomic.Pointer[string]
	// firstGeneration is that of an origin's first acknowledged publish, or zero.
	firstGeneration atomic.Uint64
}

// Status holds the fields of "pkgswarm status --json" that every version has.
type Status struct {
	Generation       uint64 `json:"generation"`
	BytesFromPeers   int64  `json:"bytes_from_peers"`
	BytesFromMirrors int64  `json:"bytes_from_mirrors"`
	BytesFromOrigin  int64  `json:"bytes_from_origin"`
	BytesUploaded    int64  `json:"bytes_uploaded"`
}

// ListedFile is an element of "pkgswarm list --json".
type ListedFile struct {
	Path             string `json:"path"`
	Size             int64  `json:"size"`
	SHA256           string `json:"sha256"`
	FirstPieceNumber uint64 `json:"first_piece_number"`
	PieceCount       uint64 `json:"piece_count"`
	Complete         bool   `json:"complete"`
}

// ReplaceBinary overrides Binary for later starts and commands. It is safe to call while commands run.
func (n *Node) ReplaceBinary(binary string) { n.binaryOverride.Store(&binary) }

func (n *Node) selectBinary() string { return *cmp.Or(n.binaryOverride.Load(), &n.Binary) }

// Launch starts the daemon without waiting for it.
func (n *Node) Launch() error {
	if process := n.Process(); process != nil && process.CheckRunning() == nil {
		return fmt.Errorf("%s is already running", n.Name)
	}
	arguments := []string{n.role, "--state-directory", n.StateDirectory, "--listen", n.Address}
	if n.GatewayAddress != "" {
		arguments = append(arguments, "--http-listen", n.GatewayAddress)
	}
	command := NewCommand(context.Background(), n.selectBinary(), append(arguments, n.Flags...)...)
	command.Env = append(command.Env, n.Environment...)
	process, err := n.Host.StartProcess(command, n.LogPath)
	n.process.Store(process)
	return err
}

// Start starts the daemon and waits until it answers "status" and, on a peer, accepts HTTP connections.
func (n *Node) Start(ctx context.Context) error {
	if err := n.Launch(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := WaitUntil(ctx, readyTimeout, func(ctx context.Context) error {
		if err := n.CheckNotCrashed(); err != nil {
			cancel(err)
		}
		if n.GatewayAddress != "" {
			if err := n.Host.checkListening(ctx, n.GatewayAddress); err != nil {
				return err
			}
		}
		_, err := n.FetchStatus(ctx)
		return err
	})
	if err != nil && ctx.Err() == nil {
		return n.AttachLog(fmt.Errorf("the process runs but has not finished starting: %w", err))
	}
	return err
}

// Process returns the daemon's process, or nil before a start and after [Node.Stop] or [Node.Kill].
func (n *Node) Process() *Process { return n.process.Load() }

// CheckNotCrashed returns an error if the daemon has ended without [Node.Stop] or [Node.Kill].
func (n *Node) CheckNotCrashed() error {
	if process := n.Process(); process != nil {
		if err := process.CheckRunning(); err != nil && process == n.Process() {
			return fmt.Errorf("%s: %w", n.Name, err)
		}
	}
	return nil
}

// AttachLog wraps err with the node's name and the end of its log.
func (n *Node) AttachLog(err error) error {
	return fmt.Errorf("%s: %w; end of its log:\n%s", n.Name, err, ReadLogTail(n.LogPath))
}

// Stop ends the daemon with SIGTERM, and returns an error unless it exits with code 0.
func (n *Node) Stop() error {
	if process := n.process.Swap(nil); process != nil {
		return process.Stop()
	}
	return nil
}

// Kill ends the daemon with SIGKILL.
func (n *Node) Kill() {
	if process := n.process.Swap(nil); process != nil {
		process.Kill()
	}
}

// Restart kills the daemon and starts it again with the same addresses and state.
func (n *Node) Restart(ctx context.Context) error {
	n.Kill()
	return n.Start(ctx)
}

// Pause suspends the daemon with SIGSTOP.
func (n *Node) Pause() { n.sendSignal(syscall.SIGSTOP) }

// Resume continues a paused daemon.
func (n *Node) Resume() { n.sendSignal(syscall.SIGCONT) }

func (n *Node) sendSignal(signal syscall.Signal) {
	if process := n.Process(); process != nil {
		process.Signal(signal)
	}
}

// RunCommand runs "pkgswarm ARGUMENTS --state-directory DIR" and returns its standard output.
func (n *Node) RunCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	command := NewCommand(ctx, n.selectBinary(),
		slices.Concat(arguments, []string{"--state-directory", n.StateDirectory})...)
	command.Env = append(command.Env, smallMachineEnvironment)
	return n.Host.RunCommand(command)
}

// RunJSONCommand is like [Node.RunCommand], but adds --json and decodes the output.
func RunJSONCommand[Result any](ctx context.Context, node *Node, arguments ...string) (Result, error) {
	var result Result
	output, err := node.RunCommand(ctx, slices.Concat(arguments, []string{"--json"})...)
	if err != nil {
		return result, err
	}
	if err := json.Unmarshal(output, &result); err != nil {
		return result, fmt.Errorf("decode the output of %v on %s: %w", arguments, node.Name, err)
	}
	return result, nil
}

// FetchStatus runs "pkgswarm status".
func (n *Node) FetchStatus(ctx context.Context) (Status, error) {
	return RunJSONCommand[Status](ctx, n, "status")
}

// ListFiles runs "pkgswarm list".
func (n *Node) ListFiles(ctx context.Context) ([]ListedFile, error) {
	return RunJSONCommand[[]ListedFile](ctx, n, "list")
}

// WaitForGeneration waits until the daemon's status shows at least generation.
func (n *Node) WaitForGeneration(ctx context.Context, generation uint64) error {
	return WaitUntil(ctx, readyTimeout, func(ctx context.Context) error {
		status, err := n.FetchStatus(ctx)
		if err == nil && status.Generation < generation {
			return fmt.Errorf("%s: expected generation %d, actual %d", n.Name, generation, status.Generation)
		}
		return err
	})
}

// NewClient returns a client of the peer's gateway.
func (n *Node) NewClient(archive *workload.Archive) *Client {
	return &Client{Host: n.Host, Address: n.GatewayAddress, Archive: archive}
}
