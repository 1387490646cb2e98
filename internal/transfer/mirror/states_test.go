package mirror

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
)

func TestServerThatWithholdsItsStateHasNotAnswered(t *testing.T) {
	var urls []string
	for _, retryAfter := range []string{"", "1"} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Retry-After", retryAfter)
			writer.WriteHeader(http.StatusServiceUnavailable)
		}))
		defer server.Close()
		urls = append(urls, server.URL)
	}
	pool := NewPool(Options{})
	defer pool.Close()
	pool.SetServers(urls, nil)
	if actual := pool.FetchStates(t.Context(), func([]byte) {}); !slices.Equal(actual, urls[:1]) {
		t.Errorf("answered URLs: expected %q, actual %q", urls[:1], actual)
	}
}
