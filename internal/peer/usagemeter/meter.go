// Package usagemeter measures what a peer contributes to the origin's report, and delivers each figure exactly once.
//
// Figures accumulate in an open report. Sealing gives it a receipt, after which it never changes. The meter saves a
// sealed report before it sends it, and repeats it, also after a restart, until the origin returns that receipt.
package usagemeter

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/usage"
	"pkgswarm/internal/format/wire/trackerpb"
)

const (
	// reportInterval separates two reports, unless a client's wait ends.
	reportInterval = 10 * time.Second
	// repetitionInterval separates the repetitions of a report on one connection.
	repetitionInterval = 5 * time.Minute
	// uploadSavingInterval separates two saves while only the uploads change.
	uploadSavingInterval = 5 * time.Minute
	// maxRequestGap is the longest pause between two requests of one wait.
	maxRequestGap = time.Second
)

// Counters holds byte counts that start at zero with the process, and never decrease.
type Counters struct {
	FromPeers, FromServers, SavedWithDeltas, Uploaded int64
	// ByServerURL holds parts of FromServers.
	ByServerURL map[string]int64
}

// Config holds the settings and dependencies of a [Meter].
type Config struct {
	// Path is the file of the figures that the origin has not confirmed.
	Path string
	// IsServer is set for a replica or an exporting mirror, which reports nothing.
	IsServer     bool
	ReadCounters func() Counters
	// Send is [trackerclient.Client.SendUsage].
	Send   func(*trackerpb.UsageProfile, *trackerpb.UsageReport, time.Duration)
	Logger *slog.Logger
}

// Meter is safe for concurrent use.
type Meter struct {
	config Config
	// initialTotals is immutable, and packageBytes counts from the start of the process.
	initialTotals Totals
	packageBytes  atomic.Int64
	uploadBucket  atomic.Uint32
	wake          chan struct{}

	// These fields belong to Run.
	state          savedState
	counters       Counters
	reporterID     uint64
	serial         uint32
	sentAt         time.Time
	savedAt        time.Time
	hasUnsavedData bool

	// mutex guards the fields below.
	mutex            sync.Mutex
	events           events
	takenTotals      Totals
	recent           []Delivery
	openRequestCount int
	// waitStart is zero outside of a wait. waitEnd is the time of its last delivery, or zero if there was none.
	waitStart, waitEnd time.Time
	waitTimer          *time.Timer
}

// events holds what has happened since Run last took it.
type events struct {
	packageBytes   int64
	waitBuckets    []uint32
	isConnected    bool
	hasTakenTotals bool
	receipt        *trackerpb.UsageReceipt
}

// New returns a meter that continues with the figures at config.Path, if that file is intact.
func New(config Config) *Meter {
	m := &Meter{config: config, wake: make(chan struct{}, 1), state: loadState(config.Path), reporterID: rand.Uint64()}
	if m.state.Totals.SinceTime.IsZero() {
		m.state.Totals = Totals{SinceTime: time.Now().Truncate(time.Second)}
		m.state.TakenTotals = m.state.Totals
	}
	m.initialTotals, m.takenTotals = m.state.Totals, m.state.TakenTotals
	m.uploadBucket.Store(usage.FindBucket(m.state.sumUploads(time.Now())))
	return m
}

// Profile returns the profile for a new connection.
func (m *Meter) Profile() *trackerpb.UsageProfile {
	return &trackerpb.UsageProfile{UploadBucket: m.uploadBucket.Load(), IsServer: m.config.IsServer}
}

// HandleConnect repeats the sealed report on a new tracker connection.
func (m *Meter) HandleConnect() { m.postEvent(func() { m.events.isConnected = true }) }

// HandleReceipt ends the repetition of the report that has receipt.
func (m *Meter) HandleReceipt(receipt *trackerpb.UsageReceipt) {
	m.postEvent(func() { m.events.receipt = receipt })
}

func (m *Meter) postEvent(update func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update()
	notify.SendSignal(m.wake)
}

// StartRequest records that a client waits for a file. The caller calls finish once, with the bytes delivered.
// Requests that overlap, or follow each other within maxRequestGap, form one wait. Indexes are ignored.
func (m *Meter) StartRequest(archivePath string) (finish func(deliveredBytes int64)) {
	if isMetadataPath(archivePath) {
		return func(int64) {}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.openRequestCount++; m.waitStart.IsZero() {
		m.waitStart = time.Now()
	}
	return func(deliveredBytes int64) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.events.packageBytes += deliveredBytes; deliveredBytes > 0 {
			m.waitEnd = time.Now()
			m.packageBytes.Add(deliveredBytes)
			m.addRecentLocked(Delivery{Path: archivePath, Size: deliveredBytes, Time: m.waitEnd})
		}
		if m.openRequestCount--; m.waitTimer == nil {
			m.waitTimer = time.AfterFunc(maxRequestGap, func() { m.postEvent(m.endWaitLocked) })
		} else {
			m.waitTimer.Reset(maxRequestGap)
		}
	}
}

// isMetadataPath also recognizes the indexes of a repository that is flat, or in a subdirectory of the archive.
func isMetadataPath(archivePath string) bool {
	if debian.HasPackageExtension(archivePath) {
		return false
	}
	name := path.Base(debian.TrimCompression(archivePath))
	return strings.Contains("/"+archivePath, "/"+debian.DistsDirectory+"/") ||
		strings.HasPrefix(archivePath, index.MetadataDirectory+"/") ||
		slices.Contains([]string{"InRelease", "Release", "Release.gpg", "Packages", "Sources"}, name)
}

func (m *Meter) endWaitLocked() {
	if m.openRequestCount > 0 {
		return
	}
	if !m.waitEnd.IsZero() && len(m.events.waitBuckets) < usage.MaxWaitCount {
		m.events.waitBuckets = append(m.events.waitBuckets, usage.FindBucket(m.waitEnd.Sub(m.waitStart).Milliseconds()))
	}
	m.waitStart, m.waitEnd = time.Time{}, time.Time{}
}

// Run reports until ctx is canceled, and then saves the remaining figures.
func (m *Meter) Run(ctx context.Context) {
	// isDue stays set while the previous report lacks its receipt.
	isDue := false
	for ticks := time.Tick(reportInterval); ; {
		select {
		case <-ctx.Done():
			m.postEvent(m.endWaitLocked)
			if m.collectFigures(time.Now()); m.hasUnsavedData {
				m.saveState(time.Now())
			}
			return
		case <-ticks:
			isDue = true
		case <-m.wake:
		}
		now := time.Now()
		taken := m.collectFigures(now)
		isDue = isDue || len(taken.waitBuckets) > 0 || taken.hasTakenTotals
		m.deliverReport(now, taken, isDue)
		isDue = isDue && !m.state.Open.isEmpty()
		bucket := usage.FindBucket(m.state.sumUploads(now))
		if m.uploadBucket.Swap(bucket) != bucket && !m.config.IsServer {
			m.config.Send(m.Profile(), nil, reportInterval)
		}
	}
}

// collectFigures moves the increase of the counters, and the events, to the state. It returns those events.
func (m *Meter) collectFigures(now time.Time) events {
	m.mutex.Lock()
	taken := m.events
	m.events = events{}
	m.mutex.Unlock()
	previous, current, open := m.counters, m.config.ReadCounters(), &m.state.Open
	m.counters = current
	previousSum := open.sumFigures()
	open.PackageBytes += taken.packageBytes
	open.FromPeers += current.FromPeers - previous.FromPeers
	open.FromServers += current.FromServers - previous.FromServers
	open.SavedWithDeltas += current.SavedWithDeltas - previous.SavedWithDeltas
	for serverURL, byteCount := range current.ByServerURL {
		open.addServerBytes(usage.HashServerURL(serverURL), byteCount-previous.ByServerURL[serverURL])
	}
	open.WaitBuckets = append(open.WaitBuckets, taken.waitBuckets...)
	open.WaitBuckets = open.WaitBuckets[:min(len(open.WaitBuckets), usage.MaxWaitCount)]
	m.state.addUploads(now, current.Uploaded-previous.Uploaded)
	if open.sumFigures() != previousSum || taken.hasTakenTotals {
		m.savedAt, m.hasUnsavedData = time.Time{}, true
	}
	m.hasUnsavedData = m.hasUnsavedData || current.Uploaded != previous.Uploaded
	if m.config.IsServer {
		*open = figures{}
	}
	return taken
}

// deliverReport applies a receipt, seals the open report if that is due, and sends the sealed one if necessary.
func (m *Meter) deliverReport(now time.Time, taken events, isDue bool) {
	// The file may keep a confirmed report, because the origin recognizes its repetition.
	if sealed := m.state.Sealed; sealed != nil &&
		(sealed.hasReceipt(taken.receipt) || now.Sub(sealed.Time).Abs() > usage.MaxRepetitionAge) {
		m.state.Sealed = nil
	}
	isNew := m.state.Sealed == nil && isDue && !m.state.Open.isEmpty()
	if isNew {
		m.serial++
		m.state.Sealed = &sealedReport{figures: m.state.Open, ReporterID: m.reporterID, Serial: m.serial, Time: now}
		m.state.Open = figures{}
	}
	if isNew || m.hasUnsavedData && isDue && now.Sub(m.savedAt) >= uploadSavingInterval {
		m.saveState(now)
	}
	if m.state.Sealed != nil && (isNew || taken.isConnected || now.Sub(m.sentAt) >= repetitionInterval) {
		m.sentAt = now
		m.config.Send(nil, m.state.Sealed.encode(), 0)
	}
}

func (m *Meter) saveState(now time.Time) {
	m.savedAt, m.hasUnsavedData = now, false
	m.mutex.Lock()
	m.state.Totals, m.state.TakenTotals = m.Totals(), m.takenTotals
	m.mutex.Unlock()
	if err := m.state.save(m.config.Path); err != nil {
		m.config.Logger.Debug("cannot save the usage figures", "error", err)
	}
}
