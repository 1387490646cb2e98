// Package portmap asks a router to forward a TCP port: with NAT-PMP, PCP or UPnP IGD for IPv4, and PCP for IPv6.
// Every mapping has a finite lifetime, so a crash leaves no port open.
package portmap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"
	"time"

	"pkgswarm/internal/concurrency/backoff"
	"pkgswarm/internal/concurrency/notify"

	natpmp "github.com/jackpal/go-nat-pmp"
)

const (
	requestedLifetime = 20 * time.Minute
	// minInterval separates any two attempts. The pause after a failure doubles from it to maxRetryInterval.
	minInterval      = 5 * time.Second
	maxRetryInterval = time.Hour
	// natPMPTimeout covers three transmissions of a request.
	natPMPTimeout  = time.Second
	removalTimeout = time.Second
)

var errNoExternalPort = errors.New("the response has external port 0")

// Config describes the mapping to maintain.
type Config struct {
	// Gateway is the only host that is asked.
	Gateway netip.Addr
	// LinkIndex is the interface that leads to Gateway.
	LinkIndex int
	// Internal is the address and port that receive the connections.
	Internal netip.AddrPort
	// RenewalRequests signals that the router may have lost the mapping. It must have a buffer.
	RenewalRequests chan struct{}
	// OnChange receives each new external port, or zero when there is none any more.
	OnChange func(externalPort uint16)
	// OnRestore is called when a requested renewal has got the same external port again.
	OnRestore func()
	Logger    *slog.Logger
}

// mapping is zero if no port is mapped.
type mapping struct {
	externalPort uint16
	lifetime     time.Duration
	protocol     protocol
	remove       func(context.Context) error
}

type protocol struct {
	name       string
	addMapping func(c Config, ctx context.Context, preferredPort uint16) (mapping, error)
}

// listProtocols puts NAT-PMP first, because more routers have it than PCP, and it answers sooner than UPnP.
func (c Config) listProtocols() []protocol {
	pcp := protocol{"PCP", Config.addPCPMapping}
	if c.Gateway.Is6() {
		return []protocol{pcp}
	}
	return []protocol{{"NAT-PMP", Config.addNATPMPMapping}, pcp, {"UPnP", Config.addUPnPMapping}}
}

// MaintainMapping creates and renews a mapping until ctx is canceled, and then removes it.
func MaintainMapping(ctx context.Context, config Config) {
	var listener sync.WaitGroup
	defer listener.Wait()
	listener.Go(func() {
		if err := config.receiveAnnouncements(ctx); ctx.Err() == nil {
			config.Logger.Debug("cannot receive the router's announcements", "gateway", config.Gateway, "error", err)
		}
	})
	// A failed renewal resets reportedPort. The router may keep granted until expiryTime nevertheless.
	var granted mapping
	var reportedPort uint16
	var expiryTime time.Time
	for failureCount, isRequested := 0, false; ctx.Err() == nil; {
		protocols := config.listProtocols()
		if time.Now().Before(expiryTime) {
			protocols = []protocol{granted.protocol} // Another protocol would add a second mapping.
		}
		next, err := config.addMapping(ctx, protocols, granted.externalPort)
		interval := min(next.lifetime, requestedLifetime) / 2
		if err == nil {
			// Round selects the wall clock, which also advances during a suspension.
			granted, expiryTime, failureCount = next, time.Now().Round(0).Add(next.lifetime), 0
		} else if ctx.Err() != nil {
			break
		} else {
			config.Logger.Debug("cannot map the port", "gateway", config.Gateway, "error", err)
			failureCount++
			interval = backoff.Policy{Initial: minInterval, Max: maxRetryInterval}.ComputeDelay(failureCount)
		}
		if next.externalPort != reportedPort {
			config.Logger.Info("port mapping changed", "gateway", config.Gateway, "protocol", next.protocol.name,
				"external_port", next.externalPort)
			config.OnChange(next.externalPort)
		} else if isRequested && err == nil {
			config.OnRestore()
		}
		reportedPort = next.externalPort
		if isRequested = config.waitForRenewal(ctx, interval); isRequested {
			failureCount = 0
		}
	}
	if reportedPort != 0 {
		config.OnChange(0)
	}
	// After expiryTime, the external port may belong to another host.
	if reportedPort != 0 || time.Now().Before(expiryTime) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), removalTimeout)
		defer cancel()
		if err := granted.remove(ctx); err != nil {
			config.Logger.Debug("cannot remove the port mapping", "gateway", config.Gateway, "error", err)
		}
	}
}

// waitForRenewal waits for interval or a renewal request, but at least for minInterval.
func (c Config) waitForRenewal(ctx context.Context, interval time.Duration) (isRequested bool) {
	notify.WaitForDelay(ctx, minInterval)
	select {
	case <-ctx.Done():
	case <-time.After(interval - minInterval):
	case <-c.RenewalRequests:
		return true
	}
	return false
}

// addMapping prefers previousPort, unless that is zero.
func (c Config) addMapping(ctx context.Context, protocols []protocol, previousPort uint16) (_ mapping, failures error) {
	for _, protocol := range protocols {
		added, err := protocol.addMapping(c, ctx, cmp.Or(previousPort, c.Internal.Port()))
		if err == nil && added.externalPort != 0 {
			added.protocol = protocol
			return added, nil
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", protocol.name, cmp.Or(err, errNoExternalPort)))
	}
	return mapping{}, failures
}

func (c Config) addNATPMPMapping(_ context.Context, preferredPort uint16) (mapping, error) {
	client := natpmp.NewClientWithLocalAndTimeout(c.Gateway.AsSlice(), c.Internal.Addr().AsSlice(), natPMPTimeout)
	result, err := client.AddPortMappingWithDuration("tcp", int(c.Internal.Port()), int(preferredPort),
		requestedLifetime)
	if err != nil {
		return mapping{}, err
	}
	return mapping{
		externalPort: result.MappedExternalPort,
		lifetime:     time.Duration(result.PortMappingLifetimeInSeconds) * time.Second,
		remove: func(context.Context) error {
			_, err := client.AddPortMapping("tcp", int(c.Internal.Port()), 0, 0)
			return err
		},
	}, nil
}
