package portmap

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Constants of the Port Control Protocol (RFC 6887).
const (
	pcpServerPort = 5351
	pcpVersion    = 2
	pcpMapOpcode  = 1
	// responseFlag is set in the opcode of each response, also in NAT-PMP.
	responseFlag     = 0x80
	maxPCPPacketSize = 1100
	// The timeout starts at initialPCPTimeout and doubles with each transmission.
	initialPCPTimeout    = 150 * time.Millisecond
	pcpTransmissionCount = 3
)

var errUnrelatedPacket = errors.New("the packet does not answer the request")

// pcpNonce proves that a renewal or a removal comes from the creator of a mapping.
type pcpNonce [12]byte

// readNonceSecret returns a value that the network cannot guess. The boot ID outlasts a crash of the peer.
var readNonceSecret = sync.OnceValue(func() string {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return cmp.Or(string(bootID), rand.Text())
})

func (c Config) deriveNonce() pcpNonce {
	hash := sha256.Sum256(fmt.Appendln(nil, readNonceSecret(), c.Gateway, c.Internal))
	return pcpNonce(hash[:])
}

// pcpMapMessage is the layout of a MAP request and of its response (sections 7 and 11.1).
type pcpMapMessage struct {
	Version, Opcode, _, ResultCode uint8
	LifetimeSeconds                uint32
	// ClientAddress is replaced by the server's epoch in a response.
	ClientAddress              [16]byte
	Nonce                      pcpNonce
	Protocol                   uint8
	_                          [3]byte
	InternalPort, ExternalPort uint16
	ExternalAddress            [16]byte
}

func (c Config) addPCPMapping(ctx context.Context, preferredPort uint16) (mapping, error) {
	response, err := c.sendPCPRequest(ctx, preferredPort, requestedLifetime)
	if err != nil {
		return mapping{}, err
	}
	return mapping{
		externalPort: response.ExternalPort, lifetime: time.Duration(response.LifetimeSeconds) * time.Second,
		remove: func(ctx context.Context) error {
			_, err := c.sendPCPRequest(ctx, 0, 0)
			return err
		},
	}, nil
}

// sendPCPRequest returns the gateway's successful response. A lifetime of zero removes the mapping.
func (c Config) sendPCPRequest(
	ctx context.Context, externalPort uint16, lifetime time.Duration,
) (pcpMapMessage, error) {
	request := pcpMapMessage{
		Version: pcpVersion, Opcode: pcpMapOpcode, LifetimeSeconds: uint32(lifetime.Seconds()),
		ClientAddress: c.Internal.Addr().As16(), Nonce: c.deriveNonce(), Protocol: unix.IPPROTO_TCP,
		InternalPort: c.Internal.Port(), ExternalPort: externalPort,
	}
	gateway := &net.UDPAddr{IP: c.Gateway.AsSlice(), Port: pcpServerPort}
	if c.Gateway.Is4() {
		request.ExternalAddress = netip.IPv4Unspecified().As16()
	} else {
		gateway.Zone = fmt.Sprint(c.LinkIndex)
	}
	socket, err := net.DialUDP("udp", &net.UDPAddr{IP: c.Internal.Addr().AsSlice()}, gateway)
	if err != nil {
		return pcpMapMessage{}, err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	for transmissionIndex := 0; ; transmissionIndex++ {
		response, err := request.exchangePackets(socket, initialPCPTimeout<<transmissionIndex)
		if !errors.Is(err, os.ErrDeadlineExceeded) || transmissionIndex == pcpTransmissionCount-1 {
			return response, err
		}
	}
}

// exchangePackets sends m once and waits for its response.
func (m pcpMapMessage) exchangePackets(socket net.Conn, timeout time.Duration) (pcpMapMessage, error) {
	err := errors.Join(socket.SetReadDeadline(time.Now().Add(timeout)), binary.Write(socket, binary.BigEndian, m))
	for packet := make([]byte, maxPCPPacketSize); err == nil; {
		var length int
		if length, err = socket.Read(packet); err == nil {
			if response, err := m.parseResponse(packet[:length]); !errors.Is(err, errUnrelatedPacket) {
				return response, err
			}
		}
	}
	return pcpMapMessage{}, err
}

func (m pcpMapMessage) parseResponse(packet []byte) (response pcpMapMessage, err error) {
	if _, err := binary.Decode(packet, binary.BigEndian, &response); err != nil || response.Version != pcpVersion ||
		response.Opcode != responseFlag|pcpMapOpcode || response.Nonce != m.Nonce {
		return pcpMapMessage{}, errUnrelatedPacket
	}
	if response.ResultCode != 0 {
		return pcpMapMessage{}, fmt.Errorf("result code %d", response.ResultCode)
	}
	if response.Protocol != m.Protocol || response.InternalPort != m.InternalPort {
		return pcpMapMessage{}, errUnrelatedPacket
	}
	return response, nil
}
