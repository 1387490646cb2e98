package portmap

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

// answerSearches answers each SSDP search on the loopback interface with location.
func answerSearches(t *testing.T, location string) {
	group := net.UDPAddrFromAddrPort(netip.MustParseAddrPort("239.255.255.250:1900"))
	socket, err := net.ListenMulticastUDP("udp4", &net.Interface{Index: 1}, group)
	testcheck.RequireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	response := fmt.Appendf(
		nil,
		"HTTP/1.1 200 OK\r\nST: %s\r\nUSN: uuid:1\r\nLocation: %s\r\n\r\n",
		gatewayDeviceType,
		location,
	)
	go func() {
		for {
			_, client, err := socket.ReadFrom(make([]byte, 1500))
			if err != nil {
				return
			}
			_, _ = socket.WriteTo(response, client)
		}
	}()
}

func TestMappingIsAddedToTheConnectedWANService(t *testing.T) {
	t.Parallel()
	const (
		service = "<service><serviceType>" + serviceTypePrefix +
			"%s</serviceType><controlURL>%s</controlURL></service>"
		envelope = `<?xml version="1.0" encoding="ISO-8859-1"?>` +
			`<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body><Response>` +
			`<NewConnectionStatus>%s</NewConnectionStatus></Response></s:Body></s:Envelope>`
	)
	testcheck.RunInNetworkNamespace(t, func(t *testing.T) {
		var mappedPath atomic.Value
		router := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodGet {
				fmt.Fprintf(writer, "<root><device><serviceList>"+service+service+"</serviceList></device></root>",
					"WANIPConnection:1", "/Disconnected", "WANPPPConnection:1", "/Connected")
				return
			}
			if strings.Contains(request.Header.Get("SOAPAction"), "AddPortMapping") {
				mappedPath.Store(request.URL.Path)
			}
			fmt.Fprintf(writer, envelope, request.URL.Path[1:])
		}))
		defer router.Close()
		answerSearches(t, router.URL)
		config := Config{Gateway: netip.MustParseAddr("127.0.0.1"), Internal: netip.MustParseAddrPort("127.0.0.1:9978")}
		_, err := config.addUPnPMapping(t.Context(), 9978)
		if actual := mappedPath.Load(); err != nil || actual != "/Connected" {
			t.Errorf("expected a mapping on the second service, actual %v and error %v", actual, err)
		}
	})
}
