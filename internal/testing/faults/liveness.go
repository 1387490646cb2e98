package faults

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/peer"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// Limits that apply with [Options.EnforcesLimits].
const (
	serverFetchLimit  = 5 * time.Second
	neighborHeadLimit = 10 * time.Second
	// Within uploadRampLimit, a peer must send for one uploadRateWindow at minUploadRateRatio
	// of its rate before the faults. The time that TCP needs to open its window is thus not averaged in.
	uploadRampLimit    = 10 * time.Second
	uploadRateWindow   = time.Second
	minUploadRateRatio = 0.75
)

const (
	probeDirectory  = "probes"
	serverProbeSize = 100_000
	uploadProbeSize = 3_000_000
	// maxProbedUploadRate caps the expected rate, because higher rates depend on the host's load.
	maxProbedUploadRate  = 4 * workload.Mbit
	uploadSampleInterval = 100 * time.Millisecond
)

// selectTimeout returns limit if the run enforces limits.
func (r *run) selectTimeout(limit time.Duration) time.Duration {
	if r.enforcesLimits {
		return limit
	}
	return recoveryTimeout
}

// checkLiveness requires, without restarting any daemon, that the faults have left no lasting effect.
func (r *run) checkLiveness(ctx context.Context) error {
	if err := r.runProbes(ctx, r.probeServers, r.probeUploads, r.probeRosterReplicas); err != nil {
		return err
	}
	return r.runOnMachines(ctx, (*machine).waitUntilIdle)
}

// measureUploadRates sets each machine's expectedUploadRate before any fault.
func (r *run) measureUploadRates(ctx context.Context) error {
	if !r.enforcesLimits {
		return nil
	}
	err := r.runProbes(ctx, r.probeUploads)
	for _, m := range r.machines {
		m.expectedUploadRate = minUploadRateRatio * min(m.uploadRate, maxProbedUploadRate)
	}
	return err
}

// runProbes applies each probe to the ordinary peers, and then to the replica.
// Meanwhile the replica is on hold, because it would become a source of their probe files.
func (r *run) runProbes(ctx context.Context, probes ...func(context.Context, []*machine) error) error {
	groups := [][]*machine{r.machines}
	if !r.schedule.LacksReplica {
		groups = [][]*machine{r.machines[1:], r.machines[:1]}
	}
	for groupIndex, group := range groups {
		if err := r.machines[0].user.SetHold(ctx, groupIndex+1 < len(groups)); err != nil {
			return err
		}
		if err := r.waitForOriginGeneration(ctx, group); err != nil {
			return err
		}
		for _, probe := range probes {
			if err := probe(ctx, group); err != nil {
				return err
			}
		}
	}
	return os.RemoveAll(filepath.Join(r.publisher.Directory, probeDirectory))
}

func (r *run) waitForOriginGeneration(ctx context.Context, machines []*machine) error {
	origin, err := r.publisher.origin.fetchStatus(ctx)
	if err != nil {
		return err
	}
	return runOnGroup(ctx, machines, func(m *machine, ctx context.Context) error {
		_, err := m.waitForStatus(ctx, func(current status) bool { return current.Generation >= origin.Generation })
		return err
	})
}

// publishProbeFiles publishes one new file for each of machines, and sets its probePath.
func (r *run) publishProbeFiles(ctx context.Context, machines []*machine, size int) error {
	directory := filepath.Join(r.publisher.Directory, probeDirectory)
	err := errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o755))
	content := make([]byte, size)
	for _, m := range machines {
		rand.Read(content)
		m.probeHash = sha256.Sum256(content)
		m.probePath = fmt.Sprintf("%s/%d", probeDirectory, r.nameCount.Add(1))
		err = errors.Join(err, os.WriteFile(filepath.Join(r.publisher.Directory, m.probePath), content, 0o644))
	}
	if err != nil {
		return err
	}
	r.probeGeneration, err = r.publisher.publishNextVersion(ctx)
	return err
}

// fetchProbe waits for the generation of the probe files, and fetches path.
func (m *machine) fetchProbe(ctx context.Context, path string, timeout time.Duration) error {
	return testbed.WaitUntil(ctx, timeout, func(ctx context.Context) error {
		_, err := m.waitForStatus(ctx, func(current status) bool { return current.Generation >= m.run.probeGeneration })
		if err == nil {
			_, err = m.fetchPath(ctx, path)
		}
		return err
	})
}

// probeServers makes each of machines fetch a file that no peer has. A replica does so during its switch.
func (r *run) probeServers(ctx context.Context, machines []*machine) error {
	if err := r.publishProbeFiles(ctx, machines, serverProbeSize); err != nil {
		return err
	}
	return runOnGroup(ctx, machines, func(m *machine, ctx context.Context) error {
		startTime, timeout := time.Now(), r.selectTimeout(serverFetchLimit)
		if len(machines) == 1 && r.schedule.hasLargeWorkload() {
			timeout = recoveryTimeout // The replica first fetches every other new file.
		}
		if err := m.fetchProbe(ctx, m.probePath, timeout); err != nil {
			return fmt.Errorf("fetch a new file from a server: %w", err)
		}
		m.serverFetchDuration = time.Since(startTime)
		return nil
	})
}

// probeUploads makes each of machines the only source of a file that another peer downloads.
func (r *run) probeUploads(ctx context.Context, machines []*machine) error {
	size := serverProbeSize
	if r.enforcesLimits {
		size = uploadProbeSize
	}
	if err := r.publishProbeFiles(ctx, machines, size); err != nil {
		return err
	}
	if err := runOnGroup(ctx, machines, func(m *machine, ctx context.Context) error {
		return m.fetchProbe(ctx, m.probePath, recoveryTimeout)
	}); err != nil {
		return err
	}
	// Only machines[0] can be on hold, and it receives no probe.
	if err := r.waitForOriginGeneration(ctx, r.machines[1:]); err != nil {
		return err
	}
	r.mirrorsLackProbes.Store(true)
	defer r.mirrorsLackProbes.Store(false)
	return r.applyFault(ctx, r.schedule.newSustainedFault(findKind("origin/partition")), func() error {
		runUploads := func() error {
			if err := r.deleteRelayedProbes(ctx, machines); err != nil {
				return err
			}
			return runOnGroup(ctx, machines, (*machine).probeUpload)
		}
		if r.schedule.RosterReplicaCount == 0 {
			return runUploads()
		}
		return r.applyFault(ctx, r.schedule.newSustainedFault(findKind("replica/partition")), runUploads)
	})
}

// deleteRelayedProbes leaves each probe file with one source, although a neighbor may have relayed or cached it.
// The partial file of an ended relay remains, and is not served.
func (r *run) deleteRelayedProbes(ctx context.Context, sources []*machine) error {
	return testbed.WaitUntil(ctx, recoveryTimeout, func(ctx context.Context) (err error) {
		for _, m := range r.machines {
			if m.storesProbe("partial", sources...) {
				err = errors.Join(err, m.waitUntilIdle(ctx))
			}
			if m.storesProbe("blobs", sources...) {
				err = errors.Join(err, fmt.Errorf("%s: expected no probe file of another peer", m.node().Name),
					m.callMethod(ctx, peer.CleanMethod, control.Empty{}))
			}
		}
		return err
	})
}

// storesProbe reports whether that directory of m's store has the probe file of another machine among sources.
func (m *machine) storesProbe(directoryName string, sources ...*machine) bool {
	return slices.ContainsFunc(sources, func(source *machine) bool {
		_, err := os.Stat(m.formatPath(fmt.Sprintf("store/%s/%x", directoryName, source.probeHash)))
		return source != m && err == nil
	})
}

func (r *run) isHiddenProbe(request *http.Request) bool {
	return r.mirrorsLackProbes.Load() && strings.HasPrefix(request.URL.Path, "/"+probeDirectory+"/")
}

// selectReceiver returns the next ordinary peer that can open a session with m, and has no part of its probe file.
func (m *machine) selectReceiver() *machine {
	machines := m.run.machines
	candidates := slices.Concat(machines[slices.Index(machines, m)+1:], machines[1:])
	return candidates[max(0, slices.IndexFunc(candidates, func(other *machine) bool {
		canDial := !m.dropsInbound && (!m.isInSite() || other.isInSite())
		// No connect-back is requested from a peer on the same LAN.
		canRequestConnectBack := !other.dropsInbound && !other.isInSite()
		return other != m && (canDial || canRequestConnectBack) && !other.storesProbe("partial", m)
	}))]
}

func (m *machine) isInSite() bool { return slices.Contains(m.run.siteHosts, m.node().Host) }

// probeUpload sets m.uploadRate to the highest rate of its interface in any uploadRateWindow while a receiver
// downloads its probe file. It returns as soon as that reaches a nonzero m.expectedUploadRate.
func (m *machine) probeUpload(ctx context.Context) error {
	receiver, timeout := m.selectReceiver(), recoveryTimeout
	if m.expectedUploadRate > 0 {
		timeout = uploadRampLimit
	}
	meter := uploadMeter{host: m.node().Host}
	if _, err := meter.sampleRate(); err != nil {
		return err
	}
	downloadResult := make(chan error, 1)
	stopDownload := m.run.startBackgroundTask(ctx, func(ctx context.Context) error {
		downloadResult <- receiver.fetchProbe(ctx, m.probePath, timeout)
		return nil
	})
	defer func() { _ = stopDownload() }() // The task returns nil.
	m.uploadRate = 0
	var downloadError error
	for isFinished := false; !isFinished; {
		select {
		case downloadError = <-downloadResult:
			isFinished = true
		case <-time.After(uploadSampleInterval):
		}
		rate, err := meter.sampleRate()
		m.uploadRate = max(m.uploadRate, rate)
		m.uploadRampDuration = time.Since(meter.sampleTimes[0])
		if err != nil || (m.expectedUploadRate > 0 && m.uploadRate >= m.expectedUploadRate) {
			return err
		}
	}
	if downloadError == nil && m.expectedUploadRate == 0 {
		return nil
	}
	return errors.Join(fmt.Errorf("upload to %s: expected at least %.0f bytes/s, actual %.0f",
		receiver.node().Name, m.expectedUploadRate, m.uploadRate), downloadError)
}

// uploadMeter samples the bytes that a host has sent.
type uploadMeter struct {
	host        *testbed.Host
	sampleTimes []time.Time
	sentBytes   []int64
}

// sampleRate returns the rate over the shortest period of at least uploadRateWindow that ends now.
func (u *uploadMeter) sampleRate() (workload.Rate, error) {
	counters, err := u.host.ReadCounters()
	now := time.Now()
	u.sampleTimes = append(u.sampleTimes, now)
	u.sentBytes = append(u.sentBytes, counters.SentBytes)
	firstIndex, _ := slices.BinarySearchFunc(u.sampleTimes, now.Add(-uploadRateWindow), time.Time.Compare)
	firstIndex = max(0, firstIndex-1)
	duration := max(uploadRateWindow, now.Sub(u.sampleTimes[firstIndex]))
	return workload.Rate(float64(counters.SentBytes-u.sentBytes[firstIndex]) / duration.Seconds()), err
}

// waitUntilIdle waits until the peer has no download, request, slot or reservation.
func (m *machine) waitUntilIdle(ctx context.Context) error {
	_, err := m.waitForStatus(ctx, func(current status) bool {
		for _, count := range current.Resources {
			if count != 0 {
				return false
			}
		}
		return current.DownloadCount == 0
	})
	if err != nil {
		return fmt.Errorf("expected no download or resource while idle: %w", err)
	}
	return nil
}

// checkHeadCrossesSessions separates the ordinary peer with the most sessions from every server, and
// requires that it follows the next generation.
func (r *run) checkHeadCrossesSessions(ctx context.Context) error {
	neighborCounts := make([]int, len(r.machines))
	for peerIndex, m := range r.machines {
		current, err := m.fetchStatus(ctx)
		if err != nil {
			return err
		}
		neighborCounts[peerIndex] = current.NeighborCount
	}
	fault := r.schedule.newSustainedFault(findKind("peer/no-servers"))
	target := slices.MaxFunc(fault.Targets[1:], func(first, second int) int {
		return cmp.Compare(neighborCounts[first], neighborCounts[second])
	})
	fault.Targets = []int{target}
	return r.applyFault(ctx, fault, func() error {
		if _, err := r.publisher.publishNextVersion(ctx); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, r.selectTimeout(neighborHeadLimit))
		defer cancel()
		return r.waitForOriginGeneration(ctx, r.machines[target:target+1])
	})
}
