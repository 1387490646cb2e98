package config

import (
	"errors"
	"net/netip"
	"strings"
)

// Networks is a list of IP networks. Each is written in CIDR notation or as one
// address. It implements [pflag.SliceValue]: every use of its flag adds one.
type Networks []netip.Prefix

// Set adds the network in text.
func (n *Networks) Set(text string) error {
	if address, err := netip.ParseAddr(text); err == nil {
		*n = append(*n, netip.PrefixFrom(address, address.BitLen()))
		return nil
	}
	network, err := netip.ParsePrefix(text)
	if err != nil {
		return errors.New(`expected an IP address or a network such as "172.17.0.0/16"`)
	}
	*n = append(*n, network)
	return nil
}

// Append adds the network in text.
func (n *Networks) Append(text string) error { return n.Set(text) }

// Replace replaces the list with the networks in texts.
func (n *Networks) Replace(texts []string) error {
	*n = nil
	for _, text := range texts {
		if err := n.Set(text); err != nil {
			return err
		}
	}
	return nil
}

// GetSlice returns each network in CIDR notation.
func (n *Networks) GetSlice() []string {
	var texts []string
	for _, network := range *n {
		texts = append(texts, network.String())
	}
	return texts
}

// String returns the networks separated by commas.
func (n *Networks) String() string { return strings.Join(n.GetSlice(), ",") }

// Type returns the placeholder in usage text.
func (*Networks) Type() string { return "NETWORK" }
