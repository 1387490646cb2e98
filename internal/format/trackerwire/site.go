package trackerwire

import (
	"fmt"
	"net/netip"

	"pkgswarm/internal/format/discovery"
)

// EncodeSiteNetworks returns the networks of site. Its name is never sent.
func EncodeSiteNetworks(site discovery.Site) (encodedNetworks [][]byte) {
	for _, network := range site.Networks {
		encoded, _ := network.MarshalBinary()
		encodedNetworks = append(encodedNetworks, encoded)
	}
	return encodedNetworks
}

// DecodeSiteNetworks is the inverse of [EncodeSiteNetworks].
func DecodeSiteNetworks(encodedNetworks [][]byte) (site discovery.Site, err error) {
	if len(encodedNetworks) > discovery.MaxSiteNetworkCount {
		return discovery.Site{}, fmt.Errorf("%w: %d site networks, limit %d",
			ErrMalformed, len(encodedNetworks), discovery.MaxSiteNetworkCount)
	}
	for _, encoded := range encodedNetworks {
		var network netip.Prefix
		if network.UnmarshalBinary(encoded) != nil || !network.IsValid() {
			return discovery.Site{}, fmt.Errorf("%w: site network of %d bytes", ErrMalformed, len(encoded))
		}
		site.Networks = append(site.Networks, network)
	}
	return site, nil
}
