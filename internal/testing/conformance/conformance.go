// Package conformance checks that an implementation of [scheduler.Effects] keeps its
// contract. The exchange and the simulator both run it, so that they cannot drift apart.
package conformance

import (
	"errors"
	"testing"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/wire/sessionpb"
	"pkgswarm/internal/transfer/scheduler"
)

// ErrInterrupted ends a download that the suite interrupts, at most once for each peer and blob.
var ErrInterrupted = errors.New("interrupted by the conformance suite")

// Scenario describes a swarm with a working origin, in which every peer fetches the same files.
type Scenario struct {
	PeerCount, FileCount, MeanFileSize int
	HasMirror                          bool

	// interruptsDownloads ends the first download of each blob while a source works on it.
	interruptsDownloads bool
}

var scenarios = map[string]Scenario{
	"mirror":        {PeerCount: 1, FileCount: 20, MeanFileSize: 100_000, HasMirror: true},
	"origin":        {PeerCount: 1, FileCount: 20, MeanFileSize: 100_000},
	"several peers": {PeerCount: 4, FileCount: 3, MeanFileSize: 100_000},
	"more files than slots": {
		PeerCount: 1, FileCount: scheduler.MaxDownloads + 50, MeanFileSize: 2000, HasMirror: true,
	},
	"interrupted requests": {
		PeerCount:           1,
		FileCount:           100,
		MeanFileSize:        20_000,
		HasMirror:           true,
		interruptsDownloads: true,
	},
	"interrupted sessions": {PeerCount: 3, FileCount: 3, MeanFileSize: 100_000, interruptsDownloads: true},
}

// Driver plays scenario. It passes each peer's scheduler to attach before its first fetch, repeats each
// fetch that fails with [ErrInterrupted], and fails t unless every peer gets every file. It returns when
// no peer has work left.
type Driver func(t *testing.T, scenario Scenario, attach func(*scheduler.Scheduler))

// RunSuite runs every scenario as a parallel subtest.
func RunSuite(t *testing.T, play Driver) {
	for name, scenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var monitors []*monitor
			// This runs after the driver's cleanups, which stop its goroutines.
			t.Cleanup(func() {
				if len(monitors) != scenario.PeerCount {
					t.Errorf("attached schedulers: expected %d, actual %d", scenario.PeerCount, len(monitors))
				}
				for _, m := range monitors {
					m.checkIdle()
				}
			})
			play(t, scenario, func(s *scheduler.Scheduler) {
				m := &monitor{t: t, scenario: scenario, scheduler: s, effects: s.Effects}
				m.interruptedKeys = make(map[index.BlobKey]bool)
				s.Effects = m
				monitors = append(monitors, m)
			})
		})
	}
}

// monitor stands between one scheduler and its effects.
type monitor struct {
	t               *testing.T
	scenario        Scenario
	scheduler       *scheduler.Scheduler
	effects         scheduler.Effects
	activeEffect    string
	interruptedKeys map[index.BlobKey]bool
}

// checkIdle finds each request, accepted piece and end of a download that was never answered.
func (m *monitor) checkIdle() {
	if resources := m.scheduler.CountResources(); resources != (scheduler.Resources{}) {
		m.t.Errorf("resources of an idle peer: expected none, actual %+v", resources)
	}
	if m.scenario.interruptsDownloads && len(m.interruptedKeys) == 0 {
		m.t.Error("expected an interrupted download, actual none")
	}
}

// checkEffect checks that apply does not call the scheduler, as far as that changes its state.
func (m *monitor) checkEffect(name string, apply func()) {
	if m.activeEffect != "" {
		m.t.Errorf("%s was called within %s", name, m.activeEffect)
	}
	resources, neighborCount := m.scheduler.CountResources(), m.scheduler.NeighborCount()
	m.activeEffect = name
	apply()
	m.activeEffect = ""
	if resources != m.scheduler.CountResources() || neighborCount != m.scheduler.NeighborCount() {
		m.t.Errorf("%s changed the state of the scheduler", name)
	}
}

func (m *monitor) interruptDownload(key index.BlobKey) {
	if m.scenario.interruptsDownloads && !m.interruptedKeys[key] {
		m.interruptedKeys[key] = true
		m.EndDownload(key, ErrInterrupted)
	}
}

func (m *monitor) Send(id discovery.PeerID, message *sessionpb.Message) {
	m.checkEffect("Send", func() { m.effects.Send(id, message) })
	for _, answer := range message.Answers {
		for _, accepted := range answer.Accepted {
			m.interruptDownload(index.BlobKey(accepted.Key))
		}
	}
}

func (m *monitor) FetchFromServer(request *scheduler.ServerRequest) {
	m.checkEffect("FetchFromServer", func() { m.effects.FetchFromServer(request) })
	m.interruptDownload(request.Key)
}

func (m *monitor) SendPiece(id discovery.PeerID, key index.BlobKey, pieceIndex, size int) {
	m.checkEffect("SendPiece", func() { m.effects.SendPiece(id, key, pieceIndex, size) })
}

func (m *monitor) Disconnect(id discovery.PeerID, reason error) {
	if errors.Is(reason, scheduler.ErrProtocol) {
		m.t.Errorf("frames of an honest neighbor were lost or reordered: %v", reason)
	}
	m.checkEffect("Disconnect", func() { m.effects.Disconnect(id, reason) })
}

func (m *monitor) Connect(contact discovery.Contact) {
	m.checkEffect("Connect", func() { m.effects.Connect(contact) })
}

func (m *monitor) ConnectContentServer(id scheduler.ContentServerID) {
	m.checkEffect("ConnectContentServer", func() { m.effects.ConnectContentServer(id) })
}

func (m *monitor) Announce(announce discovery.Announce) {
	m.checkEffect("Announce", func() { m.effects.Announce(announce) })
}

func (m *monitor) LookupComplete(key index.BlobKey) (blob index.Blob, isFound bool) {
	m.checkEffect("LookupComplete", func() { blob, isFound = m.effects.LookupComplete(key) })
	return blob, isFound
}

func (m *monitor) StartRelay(key index.BlobKey, isCached bool) {
	m.checkEffect("StartRelay", func() { m.effects.StartRelay(key, isCached) })
}

func (m *monitor) EndDownload(key index.BlobKey, err error) {
	m.checkEffect("EndDownload", func() { m.effects.EndDownload(key, err) })
}
