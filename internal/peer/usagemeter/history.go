package usagemeter

import (
	"slices"
	"time"

	"pkgswarm/internal/concurrency/notify"
)

// maxRecentCount limits the list of recent packages.
const maxRecentCount = 20

// Totals holds this machine's sums for its own user. They survive restarts, and are never sent.
type Totals struct {
	SinceTime       time.Time `json:"since_time"`
	PackageBytes    int64     `json:"package_bytes"`
	PeerBytes       int64     `json:"peer_bytes"`
	ServerBytes     int64     `json:"server_bytes"`
	DeltaSavedBytes int64     `json:"delta_saved_bytes"`
	UploadBytes     int64     `json:"upload_bytes"`
}

// Delivery is a package that a client has received.
type Delivery struct {
	Path string    `json:"path"`
	Size int64     `json:"size"`
	Time time.Time `json:"time"`
}

// Totals returns the sums since the meter's file was created.
func (m *Meter) Totals() Totals {
	totals, counters := m.initialTotals, m.config.ReadCounters()
	totals.PackageBytes += m.packageBytes.Load()
	totals.PeerBytes += counters.FromPeers
	totals.ServerBytes += counters.FromServers
	totals.DeltaSavedBytes += counters.SavedWithDeltas
	totals.UploadBytes += counters.Uploaded
	return totals
}

// TakeIncrease returns the sums since its previous result. It returns zero unless a package was delivered since.
func (m *Meter) TakeIncrease() Totals {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous, current := m.takenTotals, m.Totals()
	if current.PackageBytes <= previous.PackageBytes {
		return Totals{}
	}
	m.takenTotals, m.events.hasTakenTotals = current, true
	m.takenTotals.SinceTime = time.Now().Truncate(time.Second)
	notify.SendSignal(m.wake)
	return Totals{
		SinceTime: previous.SinceTime, PackageBytes: current.PackageBytes - previous.PackageBytes,
		PeerBytes: current.PeerBytes - previous.PeerBytes, ServerBytes: current.ServerBytes - previous.ServerBytes,
		DeltaSavedBytes: current.DeltaSavedBytes - previous.DeltaSavedBytes,
		UploadBytes:     current.UploadBytes - previous.UploadBytes,
	}
}

// ListRecent returns the last packages that this process has delivered, newest first.
func (m *Meter) ListRecent() []Delivery {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return append([]Delivery{}, m.recent...)
}

func (m *Meter) addRecentLocked(delivery Delivery) {
	m.recent = slices.DeleteFunc(m.recent, func(other Delivery) bool { return other.Path == delivery.Path })
	m.recent = slices.Insert(m.recent[:min(len(m.recent), maxRecentCount-1)], 0, delivery)
}
