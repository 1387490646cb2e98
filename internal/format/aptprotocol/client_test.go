package aptprotocol

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

func TestOversizedOverridesAreTruncated(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(make([]byte, MaxOverridesSize+1))
	}))
	defer server.Close()
	var content bytes.Buffer
	testcheck.RequireNoError(t, copyResource(t.Context(), &content, server.URL+OverridesPath))
	if content.Len() != MaxOverridesSize {
		t.Errorf("copied bytes: expected %d, actual %d", MaxOverridesSize, content.Len())
	}
}
