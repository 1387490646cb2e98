package aptprotocol

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

func TestOversizedOverridesAreRejected(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"swarm_name": "%s"}`, strings.Repeat("a", MaxOverridesSize))
	}))
	defer server.Close()
	_, err := Gateway{Address: server.Listener.Addr().String()}.FetchOverrides(t.Context(), NoConfirmation)
	testcheck.RequireError(t, err, io.ErrUnexpectedEOF)
}
