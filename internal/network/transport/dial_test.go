package transport

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"pkgswarm/internal/testing/testcheck"
)

func parseAddresses(list string) (addresses []netip.Addr) {
	for text := range strings.FieldsSeq(list) {
		addresses = append(addresses, netip.MustParseAddr(text))
	}
	return addresses
}

// dialFakeAddress opens no socket. An address that ends in 1 drops packets, and one that ends in 2 refuses.
func dialFakeAddress(ctx context.Context, _, address string) (net.Conn, error) {
	switch netip.MustParseAddrPort(address).Addr().As16()[15] {
	case 1:
		<-ctx.Done()
		return nil, ctx.Err()
	case 2:
		return nil, syscall.ECONNREFUSED
	}
	socket, _ := net.Pipe()
	return socket, nil
}

func TestOnlyTheFirstConnectionWaitsForSilentAddresses(t *testing.T) {
	for list, expectedDelayCount := range map[string]int{
		"192.0.2.3 192.0.2.1": 0, "192.0.2.2 192.0.2.3": 0, "192.0.2.1 192.0.2.3": 1,
		"192.0.2.1 198.51.100.1 192.0.2.3": 2, "2001:db8::1 2001:db8:1::1 2001:db8:2::1 192.0.2.3": 1,
	} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			resolver := newHostResolver(func(string) ([]netip.Addr, error) { return parseAddresses(list), nil })
			firstDelay := time.Duration(expectedDelayCount) * connectionAttemptDelay
			for dialIndex, expected := range []time.Duration{firstDelay, 0} {
				startTime := time.Now()
				_, err := resolver.dialHost(t.Context(), dialFakeAddress, "mirror.example:80")
				if actual := time.Since(startTime); err != nil || actual != expected {
					t.Errorf("dial %d of %s: expected %s, actual %s and error %v",
						dialIndex, list, expected, actual, err)
				}
			}
		})
	}
}

func TestSlowLookupOutlivesItsCallerAndDelaysNoLaterOne(t *testing.T) {
	const lookupDuration = 5 * time.Second
	testcheck.RunInBubble(t, func(t *testing.T) {
		var lookupCount atomic.Int32
		resolver := newHostResolver(func(string) ([]netip.Addr, error) {
			time.Sleep(lookupDuration)
			if lookupCount.Add(1) > 2 {
				return nil, &net.DNSError{IsNotFound: true}
			}
			return parseAddresses(fmt.Sprint("192.0.2.", lookupCount.Load())), nil
		})
		// Each call gets the answer to the look-up of the previous call.
		for callIndex, expected := range []string{"[]", "[192.0.2.1]", "[192.0.2.2]", "[]"} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			addresses, err := resolver.resolveHost(ctx, "mirror.example")
			cancel()
			if actual := fmt.Sprint(addresses); actual != expected || (err == nil) == (addresses == nil) {
				t.Errorf("call %d: expected %s, actual %s and error %v", callIndex, expected, actual, err)
			}
			time.Sleep(lookupDuration)
		}
	})
}
