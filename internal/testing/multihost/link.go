package multihost

import (
	"context"

	"pkgswarm/internal/testing/bench"
	"pkgswarm/internal/testing/testbed"
	"pkgswarm/internal/testing/workload"
)

// findClass returns the access link that the host has in the storms.
func (d *driver) findClass() (class workload.Class) {
	switch trace := d.storms[0]; d.spec.Role {
	case RolePeer:
		class = trace.Machines[d.plan.findRoleIndex(d.HostIndex)].Class
	case RoleOrigin, RoleReplica:
		class.Uplink = trace.Servers.OriginUplink
	case RoleTracker:
		class.Uplink = trace.Servers.OriginUplink / workload.Rate(trace.Servers.TrackerCount)
	case RoleMirror:
		class.Uplink = trace.Servers.MirrorUplink
	}
	return class
}

// newAccessLink returns the host's link without rate limits, which [driver.shapeLink] adds.
func (d *driver) newAccessLink() *testbed.AccessLink {
	link := &testbed.AccessLink{
		Host: d.Host, Interface: d.Interface, QueueDelay: bench.NewOptions().QueueDelay, FilteredPort: servicePort,
		Class: workload.Class{Unreachable: d.findClass().Unreachable},
	}
	if d.spec.Role != RolePeer {
		link.ExemptPort = metadataPort
	}
	storesEveryFile := func(host HostSpec) bool { return host.Role == RoleOrigin || host.Role == RoleReplica }
	for _, host := range d.plan.Hosts {
		if storesEveryFile(d.spec) && storesEveryFile(host) && host != d.spec {
			link.CountedSenders = append(link.CountedSenders, &testbed.Host{Address: host.Address})
		}
	}
	return link
}

// shapeLink limits the link's rates shortly before the first storm.
func (d *driver) shapeLink(ctx context.Context) error {
	if err := d.sleepUntil(ctx, d.plan.computePublishStart(d.plan.HistoryCount+1)-shapingLeadTime); err != nil {
		return err
	}
	class := d.findClass()
	return d.link.Shape(ctx, class.Uplink, class.Downlink)
}
