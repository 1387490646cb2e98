package bench

import (
	"context"
	"errors"
	"net/netip"

	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

var privateSubnet = netip.MustParsePrefix("192.168.1.0/24")

// addLANs creates the LAN, or the three subnets of a site.
func (e *environment) addLANs(ctx context.Context) error {
	lan, err := e.network.Router.AddLANBehindNAT(ctx, privateSubnet, testbed.PortPreservingNAT)
	e.lans = append(e.lans, lan)
	for _, subnet := range []string{"192.168.2.0/24", "192.168.3.0/24"} {
		if err == nil && len(e.options.SiteFlags) > 0 {
			lan, err = lan.AddSubnet(netip.MustParsePrefix(subnet))
			e.lans = append(e.lans, lan)
		}
	}
	return err
}

// addHost creates the host of machine. linkHost is the host whose link is shaped and counted:
// host itself, or a router in front of it.
func (e *environment) addHost(
	ctx context.Context, machineIndex int, machine workload.Machine,
) (host, linkHost *testbed.Host, err error) {
	if machine.IsOnLAN {
		lan := e.lans[machineIndex%len(e.lans)]
		host, err = lan.AddHost()
		return host, lan.Router, err
	}
	linkHost, err = e.network.Router.AddHost()
	if err != nil {
		return nil, nil, err
	}
	if machine.Delay > 0 {
		linkHost.SetDelay(machine.Delay)
	}
	host, err = e.addHostBehindLink(ctx, linkHost, machine.Class)
	if err == nil && machine.Class.DropsHolePunches {
		err = host.DropHolePunches(ctx, e.listTrackerHosts())
	}
	return host, linkHost, err
}

func (e *environment) addHostBehindLink(
	ctx context.Context, linkHost *testbed.Host, class workload.Class,
) (*testbed.Host, error) {
	addHostBehindNAT := func(kind testbed.NATKind) (*testbed.Host, error) {
		host, err := linkHost.AddPrivateHost(privateSubnet.Addr().Next())
		return host, errors.Join(err, linkHost.EnableNAT(ctx, kind))
	}
	switch {
	case class.Unreachable && class.HasSymmetricNAT:
		return addHostBehindNAT(testbed.SymmetricNAT)
	case class.Unreachable && e.options.UseAccessRouters:
		return addHostBehindNAT(testbed.PortPreservingNAT)
	case class.Unreachable:
		return linkHost, linkHost.DropInboundConnections(ctx)
	case e.options.UseAccessRouters:
		return linkHost.AddHost()
	default:
		return linkHost, nil
	}
}

func (e *environment) listTrackerHosts() (hosts []*testbed.Host) {
	for _, tracker := range e.cluster.Trackers {
		hosts = append(hosts, tracker.Host)
	}
	return hosts
}

func (e *environment) listServerHosts() []*testbed.Host {
	hosts := append(e.listTrackerHosts(), e.cluster.Origin.Host)
	for _, replica := range e.cluster.Replicas {
		hosts = append(hosts, replica.Host)
	}
	for _, mirror := range e.cluster.Mirrors {
		hosts = append(hosts, mirror.Host)
	}
	return hosts
}

// runPartition starts and ends the trace's partition.
func (r *run) runPartition(ctx context.Context) error {
	side := r.listTrackerHosts()[:1]
	for mirrorIndex, mirror := range r.cluster.Mirrors {
		if r.trace.IsMirrorCutOff(mirrorIndex) {
			side = append(side, mirror.Host)
		}
	}
	for machineIndex, machine := range r.trace.Machines {
		if machine.IsCutOff {
			side = append(side, r.hosts[machineIndex], r.linkHosts[machineIndex])
		}
	}
	router, serverRouter := r.cluster.Router, r.cluster.ServerRouter
	if err := r.sleepUntil(ctx, r.trace.Partition.Start); err != nil {
		return err
	}
	if err := errors.Join(router.StartPartition(ctx, side), serverRouter.StartPartition(ctx, side)); err != nil {
		return err
	}
	if err := r.sleepUntil(ctx, r.trace.Partition.End); err != nil {
		return err
	}
	return errors.Join(router.EndPartition(ctx), serverRouter.EndPartition(ctx))
}
