package packagestorm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const aptSettings = `Acquire::Languages "none";`

// unpackScript writes the files and the control files of the package $1, named $2, to the directory $3. It omits
// /etc, whose files would configure apt.
const unpackScript = `mkdir -p "$3.new/var/lib/dpkg/info" && dpkg-deb --raw-extract "$1" "$3.new" && cd "$3.new" &&
name=$2$(sed -n 's/^Multi-Arch: same/:amd64/p' DEBIAN/control) && rm DEBIAN/control &&
for file in $(ls DEBIAN); do mv "DEBIAN/$file" "var/lib/dpkg/info/$name.$file"; done && rm -rf DEBIAN etc &&
mv "$3.new" "$3"`

const prefetchPollingInterval = 500 * time.Millisecond

// unpackMutex serializes the machines of one process, which share the unpacked packages.
var unpackMutex sync.Mutex

// upgrader is a machine with its peer and its apt.
type upgrader struct {
	*host
	machineIndex int
	peer         *testbed.Node
	apt          *testbed.AptRoot
}

func (h *host) runMachine(ctx context.Context, machineIndex int) error {
	u := &upgrader{host: h, machineIndex: machineIndex}
	if err := errors.Join(h.shapeLink(ctx, h.Machines[machineIndex].Class), u.createAptRoot()); err != nil {
		return err
	}
	var setup errgroup.Group
	measure := u.measureUpgrade
	if h.UsesStockApt {
		measure = u.measureStockUpgrade
		setup.Go(func() error { return u.fetchStockLists(ctx) })
	} else {
		if err := u.createPeer(ctx); err != nil {
			return err
		}
		defer u.peer.Kill()
		setup.Go(func() error { return u.installFiles(ctx) })
		setup.Go(func() error { return u.replayHistory(ctx) })
	}
	if err := setup.Wait(); err != nil {
		return err
	}
	// The setup's writes must not delay the syncs of the storm.
	if _, err := h.runCommand(ctx, "sync", "--file-system", h.directory); err != nil {
		return err
	}
	if err := h.putValue(ctx, fmt.Sprint("ready/", machineIndex), nil); err != nil {
		return err
	}
	if _, err := h.waitForValue(ctx, fmt.Sprint("published/", h.timedGeneration())); err != nil {
		return err
	}
	// The peer keeps uploading until the end. That request starts first, because the last result stops the server.
	storm, ctx := errgroup.WithContext(ctx)
	storm.Go(func() error {
		_, err := h.waitForValue(ctx, "end")
		return err
	})
	storm.Go(func() error {
		encoded, err := json.Marshal(measure(ctx))
		return errors.Join(err, h.putValue(ctx, fmt.Sprint("result/", machineIndex), encoded))
	})
	return storm.Wait()
}

func (u *upgrader) formatMirrorURL() string {
	return "http://" + u.formatServerAddress(1+u.machineIndex%mirrorCount, servicePort) + "/"
}

func (u *upgrader) createAptRoot() (err error) {
	u.apt, err = testbed.NewStockAptRoot(u.network, u.joinPath("root"), u.Archive.ExportKeyring(), u.formatMirrorURL())
	if err != nil {
		return err
	}
	var status []byte
	for _, pairIndex := range u.Machines[u.machineIndex].Installed {
		installed := u.selectVersion(pairIndex, u.Machines[u.machineIndex].Generation)
		status = fmt.Appendf(status, "%sStatus: install ok installed\nInstalled-Size: %d\n\n",
			installed.formatIdentity(), installed.Plain.Size>>10)
	}
	return errors.Join(os.WriteFile(u.apt.StatusPath(), status, 0o644),
		os.WriteFile(u.joinPath("root/etc/apt/apt.conf.d/60storm"), []byte(aptSettings), 0o644))
}

func (u *upgrader) createPeer(ctx context.Context) error {
	swarmPath := u.joinPath("swarm.toml")
	u.peer = u.newNode("peer", fmt.Sprint("peer-", u.machineIndex), servicePort,
		"--swarm", swarmPath, "--dpkg-status", u.apt.StatusPath(), "--mdns=false", "--port-mapping=false")
	if u.Prefetch {
		u.peer.Flags = append(u.peer.Flags, "--prefetch=installed")
	}
	u.peer.Flags, u.peer.GatewayAddress = append(u.peer.Flags, u.PeerFlags...), gatewayAddress
	u.peer.Environment = []string{
		"DBUS_SYSTEM_BUS_ADDRESS=unix:path=" + u.joinPath("bus"), "APT_CONFIG=" + u.joinPath("root/apt.conf"),
	}
	_, err := u.runCommand(ctx, u.Binary, "apt", "enable", "--apt-root", u.apt.Directory,
		"--archive-url", u.formatMirrorURL(), "--gateway", gatewayAddress, "--state-directory", u.peer.StateDirectory)
	if err != nil {
		return err
	}
	swarm, err := u.waitForValue(ctx, "swarm")
	return errors.Join(err, os.WriteFile(swarmPath, swarm, 0o644))
}

// installFiles links the files of the packages that the upgrade replaces into the machine's root directory.
func (u *upgrader) installFiles(ctx context.Context) error {
	files := u.findUpgrade(u.machineIndex).Files
	if !u.HasInstalledFiles || len(files) == 0 {
		return nil
	}
	arguments := []string{"--archive", "--link", "--force", "--target-directory", u.apt.Directory}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	unpackMutex.Lock()
	for _, file := range files {
		old := u.selectVersion(file.PackageIndex, u.Machines[u.machineIndex].Generation)
		directory := filepath.Join(u.WorkDirectory, "unpacked", old.SHA256.String())
		arguments = append(arguments, directory+"/.")
		if _, err := os.Stat(directory); err != nil {
			group.Go(func() error {
				packagePath := filepath.Join(u.PoolDirectory, old.Path)
				_, err := u.runCommand(ctx, "sh", "-c", unpackScript, "sh", packagePath, old.Name, directory)
				return err
			})
		}
	}
	err := group.Wait()
	unpackMutex.Unlock()
	if err == nil {
		_, err = u.runCommand(ctx, "cp", arguments...)
	}
	if u.bases[u.machineIndex].isMinimal {
		for _, name := range []string{"doc", "info", "locale", "man"} {
			err = errors.Join(err, os.RemoveAll(u.joinPath("root/usr/share", name)))
		}
	}
	return err
}

// replayHistory starts the peer in the machine's last generation, holds it there, and imports what the machine
// would have stored by then.
func (u *upgrader) replayHistory(ctx context.Context) error {
	machine := u.Machines[u.machineIndex]
	if _, err := u.waitForValue(ctx, fmt.Sprint("published/", machine.Generation)); err != nil {
		return err
	}
	if err := u.peer.Start(ctx); err != nil {
		return err
	}
	if err := u.refreshIndexes(ctx, machine.Generation); err != nil {
		return err
	}
	if _, err := u.peer.RunCommand(ctx, "hold"); err != nil {
		return err
	}
	var paths []string
	directory := u.joinPath("import")
	err := os.Mkdir(directory, 0o755)
	for _, pairIndex := range machine.Installed {
		for _, change := range u.listChanges(pairIndex, 1, machine.Generation) {
			paths, err = append(paths, change.New.Path), errors.Join(err, u.copyUsedDeltas(change, directory))
		}
	}
	if u.HasStoredPackages && (u.bases[u.machineIndex].storesPackages || !u.HasInstalledFiles) {
		for _, file := range u.findUpgrade(u.machineIndex).Files {
			paths = append(paths, u.selectVersion(file.PackageIndex, machine.Generation).Path)
		}
	}
	slices.Sort(paths)
	paths = slices.Compact(paths)
	putErr := u.putValue(ctx, fmt.Sprint("held/", u.machineIndex), nil)
	if err := errors.Join(err, putErr, u.linkFromPool(directory, paths...)); err != nil {
		return err
	}
	if _, err := u.peer.RunCommand(ctx, "import", directory); err != nil ||
		machine.Generation < u.HistoryGenerationCount {
		return err
	}
	_, err = u.peer.RunCommand(ctx, "unhold")
	return err
}

func (u *upgrader) refreshIndexes(ctx context.Context, expectedGeneration int) error {
	return testbed.WaitUntil(ctx, u.Timeout, func(ctx context.Context) error {
		generation, err := u.apt.Refresh(ctx, u.Archive)
		if err == nil && generation != expectedGeneration {
			return fmt.Errorf("apt's lists: expected generation %d, actual %d", expectedGeneration, generation)
		}
		return err
	})
}

// fetchStockLists gives apt the lists of the machine's last generation.
func (u *upgrader) fetchStockLists(ctx context.Context) error {
	generation := u.Machines[u.machineIndex].Generation
	if _, err := u.waitForValue(ctx, fmt.Sprint("published/", generation)); err != nil {
		return err
	}
	return errors.Join(u.refreshIndexes(ctx, generation), u.putValue(ctx, fmt.Sprint("held/", u.machineIndex), nil))
}

func (u *upgrader) newResult(upgrade workload.Upgrade) MachineResult {
	machine := u.Machines[u.machineIndex]
	return MachineResult{
		MachineIndex: u.machineIndex, Class: machine.Class.Name, Lag: u.HistoryGenerationCount - machine.Generation,
		PackageBytes: workload.SumSizes(upgrade.Files), DownlinkRate: float64(machine.Class.Downlink),
	}
}

// measureStockUpgrade is like [upgrader.measureUpgrade] for a machine without a peer. It takes no samples.
func (u *upgrader) measureStockUpgrade(ctx context.Context) MachineResult {
	upgrade := u.findUpgrade(u.machineIndex)
	startTime, result := time.Now().Add(upgrade.Start), u.newResult(upgrade)
	before, beforeErr := u.link.ReadCounters()
	err := u.runClient(ctx, upgrade, startTime, &result)
	result.Wait, result.PayloadBytes = time.Since(startTime), result.PackageBytes
	after, afterErr := u.link.ReadCounters()
	result.LinkBytes = after.ReceivedBytes - before.ReceivedBytes
	if err == nil {
		_, err = u.verifyCache(upgrade)
	}
	if err := errors.Join(err, beforeErr, afterErr); err != nil {
		result.Error = err.Error()
	}
	return result
}

// measureUpgrade is called at the acknowledgement of the timed publish.
func (u *upgrader) measureUpgrade(ctx context.Context) MachineResult {
	upgrade := u.findUpgrade(u.machineIndex)
	startTime := time.Now()
	if !u.Prefetch {
		startTime = startTime.Add(upgrade.Start)
	}
	result := u.newResult(upgrade)
	before, beforeErr := u.peer.FetchStatus(ctx)
	meter := newUsageMeter(u, startTime)
	finished := make(chan error)
	go func() { finished <- u.runUpgrade(ctx, upgrade, startTime, &result) }()
	var err error
	for isRunning := true; isRunning; {
		select {
		case err = <-finished:
			result.Wait, isRunning = time.Since(startTime), false
		case <-time.After(samplingInterval):
		}
		meter.addSample()
	}
	after, afterErr := u.peer.FetchStatus(ctx)
	result.PayloadBytes = sumReceivedBytes(after) - sumReceivedBytes(before)
	last := meter.samples[len(meter.samples)-1]
	result.Samples, result.PeakResidentBytes = meter.samples, meter.peakResidentBytes
	result.CPUSeconds, result.LinkBytes = last.CPUSeconds, last.ReceivedBytes
	if err == nil && !u.Prefetch {
		result.PlainBytes, err = u.verifyCache(upgrade)
	}
	if err := errors.Join(err, beforeErr, afterErr, meter.err); err != nil {
		result.Error = err.Error()
	}
	return result
}

func sumReceivedBytes(status testbed.Status) int64 {
	return status.BytesFromPeers + status.BytesFromMirrors + status.BytesFromOrigin
}

func (u *upgrader) runUpgrade(
	ctx context.Context, upgrade workload.Upgrade, startTime time.Time, result *MachineResult,
) error {
	if _, err := u.peer.RunCommand(ctx, "unhold"); err != nil {
		return err
	}
	if u.Prefetch {
		return u.waitForPrefetch(ctx, upgrade)
	}
	return u.runClient(ctx, upgrade, startTime, result)
}

// runClient waits until startTime, refreshes apt's lists and fetches the files of upgrade, unless it has none.
func (u *upgrader) runClient(
	ctx context.Context, upgrade workload.Upgrade, startTime time.Time, result *MachineResult,
) error {
	if len(upgrade.Files) == 0 {
		return nil
	}
	if err := errors.Join(testbed.SleepUntil(ctx, startTime), u.refreshIndexes(ctx, u.timedGeneration())); err != nil {
		return err
	}
	result.UpdateDuration = time.Since(startTime)
	return u.runApt(ctx, upgrade, result)
}

func (u *upgrader) waitForPrefetch(ctx context.Context, upgrade workload.Upgrade) error {
	ctx, cancel := context.WithTimeout(ctx, u.Timeout)
	defer cancel()
	for files := slices.Clone(upgrade.Files); len(files) > 0; {
		time.Sleep(prefetchPollingInterval)
		listed, err := u.peer.ListFiles(ctx)
		if err != nil {
			return fmt.Errorf("wait for the prefetch of %d files: %w", len(files), err)
		}
		files = slices.DeleteFunc(files, func(file workload.File) bool {
			expectedHash := u.pairs[file.PackageIndex].New.SHA256.String()
			return slices.ContainsFunc(listed, func(stored testbed.ListedFile) bool {
				return stored.Complete && stored.SHA256 == expectedHash
			})
		})
	}
	return nil
}
