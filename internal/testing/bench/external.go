package bench

import (
	"cmp"
	"context"
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// HostSample holds the cumulative counters of one separate machine and its daemon.
type HostSample struct {
	Link                            testbed.Counters
	BusyCPUSeconds, TotalCPUSeconds float64
	Usage                           testbed.Usage `json:",omitzero"`
	Reported                        ByteCounters  `json:",omitempty"`
	// CopyBytes is what the origin or a replica has received from the others of them.
	CopyBytes int64 `json:",omitempty"`
}

// HostUpgrade is an upgrade as its machine timed it. Times count from the scheduled start.
type HostUpgrade struct {
	Refresh, Wait     time.Duration
	RefreshRetryCount int
	UsesApt           bool
	// Files and DeliveryTimes are parallel, in the order of delivery.
	Files         []workload.File
	DeliveryTimes []time.Duration
	Error         string
}

// HostMeasurements holds what one machine measured during a storm.
type HostMeasurements struct {
	Address netip.Addr
	Site    string
	// Samples are one second apart. The first and the last also describe the daemon.
	Samples []HostSample
	// Upgrade is nil if the machine recorded none.
	Upgrade *HostUpgrade
	// HasRestarted omits the machine from the summaries of waits.
	HasRestarted bool
}

// ExternalRun holds the measurements of a storm that separate machines played.
// All of them have the same number of samples.
type ExternalRun struct {
	Name  string
	Trace *workload.Trace
	// Epoch is time zero of the trace.
	Epoch, FirstSampleTime time.Time
	// Peers is indexed by machine.
	Origin                             HostMeasurements
	Replicas, Trackers, Mirrors, Peers []HostMeasurements
	Targets                            workload.Targets
	// HasFaults omits the criteria of Targets.
	HasFaults bool
}

// BuildReport returns the report of the storm, with a group for each site.
func (e *ExternalRun) BuildReport() *Report {
	r := &run{
		environment: &environment{options: NewOptions(), trace: e.Trace, cluster: &testbed.Cluster{}},
		bound:       e.Trace.ComputeBound(), epoch: e.Epoch,
	}
	sites := make(map[string]bool)
	for _, peer := range e.Peers {
		r.linkHosts, sites[peer.Site] = append(r.linkHosts, &testbed.Host{Address: peer.Address}), true
	}
	var lastEnd time.Duration
	for _, upgrade := range e.Trace.Upgrades {
		peer := e.Peers[upgrade.MachineIndex]
		measured := cmp.Or(peer.Upgrade, &HostUpgrade{Error: "the machine recorded no result"})
		result := measured.convertToResult()
		if peer.HasRestarted {
			result.err = errPeerDisabled
		}
		r.results, lastEnd = append(r.results, result), max(lastEnd, upgrade.Start+measured.Wait)
	}
	var samples []sample
	for sampleIndex := range e.Origin.Samples {
		if current := e.buildSnapshot(sampleIndex).sample; current.time.Sub(e.Epoch) <= lastEnd+sampleInterval {
			samples = append(samples, current)
		}
	}
	report := r.buildReport(e.buildSnapshot(0), e.buildSnapshot(len(e.Origin.Samples)-1), samples)
	report.Name, report.LinkNames[len(report.LinkNames)-2] = e.Name, "origin+replicas"
	report.Options.ReplicaCount = len(e.Replicas)
	for _, site := range slices.Sorted(maps.Keys(sites)) {
		report.addGroup("site "+site, func(upgrade UpgradeResult, _ MachineResult) bool {
			return e.Peers[upgrade.MachineIndex].Site == site
		})
	}
	report.WireSeconds = e.Targets.WireTime
	report.RequireAtMost("failed upgrades", float64(report.Groups[0].FailureCount), 0)
	if !e.HasFaults {
		report.requireTargets(e.Targets)
	}
	return report
}

func (u *HostUpgrade) convertToResult() UpgradeResult {
	result := UpgradeResult{
		UsesApt: u.UsesApt, RefreshRetryCount: u.RefreshRetryCount, Error: u.Error,
		Refresh: Seconds(u.Refresh.Seconds()), Wait: Seconds(u.Wait.Seconds()), deliveredFiles: u.Files,
	}
	for _, deliveryTime := range u.DeliveryTimes {
		result.deliveryTimes = append(result.deliveryTimes, Seconds(deliveryTime.Seconds()))
		result.FirstFile = result.deliveryTimes[0]
	}
	if u.Error != "" {
		result.Wait = Seconds(math.Inf(1))
	}
	return result
}

func (e *ExternalRun) buildSnapshot(sampleIndex int) (current snapshot) {
	current.time = e.FirstSampleTime.Add(time.Duration(sampleIndex) * sampleInterval)
	addHost := func(host HostMeasurements) HostSample {
		hostSample := host.Samples[sampleIndex]
		current.busyCPUSeconds += hostSample.BusyCPUSeconds
		current.totalCPUSeconds += hostSample.TotalCPUSeconds
		return hostSample
	}
	for _, host := range append([]HostMeasurements{e.Origin}, e.Replicas...) {
		server := addHost(host)
		current.originBytes += server.Link.SentBytes
		current.replicaCopyBytes += server.CopyBytes
	}
	current.originLinkBytes = current.originBytes / int64(1+len(e.Replicas))
	current.originUsage = e.Origin.Samples[sampleIndex].Usage
	for _, host := range e.Trackers {
		tracker := addHost(host)
		current.trackerBytes += tracker.Link.SentBytes
		current.trackerUsages = append(current.trackerUsages, tracker.Usage)
	}
	for _, host := range e.Mirrors {
		current.mirrorBytes += addHost(host).Link.SentBytes
	}
	for _, host := range e.Peers {
		peer := addHost(host)
		current.machines = append(current.machines, peer.Link)
		current.machineUsages = append(current.machineUsages, peer.Usage)
		current.peerCounters = append(current.peerCounters, peer.Reported)
	}
	return current
}

// FetchByteCounters returns the counters of peer, or nil if it does not answer.
func FetchByteCounters(ctx context.Context, peer *testbed.Node) ByteCounters {
	return (&swarmPeer{Machine: &testbed.Machine{Node: peer}}).fetchCounters(ctx)
}

// ReadHostCPU returns the busy and the total time of all cores since the machine's boot.
func ReadHostCPU() (busySeconds, totalSeconds float64, err error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0, err
	}
	stat, err := fileSystem.Stat()
	cpu := stat.CPUTotal
	busySeconds = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
	return busySeconds, busySeconds + cpu.Idle + cpu.Iowait, err
}
