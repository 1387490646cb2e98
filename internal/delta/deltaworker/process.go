// Package deltaworker runs the delta codec in child processes, so that its memory use, its processor priority and
// its crashes do not affect a daemon. A child handles one package at a time.
//
// The child's standard input is a socket. The parent sends a task with its open files, and then the index of each part
// to rebuild. The child answers each part with a [Result]. It exits when the socket is closed, and therefore with its
// parent.
package deltaworker

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"

	"pkgswarm/internal/format/index"
)

// CommandName is the first argument with which a program that uses this package must call [Serve].
const CommandName = "delta-worker"

// child is a running process.
type child struct {
	*channel
	command       *exec.Cmd
	standardError bytes.Buffer
}

func startChild() (*child, error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("create the socket of %s: %w", CommandName, err)
	}
	childSocket := os.NewFile(uintptr(descriptors[1]), "socket")
	defer childSocket.Close()
	// This path names the running program even after an upgrade has replaced its file.
	c := &child{command: exec.Command("/proc/self/exe", CommandName)}
	c.command.Args[0], c.command.Stdin, c.command.Stderr = os.Args[0], childSocket, &c.standardError
	if c.channel, err = newChannel(os.NewFile(uintptr(descriptors[0]), "socket")); err != nil {
		return nil, err
	}
	if err := c.command.Start(); err != nil {
		c.Close()
		return nil, fmt.Errorf("start %s: %w", CommandName, err)
	}
	return c, nil
}

// startTask ignores a failure, because a child that has ended also fails receiveMessage.
func (c *child) startTask(work task, output, base *os.File, inputs []*os.File) {
	files := []*os.File{output}
	if work.HasBaseFile = base != nil; work.HasBaseFile {
		files = append(files, base)
	}
	if c.sendMessage(request{Task: &work}, append(files, inputs...)...) != nil {
		c.kill()
	}
}

func (c *child) kill() {
	_ = c.command.Process.Kill() // It fails only if the process has ended.
}

// killAndWait returns an error that describes the exit.
func (c *child) killAndWait() error {
	c.kill()
	_ = c.command.Wait() // ProcessState describes the exit.
	c.Close()
	return fmt.Errorf("%s ended (%s): %.300q", CommandName, c.command.ProcessState, c.standardError.Bytes())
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

// Run writes the delta to Output in a new process, and verifies that it rebuilds content with TargetHash.
func (g Generation) Run(ctx context.Context) (result Result) {
	c, err := startChild()
	if err != nil {
		return Result{Error: err.Error()}
	}
	defer context.AfterFunc(ctx, c.kill)()
	work := task{TargetHash: &g.TargetHash, ScratchDirectory: g.ScratchDirectory, MaxThreadCount: g.ThreadCount}
	c.startTask(work, g.Output, g.Base, []*os.File{g.Target})
	_, err = c.receiveMessage(&result)
	if exitError := c.killAndWait(); err != nil {
		return Result{Error: exitError.Error()}
	}
	return result
}
