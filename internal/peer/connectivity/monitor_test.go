package connectivity

import (
	"log/slog"
	"net/netip"
	"testing"

	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/network/hostnetwork"
)

func newMonitor(listenAddress string, onOutage func()) *Monitor {
	return New(Config{
		ListenAddress: netip.MustParseAddrPort(listenAddress), Logger: slog.New(slog.DiscardHandler),
		Changes: &notify.Broadcast{}, AllowsPortMapping: func() bool { return true },
		OnInterruption: func(bool) {}, OnOutage: onOutage,
	})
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
		if monitor.HandleTrackerConnect(netip.MustParseAddr(step.address)); isOutage != step.expected {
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
		monitor.handleHostState(state, false)
		monitor.HandleTrackerConnect(netip.MustParseAddr(testCase.observed))
		input := monitor.readMappingInput()
		monitor.handleHostState(state, true)
		isMapped, isRenewed := input != mappingInput{}, monitor.readMappingInput() != input
		if isMapped != testCase.expected || isRenewed != testCase.expected {
			t.Errorf("%+v: actual mapping %t and renewal %t", testCase, isMapped, isRenewed)
		}
	}
}
