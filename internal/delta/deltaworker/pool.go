package deltaworker

import (
	"os"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/delta"
)

// idleTimeout is the time for which a child waits for another package. Starting one takes longer than a small rebuild.
const idleTimeout = 10 * time.Second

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
	// MaxPartCount is the number of parts that the caller runs concurrently, in all processes. It determines the memory
	// limit, and the threads that are idle.
	MaxPartCount int
	// IsBackground selects idle priority.
	IsBackground bool
}

// Pool reuses child processes for rebuilds. The zero value is empty. It is safe for concurrent use.
type Pool struct {
	// mutex guards members, and the fields of each member and Process.
	mutex sync.Mutex
	// members omits the children that have been killed.
	members []*member
}

// member is a child of a pool.
type member struct {
	*child
	isBackground bool
	// user is nil while the child is idle. idleTimer then kills it.
	user      *Process
	idleTimer *time.Timer
	// exitError is set before the results of user are closed.
	exitError error
}

// Process is the use of a child for one package.
type Process struct {
	// Results is closed if the child ends before Close.
	Results <-chan Result

	pool    *Pool
	member  *member
	results chan Result
	closed  chan struct{}
	// runningCount counts the parts without a result. threadCount is the last limit that the child has received.
	runningCount, threadCount, maxPartCount int
}

// Start returns a process that waits for [Process.StartPart]. The caller must close it.
func (p *Pool) Start(r Rebuild) (*Process, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	m, err := p.takeMember(r.IsBackground)
	if err != nil {
		return nil, err
	}
	m.user = &Process{pool: p, member: m, results: make(chan Result), closed: make(chan struct{})}
	m.user.Results, m.user.maxPartCount = m.user.results, r.MaxPartCount
	m.startTask(task{
		Form: r.Form, RootDirectory: r.RootDirectory, ScratchDirectory: r.ScratchDirectory,
		MaxThreadCount: r.MaxPartCount, IsBackground: r.IsBackground,
	}, r.Output, r.Base, r.Deltas)
	return m.user, nil
}

// takeMember returns an idle member or a new one. A process cannot leave idle priority, so the two kinds are separate.
func (p *Pool) takeMember(isBackground bool) (*member, error) {
	for _, m := range p.members {
		if m.user == nil && m.isBackground == isBackground {
			m.idleTimer.Stop()
			return m, nil
		}
	}
	p.killIdleMembers()
	c, err := startChild()
	if err != nil {
		return nil, err
	}
	m := &member{child: c, isBackground: isBackground}
	p.members = append(p.members, m)
	go p.forwardResults(m)
	return m, nil
}

// CloseIdle ends the children that wait for a package.
func (p *Pool) CloseIdle() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.killIdleMembers()
}

func (p *Pool) killIdleMembers() {
	for _, m := range slices.Clone(p.members) {
		if m.user == nil {
			p.killMember(m)
		}
	}
}

func (p *Pool) killMember(m *member) {
	m.kill()
	p.members = slices.DeleteFunc(p.members, func(other *member) bool { return other == m })
	p.distributeThreads()
}

// forwardResults returns when the child has ended.
func (p *Pool) forwardResults(m *member) {
	for {
		var result Result
		_, err := m.receiveMessage(&result)
		p.mutex.Lock()
		user := m.user
		if err != nil {
			p.killMember(m)
		} else if user != nil {
			user.runningCount--
			p.distributeThreads()
		}
		p.mutex.Unlock()
		if err != nil {
			m.exitError = m.killAndWait()
			if user != nil {
				close(user.results)
			}
			return
		}
		if user != nil {
			select {
			case user.results <- result:
			case <-user.closed:
			}
		}
	}
}

// distributeThreads offers the threads without a part to each child that has one.
func (p *Pool) distributeThreads() {
	totalCount := 0
	for _, m := range p.members {
		if m.user != nil {
			totalCount += m.user.runningCount
		}
	}
	for _, m := range p.members {
		if user := m.user; user != nil && user.runningCount > 0 {
			if count := user.runningCount + max(user.maxPartCount-totalCount, 0); count != user.threadCount {
				user.threadCount = count
				_ = m.sendMessage(request{ThreadCount: count}) // The child then keeps its limit.
			}
		}
	}
}

// StartPart requests the rebuild of the part at partIndex, concurrently with those that are running.
func (p *Process) StartPart(partIndex int) {
	p.pool.mutex.Lock()
	defer p.pool.mutex.Unlock()
	p.runningCount++
	p.pool.distributeThreads()
	if p.member.sendMessage(request{PartIndex: &partIndex}) != nil {
		p.member.kill()
	}
}

// Kill ends the child, waits for it, and returns an error that describes its exit.
func (p *Process) Kill() error {
	p.member.kill()
	for range p.Results {
	}
	return p.member.exitError
}

// Close returns the child to the pool, or kills it if a part is running. It does not wait: at idle priority, even an
// exit can take seconds.
func (p *Process) Close() {
	pool, m := p.pool, p.member
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	close(p.closed)
	m.user = nil
	if p.runningCount > 0 || len(pool.members) > p.maxPartCount || m.sendMessage(request{EndsTask: true}) != nil {
		pool.killMember(m)
		return
	}
	m.idleTimer = time.AfterFunc(idleTimeout, func() {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		if m.user == nil {
			pool.killMember(m)
		}
	})
}
