package child

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"

	"pkgswarm/internal/aptconfig"
)

// Process is one of apt's own methods, as a child process.
type Process struct {
	command *exec.Cmd
	Input   io.WriteCloser
	Output  *bufio.Reader
}

// StartProcess starts apt's own method for scheme.
func StartProcess(configuration aptconfig.Configuration, scheme string) (Process, error) {
	return startCommand(exec.Command(filepath.Join(configuration.Lookup("Dir::Bin::Methods"), scheme)), scheme)
}

// startConfiguredProcess is like [StartProcess], but like apt prefers the administrator's own method for scheme.
func startConfiguredProcess(configuration aptconfig.Configuration, scheme string) (Process, error) {
	directory, program := configuration.Lookup("Dir::Bin::Methods"), configuration.Lookup("Dir::Bin::Methods::"+scheme)
	if program == "" || configuration.StartsPkgswarm(scheme) {
		return StartProcess(configuration, scheme)
	}
	if !filepath.IsAbs(program) {
		program = filepath.Join(directory, program)
	}
	command := exec.Command(program)
	// A method selects its scheme by its first argument. It may be a wrapper of pkgswarm's launcher.
	command.Args[0], command.Env = filepath.Join(directory, scheme), append(os.Environ(), "PKGSWARM_USE_STOCK_METHOD=1")
	return startCommand(command, scheme)
}

func startCommand(command *exec.Cmd, scheme string) (Process, error) {
	command.Stderr = os.Stderr
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError, command.Start()); err != nil {
		return Process{}, fmt.Errorf("start apt's %s method: %w", scheme, err)
	}
	return Process{command, input, bufio.NewReader(output)}, nil
}

// Stop interrupts the process and waits for its exit.
func (p Process) Stop() {
	p.sendInterrupt()
	_ = p.command.Wait()
}

// DescribeExit is like Stop, and returns the process's status. isCrash is false for the ends that SIGINT causes.
func (p Process) DescribeExit() (status string, isCrash bool) {
	// interruptedExitCode is also that after a failure which the method has reported.
	const interruptedExitCode = 100
	p.Stop()
	state := p.command.ProcessState
	waitStatus, _ := state.Sys().(syscall.WaitStatus)
	return state.String(), !state.Success() && state.ExitCode() != interruptedExitCode &&
		waitStatus.Signal() != syscall.SIGINT
}

func (p Process) sendInterrupt() {
	// After SIGINT, the child method dates its partial file, so that apt can resume it.
	_ = p.command.Process.Signal(os.Interrupt)
	p.Input.Close()
}

// NewPrivateClient configures p with firstMessage, and passes none of its messages to apt. If p exits, requests fail.
func (p Process) NewPrivateClient(firstMessage Message) *Client {
	client := NewClient(p.Input)
	client.WriteMessage(firstMessage)
	go HandleMessages(p.Output, func(received Message) { client.DispatchMessage(received) }, client.handleExit)
	return client
}

// Pool starts a private child method for each scheme at its first use. It is safe for concurrent use.
type Pool struct {
	configuration aptconfig.Configuration
	firstMessage  Message

	mutex         sync.Mutex
	clients       map[string]*Client
	processes     []Process
	isInterrupted bool
}

// NewTemporaryPool returns a pool whose processes get firstMessage, and can exit without ending the method.
func NewTemporaryPool(firstMessage Message) *Pool {
	return &Pool{configuration: firstMessage.ParseConfiguration(), firstMessage: firstMessage}
}

// LoadCredentials starts both child methods if auth.conf exists. It must precede DropPrivileges.
func (p *Pool) LoadCredentials() error {
	if !p.configuration.HasCredentialFiles() {
		return nil
	}
	_, httpError := p.SelectClient(false)
	_, httpsError := p.SelectClient(true)
	return errors.Join(httpError, httpsError)
}

// SelectClient returns the client of the https or the http method.
func (p *Pool) SelectClient(usesTLS bool) (*Client, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isInterrupted {
		return nil, os.ErrClosed
	}
	scheme := "http"
	if usesTLS {
		scheme = "https"
	}
	if p.clients[scheme] == nil {
		process, err := startConfiguredProcess(p.configuration, scheme)
		if err != nil {
			return nil, err
		}
		if p.clients == nil {
			p.clients = map[string]*Client{}
		}
		p.processes = append(p.processes, process)
		p.clients[scheme] = process.NewPrivateClient(p.firstMessage)
	}
	return p.clients[scheme], nil
}

// InterruptProcesses is like Stop, but does not wait, and makes SelectClient fail.
func (p *Pool) InterruptProcesses() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, process := range p.processes {
		process.sendInterrupt()
		go func() { _ = process.command.Wait() }()
	}
	p.processes, p.isInterrupted = nil, true
}

// Stop interrupts the processes and waits for their exit.
func (p *Pool) Stop() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, process := range p.processes {
		process.Stop()
	}
}
