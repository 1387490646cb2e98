package portmap

import (
	"encoding/binary"
	"errors"
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

func TestPCPResponseIsAcceptedOnlyForItsRequest(t *testing.T) {
	request := pcpMapMessage{
		Version: pcpVersion, Opcode: pcpMapOpcode, Nonce: pcpNonce{1}, Protocol: 6, InternalPort: 9978,
	}
	response := request
	response.Opcode, response.ExternalPort = responseFlag|pcpMapOpcode, 20001
	packet, err := binary.Append(nil, binary.BigEndian, response)
	testcheck.RequireNoError(t, err)
	if actual, err := request.parseResponse(packet); err != nil || actual != response {
		t.Fatalf("expected %+v, actual %+v and error %v", response, actual, err)
	}
	_, err = request.parseResponse(packet[:len(packet)-1])
	testcheck.RequireError(t, err, errUnrelatedPacket)
	// The offsets are those of RFC 6887: version, opcode, result code, nonce, protocol and internal port.
	for offset, isRefusal := range map[int]bool{0: false, 1: false, 3: true, 24: false, 36: false, 40: false} {
		packet[offset]++
		if _, err := request.parseResponse(packet); err == nil || errors.Is(err, errUnrelatedPacket) == isRefusal {
			t.Errorf("other byte at offset %d: expected a refusal: %t, actual error %v", offset, isRefusal, err)
		}
		packet[offset]--
	}
}
