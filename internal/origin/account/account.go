// Package account keeps the origin's hourly sums of the peers' usage reports. It counts each report once, limits
// what one address can contribute, and keeps no figure of a single peer on disk.
package account

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"pkgswarm/internal/format/usage"
	"pkgswarm/internal/format/wire/trackerpb"
	"pkgswarm/internal/storage/boltfile"
)

const (
	// Retention is the time for which an hour is kept.
	Retention = 400 * 24 * time.Hour
	// OtherServers stands for exporting mirrors in sessions, and for servers that the roster does not list.
	OtherServers = "other"
	// receiptRetention exceeds the time for which a peer repeats a report.
	receiptRetention = usage.MaxRepetitionAge + 24*time.Hour
	// maxFirstSpreadAge omits the spread of a publish whose beginning the account has not observed.
	maxFirstSpreadAge = 10 * time.Minute
	// maxReporterCount limits the memory of the receipts to about 150 MB.
	maxReporterCount = 4 << 20
)

// Figures holds sums of bytes.
type Figures struct {
	// PackageBytes is the size of the files, other than indexes, that peers have delivered to their clients.
	PackageBytes int64 `json:"package_bytes"`
	// The next three count all downloads, including indexes and prefetch.
	BytesFromPeers       int64 `json:"bytes_from_peers"`
	BytesFromServers     int64 `json:"bytes_from_servers"`
	BytesSavedWithDeltas int64 `json:"bytes_saved_with_deltas"`
	// ExcludedBytes sums the largest figure of each report that exceeded the limit of its address.
	ExcludedBytes int64 `json:"excluded_bytes"`
	// ServerBytesByURL divides BytesFromServers.
	ServerBytesByURL map[string]int64 `json:"server_bytes_by_url,omitempty"`
}

// ComputeOffload returns the share of the downloaded files that no server had to send, or nil if there are none.
func (f Figures) ComputeOffload() *float64 {
	avoidedBytes := float64(f.BytesFromPeers) + float64(f.BytesSavedWithDeltas)
	if avoidedBytes+float64(f.BytesFromServers) == 0 {
		return nil
	}
	return new(avoidedBytes / (avoidedBytes + float64(f.BytesFromServers)))
}

func (f *Figures) addFigures(other Figures) {
	f.PackageBytes += other.PackageBytes
	f.BytesFromPeers += other.BytesFromPeers
	f.BytesFromServers += other.BytesFromServers
	f.BytesSavedWithDeltas += other.BytesSavedWithDeltas
	f.ExcludedBytes += min(other.ExcludedBytes, 1<<62-f.ExcludedBytes)
	for serverURL, byteCount := range other.ServerBytesByURL {
		if f.ServerBytesByURL == nil {
			f.ServerBytesByURL = map[string]int64{}
		}
		f.ServerBytesByURL[serverURL] += byteCount
	}
}

// Period holds the sums of one or more hours.
type Period struct {
	Figures
	// Waits counts the clients' waits in milliseconds.
	Waits usage.Histogram `json:"waits,omitempty"`
	// Uploads counts, once an hour, the bytes that each online machine has uploaded in 24 hours.
	Uploads            usage.Histogram `json:"uploads,omitempty"`
	MaxOnlinePeerCount int             `json:"max_online_peer_count"`
}

// AddPeriod adds the sums of other, and shares no memory with it.
func (p *Period) AddPeriod(other Period) {
	p.addFigures(other.Figures)
	p.Waits.AddHistogram(other.Waits)
	p.Uploads.AddHistogram(other.Uploads)
	p.MaxOnlinePeerCount = max(p.MaxOnlinePeerCount, other.MaxOnlinePeerCount)
}

// Spread holds the seconds from a publish until a share of the online peers showed it. Nil means not yet.
type Spread struct {
	MedianSeconds *int64 `json:"median_seconds"`
	P99Seconds    *int64 `json:"p99_seconds"`
}

// Swarm describes the swarm at the time of a report.
type Swarm struct {
	ServerURLs []string
	// ArchiveBytes is the size of the live and retained files.
	ArchiveBytes    int64
	OnlinePeerCount int
}

// hourNumber counts the hours since the Unix epoch.
type hourNumber uint32

func findHour(instant time.Time) hourNumber { return hourNumber(max(instant.Unix(), 0) / 3600) }

// cursor holds the serial of a reporter's last counted report. A peer sends the next only after that one's receipt.
type cursor struct {
	serial uint32
	hour   hourNumber
}

// summary is the part of the account that belongs to no hour.
type summary struct {
	Total   Figures           `json:"total"`
	Spreads map[uint64]Spread `json:"spreads"`
}

// Account is safe for concurrent use.
type Account struct {
	config boltfile.Config
	// savingMutex serializes Save, and guards the next two fields. database is nil while it cannot be opened.
	savingMutex sync.Mutex
	database    *boltfile.DB
	// loggedCount is the number of cursors in the file, including outdated ones.
	loggedCount int

	// mutex guards the fields below. It is not held during disk I/O.
	mutex   sync.Mutex
	hours   map[hourNumber]*Period
	summary summary
	cursors map[uint64]cursor
	limiter limiter
	unsaved changes
	// expiredAt is the last hour in which expired data was deleted.
	expiredAt hourNumber
}

// Open reads the account at path. It starts an empty one, and logs the cause, if the file is missing or damaged.
func Open(path string, logger *slog.Logger) *Account {
	a := &Account{
		config: boltfile.Config{
			Path: path, BucketNames: bucketNames, Initialize: initializeFile, Logger: cmp.Or(logger, slog.Default()),
		},
		hours: map[hourNumber]*Period{}, cursors: map[uint64]cursor{}, summary: summary{Spreads: map[uint64]Spread{}},
		limiter: limiter{sources: map[uint32]*decayingSums{}}, unsaved: newChanges(),
	}
	if err := a.openDatabase(); err != nil {
		a.config.Logger.Warn("cannot read the account of the swarm", "path", path, "error", err)
	}
	return a
}

// AddReports counts each valid report that is new. All of reports are durable once a later [Account.Save] succeeds.
func (a *Account) AddReports(now time.Time, swarm Swarm, reports []*trackerpb.RelayedUsageReport) {
	urlsByHash := map[uint32]string{}
	for _, serverURL := range swarm.ServerURLs {
		urlsByHash[usage.HashServerURL(serverURL)] = serverURL
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.expireData(now)
	for _, relayed := range reports {
		report := relayed.Report
		if !usage.IsValidReport(report) || report.Receipt.Serial <= a.cursors[report.Receipt.ReporterId].serial {
			continue
		}
		verdict := a.limiter.chargeReport(now, swarm, relayed)
		if verdict == dropped {
			continue
		}
		a.setCursor(report.Receipt.ReporterId, cursor{report.Receipt.Serial, findHour(now)})
		hour, figures := a.editHour(now), decodeFigures(report, urlsByHash)
		if verdict == excluded {
			figures = Figures{ExcludedBytes: max(
				figures.PackageBytes, figures.BytesFromPeers, figures.BytesFromServers, figures.BytesSavedWithDeltas)}
		}
		hour.addFigures(figures)
		a.summary.Total.addFigures(figures)
		if verdict == counted {
			for _, bucket := range report.WaitBuckets {
				hour.Waits.AddSamples(bucket, 1)
			}
		}
	}
}

func decodeFigures(report *trackerpb.UsageReport, urlsByHash map[uint32]string) Figures {
	figures := Figures{
		PackageBytes: int64(report.PackageBytes), BytesFromPeers: int64(report.BytesFromPeers),
		BytesFromServers: int64(report.BytesFromServers), BytesSavedWithDeltas: int64(report.BytesSavedWithDeltas),
		ServerBytesByURL: map[string]int64{},
	}
	otherBytes := figures.BytesFromServers
	for serverHash, byteCount := range report.BytesByServer {
		if serverURL, isListed := urlsByHash[serverHash]; isListed {
			figures.ServerBytesByURL[serverURL] = int64(byteCount)
			otherBytes -= int64(byteCount)
		}
	}
	if otherBytes > 0 {
		figures.ServerBytesByURL[OtherServers] = otherBytes
	}
	return figures
}

// setCursor forgets an arbitrary reporter if there are too many. Only its last report can then count twice.
func (a *Account) setCursor(reporterID uint64, updated cursor) {
	if len(a.cursors) >= maxReporterCount {
		for evictedID := range a.cursors {
			delete(a.cursors, evictedID)
			break
		}
	}
	a.cursors[reporterID], a.unsaved.cursors[reporterID] = updated, updated
}

// editHour returns the hour of now, which the next save writes.
func (a *Account) editHour(now time.Time) *Period {
	number := findHour(now)
	if a.hours[number] == nil {
		a.hours[number] = &Period{}
	}
	a.unsaved.hours[number] = true
	return a.hours[number]
}

func (a *Account) expireData(now time.Time) {
	if findHour(now) == a.expiredAt {
		return
	}
	a.expiredAt = findHour(now)
	a.expireHours()
	firstReceiptHour := findHour(now.Add(-receiptRetention))
	maps.DeleteFunc(a.cursors, func(_ uint64, c cursor) bool { return c.hour < firstReceiptHour })
	a.limiter.removeIdleSources(now)
}

// RecordOnlinePeers replaces the current hour's sample of uploads, unless uploads is empty.
func (a *Account) RecordOnlinePeers(now time.Time, peerCount int, uploads usage.Histogram) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	previous := cmp.Or(a.hours[findHour(now)], &Period{})
	if peerCount > previous.MaxOnlinePeerCount {
		a.editHour(now).MaxOnlinePeerCount = peerCount
	}
	if len(uploads) > 0 && !slices.Equal(uploads, previous.Uploads) {
		a.editHour(now).Uploads = slices.Clone(uploads)
	}
}

// RecordSpreads keeps the spreads of exactly the generations in ages, which are the times since their publishes.
// computeShare returns the share of the online peers that show a generation or a later one.
func (a *Account) RecordSpreads(ages map[uint64]time.Duration, computeShare func(generation uint64) float64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	maps.DeleteFunc(a.summary.Spreads, func(generation uint64, _ Spread) bool {
		_, isListed := ages[generation]
		return !isListed
	})
	for generation, age := range ages {
		spread, isKnown := a.summary.Spreads[generation]
		if !isKnown && age > maxFirstSpreadAge {
			continue
		}
		a.unsaved.hasSummary = a.unsaved.hasSummary || !isKnown
		share, seconds := computeShare(generation), max(int64(age.Seconds()), 0)
		if spread.MedianSeconds == nil && share >= 0.5 {
			spread.MedianSeconds, a.unsaved.hasSummary = &seconds, true
		}
		if spread.P99Seconds == nil && share >= 0.99 {
			spread.P99Seconds, a.unsaved.hasSummary = &seconds, true
		}
		a.summary.Spreads[generation] = spread
	}
}

// FindSpread returns the zero value for a generation without a record.
func (a *Account) FindSpread(generation uint64) Spread {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.summary.Spreads[generation]
}

// Total returns the sums since the account began, including those of deleted hours.
func (a *Account) Total() (total Figures) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	total.addFigures(a.summary.Total)
	return total
}

// Hour is one hour of the account.
type Hour struct {
	Start time.Time
	Period
}

// ListHours returns copies of the hours with any data, from the one that contains since, in order.
func (a *Account) ListHours(since time.Time) (hours []Hour) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	firstNumber := findHour(since)
	for number, period := range a.hours {
		if number >= firstNumber {
			hour := Hour{Start: time.Unix(int64(number)*3600, 0).UTC()}
			hour.AddPeriod(*period)
			hours = append(hours, hour)
		}
	}
	slices.SortFunc(hours, func(left, right Hour) int { return left.Start.Compare(right.Start) })
	return hours
}
