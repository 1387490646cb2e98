package mdns

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/dns/dnsmessage"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
)

const (
	serviceName = "_pkgswarm._tcp.local."
	// recordLifetimeSeconds is the limit for responses to one-shot queries (RFC 6762, section 6.7).
	recordLifetimeSeconds = 10
	swarmTagSize          = 8
)

// formatInstanceSuffix returns what follows the peer ID in an instance name. "1" is the format version.
func formatInstanceSuffix(swarmID index.Hash) string {
	return fmt.Sprintf("-%x-1.%s", swarmID[:swarmTagSize], serviceName)
}

func newQuery() dnsmessage.Message {
	return dnsmessage.Message{
		Questions: []dnsmessage.Question{
			{Name: dnsmessage.MustNewName(serviceName), Type: dnsmessage.TypePTR, Class: dnsmessage.ClassINET},
		},
	}
}

// parseQuery returns the transaction ID of a query whose first question is for serviceName.
func parseQuery(packet []byte) (transactionID uint16, isQuery bool) {
	var parser dnsmessage.Parser
	header, err := parser.Start(packet)
	if err != nil || header.Response {
		return 0, false
	}
	question, err := parser.Question()
	return header.ID, err == nil && question.Type == dnsmessage.TypePTR &&
		strings.EqualFold(question.Name.String(), serviceName)
}

// encodeResponse returns the DNS-SD records of self.
func encodeResponse(transactionID uint16, swarmID index.Hash, self discovery.Contact) ([]byte, error) {
	instance := dnsmessage.MustNewName(fmt.Sprintf("%016x%s", uint64(self.ID), formatInstanceSuffix(swarmID)))
	host := dnsmessage.MustNewName(fmt.Sprintf("%016x.local.", uint64(self.ID)))
	newResource := func(name dnsmessage.Name, body dnsmessage.ResourceBody) dnsmessage.Resource {
		return dnsmessage.Resource{
			Header: dnsmessage.ResourceHeader{Name: name, Class: dnsmessage.ClassINET, TTL: recordLifetimeSeconds},
			Body:   body,
		}
	}
	var address dnsmessage.ResourceBody = &dnsmessage.AAAAResource{AAAA: self.Address.Addr().As16()}
	if self.Address.Addr().Is4() {
		address = &dnsmessage.AResource{A: self.Address.Addr().As4()}
	}
	response := newQuery()
	response.Header = dnsmessage.Header{ID: transactionID, Response: true, Authoritative: true}
	response.Answers = []dnsmessage.Resource{
		newResource(response.Questions[0].Name, &dnsmessage.PTRResource{PTR: instance}),
	}
	response.Additionals = []dnsmessage.Resource{
		newResource(instance, &dnsmessage.SRVResource{Port: self.Address.Port(), Target: host}),
		newResource(instance, &dnsmessage.TXTResource{TXT: []string{""}}),
		newResource(host, address),
	}
	return response.Pack()
}

// parseResponse returns the contact in a response, if it belongs to swarmID and has an address in subnet.
func parseResponse(packet []byte, swarmID index.Hash, subnet netip.Prefix) (contact discovery.Contact, isValid bool) {
	var response dnsmessage.Message
	if response.Unpack(packet) != nil || !response.Response {
		return contact, false
	}
	var address netip.Addr
	var port uint16
	for _, resource := range slices.Concat(response.Answers, response.Additionals) {
		switch body := resource.Body.(type) {
		case *dnsmessage.SRVResource:
			hexID, isSameSwarm := strings.CutSuffix(resource.Header.Name.String(), formatInstanceSuffix(swarmID))
			if id, err := strconv.ParseUint(hexID, 16, 64); err == nil && isSameSwarm {
				contact.ID, port = discovery.PeerID(id), body.Port
			}
		case *dnsmessage.AResource:
			address = netip.AddrFrom4(body.A)
		case *dnsmessage.AAAAResource:
			address = netip.AddrFrom16(body.AAAA)
		}
	}
	contact.Address, contact.Reachable, contact.Local = netip.AddrPortFrom(address, port), true, true
	return contact, port != 0 && subnet.Contains(address)
}
