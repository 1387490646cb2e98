package multihost

import (
	"cmp"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/testing/bench"
	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/workload"
)

// merger holds the results of all hosts. Its slices are indexed by host.
type merger struct {
	plan      *Plan
	startTime time.Time
	records   [][]record
	series    [][]bench.HostSample
}

// Merge reads the result files at any depth below resultDirectory, checks the promises and
// reports each storm. A missing or failed host is part of the summary, not an error.
func Merge(plan *Plan, resultDirectory string) (*Summary, error) {
	m := &merger{plan: plan}
	summary := &Summary{HostCount: len(plan.Hosts)}
	var err error
	summary.HostErrors, err = m.readResults(resultDirectory)
	if err != nil {
		return nil, err
	}
	storms := plan.generateStorms()
	for _, trace := range storms {
		scenarioName := "storm"
		if trace.HasPrefetch {
			scenarioName = "prefetch-storm"
		}
		scenario, err := workload.FindScenario(scenarioName)
		if err != nil {
			return nil, err
		}
		summary.Storms = append(summary.Storms, m.summarizeStorm(trace, scenario.ComputeTargets(trace)))
	}
	reference, err := buildReference(storms[0].Archive)
	if err != nil {
		return nil, err
	}
	summary.EventCount, summary.Violations = reference.checkHistory(plan, m.records)
	return summary, nil
}

func (m *merger) readResults(resultDirectory string) (hostErrors []string, err error) {
	pathsByName := make(map[string]string)
	if err := filepath.WalkDir(resultDirectory, func(path string, _ fs.DirEntry, err error) error {
		if name, isResult := strings.CutSuffix(filepath.Base(path), resultSuffix); isResult {
			if otherPath, exists := pathsByName[name]; exists {
				return fmt.Errorf("%s and %s are results of the same host", otherPath, path)
			}
			pathsByName[name] = path
		}
		return err
	}); err != nil {
		return nil, err
	}
	for hostIndex := range m.plan.Hosts {
		name := m.plan.formatHostName(hostIndex)
		var records []record
		if path, exists := pathsByName[name]; exists {
			if records, err = readResult(path); err != nil {
				return nil, fmt.Errorf("read %s: %w", path, err)
			}
		}
		for _, current := range records {
			if current.Error != "" {
				hostErrors = append(hostErrors, fmt.Sprintf("host %d (%s): %s", hostIndex, name, current.Error))
			}
			if current.isStart() {
				if !m.startTime.IsZero() && !m.startTime.Equal(current.StartTime) {
					return nil, fmt.Errorf("%s: expected the start time %s, actual %s",
						pathsByName[name], m.startTime, current.StartTime)
				}
				m.startTime = current.StartTime
			}
		}
		if !slices.ContainsFunc(records, func(current record) bool { return current.Finished }) {
			hostErrors = append(hostErrors,
				fmt.Sprintf("host %d (%s) did not finish; it has %d records", hostIndex, name, len(records)))
		}
		m.records = append(m.records, records)
		m.series = append(m.series,
			buildSeries(records, m.plan.computePublishStart(m.plan.HistoryCount+1), m.plan.computeAuditStart()))
	}
	return hostErrors, nil
}

func (m *merger) summarizeStorm(trace *workload.Trace, targets workload.Targets) *StormSummary {
	plan, generation := m.plan, trace.Publishes[0].Generation
	publishStart := plan.computePublishStart(generation)
	storm := &StormSummary{
		Generation: generation, Faults: plan.describeFaults(generation), RestartCounts: make(map[Role]int),
	}
	hostsByRole := make(map[Role][]bench.HostMeasurements)
	var restartedWaits []bench.Seconds
	for hostIndex, spec := range plan.Hosts {
		host := m.collectMeasurements(hostIndex, storm)
		hostsByRole[spec.Role] = append(hostsByRole[spec.Role], host)
		if host.HasRestarted {
			storm.RestartCounts[spec.Role]++
			if host.Upgrade != nil {
				restartedWaits = append(restartedWaits, bench.Seconds(host.Upgrade.Wait.Seconds()))
			}
		}
	}
	acknowledgement := m.findAcknowledgement(generation)
	run := bench.ExternalRun{
		Name: fmt.Sprintf("generation-%d", generation), Trace: trace, HasFaults: storm.Faults != "",
		Epoch: m.startTime.Add(acknowledgement.Time), FirstSampleTime: m.startTime.Add(publishStart),
		Origin: hostsByRole[RoleOrigin][0], Replicas: hostsByRole[RoleReplica], Trackers: hostsByRole[RoleTracker],
		Mirrors: hostsByRole[RoleMirror], Peers: hostsByRole[RolePeer], Targets: targets,
	}
	storm.Report, storm.RestartedWait = run.BuildReport(), bench.ComputeDistribution(restartedWaits)
	storm.Report.PublishSeconds = (acknowledgement.Time - publishStart).Seconds()
	storm.UpgraderBound = computeUpgraderBound(*trace).Seconds()
	storm.Breakdown = computeBreakdown(m.listTimedUpgrades(trace, run.Peers, acknowledgement))
	storm.addFaultCriteria(plan.hasPowerLoss(generation))
	return storm
}

// computeUpgraderBound returns the bound of trace if only the upgrading machines upload.
func computeUpgraderBound(trace workload.Trace) time.Duration {
	const idleUplink workload.Rate = 1 // Zero would be unlimited.
	trace.Machines = slices.Clone(trace.Machines)
	for machineIndex := range trace.Machines {
		if !slices.ContainsFunc(trace.Upgrades, func(upgrade workload.Upgrade) bool {
			return upgrade.MachineIndex == machineIndex
		}) {
			trace.Machines[machineIndex].Class.Uplink = idleUplink
		}
	}
	return trace.ComputeBound().Wait()
}

// findAcknowledgement returns the first acknowledgement of generation, or one at the audit that no head reaches.
func (m *merger) findAcknowledgement(generation int) record {
	for _, current := range m.records[m.plan.listHosts(RoleOrigin)[0]] {
		if current.isAcknowledgement() && current.Event.ArchiveVersion == generation {
			return current
		}
	}
	return record{Time: m.plan.computeAuditStart(), Event: &checker.Event{Generation: math.MaxUint64}}
}

// listTimedUpgrades returns the finished upgrades of the peers that did not restart. peers is indexed by machine.
func (m *merger) listTimedUpgrades(
	trace *workload.Trace, peers []bench.HostMeasurements, acknowledgement record,
) (upgrades []*timedUpgrade) {
	hostIndexes := m.plan.listHosts(RolePeer)
	for _, upgrade := range trace.Upgrades {
		hostIndex := hostIndexes[upgrade.MachineIndex]
		for _, current := range m.records[hostIndex] {
			if current.Generation == upgrade.Generation && current.Timeline != nil && current.Upgrade.Error == "" &&
				!peers[upgrade.MachineIndex].HasRestarted {
				timed := newTimedUpgrade(trace, upgrade, current, acknowledgement)
				timed.machine = cmp.Or(m.plan.Hosts[hostIndex].Machine, m.plan.Hosts[hostIndex].Address)
				upgrades = append(upgrades, timed)
			}
		}
	}
	return upgrades
}

// collectMeasurements returns a host's part of storm, and adds its retried errors to storm.
func (m *merger) collectMeasurements(hostIndex int, storm *StormSummary) bench.HostMeasurements {
	plan, spec := m.plan, m.plan.Hosts[hostIndex]
	sampleCount := int(plan.Interval / time.Second)
	firstIndex := (storm.Generation - plan.HistoryCount - 1) * sampleCount
	host := bench.HostMeasurements{
		Address: spec.Address, Site: spec.Site, Samples: m.series[hostIndex][firstIndex : firstIndex+sampleCount+1],
	}
	for _, current := range m.records[hostIndex] {
		offset := current.Time - plan.computePublishStart(storm.Generation)
		if current.isStart() && 0 <= offset && offset < plan.Interval {
			host.HasRestarted = true
		}
		if current.Generation == storm.Generation && current.Upgrade != nil {
			host.Upgrade = current.Upgrade
		}
		if current.Generation == storm.Generation && current.RetriedError != "" {
			storm.RetriedErrors = append(storm.RetriedErrors, fmt.Sprintf("%s at %s: %s",
				plan.formatHostName(hostIndex), current.Time.Round(time.Millisecond), current.RetriedError))
		}
	}
	return host
}

// addFaultCriteria requires that a planned power loss happened, and that no other restart did.
func (s *StormSummary) addFaultCriteria(hasPowerLoss bool) {
	if hasPowerLoss {
		for _, role := range []Role{RoleOrigin, RoleTracker, RolePeer} {
			s.Report.Criteria = append(s.Report.Criteria, bench.Criterion{
				Name: fmt.Sprintf("%s restarts", role), Detail: fmt.Sprintf("%d, at least 1", s.RestartCounts[role]),
				Passed: s.RestartCounts[role] > 0,
			})
		}
	} else {
		s.Report.RequireAtMost("roles with an unplanned restart", float64(len(s.RestartCounts)), 0)
	}
	if s.Faults == "" {
		s.Report.RequireAtMost("failed requests", float64(len(s.RetriedErrors)), 0)
	}
}
