// Package portmap asks a NAT router to forward a TCP port, with NAT-PMP or UPnP IGD.
// Every mapping has a finite lifetime, so a crash leaves no port open.
package portmap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"time"

	"pkgswarm/internal/concurrency/backoff"

	natpmp "github.com/jackpal/go-nat-pmp"
)

const (
	requestedLifetime = 20 * time.Minute
	// The pause after a failure doubles from minInterval to maxRetryInterval.
	minInterval      = 5 * time.Second
	maxRetryInterval = time.Hour
	// natPMPTimeout covers three transmissions of a request.
	natPMPTimeout  = time.Second
	removalTimeout = time.Second
)

// Config describes the mapping to maintain.
type Config struct {
	// Gateway is the only host that is asked.
	Gateway netip.Addr
	// Internal is the IPv4 address and port that receive the connections.
	Internal netip.AddrPort
	// OnChange receives each new external port, or zero when there is none any more.
	OnChange func(externalPort uint16)
	Logger   *slog.Logger
}

// mapping is zero if no port is mapped.
type mapping struct {
	externalPort uint16
	lifetime     time.Duration
	remove       func(context.Context) error
}

// MaintainMapping creates and renews a mapping until ctx is canceled, and then removes it.
func MaintainMapping(ctx context.Context, config Config) {
	// A failed renewal resets reportedPort. The router may keep granted until expiryTime nevertheless.
	var granted mapping
	var reportedPort uint16
	var expiryTime time.Time
	for failureCount := 0; ctx.Err() == nil; {
		next, err := config.addMapping(ctx, granted.externalPort)
		interval := max(min(next.lifetime, requestedLifetime)/2, minInterval)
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
			config.Logger.Info("port mapping changed", "gateway", config.Gateway, "external_port", next.externalPort)
			config.OnChange(next.externalPort)
		}
		reportedPort = next.externalPort
		select {
		case <-ctx.Done():
		case <-time.After(interval):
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

// addMapping prefers previousPort, unless that is zero.
func (c Config) addMapping(ctx context.Context, previousPort uint16) (mapping, error) {
	preferredPort := cmp.Or(previousPort, c.Internal.Port())
	added, natPMPError := c.addNATPMPMapping(preferredPort)
	if natPMPError == nil {
		return added, nil
	}
	added, err := c.addUPnPMapping(ctx, preferredPort)
	if err != nil {
		return mapping{}, fmt.Errorf("NAT-PMP: %w; UPnP: %w", natPMPError, err)
	}
	return added, nil
}

func (c Config) addNATPMPMapping(preferredPort uint16) (mapping, error) {
	client := natpmp.NewClientWithLocalAndTimeout(c.Gateway.AsSlice(), c.Internal.Addr().AsSlice(), natPMPTimeout)
	result, err := client.AddPortMappingWithDuration("tcp", int(c.Internal.Port()), int(preferredPort),
		requestedLifetime)
	if err != nil {
		return mapping{}, err
	}
	if result.MappedExternalPort == 0 {
		return mapping{}, errors.New("the response has external port 0")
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
