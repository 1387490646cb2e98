package packagestorm

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

const (
	// Host 0 runs the origin and the trackers. The mirrors follow it, and then the machines.
	mirrorCount       = 2
	firstMachineIndex = 1 + mirrorCount

	gatewayAddress = "127.0.0.1:9977"
	servicePort    = 9978
	// valuePort is neither shaped nor counted on host 0. The trackers' ports follow it.
	valuePort = 9979

	deltaThreadCount = 16
	coresPerMachine  = 2

	queueDelay = 100 * time.Millisecond
	// setupTimeout limits the wait for the machines of one generation. The storm runs without the late ones.
	setupTimeout = time.Minute
)

// Options describes a run. All hosts need the same values, except for paths.
type Options struct {
	Binary, PoolDirectory string
	// WorkDirectory is on the file system of PoolDirectory. It keeps the logs, and the installed files for later runs.
	WorkDirectory string
	// RunName differs between consecutive runs on the same hosts.
	RunName string

	Seed         uint64
	MachineCount int
	// GenerationSize is the size of the desktop's packages that a generation replaces.
	GenerationSize config.Size
	// LinkRate, if not zero, is the rate of every link. There is then no history, and no delay of the mirrors.
	LinkRate config.Rate
	Client   Client
	// UsesStockApt makes apt download from its mirror, without a peer.
	UsesStockApt bool
	// Prefetch measures the time from the acknowledgement until the peers have prefetched their upgrades.
	Prefetch bool
	// HasInstalledFiles and HasStoredPackages permit the two kinds of base.
	HasInstalledFiles, HasStoredPackages bool
	// BuildsDeltas makes the timed publish build its deltas, instead of finding them prepared.
	BuildsDeltas bool
	PeerFlags    []string
	// SettleTime separates the history from the timed publish. Timeout limits each upgrade.
	SettleTime, Timeout time.Duration
}

// NewOptions returns the options of the real-package storm.
func NewOptions() Options {
	return Options{
		RunName: "run", Seed: 1, MachineCount: 100, GenerationSize: 35e6, Client: ClientInstall,
		HasInstalledFiles: true, HasStoredPackages: true, SettleTime: 5 * time.Second, Timeout: 6 * time.Minute,
	}
}

// host runs one host's part of a scenario.
type host struct {
	Options
	*scenario
	network *testbed.Host
	link    testbed.AccessLink
	// servers holds the addresses of the hosts before firstMachineIndex.
	servers   []netip.Addr
	directory string
}

// RunHost runs the part of the host at hostIndex, and shapes the interface named interfaceName meanwhile. servers
// holds the addresses of the first three hosts. Only host 0 returns a report.
func RunHost(
	ctx context.Context, options Options, network *testbed.Host, interfaceName string, servers []netip.Addr,
	hostIndex int,
) (*Report, error) {
	if len(servers) != firstMachineIndex || hostIndex < 0 || hostIndex >= firstMachineIndex+options.MachineCount {
		return nil, fmt.Errorf("expected %d server addresses and a host index below %d, actual %d and %d",
			firstMachineIndex, firstMachineIndex+options.MachineCount, len(servers), hostIndex)
	}
	if options.Client != ClientDownload && options.Client != ClientInstall {
		return nil, fmt.Errorf("client: expected %q or %q, actual %q", ClientDownload, ClientInstall, options.Client)
	}
	if options.UsesStockApt && options.Prefetch {
		return nil, errors.New("stock apt has no prefetch: expected at most one of the two options")
	}
	pool, err := readPool(options.PoolDirectory)
	if err != nil {
		return nil, err
	}
	h := &host{
		Options: options, scenario: newScenario(pool, options), network: network, servers: servers,
		directory: filepath.Join(options.WorkDirectory, fmt.Sprint(options.RunName, "-host-", hostIndex)),
		link:      testbed.AccessLink{Host: network, Interface: interfaceName, QueueDelay: queueDelay},
	}
	if err := errors.Join(os.RemoveAll(h.directory), os.MkdirAll(h.directory, 0o755)); err != nil {
		return nil, err
	}
	defer os.RemoveAll(h.directory)
	defer h.link.Remove(context.WithoutCancel(ctx))
	switch {
	case hostIndex == 0:
		return h.runOrigin(ctx)
	case hostIndex < firstMachineIndex:
		return nil, h.runMirror(ctx, hostIndex)
	default:
		return nil, h.runMachine(ctx, hostIndex-firstMachineIndex)
	}
}

// RunLocally runs every host in a network namespace of this machine, with the given range of round trips.
// Each machine gets coresPerMachine cores, which are its own if there are enough.
func RunLocally(ctx context.Context, options Options, minRoundTrip, maxRoundTrip time.Duration) (*Report, error) {
	network, err := testbed.NewNetwork()
	if err != nil {
		return nil, err
	}
	defer network.Close()
	var hosts []*testbed.Host
	var addresses []netip.Addr
	for hostIndex := range firstMachineIndex + options.MachineCount {
		added, err := network.Router.AddHost()
		if err != nil {
			return nil, err
		}
		if machineIndex := hostIndex - firstMachineIndex; machineIndex >= 0 {
			added.Cores = &unix.CPUSet{}
			for coreIndex := range coresPerMachine {
				added.Cores.Set((coresPerMachine*machineIndex + coreIndex) % runtime.NumCPU())
			}
		}
		hosts, addresses = append(hosts, added), append(addresses, added.Address)
	}
	if maxRoundTrip > 0 {
		if err := network.AddDelay(minRoundTrip, maxRoundTrip); err != nil {
			return nil, err
		}
	}
	reports := make([]*Report, len(hosts))
	group, ctx := errgroup.WithContext(ctx)
	for hostIndex, network := range hosts {
		group.Go(func() (err error) {
			servers := addresses[:firstMachineIndex]
			reports[hostIndex], err = RunHost(ctx, options, network, testbed.InterfaceName, servers, hostIndex)
			return err
		})
	}
	err = group.Wait()
	return reports[0], err
}

func (h *host) formatServerAddress(hostIndex int, port uint16) string {
	return netip.AddrPortFrom(h.servers[hostIndex], port).String()
}

func (h *host) joinPath(elements ...string) string {
	return filepath.Join(h.directory, filepath.Join(elements...))
}

func (h *host) shapeLink(ctx context.Context, class workload.Class) error {
	h.link.Class, h.link.FilteredPort = class, servicePort
	return h.link.Apply(ctx)
}

func (h *host) runCommand(ctx context.Context, program string, arguments ...string) ([]byte, error) {
	return h.network.RunCommand(testbed.NewCommand(ctx, program, arguments...))
}

// linkFromPool links each of relativePaths from the pool into directory.
func (h *host) linkFromPool(directory string, relativePaths ...string) (err error) {
	for _, path := range relativePaths {
		err = errors.Join(err, testbed.LinkFile(filepath.Join(h.PoolDirectory, path), filepath.Join(directory, path)))
	}
	return err
}

func (h *host) newNode(role, name string, port int, flags ...string) *testbed.Node {
	node := testbed.NewNode(role)
	node.Name, node.Host, node.Binary, node.Flags = name, h.network, h.Binary, flags
	node.Address, node.StateDirectory = fmt.Sprint("0.0.0.0:", port), h.joinPath(name)
	node.LogPath = filepath.Join(h.WorkDirectory, h.RunName+"-"+name+".log")
	return node
}

// startHTTPServer returns a server that the caller must close.
func (h *host) startHTTPServer(port int, handler http.Handler) (*http.Server, error) {
	listener, err := h.network.Listen(fmt.Sprint("0.0.0.0:", port))
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // Serve returns when the server is closed.
	return server, nil
}
