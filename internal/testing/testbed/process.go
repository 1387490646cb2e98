package testbed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// stopTimeout is the time between SIGTERM and SIGKILL.
	stopTimeout = 20 * time.Second
	logTailSize = 2000
)

// ReleasedBinaryVariable names the environment variable with the absolute path of the previous release's
// pkgswarm. The compatibility tests are skipped without it. .ci/build-releases builds that binary.
const ReleasedBinaryVariable = "PKGSWARM_RELEASED_BINARY"

// NewCommand returns a command that is killed when ctx is canceled or this
// process ends. It inherits no environment, and so no proxy.
func NewCommand(ctx context.Context, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, program, arguments...)
	// Without GORACE, a binary built with the race detector sleeps for 1 s at each exit.
	command.Env = []string{"PATH=/usr/sbin:/usr/bin:/sbin:/bin", "GORACE=atexit_sleep_ms=0"}
	// In its own process group, the command does not receive the terminal's SIGINT.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	return command
}

// RunCommand runs command on the host and returns its standard output. An error includes both outputs.
func (h *Host) RunCommand(command *exec.Cmd) ([]byte, error) {
	var output, errorOutput bytes.Buffer
	command.Stdout, command.Stderr = &output, &errorOutput
	err := h.RunInNamespace(command.Start)
	if err == nil {
		err = command.Wait()
	}
	if err != nil {
		err = fmt.Errorf("%.300s: %w: %s",
			command.String(), err, formatLogTail(append(bytes.Clone(output.Bytes()), errorOutput.Bytes()...)))
	}
	return output.Bytes(), err
}

// BuildBinary compiles pkgswarm into outputDirectory and returns its path. The
// working directory must be inside the module.
func BuildBinary(ctx context.Context, outputDirectory string, buildFlags ...string) (string, error) {
	binary := filepath.Join(outputDirectory, "pkgswarm")
	command := NewCommand(ctx, "go",
		append(append([]string{"build", "-o", binary}, buildFlags...), "pkgswarm/cmd/pkgswarm")...)
	command.Env = os.Environ()
	if !slices.Contains(buildFlags, "-race") && !slices.Contains(buildFlags, "-race=true") {
		command.Env = append(command.Env, "CGO_ENABLED=0") // as in the package
	}
	_, err := NewLoopbackHost().RunCommand(command)
	return binary, err
}

// Process is a background process.
type Process struct {
	command *exec.Cmd
	logPath string
	exited  chan struct{}
	// exitError is valid once exited is closed.
	exitError error
}

// StartProcess starts command on the host. It appends standard error to
// logPath, and standard output too unless command redirects it.
func (h *Host) StartProcess(command *exec.Cmd, logPath string) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stderr = logFile
	if command.Stdout == nil {
		command.Stdout = logFile
	}
	if err := h.RunInNamespace(command.Start); err != nil {
		return nil, fmt.Errorf("start %s: %w", command, err)
	}
	process := &Process{command: command, logPath: logPath, exited: make(chan struct{})}
	go func() {
		process.exitError = command.Wait()
		close(process.exited)
	}()
	return process, nil
}

// PID returns the process ID.
func (p *Process) PID() int { return p.command.Process.Pid }

// Exited returns a channel that is closed when the process has ended.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// CheckRunning returns an error with the end of the log if the process has ended.
func (p *Process) CheckRunning() error {
	select {
	case <-p.exited:
		return fmt.Errorf("process ended (%s); end of %s:\n%s",
			p.command.ProcessState, p.logPath, ReadLogTail(p.logPath))
	default:
		return nil
	}
}

// Signal sends signal to the process, unless it has ended.
func (p *Process) Signal(signal syscall.Signal) {
	_ = p.command.Process.Signal(signal) // The only possible error is os.ErrProcessDone.
}

// Kill sends SIGKILL and waits until the process has ended.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	<-p.exited
}

// Stop sends SIGTERM, and returns an error unless the process exits with code 0 within stopTimeout.
func (p *Process) Stop() error {
	p.Signal(syscall.SIGTERM)
	p.Signal(syscall.SIGCONT)
	defer time.AfterFunc(stopTimeout, p.Kill).Stop()
	if <-p.exited; p.exitError != nil {
		return p.CheckRunning()
	}
	return nil
}

// Usage holds the resources of a process.
type Usage struct {
	ResidentBytes, PeakResidentBytes int64
	CPUTime                          time.Duration
	// ChildCPUTime is that of the children that have ended.
	ChildCPUTime        time.Duration
	FileDescriptorCount int
}

// clockTick is the unit of times in /proc.
const clockTick = 10 * time.Millisecond

// ReadUsage returns the resources of the running process.
func (p *Process) ReadUsage() (Usage, error) {
	process, err := procfs.NewProc(p.PID())
	if err != nil {
		return Usage{}, err
	}
	status, statusError := process.NewStatus()
	stat, statError := process.Stat()
	descriptorCount, descriptorError := process.FileDescriptorsLen()
	return Usage{
		ResidentBytes:       int64(status.VmRSS),
		PeakResidentBytes:   int64(status.VmHWM),
		CPUTime:             time.Duration(stat.CPUTime() * float64(time.Second)),
		ChildCPUTime:        time.Duration(stat.CUTime+stat.CSTime) * clockTick,
		FileDescriptorCount: descriptorCount,
	}, errors.Join(statusError, statError, descriptorError)
}

// CountReadBytes returns what the running process and its ended children have read from files, pipes and sockets.
func (p *Process) CountReadBytes() (int64, error) {
	process, err := procfs.NewProc(p.PID())
	if err != nil {
		return 0, err
	}
	counters, err := process.IO()
	return int64(counters.RChar), err
}

// ReadLogTail returns the end of the log at logPath, or the reason why it is unreadable.
func ReadLogTail(logPath string) string {
	content, err := os.ReadFile(logPath)
	if err != nil {
		return err.Error()
	}
	return formatLogTail(content)
}

func formatLogTail(output []byte) string {
	return string(bytes.TrimSpace(output[max(0, len(output)-logTailSize):]))
}
