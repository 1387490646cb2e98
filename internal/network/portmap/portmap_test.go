package portmap

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/testing/testcheck"

	"go.uber.org/goleak"
)

const validDescription = `<root><device><serviceList><service><serviceType>` + serviceTypePrefix +
	`WANPPPConnection:1</serviceType><controlURL>/control</controlURL></service></serviceList></device></root>`

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestMappingIsRenewedWithItsExternalPortAndRemoved(t *testing.T) {
	testcheck.RunInNetworkNamespace(t, checkRenewalAndRemoval)
}

func checkRenewalAndRemoval(t *testing.T) {
	gateway := netip.MustParseAddr("127.0.0.2")
	router, err := net.ListenPacket("udp", netip.AddrPortFrom(gateway, 5351).String())
	if err != nil {
		t.Fatal(err)
	}
	defer router.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	requestedPorts := make(chan uint16, 100)
	go func() {
		defer close(requestedPorts)
		grantedPorts := map[uint16]uint16{9978: 20001, 20001: 20002}
		for request := make([]byte, 12); ; {
			_, client, err := router.ReadFrom(request)
			if err != nil {
				return
			}
			requestedPort := binary.BigEndian.Uint16(request[6:])
			requestedPorts <- requestedPort
			response := []byte{1: 130, 8: request[4], 9: request[5], 15: 1} // The lifetime is 1 s.
			binary.BigEndian.PutUint16(response[10:], grantedPorts[requestedPort])
			_, _ = router.WriteTo(response, client)
		}
	}()
	var reportedPorts, actualRequests []uint16
	MaintainMapping(
		ctx,
		Config{
			Gateway:  gateway,
			Internal: netip.MustParseAddrPort("127.0.0.1:9978"),
			Logger:   slog.New(slog.DiscardHandler),
			OnChange: func(port uint16) {
				if reportedPorts = append(reportedPorts, port); port == 20002 {
					cancel()
				}
			},
		},
	)
	router.Close()
	for port := range requestedPorts {
		actualRequests = slices.Compact(append(actualRequests, port))
	}
	if expected := []uint16{9978, 20001, 0}; !slices.Equal(expected, actualRequests) {
		t.Errorf("requested ports: expected %v, actual %v", expected, actualRequests)
	}
	if expected := []uint16{20001, 20002, 0}; !slices.Equal(expected, reportedPorts) {
		t.Errorf("reported ports: expected %v, actual %v", expected, reportedPorts)
	}
}

func TestDescriptionIsLimitedToTheGatewayAndInSize(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/large" {
			_, _ = io.WriteString(writer, strings.Repeat(" ", maxResponseSize))
		}
		_, _ = io.WriteString(writer, validDescription)
	}))
	defer server.Close()
	fetchDescription := func(gateway, path string) error {
		location := &url.URL{Scheme: "http", Host: server.Listener.Addr().String(), Path: path}
		_, err := fetchConnectionServices(t.Context(), newGatewayClient(netip.MustParseAddr(gateway)), location)
		return err
	}
	if err := fetchDescription("127.0.0.1", "/"); err != nil {
		t.Errorf("description on the gateway: %v", err)
	}
	if err := fetchDescription("127.0.0.2", "/"); !errors.Is(err, errNotGateway) {
		t.Errorf("description on another host: expected error %v, actual %v", errNotGateway, err)
	}
	if fetchDescription("127.0.0.1", "/large") == nil {
		t.Errorf("accepted a description of more than %d bytes", maxResponseSize)
	}
}

func FuzzParseConnectionServices(f *testing.F) {
	f.Add(validDescription)
	f.Fuzz(func(t *testing.T, description string) {
		services, _ := parseConnectionServices(strings.NewReader(description),
			&url.URL{Scheme: "http", Host: "192.168.1.1"})
		for _, service := range services {
			if !strings.HasPrefix(service.ServiceType, serviceTypePrefix+"WAN") {
				t.Errorf("selected service %q", service.ServiceType)
			}
		}
	})
}
