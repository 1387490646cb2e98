package e2e

import (
	"cmp"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// The tests in this file print the figures of docs/reference/apt.md, and assert no limit.
var measuresApt = flag.Bool("measure-apt", false, "measure the time and the bytes that apt needs with pkgswarm")

// aptMeasurement holds two roots of the machine's apt, with the same source and the default timeouts.
type aptMeasurement struct {
	*swarm
	peer           *testbed.Node
	stock, enabled *testbed.AptRoot
}

func startAptMeasurement(t *testing.T, archiveConfig workload.ArchiveConfig) aptMeasurement {
	if !*measuresApt {
		t.Skip("requires -measure-apt")
	}
	m := aptMeasurement{swarm: startSwarm(t, testbed.Config{MirrorCount: 1})}
	m.archive = workload.NewArchive(archiveConfig)
	m.publisher = m.NewPublisher(m.archive)
	m.publishGeneration()
	var err error
	m.peer, err = m.AddPeer()
	m.requireNoError(err)
	m.peer.Binary = filepath.Join(t.TempDir(), "pkgswarm")
	m.requireNoError(os.Link(cmp.Or(*aptBinary, binaryPath), m.peer.Binary))
	m.requireNoError(m.peer.Start(m.ctx))
	m.enabled, err = m.peer.NewAptRoot(m.archive.ExportKeyring(), m.Mirrors...)
	m.requireNoError(err)
	m.stock, err = testbed.NewStockAptRoot(m.Router, t.TempDir(), m.archive.ExportKeyring(), m.Mirrors[0].URL())
	m.requireNoError(err)
	m.runUpdate(m.enabled)
	m.runUpdate(m.stock)
	return m
}

func (m aptMeasurement) runUpdate(root *testbed.AptRoot) {
	_, err := root.RunAptGet(m.ctx, "update", "--error-on=any")
	m.requireNoError(err)
}

// printAddedTime runs command in both roots alternately.
func (m aptMeasurement) printAddedTime(name string, runCount int, command func(*testbed.AptRoot)) {
	measureDuration := func(root *testbed.AptRoot) time.Duration {
		_, err := root.RunAptGet(m.ctx, "clean")
		m.requireNoError(err)
		startTime := time.Now()
		command(root)
		return time.Since(startTime).Round(time.Millisecond)
	}
	var addedTimes []time.Duration
	for range runCount {
		addedTimes = append(addedTimes, measureDuration(m.enabled)-measureDuration(m.stock))
	}
	slices.Sort(addedTimes)
	fmt.Printf("%s: median %v, worst %v of %d\n", name, addedTimes[runCount/2], addedTimes[runCount-1], runCount)
}

func TestMeasureAptUpdateSize(t *testing.T) {
	m := startAptMeasurement(t, workload.NewArchiveConfig(1, 60_000, 300e6))
	for _, changedFraction := range []float64{0.005, 0.005, 0.02, 0.02} {
		initialByteCount := m.countReceivedBytes(m.peer)
		m.requireNoError(m.publisher.WriteGeneration(m.archive.AddGeneration(changedFraction)))
		m.publishDirectory()
		m.runUpdate(m.enabled)
		fmt.Printf("update after %g%%: %d bytes\n", 100*changedFraction, m.countReceivedBytes(m.peer)-initialByteCount)
	}
	fmt.Printf("Packages.gz: %d bytes\n", len(m.readFile(m.ArchiveDirectory, workload.PackagesPath+".gz")))
}

func TestMeasureAptAddedTime(t *testing.T) {
	m := startAptMeasurement(t, workload.NewArchiveConfig(1, 200, 20e6))
	time.Sleep(time.Second) // If-Modified-Since has a resolution of 1 s.
	m.requireNoError(m.publisher.WriteGeneration(m.archive.AddGeneration(1)))
	m.publishDirectory()
	files := m.archive.ListChangedFiles(m.archive.ListPackageIndexes(), 1, 2)
	measureState := func(state string, runCount int, files []workload.File) {
		m.printAddedTime(state+", update", runCount, m.runUpdate)
		m.printAddedTime(state+", upgrade", runCount, func(root *testbed.AptRoot) {
			m.requireNoError(root.Download(m.ctx, m.archive, files))
		})
	}
	measureState("running", 21, files[:100])
	missingFiles := files[100:]

	m.peer.Pause()
	measureState("hung", 3, missingFiles)
	m.peer.Resume()
	m.runUpdate(m.enabled)

	m.Origin.Pause()
	m.Trackers[0].Pause()
	m.Mirrors[0].SetMiddleware(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if !strings.Contains(request.UserAgent(), "APT-HTTP") {
			<-request.Context().Done()
		}
		next.ServeHTTP(writer, request)
	})
	measureState("cut off", 7, missingFiles)
	m.Trackers[0].Resume()
	measureState("only a tracker", 5, missingFiles)

	m.requireNoError(m.peer.Restart(m.ctx))
	for _, hostCount := range []int{1, 5} {
		m.measureOtherRepositories(hostCount)
	}
	m.requireNoError(m.peer.Stop())
	measureState("stopped", 21, missingFiles)
	m.requireNoError(os.Remove(m.peer.Binary))
	measureState("deleted", 21, missingFiles)
}

func (m aptMeasurement) measureOtherRepositories(hostCount int) {
	sourceLine := m.readFile(m.stock.Directory, "etc/apt/sources.list")
	var sources string
	for hostIndex := range hostCount {
		listener, err := m.Router.Listen(fmt.Sprintf("127.0.1.%d:0", hostIndex+1))
		m.requireNoError(err)
		files := http.FileServer(http.Dir(m.ArchiveDirectory))
		server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: files}}
		server.Start()
		defer server.Close()
		sources += strings.Replace(sourceLine, m.Mirrors[0].URL(), server.URL, 1)
	}
	sourcesPath := filepath.Join(m.t.TempDir(), "other.list")
	m.writeFile(sourcesPath, sources)
	m.printAddedTime(fmt.Sprintf("%d other hosts, update", hostCount), 41, func(root *testbed.AptRoot) {
		_, err := root.RunAptGet(m.ctx, "update", "--error-on=any", "--no-list-cleanup",
			"--option=Dir::Etc::SourceList="+sourcesPath)
		m.requireNoError(err)
	})
}
