package discovery_test

import (
	"net/netip"
	"slices"
	"testing"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/testing/testcheck"
)

func TestTrackerCannotForgeAMemberOfASiteWithASimpleName(t *testing.T) {
	site, address := discovery.Site{Name: "berlin"}, netip.MustParseAddrPort("10.1.2.3:9978")
	observedProof, guesses := site.ComputeProof(7, address), []discovery.Site{{Name: "paris"}, {Name: "berlin"}}
	guessIndex := slices.IndexFunc(guesses, func(guess discovery.Site) bool {
		return guess.ComputeProof(7, address) == observedProof
	})
	forged := discovery.Contact{ID: 8, Address: netip.MustParseAddrPort("10.9.9.9:9978"), Local: true}
	forged.SiteProof = guesses[max(0, guessIndex)].ComputeProof(forged.ID, forged.Address)
	testcheck.ExpectKnownIssue(t, !site.HasValidProof(forged), "the site accepts the contact %+v", forged)
}
