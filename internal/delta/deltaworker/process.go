// Package deltaworker runs the delta codec in a child process, so that its memory use, its processor priority and
// its crashes do not affect a daemon. One process handles one package.
//
// The parent passes open files as descriptors, and writes JSON values to the child's standard input: a task, and
// then the index of each part to rebuild. The child answers each part with a [Result]. It exits when its standard
// input ends, and therefore with its parent.
package deltaworker

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"

	"pkgswarm/internal/delta"
	"pkgswarm/internal/format/index"
)

// CommandName is the first argument with which a program that uses this package must call [Serve].
const CommandName = "delta-worker"

// task is the first message to the child. Its files are the output, the base if HasBaseFile is set, and the inputs.
type task struct {
	// TargetHash is set to generate a delta, whose one input is the target. Otherwise the inputs are deltas.
	TargetHash       *index.Hash
	Form             delta.Form
	FileCount        int
	HasBaseFile      bool
	RootDirectory    string
	ScratchDirectory string
	ThreadCount      int
	IsBackground     bool
}

// Result reports the end of one part, or of the generation of a delta.
type Result struct {
	PartIndex int
	// Error is empty after a success.
	Error string
	// IsUnsupported is set if a repetition would fail too.
	IsUnsupported bool
}

// Process is a running child.
type Process struct {
	// Results is closed when the process has ended.
	Results <-chan Result

	command  *exec.Cmd
	requests *json.Encoder
	// exitError is set before Results is closed.
	exitError error
}

func startProcess(work task, output, base *os.File, inputs []*os.File) (*Process, error) {
	// This path names the running program even after an upgrade has replaced its file.
	command := exec.Command("/proc/self/exe", CommandName)
	command.Args[0] = os.Args[0]
	command.ExtraFiles = []*os.File{output}
	work.HasBaseFile = base != nil
	if work.HasBaseFile {
		command.ExtraFiles = append(command.ExtraFiles, base)
	}
	command.ExtraFiles = append(command.ExtraFiles, inputs...)
	work.FileCount = len(command.ExtraFiles)
	var standardError bytes.Buffer
	command.Stderr = &standardError
	requests, inputErr := command.StdinPipe()
	responses, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", CommandName, err)
	}
	results := make(chan Result)
	process := &Process{Results: results, command: command, requests: json.NewEncoder(requests)}
	go func() {
		defer close(results)
		forwardResults(responses, results)
		_ = command.Process.Kill() // The process has usually exited.
		_ = command.Wait()         // ProcessState describes the exit.
		process.exitError = fmt.Errorf("%s ended (%s): %.300q",
			CommandName, command.ProcessState, standardError.Bytes())
	}()
	_ = process.requests.Encode(work) // If the child has ended, Results is closed.
	return process, nil
}

func forwardResults(responses io.Reader, results chan<- Result) {
	for decoder := json.NewDecoder(responses); ; {
		var result Result
		if decoder.Decode(&result) != nil {
			return
		}
		results <- result
	}
}

// StartPart requests the rebuild of the part at partIndex, concurrently with those that are running.
func (p *Process) StartPart(partIndex int) {
	_ = p.requests.Encode(partIndex) // If the child has ended, Results is closed.
}

// Kill ends the process, waits for it, and returns an error that describes its exit.
func (p *Process) Kill() error {
	_ = p.command.Process.Kill() // Fails only if the process has ended.
	for range p.Results {
	}
	return p.exitError
}

// Close ends the process without waiting for it: at idle priority, even an exit can take seconds.
func (p *Process) Close() {
	_ = p.command.Process.Kill() // Fails only if the process has ended.
	go func() { _ = p.Kill() }() // The error describes this kill.
}

// Rebuild describes the rebuild of one package. At least one of RootDirectory and Base is set.
type Rebuild struct {
	// Deltas is a chain, oldest first. The last one needs only its header and the bytes of the started parts.
	Deltas []*os.File
	// RootDirectory holds the installed files of the first delta's base.
	RootDirectory string
	// Base is that package's file. It serves the parts for which the installed files do not suffice.
	Base *os.File
	// Form selects the encoding of the package in Output.
	Form delta.Form
	// Output receives each part at its offset in that form. The caller verifies it.
	Output           *os.File
	ScratchDirectory string
	// MaxPartCount is the number of parts that the caller runs concurrently. It determines the memory limit.
	MaxPartCount int
	// IsBackground selects idle priority.
	IsBackground bool
}

// Start starts a process that waits for [Process.StartPart]. The caller must kill it.
func (r Rebuild) Start() (*Process, error) {
	work := task{
		Form: r.Form, RootDirectory: r.RootDirectory, ScratchDirectory: r.ScratchDirectory,
		ThreadCount: r.MaxPartCount, IsBackground: r.IsBackground,
	}
	return startProcess(work, r.Output, r.Base, r.Deltas)
}

// Generation describes the generation of one delta.
type Generation struct {
	Base, Target *os.File
	TargetHash   index.Hash
	// Output is empty, and open for reading and writing.
	Output           *os.File
	ScratchDirectory string
	ThreadCount      int
}

// Run writes the delta to Output, and verifies that it rebuilds content with TargetHash.
func (g Generation) Run(ctx context.Context) Result {
	work := task{TargetHash: &g.TargetHash, ScratchDirectory: g.ScratchDirectory, ThreadCount: g.ThreadCount}
	process, err := startProcess(work, g.Output, g.Base, []*os.File{g.Target})
	if err != nil {
		return Result{Error: err.Error()}
	}
	var result Result
	var hasResult bool
	select {
	case result, hasResult = <-process.Results:
	case <-ctx.Done():
	}
	if exitError := process.Kill(); !hasResult {
		result.Error = exitError.Error()
	}
	return result
}
