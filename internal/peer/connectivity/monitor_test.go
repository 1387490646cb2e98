package connectivity

import (
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/network/hostnetwork"
	"pkgswarm/internal/testing/testcheck"
)

func newMonitor(listenAddress string, onOutage func()) *Monitor {
	return New(Config{
		ListenAddress: netip.MustParseAddrPort(listenAddress), Logger: slog.New(slog.DiscardHandler),
		Changes: &notify.Broadcast{}, AllowsPortMapping: func() bool { return true },
		OnInterruption: func(hostnetwork.Change) {}, OnOutage: onOutage, RequestReachabilityTest: func() {},
	})
}

func newSelf(address string, isReachable bool) discovery.Contact {
	return discovery.Contact{Address: netip.AddrPortFrom(netip.MustParseAddr(address), 1), Reachable: isReachable}
}

func TestMappingIsRenewedOnceIfThePeerStaysUnreachable(t *testing.T) {
	// The events are a connection (c), a successful test (r), an outage (o) and a restored mapping (m).
	for events, expected := range map[string]bool{
		"c": false, "cc": false, "crcr": false, "crocr": false, "crc": true, "coc": true, "cmoc": false, "cmcoc": true,
	} {
		testcheck.RunInBubble(t, func(t *testing.T) {
			monitor := newMonitor("0.0.0.0:1", func() {})
			for _, event := range events {
				switch event {
				case 'o':
					monitor.HandleTrackerDisconnect()
				case 'm':
					monitor.retestIfUnreachable()
				default:
					monitor.HandleTrackerConnect(newSelf("203.0.113.1", event == 'r'))
				}
			}
			time.Sleep(2 * reachabilityTestDuration)
			if actual := len(monitor.ipv4RenewalRequests) > 0; actual != expected {
				t.Errorf("events %s: expected renewal %t, actual %t", events, expected, actual)
			}
		})
	}
}

func TestOutageIsALostTrackerOrANewPublicAddress(t *testing.T) {
	var isOutage bool
	monitor := newMonitor("0.0.0.0:1", func() { isOutage = true })
	for stepIndex, step := range []struct {
		address                   string
		wasDisconnected, expected bool
	}{
		{"203.0.113.1", false, false}, {"203.0.113.1", false, false}, {"203.0.113.1", true, true},
		{"203.0.113.1", false, false}, {"203.0.113.2", false, true},
	} {
		if isOutage = false; step.wasDisconnected {
			monitor.HandleTrackerDisconnect()
		}
		if monitor.HandleTrackerConnect(newSelf(step.address, false)); isOutage != step.expected {
			t.Errorf("outage at step %d: expected %t, actual %t", stepIndex, step.expected, isOutage)
		}
	}
}

func TestPortIsMappedOnlyBehindANATAndAgainAfterAnInterruption(t *testing.T) {
	for _, testCase := range []struct {
		listenAddress, source, observed string
		expected                        bool
	}{
		{"0.0.0.0:1", "192.168.1.2", "100.1.1.1", true}, {"192.168.1.2:1", "192.168.1.2", "100.1.1.1", true},
		{"127.0.0.1:1", "192.168.1.2", "100.1.1.1", false}, {"0.0.0.0:1", "100.1.1.1", "100.1.1.1", false},
		{"0.0.0.0:1", "192.168.1.2", "10.0.0.1", false},
	} {
		monitor := newMonitor(testCase.listenAddress, func() {})
		state := hostnetwork.State{IPv4: hostnetwork.Route{
			Gateway: netip.MustParseAddr("192.168.1.1"), Source: netip.MustParseAddr(testCase.source),
		}}
		monitor.handleHostChange(hostnetwork.Change{Previous: state, Current: state})
		monitor.HandleTrackerConnect(newSelf(testCase.observed, false))
		input := monitor.readMappingInput(selectNATRoute)
		monitor.handleHostChange(hostnetwork.Change{Previous: state, Current: state, IsSuspension: true})
		isMapped, isRenewed := input != mappingInput{}, monitor.readMappingInput(selectNATRoute) != input
		if isMapped != testCase.expected || isRenewed != testCase.expected {
			t.Errorf("%+v: actual mapping %t and renewal %t", testCase, isMapped, isRenewed)
		}
	}
}
