package bench

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"syscall"
	"time"

	"pkgswarm/internal/testing/testbed"
)

const probeInterval = 200 * time.Millisecond

// probeRoundTrips measures, until ctx is canceled, the round-trip time between two
// idle, unshaped hosts. It exceeds the configured delay if the testbed is overloaded.
func (r *run) probeRoundTrips(ctx context.Context) error {
	source, sourceError := r.network.Router.AddHost()
	target, targetError := r.network.Router.AddHost()
	if err := errors.Join(sourceError, targetError); err != nil {
		return err
	}
	// Nothing listens on target, so it refuses a connection after one round trip.
	closedAddress := netip.AddrPortFrom(target.Address, 1).String()
	for {
		start := time.Now()
		if _, err := source.DialContext(ctx, "tcp", closedAddress); !errors.Is(err, syscall.ECONNREFUSED) {
			return fmt.Errorf("probe %s: %w", closedAddress, err)
		}
		r.roundTrips = append(r.roundTrips, Seconds(time.Since(start).Seconds()))
		if err := testbed.SleepUntil(ctx, start.Add(probeInterval)); err != nil {
			return err
		}
	}
}
