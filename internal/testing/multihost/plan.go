// Package multihost plays a series of storms on separate machines. The machines
// share a plan and a start time, and have no coordinator: each derives its part of
// the trace from the seed and writes one small result file. [Merge] checks the
// promises and reports each storm. docs/internals/multi-host.md describes the method.
package multihost

import (
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// Role is what a host runs.
type Role string

// The roles of hosts.
const (
	RoleOrigin  Role = "origin"
	RoleReplica Role = "replica"
	RoleTracker Role = "tracker"
	RoleMirror  Role = "mirror"
	RolePeer    Role = "peer"
)

const (
	// formatVersion is the version of the plan, the journal and the result files.
	formatVersion = 2
	planFileName  = "plan.json"
	// initDirectoryName holds the output of "pkgswarm init" in a plan directory.
	initDirectoryName = "init"

	gatewayAddress = "127.0.0.1:9977"
	servicePort    = 9978
	// metadataPort is where hosts get the time of an acknowledgement, and mirrors the metadata of a publish.
	metadataPort = 9979
	// shapingLeadTime separates the shaping of the links from the first timed publish.
	shapingLeadTime = 3 * time.Second
)

// HostSpec describes one host: a machine, or a network namespace on one.
type HostSpec struct {
	Address netip.Addr
	Role    Role
	Site    string
	// Machine is the address of the machine that has the host's namespace. It is set for all hosts or for none.
	Machine netip.Addr `json:",omitzero"`
}

func (h HostSpec) formatAddress(port uint16) string {
	return netip.AddrPortFrom(h.Address, port).String()
}

// Plan describes a run. Its times count from the start time.
type Plan struct {
	FormatVersion int
	Hosts         []HostSpec
	Seed          uint64
	PackageCount  int
	ArchiveSize   int64
	// AptCount is the number of peers that run real apt in the storms.
	AptCount int

	// SetupTime is the time for starting the daemons and publishing generation 1.
	SetupTime time.Duration
	// HistoryCount untimed generations, HistoryInterval apart, precede the storms by SettleTime.
	HistoryCount                int
	HistoryInterval, SettleTime time.Duration
	// StormCount timed generations are published Interval apart.
	StormCount int
	Interval   time.Duration
	// StartWindow and MirrorSyncDelay count from the acknowledgement of a timed publish.
	StartWindow, MirrorSyncDelay time.Duration
	// AuditTime is how long the daemons keep running after the last interval.
	AuditTime time.Duration
	// PowerLossStorm and PartitionStorm are the storms, from 1, in which the operator injects faults. Zero is none.
	PowerLossStorm, PartitionStorm int
	// EndsWithPrefetch replaces the clients of the last storm with the prefetch of every peer.
	EndsWithPrefetch bool
}

// NewPlan returns the reference plan, without hosts.
func NewPlan() Plan {
	reference := workload.NewStormConfig(1, 1)
	return Plan{
		FormatVersion: formatVersion, Seed: 1, PackageCount: reference.Archive.PackageCount,
		ArchiveSize: reference.Archive.TotalSize,
		SetupTime:   time.Minute, HistoryCount: reference.HistoryGenerationCount, HistoryInterval: 8 * time.Second,
		SettleTime: 25 * time.Second,
		StormCount: 5, Interval: 2 * time.Minute, AuditTime: 10 * time.Second,
		StartWindow:     reference.StartWindow,
		MirrorSyncDelay: reference.Servers.MirrorSyncDelay,
	}
}

// ParseHosts parses one "ADDRESS ROLE SITE [MACHINE]" line for each host.
func ParseHosts(text string) (hosts []HostSpec, err error) {
	for line := range strings.Lines(strings.TrimSpace(text)) {
		fields := strings.Fields(line)
		if len(fields) != 3 && len(fields) != 4 {
			return nil, fmt.Errorf("line %d: expected ADDRESS ROLE SITE [MACHINE], actual %q", len(hosts)+1, line)
		}
		host := HostSpec{Role: Role(fields[1]), Site: fields[2]}
		host.Address, err = netip.ParseAddr(fields[0])
		if err == nil && len(fields) == 4 {
			host.Machine, err = netip.ParseAddr(fields[3])
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", len(hosts)+1, err)
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}

func (p *Plan) validate() error {
	for hostIndex, host := range p.Hosts {
		if !slices.Contains([]Role{RoleOrigin, RoleReplica, RoleTracker, RoleMirror, RolePeer}, host.Role) {
			return fmt.Errorf("host %d has the unknown role %q", hostIndex, host.Role)
		}
		if !host.Address.Is4() || slices.ContainsFunc(p.Hosts[:hostIndex], func(other HostSpec) bool {
			return other.Address == host.Address
		}) {
			return fmt.Errorf("host %d: expected a unique IPv4 address, actual %s", hostIndex, host.Address)
		}
		if host.Machine.Is6() || host.Machine.IsValid() != p.Hosts[0].Machine.IsValid() {
			return fmt.Errorf("host %d: expected an IPv4 machine address for all hosts or for none, actual %s",
				hostIndex, host.Machine)
		}
	}
	// Samples are one second apart, and one must coincide with each timed publish.
	for _, duration := range []time.Duration{p.SetupTime, p.HistoryInterval, p.SettleTime, p.Interval, p.AuditTime} {
		if duration <= 0 || duration%time.Second != 0 {
			return fmt.Errorf("expected a positive whole number of seconds, actual %s", duration)
		}
	}
	switch originCount, peerCount := len(p.listHosts(RoleOrigin)), len(p.listHosts(RolePeer)); {
	case p.FormatVersion != formatVersion:
		return fmt.Errorf("expected format version %d, actual %d", formatVersion, p.FormatVersion)
	case originCount != 1 || peerCount == 0:
		return fmt.Errorf("expected 1 origin and at least 1 peer, actual %d and %d", originCount, peerCount)
	case min(p.PackageCount, p.HistoryCount, p.StormCount) < 1 || p.ArchiveSize < 1:
		return fmt.Errorf("expected positive values, actual %d packages, %d bytes, "+
			"%d earlier generations and %d storms", p.PackageCount, p.ArchiveSize, p.HistoryCount, p.StormCount)
	case min(p.PowerLossStorm, p.PartitionStorm) < 0 || max(p.PowerLossStorm, p.PartitionStorm) > p.StormCount:
		return fmt.Errorf("the power loss storm %d and the partition storm %d must be between 0 and %d",
			p.PowerLossStorm, p.PartitionStorm, p.StormCount)
	}
	return nil
}

// listHosts returns the indexes of the hosts of role. A peer's position among them is its machine index.
func (p *Plan) listHosts(role Role) (hostIndexes []int) {
	for hostIndex, host := range p.Hosts {
		if host.Role == role {
			hostIndexes = append(hostIndexes, hostIndex)
		}
	}
	return hostIndexes
}

func (p *Plan) findOrigin() HostSpec { return p.Hosts[p.listHosts(RoleOrigin)[0]] }

func (p *Plan) findRoleIndex(hostIndex int) int {
	return slices.Index(p.listHosts(p.Hosts[hostIndex].Role), hostIndex)
}

func (p *Plan) formatHostName(hostIndex int) string {
	return fmt.Sprintf("%s-%d", p.Hosts[hostIndex].Role, p.findRoleIndex(hostIndex))
}

func (p *Plan) generateStorms() []*workload.Trace {
	config := workload.NewStormConfig(p.Seed, len(p.listHosts(RolePeer)))
	config.Archive = workload.NewArchiveConfig(p.Seed, p.PackageCount, p.ArchiveSize)
	config.HistoryGenerationCount = p.HistoryCount
	config.StartWindow = p.StartWindow
	config.Servers.MirrorSyncDelay = p.MirrorSyncDelay
	config.Servers.TrackerCount = len(p.listHosts(RoleTracker))
	config.Servers.MirrorCount = len(p.listHosts(RoleMirror))
	storms := workload.GenerateStormSeries(config, p.StormCount, p.PowerLossStorm, p.PartitionStorm)
	if last := storms[len(storms)-1]; p.EndsWithPrefetch {
		last.RemoveClients()
		for upgradeIndex := range last.Upgrades {
			last.Upgrades[upgradeIndex].Start = 0
		}
	}
	return storms
}

func (p *Plan) computeFinalGeneration() int { return p.HistoryCount + p.StormCount }

// computePublishStart returns when the publish of generation starts.
func (p *Plan) computePublishStart(generation int) time.Duration {
	switch {
	case generation == 1:
		return 0
	case generation <= p.HistoryCount:
		return p.SetupTime + time.Duration(generation-2)*p.HistoryInterval
	default:
		return max(p.SetupTime, p.computePublishStart(p.HistoryCount)) + p.SettleTime +
			time.Duration(generation-p.HistoryCount-1)*p.Interval
	}
}

func (p *Plan) computeAuditStart() time.Duration {
	return p.computePublishStart(p.computeFinalGeneration() + 1)
}

// describeFaults names the faults of generation's storm, or returns "".
func (p *Plan) describeFaults(generation int) string {
	var faults []string
	if p.hasPowerLoss(generation) {
		faults = append(faults, "power loss")
	}
	if p.PartitionStorm > 0 && generation == p.HistoryCount+p.PartitionStorm {
		faults = append(faults, "partition")
	}
	return strings.Join(faults, ", ")
}

func (p *Plan) hasPowerLoss(generation int) bool {
	return p.PowerLossStorm > 0 && generation == p.HistoryCount+p.PowerLossStorm
}

// FormatSchedule returns the times at which the storms start, with their bounds.
func (p *Plan) FormatSchedule() string {
	var text strings.Builder
	for stormIndex, trace := range p.generateStorms() {
		generation, bound := trace.Publishes[0].Generation, trace.ComputeBound()
		fmt.Fprintf(&text, "second %.0f: storm %d, generation %d, %d upgrades, %.0f new MB, bound %.1f s, "+
			"wire time %.1f s %s\n",
			p.computePublishStart(generation).Seconds(),
			stormIndex+1, generation, len(trace.Upgrades), float64(sumPublishedBytes(trace))/1e6,
			bound.Wait().Seconds(), trace.ComputeWireTime().Seconds(), p.describeFaults(generation))
	}
	return text.String() + fmt.Sprintf("second %.0f: end\n", (p.computeAuditStart()+p.AuditTime).Seconds())
}

// sumPublishedBytes returns the size of the packages that the publish of trace adds.
func sumPublishedBytes(trace *workload.Trace) int64 {
	archive, generation := trace.Archive, trace.Publishes[0].Generation
	return workload.SumSizes(archive.ListChangedFiles(archive.ListPackageIndexes(), generation-1, generation))
}

// Prepare creates a swarm with binary, and writes it and the plan to planDirectory.
func (p *Plan) Prepare(ctx context.Context, binary, planDirectory string) error {
	if err := p.validate(); err != nil {
		return err
	}
	arguments := []string{
		"init", "--name", "multi-host", "--state-directory", filepath.Join(planDirectory, initDirectoryName),
	}
	for _, host := range p.Hosts {
		switch host.Role {
		case RoleOrigin, RoleMirror:
			arguments = append(arguments, "--"+string(host.Role), "http://"+host.formatAddress(servicePort))
		case RoleReplica, RoleTracker:
			arguments = append(arguments, "--"+string(host.Role), host.formatAddress(servicePort))
		case RolePeer:
		}
	}
	if _, err := testbed.NewLoopbackHost().RunCommand(testbed.NewCommand(ctx, binary, arguments...)); err != nil {
		return err
	}
	encoded, err := json.Marshal(p)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(planDirectory, planFileName), encoded, 0o644)
}

// LoadPlan reads the plan that [Plan.Prepare] wrote to planDirectory.
func LoadPlan(planDirectory string) (*Plan, error) {
	var plan Plan
	encoded, err := os.ReadFile(filepath.Join(planDirectory, planFileName))
	if err == nil {
		err = json.Unmarshal(encoded, &plan)
	}
	if err == nil {
		err = plan.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("load the plan in %s: %w", planDirectory, err)
	}
	return &plan, nil
}
