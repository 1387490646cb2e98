package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"pkgswarm/internal/testing/workload"
)

// Seconds is a wait. That of a failed upgrade is infinite, which is null in JSON.
type Seconds float64

// MarshalJSON implements [json.Marshaler].
func (s Seconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(s), 0) {
		return []byte("null"), nil
	}
	return fmt.Appendf(nil, "%.3f", float64(s)), nil
}

// Report holds the measurements of one run.
type Report struct {
	// Name identifies the run within its scenario.
	Name    string  `json:"name"`
	Seed    uint64  `json:"seed"`
	Options Options `json:"options"`
	// Epoch is the wall-clock time of second zero, for reading logs.
	Epoch           time.Time `json:"epoch"`
	PublishSeconds  float64   `json:"publish_seconds"`
	DurationSeconds float64   `json:"duration_seconds"`

	DemandBytes     int64        `json:"demand_bytes"`
	CompulsoryBytes int64        `json:"compulsory_bytes"`
	Bound           BoundSeconds `json:"bound_seconds"`
	ServerBytes     ServerBytes  `json:"server_bytes"`
	// WireSeconds and AllowanceBytes are those of [workload.Targets].
	WireSeconds    float64 `json:"wire_seconds,omitempty"`
	AllowanceBytes int64   `json:"allowance_bytes,omitempty"`

	// Groups summarizes all machines first, then each class and other subsets.
	Groups    []GroupSummary `json:"groups"`
	Roles     []RoleUsage    `json:"roles"`
	Intervals []Interval     `json:"intervals"`
	// LinkNames names the elements of [Interval.UplinkUtilizations].
	LinkNames []string `json:"link_names"`
	// MeanHostCPU and PeakHostCPU are fractions of all cores. The peak is that of one interval.
	MeanHostCPU float64 `json:"mean_host_cpu"`
	PeakHostCPU float64 `json:"peak_host_cpu"`
	// IdleRoundTrip is measured between two idle, unshaped hosts.
	IdleRoundTrip    Distribution `json:"idle_round_trip_seconds"`
	MinIdleRoundTrip Seconds      `json:"min_idle_round_trip_seconds"`
	// Crashes describes the daemons that ended by themselves.
	Crashes string `json:"crashes,omitempty"`

	Criteria []Criterion     `json:"criteria"`
	Machines []MachineResult `json:"machines"`
	// Upgrades is ordered by descending wait.
	Upgrades []UpgradeResult `json:"upgrades"`

	trace *workload.Trace
	// targets is nil for a baseline or a reference run.
	targets *workload.Targets
}

// BoundSeconds is a [workload.Bound] with its two maxima.
type BoundSeconds struct {
	Wait         float64 `json:"wait"`
	HolderAware  float64 `json:"holder_aware"`
	Downlink     float64 `json:"downlink"`
	Uplinks      float64 `json:"uplinks"`
	Reachability float64 `json:"reachability"`
	Servers      float64 `json:"servers"`
}

// ServerBytes holds what the servers' interfaces sent from the start of the publish, also to each other.
type ServerBytes struct {
	Total    int64 `json:"total"`
	Origin   int64 `json:"origin"`
	Trackers int64 `json:"trackers"`
	Mirrors  int64 `json:"mirrors"`
	// ReplicaCopies is the traffic among the origin and its replicas. The other fields exclude it.
	ReplicaCopies int64 `json:"replica_copies,omitempty"`
}

// Distribution holds nearest-rank percentiles.
type Distribution struct {
	P50 Seconds `json:"p50"`
	P90 Seconds `json:"p90"`
	P99 Seconds `json:"p99"`
	Max Seconds `json:"max"`
}

// Traffic holds the bytes of one machine or of a group.
type Traffic struct {
	NeededBytes int64 `json:"needed_bytes"`
	// SentBytes and ReceivedBytes are interface counters.
	SentBytes     int64 `json:"sent_bytes"`
	ReceivedBytes int64 `json:"received_bytes"`
	// Reported holds what the peers themselves counted.
	Reported ByteCounters `json:"reported,omitempty"`
}

// computePayloadRatio returns the reported piece bytes, without deliberate relaying, over the needed bytes.
func (t Traffic) computePayloadRatio() float64 {
	return computeRatio(t.Reported.sumReceived()+t.Reported[duplicateCounter], t.NeededBytes)
}

// GroupSummary describes the upgrades of a set of machines.
type GroupSummary struct {
	Name              string       `json:"name"`
	UpgradeCount      int          `json:"upgrade_count"`
	FailureCount      int          `json:"failure_count"`
	StaleRefreshCount int          `json:"stale_refresh_count"`
	Wait              Distribution `json:"wait_seconds"`
	Refresh           Distribution `json:"refresh_seconds"`
	FirstFile         Distribution `json:"first_file_seconds"`
	Traffic

	waits []Seconds
}

// RoleUsage describes the processes of one role.
type RoleUsage struct {
	Name string `json:"name"`
	// CPUSeconds is their sum during the timed run.
	CPUSeconds float64 `json:"cpu_seconds"`
	// The resident sizes are the peaks of each process's whole life.
	MedianPeakResidentBytes int64 `json:"median_peak_resident_bytes"`
	MaxPeakResidentBytes    int64 `json:"max_peak_resident_bytes"`
}

// Interval describes about one second of the run. Utilizations are fractions of the capacity.
type Interval struct {
	EndSeconds         float64   `json:"end_seconds"`
	UplinkUtilizations []float64 `json:"uplink_utilizations"`
	TrackerBytes       int64     `json:"tracker_bytes"`
	ActiveUpgradeCount int       `json:"active_upgrade_count"`
	HostCPU            float64   `json:"host_cpu"`
}

// MachineResult describes one machine. Its log is named peer-INDEX.log.
type MachineResult struct {
	Address string `json:"address"`
	Class   string `json:"class"`
	// Lag is the number of generations that the machine was behind before the timed run.
	Lag int `json:"lag"`
	// IsDisabled reports that a fault ended the machine's upgrade. Summaries omit such machines.
	IsDisabled bool `json:"is_disabled,omitempty"`
	Traffic
}

// UpgradeResult describes one upgrade. Times other than StartSeconds count from its scheduled start.
type UpgradeResult struct {
	MachineIndex int     `json:"machine_index"`
	StartSeconds float64 `json:"start_seconds"`
	Bytes        int64   `json:"bytes"`
	// CompulsoryBytes is the size of the files without a prior holder.
	CompulsoryBytes int64 `json:"compulsory_bytes"`
	FileCount       int   `json:"file_count"`
	UsesApt         bool  `json:"uses_apt,omitempty"`
	// RefreshRetryCount counts refreshes that did not yet show the acknowledged generation.
	RefreshRetryCount int          `json:"refresh_retry_count"`
	Refresh           Seconds      `json:"refresh_seconds"`
	FirstFile         Seconds      `json:"first_file_seconds"`
	Wait              Seconds      `json:"wait_seconds"`
	OwnBound          Seconds      `json:"own_bound_seconds"`
	LongestStall      Seconds      `json:"longest_stall_seconds,omitempty"`
	Error             string       `json:"error,omitempty"`
	NotableFiles      []FileResult `json:"notable_files"`

	// upgradeIndex refers to the trace.
	upgradeIndex int
	start        time.Time
	err          error
	// deliveredFiles and deliveryTimes are parallel, in the order of delivery.
	deliveredFiles []workload.File
	deliveryTimes  []Seconds
}

// FileResult describes one of an upgrade's largest files, or the one that it waited for longest.
type FileResult struct {
	Path       string `json:"path"`
	Size       int64  `json:"size"`
	Generation int    `json:"generation"`
	// Position is the index of the file in the order of delivery.
	Position int `json:"position"`
	// Delay is the time between the previous delivery and this one.
	Delay            Seconds `json:"delay_seconds"`
	HolderCount      int     `json:"holder_count"`
	HolderUplinkMbit float64 `json:"holder_uplink_mbit"`
	RequesterCount   int     `json:"requester_count"`
}

func (u *UpgradeResult) measureElapsed() Seconds { return Seconds(time.Since(u.start).Seconds()) }

func (u *UpgradeResult) recordFile(file workload.File) {
	u.deliveredFiles, u.deliveryTimes = append(u.deliveredFiles, file), append(u.deliveryTimes, u.measureElapsed())
	u.FirstFile = u.deliveryTimes[0]
}

func (u *UpgradeResult) recordEnd(err error) {
	u.Wait, u.err = u.measureElapsed(), err
	if err != nil {
		u.Wait, u.Error = Seconds(math.Inf(1)), err.Error()
	}
}

// WriteFiles writes NAME.json, NAME.txt and NAME.svg to outputDirectory.
func (r *Report) WriteFiles(outputDirectory string) error {
	encoded, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return err
	}
	chart, err := r.RenderSVG()
	if err != nil {
		return err
	}
	prefix := filepath.Join(outputDirectory, r.Name)
	return errors.Join(os.MkdirAll(outputDirectory, 0o755), os.WriteFile(prefix+".json", encoded, 0o644),
		os.WriteFile(prefix+".txt", []byte(r.FormatTables()), 0o644), os.WriteFile(prefix+".svg", chart, 0o644))
}
