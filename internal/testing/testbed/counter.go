package testbed

import (
	"context"
	"fmt"
	"strings"
)

const ethernetHeaderSize = 14

// StartCountingTo makes the host count the frames that it sends to receivers. It may be called once.
func (h *Host) StartCountingTo(ctx context.Context, receivers ...*Host) error {
	return h.ApplyFirewall(ctx, formatCountingScript(receivers))
}

func formatCountingScript(receivers []*Host) string {
	return fmt.Sprintf(`table ip counting {
		counter sent {}
		chain output { type filter hook output priority 0; ip daddr %s counter name sent; }
	}`, formatAddressSet(receivers))
}

// ReadCountedBytes returns the size of the frames since [Host.StartCountingTo].
func (h *Host) ReadCountedBytes(ctx context.Context) (int64, error) {
	output, err := h.RunCommand(NewCommand(ctx, "nft", "list", "counter", "ip", "counting", "sent"))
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
