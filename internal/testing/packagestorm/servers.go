package packagestorm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/format/plainlist"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// runOrigin publishes the generations, and collects the results.
func (h *host) runOrigin(ctx context.Context) (*Report, error) {
	h.link.ExemptPort = valuePort
	if err := h.shapeLink(ctx, workload.Class{Uplink: h.Servers.OriginUplink}); err != nil {
		return nil, err
	}
	server, err := h.startHTTPServer(valuePort, http.StripPrefix("/"+h.RunName+"/", &valueServer{}))
	if err != nil {
		return nil, err
	}
	defer server.Close()
	nodes, err := h.startServers(ctx)
	for _, node := range nodes {
		defer node.Kill()
	}
	if err != nil {
		return nil, err
	}
	machineIndexes, err := h.publishHistory(ctx, nodes[0])
	if err != nil {
		return nil, err
	}
	before, beforeErr := h.link.ReadCounters()
	publishDuration, err := h.publishGeneration(ctx, nodes[0], h.timedGeneration())
	if err != nil {
		return nil, err
	}
	report := &Report{
		Bound: h.ComputeBound().Wait(), CompulsoryBytes: h.ComputeCompulsoryBytes(), PublishDuration: publishDuration,
		AbsentCount: h.MachineCount - len(machineIndexes), Machines: h.collectResults(ctx, machineIndexes),
	}
	after, afterErr := h.link.ReadCounters()
	report.OriginBytes = after.SentBytes - before.SentBytes
	err = errors.Join(beforeErr, afterErr, h.putValue(ctx, "end", nil))
	for mirrorIndex := range mirrorCount {
		var sentBytes int64
		err = errors.Join(err, h.waitForJSON(ctx, fmt.Sprint("sent/", 1+mirrorIndex), &sentBytes))
		report.MirrorBytes += sentBytes
	}
	// The last mirror may not have received its response yet.
	shutdownContext, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_ = server.Shutdown(shutdownContext)
	return report, err
}

func (h *host) waitForJSON(ctx context.Context, name string, value any) error {
	encoded, err := h.waitForValue(ctx, name)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, value)
}

// startServers returns the origin and then the trackers, also after an error.
func (h *host) startServers(ctx context.Context) ([]*testbed.Node, error) {
	nodes := []*testbed.Node{
		h.newNode("origin", "origin", servicePort, fmt.Sprint("--delta-threads=", deltaThreadCount)),
	}
	arguments := []string{
		"init", "--name=package-storm", "--state-directory", h.joinPath("origin"),
		"--origin", "http://" + h.formatServerAddress(0, servicePort),
	}
	for mirrorIndex := range mirrorCount {
		arguments = append(arguments, "--mirror", "http://"+h.formatServerAddress(1+mirrorIndex, servicePort))
	}
	swarmPath := h.joinPath("origin/swarm.toml")
	for trackerIndex := range h.Servers.TrackerCount {
		port, keyPath := valuePort+1+trackerIndex, h.joinPath(fmt.Sprintf("origin/trackers/%d.key", trackerIndex))
		arguments = append(arguments, "--tracker", h.formatServerAddress(0, uint16(port)))
		name := fmt.Sprint("tracker-", trackerIndex)
		nodes = append(nodes, h.newNode("tracker", name, port, "--swarm", swarmPath, "--key", keyPath))
	}
	_, initErr := h.runCommand(ctx, h.Binary, arguments...)
	swarm, readErr := os.ReadFile(swarmPath)
	if err := errors.Join(initErr, readErr); err != nil {
		return nodes, err
	}
	return nodes, errors.Join(testbed.StartNodes(ctx, nodes), h.putValue(ctx, "swarm", swarm))
}

// publishHistory publishes each earlier generation and waits for the machines that stay on it. It returns the
// indexes of those that became ready.
func (h *host) publishHistory(ctx context.Context, origin *testbed.Node) ([]int, error) {
	var heldIndexes []int
	for generation := 1; generation <= h.HistoryGenerationCount; generation++ {
		if _, err := h.publishGeneration(ctx, origin, generation); err != nil {
			return nil, err
		}
		// A peer remembers a mirror that has not answered.
		h.waitForHosts(ctx, fmt.Sprint("synchronized/", generation), []int{1, mirrorCount})
		if err := h.putValue(ctx, fmt.Sprint("published/", generation), nil); err != nil {
			return nil, err
		}
		var machineIndexes []int
		for machineIndex, machine := range h.Machines {
			if machine.Generation == generation {
				machineIndexes = append(machineIndexes, machineIndex)
			}
		}
		heldIndexes = append(heldIndexes, h.waitForHosts(ctx, "held", machineIndexes)...)
	}
	readyIndexes := h.waitForHosts(ctx, "ready", heldIndexes)
	slog.Info("the history is complete", "machine_count", len(readyIndexes))
	// Peers announce imported files in batches.
	return readyIndexes, testbed.SleepUntil(ctx, time.Now().Add(h.SettleTime))
}

// waitForHosts returns those of indexes for which the value PREFIX/INDEX is set within setupTimeout.
func (h *host) waitForHosts(ctx context.Context, prefix string, indexes []int) (setIndexes []int) {
	deadline := time.Now().Add(setupTimeout)
	for _, hostIndex := range indexes {
		ctx, cancel := context.WithTimeout(ctx, max(time.Until(deadline), time.Second))
		if _, err := h.waitForValue(ctx, fmt.Sprint(prefix, "/", hostIndex)); err == nil {
			setIndexes = append(setIndexes, hostIndex)
		}
		cancel()
	}
	return setIndexes
}

func (h *host) collectResults(ctx context.Context, machineIndexes []int) (results []MachineResult) {
	deadline := time.Now().Add(h.Timeout)
	for _, machineIndex := range machineIndexes {
		ctx, cancel := context.WithTimeout(ctx, max(time.Until(deadline), 0)+10*time.Second)
		result := MachineResult{MachineIndex: machineIndex}
		if err := h.waitForJSON(ctx, fmt.Sprint("result/", machineIndex), &result); err != nil {
			result.Error = err.Error()
		}
		cancel()
		results = append(results, result)
	}
	return results
}

// publishGeneration returns the duration of the publish command.
func (h *host) publishGeneration(ctx context.Context, origin *testbed.Node, generation int) (time.Duration, error) {
	archiveDirectory := h.joinPath("archive")
	err := h.writeArchive(generation)
	if err == nil && (!h.BuildsDeltas || generation != h.timedGeneration()) {
		err = h.prepareDeltas(ctx, origin, generation)
	}
	if err != nil {
		return 0, err
	}
	startTime := time.Now()
	if _, err := origin.RunCommand(ctx, "publish", archiveDirectory); err != nil {
		return 0, err
	}
	duration := time.Since(startTime)
	var putErr error
	arguments := []string{"--create", "--directory", archiveDirectory}
	if generation == h.timedGeneration() {
		putErr = h.putValue(ctx, fmt.Sprint("published/", generation), nil)
		arguments = append(arguments, fmt.Sprint("--newer-mtime=@", startTime.Unix()-1))
	}
	metadata, tarErr := h.runCommand(ctx, "tar", append(arguments, index.MetadataDirectory)...)
	return duration, errors.Join(putErr, tarErr, h.putValue(ctx, fmt.Sprint("metadata/", generation), metadata))
}

func (f packageFile) formatIdentity() string {
	return fmt.Sprintf("Package: %s\nVersion: %s\nArchitecture: %s\n", f.Name, f.Version, f.Architecture)
}

// writeArchive changes the archive directory to generation. The packages have no relations in its index, so that
// any subset of them is a valid installation.
func (h *host) writeArchive(generation int) (err error) {
	var stanzas []string
	plainForms := map[index.Hash]plainlist.Form{}
	for pairIndex := range h.pairs {
		live := h.selectVersion(pairIndex, generation)
		if live.Plain.Size > 0 {
			plainForms[live.SHA256] = live.Plain
		}
		stanzas = append(stanzas,
			fmt.Sprintf("%sFilename: %s\nSize: %d\nSHA256: %s\n\n",
				live.formatIdentity(), live.Path, live.Size, live.SHA256))
		for _, change := range h.listChanges(pairIndex, 1, generation) {
			err = errors.Join(err, os.RemoveAll(h.joinPath("archive", change.Old.Path)))
		}
		if _, statErr := os.Stat(h.joinPath("archive", live.Path)); statErr != nil {
			err = errors.Join(err, h.copyFromPool(live.Path))
		}
	}
	return errors.Join(err,
		workload.WriteIndexes(h.Archive, h.joinPath("archive"), generation, stanzas, plainlist.Encode(plainForms)))
}

// copyFromPool does not link the file, because a publish refuses a file whose link count another host changes.
func (h *host) copyFromPool(relativePath string) error {
	content, err := os.ReadFile(filepath.Join(h.PoolDirectory, relativePath))
	path := h.joinPath("archive", relativePath)
	return errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o644))
}

// runMirror serves each earlier generation at once, and the timed one after the delay of the mirrors.
func (h *host) runMirror(ctx context.Context, hostIndex int) error {
	h.link.ExemptPort = valuePort
	if err := h.shapeLink(ctx, workload.Class{Uplink: h.Servers.MirrorUplink}); err != nil {
		return err
	}
	server, err := h.startHTTPServer(servicePort, http.FileServer(http.Dir(h.joinPath("archive"))))
	if err != nil {
		return err
	}
	defer server.Close()
	for generation := 1; generation <= h.HistoryGenerationCount; generation++ {
		err := h.synchronizeMirror(ctx, generation, 0)
		putErr := h.putValue(ctx, fmt.Sprint("synchronized/", generation, "/", hostIndex), nil)
		if err := errors.Join(err, putErr); err != nil {
			return err
		}
	}
	if _, err := h.waitForValue(ctx, fmt.Sprint("published/", h.timedGeneration())); err != nil {
		return err
	}
	before, beforeErr := h.link.ReadCounters()
	synchronizationContext, cancel := context.WithCancel(ctx)
	synchronized := make(chan error)
	go func() {
		synchronized <- h.synchronizeMirror(synchronizationContext, h.timedGeneration(), h.Servers.MirrorSyncDelay)
	}()
	_, endErr := h.waitForValue(ctx, "end")
	after, afterErr := h.link.ReadCounters()
	cancel()
	if err := <-synchronized; err != nil && !errors.Is(err, context.Canceled) {
		return err
	}
	sentBytes := fmt.Append(nil, after.SentBytes-before.SentBytes)
	return errors.Join(beforeErr, endErr, afterErr, h.putValue(ctx, fmt.Sprint("sent/", hostIndex), sentBytes))
}

func (h *host) synchronizeMirror(ctx context.Context, generation int, delay time.Duration) error {
	deadline := time.Now().Add(delay)
	metadata, err := h.waitForValue(ctx, fmt.Sprint("metadata/", generation))
	if err := errors.Join(err, testbed.SleepUntil(ctx, deadline)); err != nil {
		return err
	}
	metadataPath := h.joinPath("metadata.tar")
	if err := errors.Join(h.writeArchive(generation), os.WriteFile(metadataPath, metadata, 0o644)); err != nil {
		return err
	}
	_, err = h.runCommand(context.WithoutCancel(ctx), "tar", "-xf", metadataPath, "--directory", h.joinPath("archive"))
	return err
}
