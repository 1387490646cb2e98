package bench

import (
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// sharedRouterMachineCount machines, those with the lowest indexes, are behind the shared router.
const sharedRouterMachineCount = 30

var privateSubnet = netip.MustParsePrefix("192.168.1.0/24")

var natKinds = map[workload.RouterKind]testbed.NATKind{workload.PunchableRouter: testbed.PortPreservingNAT, workload.SymmetricRouter: testbed.SymmetricNAT}

func newNATStormScenario() Scenario {
	return Scenario{
		Name: "nat-storm", Description: "The storm with 80% of the machines behind NAT routers without port mapping, against all reachable", MachineCount: 250,
		GenerateTrace: func(config workload.StormConfig) *workload.Trace {
			trace := workload.GenerateNATStorm(config)
			for machineIndex := range trace.Machines {
				// The routers take the place of firewalls, so the reference run has neither.
				trace.Machines[machineIndex].Class.Unreachable = false
			}
			return trace
		},
		Configure:          func(options *Options) { options.AddHost = addHostBehindOwnRouter },
		configureReference: func(options *Options) { options.AddHost, options.UseAccessRouters = nil, true },
		addCriteria: func(report, reference *Report) {
			report.RequireAtMost("p99 seconds within 1.3 x all reachable", report.P99(), 1.3*reference.P99())
			report.RequireAtMost("server bytes / compulsory", computeRatio(report.ServerBytes.Total, report.CompulsoryBytes), 2.5)
		},
	}
}

func addHostBehindOwnRouter(ctx context.Context, gateway *testbed.Host, machineIndex int) (host, router *testbed.Host, err error) {
	if router, err = gateway.AddHost(); err != nil {
		return nil, nil, err
	}
	if nat := natKinds[workload.GetRouterKind(machineIndex)]; nat == "" {
		host, err = router.AddHost()
	} else if err = router.EnableNAT(ctx, nat); err == nil {
		host, err = router.AddPrivateHost(privateSubnet.Addr().Next())
	}
	return host, router, err
}

func newSharedRouterScenario() Scenario {
	return Scenario{
		Name: "shared-router", Description: "The storm with 30 of the machines on one LAN, behind one NAT router", MachineCount: 100,
		GenerateTrace: func(config workload.StormConfig) *workload.Trace {
			trace := workload.GenerateStorm(config)
			for machineIndex := range trace.Machines {
				class := &trace.Machines[machineIndex].Class
				class.Name, class.Unreachable = fmt.Sprintf("public-%g", class.Uplink/workload.Mbit), false
				if machineIndex < sharedRouterMachineCount {
					*class = workload.Class{Name: "LAN", Uplink: 20 * workload.Mbit, Downlink: 100 * workload.Mbit}
				}
			}
			return trace
		},
		Configure: func(options *Options) { options.AddHost = new(sharedRouter).addHost },
		addCriteria: func(report, _ *Report) {
			// The counters of each machine on the LAN are those of the router.
			report.RequireAtMost("copies over the WAN link, all frames", computeRatio(report.Machines[0].ReceivedBytes, computeLANCopySize(report.trace)), 1.2)
		},
	}
}

// sharedRouter holds the LAN of the current run.
type sharedRouter struct {
	mutex   sync.Mutex
	gateway *testbed.Host
	lan     *testbed.LAN
}

func (s *sharedRouter) addHost(ctx context.Context, gateway *testbed.Host, machineIndex int) (host, linkHost *testbed.Host, err error) {
	if machineIndex >= sharedRouterMachineCount {
		host, err = gateway.AddHost()
		return host, host, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.gateway != gateway {
		if s.lan, err = gateway.AddLANBehindNAT(ctx, privateSubnet, testbed.PortPreservingNAT); err != nil {
			return nil, nil, err
		}
		s.gateway = gateway
	}
	host, err = s.lan.AddHost()
	return host, s.lan.Router, err
}

// computeLANCopySize returns the size of one copy of each file that a machine on the LAN needs and none stores.
func computeLANCopySize(trace *workload.Trace) int64 {
	files := map[workload.File]bool{}
	for _, upgrade := range trace.Upgrades {
		for _, file := range upgrade.Files {
			if upgrade.MachineIndex < sharedRouterMachineCount {
				files[file] = true
			}
		}
	}
	for _, machine := range trace.Machines[:min(sharedRouterMachineCount, len(trace.Machines))] {
		for _, file := range machine.Stored {
			delete(files, file)
		}
	}
	return workload.SumSizes(slices.Collect(maps.Keys(files)))
}
