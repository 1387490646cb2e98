package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"
)

const (
	// staleAnswerDelay is the time after which the previous answer for a name replaces a pending look-up.
	staleAnswerDelay = 250 * time.Millisecond
	maxHostCount     = 256
)

// hostResolver remembers the last answer for each name, and the address that last accepted a connection.
type hostResolver struct {
	lookupHost     func(host string) ([]netip.Addr, error)
	lookups        singleflight.Group
	answers        *lru.Cache[string, []netip.Addr]
	lastSuccessful *lru.Cache[string, netip.Addr]
}

var systemResolver = newHostResolver(func(host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(context.Background(), "ip", host)
})

func newHostResolver(lookupHost func(host string) ([]netip.Addr, error)) *hostResolver {
	resolver := &hostResolver{lookupHost: lookupHost}
	// New fails only for a size that is not positive.
	resolver.answers, _ = lru.New[string, []netip.Addr](maxHostCount)
	resolver.lastSuccessful, _ = lru.New[string, netip.Addr](maxHostCount)
	return resolver
}

// ResolveHost returns the addresses of host in the resolver's order. Only the timeouts of resolv.conf end the look-up.
// It continues after ctx ends, so a slow name server delays the first connection and no later one.
func ResolveHost(ctx context.Context, host string) ([]netip.Addr, error) {
	return systemResolver.resolveHost(ctx, host)
}

func (r *hostResolver) resolveHost(ctx context.Context, host string) ([]netip.Addr, error) {
	if address, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{address.Unmap()}, nil
	}
	results := r.lookups.DoChan(host, func() (any, error) { return r.refreshAnswer(host) })
	var staleAnswerTimer <-chan time.Time
	previous, hasPrevious := r.answers.Get(host)
	if hasPrevious {
		staleAnswerTimer = time.After(staleAnswerDelay)
	}
	select {
	case result := <-results:
		return slices.Clone(result.Val.([]netip.Addr)), result.Err
	case <-staleAnswerTimer:
		return slices.Clone(previous), nil
	case <-ctx.Done():
		return nil, fmt.Errorf("look up %s: %w", host, context.Cause(ctx))
	}
}

func (r *hostResolver) refreshAnswer(host string) ([]netip.Addr, error) {
	addresses, err := r.lookupHost(host)
	for addressIndex, address := range addresses {
		addresses[addressIndex] = address.Unmap()
	}
	if err == nil {
		r.answers.Add(host, addresses)
	} else if dnsError, isDNSError := errors.AsType[*net.DNSError](err); isDNSError && dnsError.IsNotFound {
		r.answers.Remove(host)
	}
	return addresses, err
}

// orderAddresses starts with the address of host that last accepted a connection, and then alternates the families.
func (r *hostResolver) orderAddresses(host string, addresses []netip.Addr) []netip.Addr {
	lastSuccessful, _ := r.lastSuccessful.Get(host)
	ordered := make([]netip.Addr, 0, len(addresses))
	for nextIndex := slices.Index(addresses, lastSuccessful); len(addresses) > 0; {
		nextIndex = max(nextIndex, 0)
		next := addresses[nextIndex]
		ordered, addresses = append(ordered, next), slices.Delete(addresses, nextIndex, nextIndex+1)
		nextIndex = slices.IndexFunc(addresses, func(address netip.Addr) bool { return address.Is4() != next.Is4() })
	}
	return ordered
}
