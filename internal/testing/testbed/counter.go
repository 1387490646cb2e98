package testbed

import (
	"context"
	"fmt"
	"strings"
)

const ethernetHeaderSize = 14

// StartCountingFrom makes the host count the frames that it receives from senders. It may be called once.
func (h *Host) StartCountingFrom(ctx context.Context, senders ...*Host) error {
	return h.ApplyFirewall(ctx, fmt.Sprintf(`table ip counting {
		counter received {}
		chain input { type filter hook input priority 0; ip saddr %s counter name received; }
	}`, formatAddressSet(senders)))
}

// ReadCountedBytes returns the size of the frames since [Host.StartCountingFrom].
func (h *Host) ReadCountedBytes(ctx context.Context) (int64, error) {
	output, err := h.RunCommand(NewCommand(ctx, "nft", "list", "counter", "ip", "counting", "received"))
	if err != nil {
		return 0, err
	}
	var packetCount, byteCount int64
	_, counts, _ := strings.Cut(string(output), "packets")
	if _, err := fmt.Sscanf(counts, "%d bytes %d", &packetCount, &byteCount); err != nil {
		return 0, fmt.Errorf("parse the counter %q of %s: %w", output, h.Address, err)
	}
	return byteCount + packetCount*ethernetHeaderSize, nil
}
