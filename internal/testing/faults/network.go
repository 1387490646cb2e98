package faults

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"pkgswarm/internal/concurrency/parallel"
	"pkgswarm/internal/testing/checker"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
	"pkgswarm/internal/transfer/mirror/mirrortest"
)

// addSiteHosts creates hostCount hosts on one LAN. The seed selects the kind of its NAT.
func (r *run) addSiteHosts(ctx context.Context, hostCount int) error {
	if hostCount <= 0 {
		return nil
	}
	natKind := drawItem(
		workload.NewRandom(r.schedule.Seed, "site"),
		[]testbed.NATKind{testbed.PortPreservingNAT, testbed.SymmetricNAT},
	)
	lan, err := r.cluster.Router.AddLANBehindNAT(ctx, netip.MustParsePrefix("192.168.0.0/22"), natKind)
	for err == nil && len(r.siteHosts) < hostCount {
		var host *testbed.Host
		host, err = lan.AddHost()
		r.siteHosts = append(r.siteHosts, host)
	}
	return err
}

// formatTargetAddresses returns the addresses of the fault's targets as an nftables set.
func (r *run) formatTargetAddresses(fault Fault) string {
	var addresses []string
	for _, target := range fault.Targets {
		addresses = append(addresses, r.daemons[fault.kind.role][target].node().Host.Address.String())
	}
	return "{ " + strings.Join(addresses, ", ") + " }"
}

// dropPackets makes both routers silently drop the packets that match one of the nftables expressions.
// The hosts of the site do so too, because no router sees their addresses or their packets to the LAN.
func (r *run) dropPackets(ctx context.Context, expressions ...string) (revertFaultFunc, error) {
	table := fmt.Sprintf("table inet partition%d", r.nameCount.Add(1))
	applyScripts := func(routerScript, hostScript string) error {
		return errors.Join(
			r.cluster.Router.ApplyFirewall(ctx, routerScript),
			r.cluster.ServerRouter.ApplyFirewall(ctx, routerScript),
			parallel.ForEachLimited(
				ctx,
				parallel.Unlimited,
				r.siteHosts,
				func(ctx context.Context, _ int, host *testbed.Host) error {
					return host.ApplyFirewall(ctx, hostScript)
				},
			),
		)
	}
	formatChain := func(hook, exemption string) string {
		return fmt.Sprintf(
			"chain %[1]s { type filter hook %[1]s priority 0; %s%s drop; }\n",
			hook,
			exemption,
			strings.Join(expressions, " drop; "),
		)
	}
	return func() error { return applyScripts("delete "+table, "delete "+table) }, applyScripts(
		table+" {\n"+formatChain("forward", "")+"}",
		table+" {\n"+formatChain("input", "iifname lo accept; ")+formatChain("output", "oifname lo accept; ")+"}")
}

// partitionTargets separates the targets from all other hosts, in the given directions.
func partitionTargets(dropsInbound, dropsOutbound bool) injectFunc {
	return func(ctx context.Context, r *run, fault Fault) (revertFaultFunc, error) {
		var expressions []string
		if dropsInbound {
			expressions = append(expressions,
				fmt.Sprintf("ip saddr != %[1]s ip daddr %[1]s", r.formatTargetAddresses(fault)))
		}
		if dropsOutbound {
			expressions = append(expressions,
				fmt.Sprintf("ip saddr %[1]s ip daddr != %[1]s", r.formatTargetAddresses(fault)))
		}
		return r.dropPackets(ctx, expressions...)
	}
}

// separatePeers leaves the targets their servers, but none of the sources that the tracker names among them.
func separatePeers(ctx context.Context, r *run, fault Fault) (revertFaultFunc, error) {
	return r.dropPackets(ctx, fmt.Sprintf("ip saddr %[1]s ip daddr %[1]s", r.formatTargetAddresses(fault)))
}

// separateFromServers leaves the targets only other peers.
func separateFromServers(ctx context.Context, r *run, fault Fault) (revertFaultFunc, error) {
	var servers []string
	for _, d := range slices.Concat(r.daemons[RoleOrigin], r.daemons[RoleTracker], r.daemons[RoleReplica]) {
		servers = append(servers, d.node().Host.Address.String())
	}
	for _, mirror := range r.cluster.Mirrors {
		servers = append(servers, mirror.Host.Address.String())
	}
	targetSet, serverSet := r.formatTargetAddresses(fault), "{ "+strings.Join(servers, ", ")+" }"
	return r.dropPackets(ctx, "ip saddr "+targetSet+" ip daddr "+serverSet,
		"ip saddr "+serverSet+" ip daddr "+targetSet)
}

// setMirrorFault replaces any current fault of the targets with mirrorFault.
func setMirrorFault(mirrorFault mirrortest.Fault) injectFunc {
	return func(_ context.Context, r *run, fault Fault) (revertFaultFunc, error) {
		for _, target := range fault.Targets {
			r.mirrorFaults[target].Store(&mirrorFault)
		}
		return func() error {
			for _, target := range fault.Targets {
				r.mirrorFaults[target].CompareAndSwap(&mirrorFault, nil)
			}
			return nil
		}, nil
	}
}

func (r *run) newMirrorMiddleware(mirrorIndex int) testbed.Middleware {
	return func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		r.recordFetch(request)
		if r.isHiddenProbe(request) {
			next = http.NotFoundHandler()
		}
		if fault := r.mirrorFaults[mirrorIndex].Load(); fault != nil {
			next = (*fault)(next)
		}
		next.ServeHTTP(writer, request)
	}
}

// recordFetch records a peer's request for a package. The network may delay a
// request for any time, so it is only known to be later than the peer's start.
func (r *run) recordFetch(request *http.Request) {
	path, clientAddress := request.URL.Path[1:], netip.MustParseAddrPort(request.RemoteAddr).Addr()
	peers := r.daemons[RolePeer]
	peerIndex := slices.IndexFunc(peers, func(d *daemon) bool { return d.node().Host.Address == clientAddress })
	if content, exists := r.lookupPackage(path); exists && peerIndex >= 0 && request.Method == http.MethodGet {
		peers[peerIndex].recordEvent(
			*peers[peerIndex].launchTime.Load(),
			checker.Event{Kind: checker.KindFetch, Path: path, Content: content},
		)
	}
}
