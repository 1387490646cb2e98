package aptmethod

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"

	"pkgswarm/internal/aptconfig"
)

// maxHostPoolCount limits the pools among which [stockPool.selectHostPool] distributes the hosts.
const maxHostPoolCount = 16

// stockProcess is one of apt's own methods, as a child process.
type stockProcess struct {
	command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
}

func startStockMethod(configuration aptconfig.Configuration, scheme string) (stockProcess, error) {
	command := exec.Command(filepath.Join(configuration.Lookup("Dir::Bin::Methods"), scheme))
	command.Stderr = os.Stderr
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError, command.Start()); err != nil {
		return stockProcess{}, fmt.Errorf("start apt's %s method: %w", scheme, err)
	}
	return stockProcess{command, input, bufio.NewReader(output)}, nil
}

func (p stockProcess) stop() {
	p.sendInterrupt()
	_ = p.command.Wait()
}

func (p stockProcess) sendInterrupt() {
	// After SIGINT, the stock method dates its partial file, so that apt can resume it.
	_ = p.command.Process.Signal(os.Interrupt)
	p.input.Close()
}

// newPrivateClient configures p with firstMessage, and passes none of its messages to apt.
func (p stockProcess) newPrivateClient(firstMessage message, onExit func()) *stockClient {
	client := newStockClient(p.input)
	client.writeMessage(firstMessage)
	go handleMessages(p.output, func(received message) { client.dispatchMessage(received) }, onExit)
	return client
}

// stockPool starts a private stock method for each scheme at its first use. It is safe for concurrent use.
type stockPool struct {
	configuration aptconfig.Configuration
	firstMessage  message
	onExit        func()

	mutex         sync.Mutex
	clients       map[string]*stockClient
	processes     []stockProcess
	isInterrupted bool
	// hostPools is empty or starts with this pool. hostPoolIndexes maps a host to an index of it.
	hostPools       []*stockPool
	hostPoolIndexes map[string]int
}

// newTemporaryPool returns a pool whose processes can exit without ending the method.
func newTemporaryPool(firstMessage message) *stockPool {
	return &stockPool{configuration: firstMessage.parseConfiguration(), firstMessage: firstMessage, onExit: func() {}}
}

// loadCredentials starts both stock methods if auth.conf exists. It must precede dropPrivileges.
func (p *stockPool) loadCredentials() error {
	if !p.configuration.HasCredentialFiles() {
		return nil
	}
	_, httpError := p.selectClient(false)
	_, httpsError := p.selectClient(true)
	return errors.Join(httpError, httpsError)
}

func (p *stockPool) selectClient(usesTLS bool) (*stockClient, error) {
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
		process, err := startStockMethod(p.configuration, scheme)
		if err != nil {
			return nil, err
		}
		if p.clients == nil {
			p.clients = map[string]*stockClient{}
		}
		p.processes = append(p.processes, process)
		p.clients[scheme] = process.newPrivateClient(p.firstMessage, p.onExit)
	}
	return p.clients[scheme], nil
}

// selectHostPool returns p for the first host, and a separate pool for each further one, because a stock method
// answers in order. Those pools have not loaded credentials, and only p.stop ends them.
func (p *stockPool) selectHostPool(host string, maxPoolCount int) *stockPool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hostPools == nil {
		p.hostPools, p.hostPoolIndexes = []*stockPool{p}, map[string]int{}
	}
	poolIndex, isAssigned := p.hostPoolIndexes[host]
	if !isAssigned {
		poolIndex = len(p.hostPoolIndexes) % maxPoolCount
		p.hostPoolIndexes[host] = poolIndex
	}
	if poolIndex == len(p.hostPools) {
		p.hostPools = append(p.hostPools,
			&stockPool{configuration: p.configuration, firstMessage: p.firstMessage, onExit: p.onExit})
	}
	return p.hostPools[poolIndex]
}

// interruptProcesses is like stop, but does not wait, and makes selectClient fail.
func (p *stockPool) interruptProcesses() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, process := range p.processes {
		process.sendInterrupt()
		go func() { _ = process.command.Wait() }()
	}
	p.processes, p.isInterrupted = nil, true
}

func (p *stockPool) stop() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, process := range p.processes {
		process.stop()
	}
	for _, hostPool := range p.hostPools {
		if hostPool != p {
			hostPool.stop()
		}
	}
}
