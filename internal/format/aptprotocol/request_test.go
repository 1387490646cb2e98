package aptprotocol

import (
	"net/url"
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

func TestRequestSurvivesEncoding(t *testing.T) {
	expected := Request{Path: "pool/a b+%3a?#\r\n.deb", SHA256: "00", RequiresTLS: true, MaxRate: 1, SourceTimeout: 1e9}
	target, err := url.ParseRequestURI(expected.FormatTarget())
	testcheck.RequireNoError(t, err)
	if actual := ParseRequest(target); actual != expected {
		t.Errorf("expected %+v, actual %+v", expected, actual)
	}
}
