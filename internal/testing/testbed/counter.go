package testbed

import (
	"context"
	"fmt"
	"strings"
)

const ethernetHeaderSize = 14

// StartCountingTo makes the host count the frames that it sends to receivers. It may be called once.
func (h *Host) StartCountingTo(ctx context.Context, receivers ...*Host) error {
	return h.ApplyFirewall(ctx, formatCountingScript("output", "daddr", receivers))
}

// formatCountingScript counts the packets at hook whose addressField is the address of one of hosts.
func formatCountingScript(hook, addressField string, hosts []*Host) string {
	return fmt.Sprintf(`table ip counting {
		counter frames {}
		chain counting { type filter hook %s priority 0; ip %s %s counter name frames; }
	}`, hook, addressField, formatAddressSet(hosts))
}

// ReadCountedBytes returns the size of the frames since [Host.StartCountingTo].
func (h *Host) ReadCountedBytes(ctx context.Context) (int64, error) {
	output, err := h.RunCommand(NewCommand(ctx, "nft", "list", "counter", "ip", "counting", "frames"))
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
