package portmap

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"time"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/httpu"
	"github.com/huin/goupnp/soap"
	"github.com/huin/goupnp/ssdp"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	gatewayDeviceType = "urn:schemas-upnp-org:device:InternetGatewayDevice:1"
	serviceTypePrefix = "urn:schemas-upnp-org:service:"

	searchTimeout   = 1500 * time.Millisecond
	searchSendCount = 2
	requestTimeout  = 3 * time.Second
	maxResponseSize = 128 << 10

	// If another host has the preferred external port, random ones are tried.
	portAttemptCount             = 4
	minRandomPort, maxRandomPort = 10000, 32000
)

var (
	errNotGateway  = errors.New("the host is not the gateway")
	xmlDeclaration = regexp.MustCompile(`^\s*<\?xml[^>]*>`)
)

// The arguments of the SOAP actions, in the order of the specification.
type (
	deleteArguments struct{ NewRemoteHost, NewExternalPort, NewProtocol string }
	addArguments    struct {
		NewRemoteHost, NewExternalPort, NewProtocol, NewInternalPort, NewInternalClient string
		NewEnabled, NewPortMappingDescription, NewLeaseDuration                         string
	}
)

func (c Config) addUPnPMapping(ctx context.Context, externalPort uint16) (mapping, error) {
	location, err := c.searchGateway(ctx)
	if err != nil {
		return mapping{}, err
	}
	httpClient := newGatewayClient(c.Gateway)
	services, err := fetchConnectionServices(ctx, httpClient, location)
	if err != nil {
		return mapping{}, fmt.Errorf("device description %s: %w", location, err)
	}
	for _, service := range selectConnectedServices(ctx, httpClient, services) {
		var added mapping
		if added, err = c.addServiceMapping(ctx, httpClient, service, externalPort); err == nil {
			return added, nil
		}
	}
	return mapping{}, err
}

// selectConnectedServices returns the first service that reports a connection, or all if none does.
// A router lists a service for each kind of uplink, and an unused one may accept mappings too.
func selectConnectedServices(ctx context.Context, client *http.Client, services []*goupnp.Service) []*goupnp.Service {
	if len(services) == 1 {
		return services
	}
	for _, service := range services {
		var status struct{ NewConnectionStatus string }
		soapClient := &soap.SOAPClient{EndpointURL: service.ControlURL.URL, HTTPClient: *client}
		err := soapClient.PerformActionCtx(ctx, service.ServiceType, "GetStatusInfo", nil, &status)
		if err == nil && status.NewConnectionStatus == "Connected" {
			return []*goupnp.Service{service}
		}
	}
	return services
}

func (c Config) addServiceMapping(
	ctx context.Context, httpClient *http.Client, service *goupnp.Service, externalPort uint16,
) (_ mapping, err error) {
	client := &soap.SOAPClient{EndpointURL: service.ControlURL.URL, HTTPClient: *httpClient}
	for range portAttemptCount {
		err = client.PerformActionCtx(ctx, service.ServiceType, "AddPortMapping", &addArguments{
			NewExternalPort: fmt.Sprint(externalPort), NewProtocol: "TCP",
			NewInternalPort: fmt.Sprint(c.Internal.Port()), NewInternalClient: c.Internal.Addr().String(),
			NewEnabled: "1", NewPortMappingDescription: "pkgswarm",
			NewLeaseDuration: fmt.Sprint(requestedLifetime.Seconds()),
		}, nil)
		if err == nil {
			return mapping{
				externalPort: externalPort, lifetime: requestedLifetime, remove: func(ctx context.Context) error {
					return client.PerformActionCtx(
						ctx,
						service.ServiceType,
						"DeletePortMapping",
						&deleteArguments{NewExternalPort: fmt.Sprint(externalPort), NewProtocol: "TCP"},
						nil,
					)
				},
			}, nil
		}
		if _, isRefusal := errors.AsType[*soap.SOAPFaultError](err); !isRefusal {
			break // The router may have added the mapping, so the next attempt repeats the request.
		}
		externalPort = minRandomPort + rand.N[uint16](maxRandomPort-minRandomPort)
	}
	return mapping{}, err
}

// searchGateway returns the URL of the gateway's device description.
func (c Config) searchGateway(ctx context.Context) (*url.URL, error) {
	client, err := httpu.NewHTTPUClientAddr(c.Internal.Addr().String())
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	responses, err := ssdp.RawSearch(
		ctx,
		client,
		gatewayDeviceType,
		searchSendCount,
	) //nolint:bodyclose // The responses are parsed datagrams.
	for _, response := range responses {
		if location, err := response.Location(); err == nil && location.Hostname() == c.Gateway.String() {
			return location, nil
		}
	}
	return nil, errors.Join(err, fmt.Errorf("gateway %s does not answer the search", c.Gateway))
}

func fetchConnectionServices(ctx context.Context, client *http.Client, location *url.URL) ([]*goupnp.Service, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location.String(), nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return parseConnectionServices(response.Body, location)
}

func parseConnectionServices(description io.Reader, location *url.URL) ([]*goupnp.Service, error) {
	var root goupnp.RootDevice
	decoder := xml.NewDecoder(description)
	decoder.Strict = false // A device's name may contain a bare ampersand.
	if err := decoder.Decode(&root); err != nil {
		return nil, err
	}
	baseURL, err := location.Parse(root.URLBaseStr)
	if err != nil {
		return nil, err
	}
	root.SetURLBase(baseURL)
	services := slices.Concat(
		root.Device.FindService(serviceTypePrefix+"WANIPConnection:2"),
		root.Device.FindService(
			serviceTypePrefix+"WANIPConnection:1",
		),
		root.Device.FindService(serviceTypePrefix+"WANPPPConnection:1"),
	)
	if len(services) == 0 {
		return nil, errors.New("no WAN connection service")
	}
	return services, nil
}

// newGatewayClient returns a client that connects only to gateway, whatever URL
// or redirect a device supplies, and reads at most maxResponseSize bytes.
func newGatewayClient(gateway netip.Addr) *http.Client {
	dialGateway := func(ctx context.Context, network, address string) (net.Conn, error) {
		if target, _ := netip.ParseAddrPort(address); target.Addr() != gateway {
			return nil, fmt.Errorf("dial %s: %w %s", address, errNotGateway, gateway)
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	return &http.Client{Timeout: requestTimeout, Transport: xmlTransport{&http.Transport{
		DialContext: dialGateway, DisableKeepAlives: true, DisableCompression: true,
		MaxResponseHeaderBytes: maxResponseSize,
	}}}
}

// xmlTransport passes each response body through normalizeXML.
type xmlTransport struct{ http.RoundTripper }

func (t xmlTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	document, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(normalizeXML(document)))
	return response, nil
}

// normalizeXML returns document as UTF-8 without a declaration. Devices use many encodings, often undeclared.
// Every value that a mapping needs is ASCII, so other characters may be replaced.
func normalizeXML(document []byte) []byte {
	// These decoders replace invalid input instead of failing.
	document, _, _ = transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), document)
	return xmlDeclaration.ReplaceAll(bytes.ToValidUTF8(document, nil), nil)
}
