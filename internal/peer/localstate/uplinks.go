package localstate

import (
	"encoding/json"
	"net/netip"
	"slices"
)

// maxUplinkCount limits the networks whose uplink a peer remembers.
const maxUplinkCount = 8

// Uplink is the measured upload rate on one network.
type Uplink struct {
	Network netip.Prefix `json:"network"`
	// Rate is in bytes per second.
	Rate int64 `json:"rate"`
}

// UplinkList is a list of measurements, which the peer can repeat.
type UplinkList []Uplink

// UnmarshalJSON discards an unreadable list, so that it cannot prevent a start.
func (l *UplinkList) UnmarshalJSON(encoded []byte) error {
	if json.Unmarshal(encoded, (*[]Uplink)(l)) != nil {
		*l = nil
	}
	return nil //nolint:nilerr // See above.
}

// DeriveNetwork returns the network of a public address. It is wide enough to outlast a change of a dynamic address.
func DeriveNetwork(address netip.Addr) netip.Prefix {
	address, bitCount := address.Unmap(), 32
	if address.Is4() {
		bitCount = 16
	}
	return netip.PrefixFrom(address, bitCount).Masked()
}

// FindUplinkRate returns the rate that was measured on network, or zero.
func (s *State) FindUplinkRate(network netip.Prefix) int64 {
	for _, uplink := range s.Uplinks {
		if uplink.Network == network {
			return uplink.Rate
		}
	}
	return 0
}

// RecordUplink stores a measurement, unless it is within a quarter of the stored one and so not worth a write.
func (s *State) RecordUplink(uplink Uplink) {
	storedRate := s.FindUplinkRate(uplink.Network)
	difference := max(uplink.Rate-storedRate, storedRate-uplink.Rate)
	if !uplink.Network.IsValid() || uplink.Rate <= 0 || difference < storedRate/4 {
		return
	}
	others := slices.DeleteFunc(slices.Clone(s.Uplinks), func(other Uplink) bool {
		return other.Network == uplink.Network
	})
	s.Uplinks = append(others[max(len(others)+1-maxUplinkCount, 0):], uplink)
}
