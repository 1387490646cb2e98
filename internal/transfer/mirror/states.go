package mirror

import (
	"context"
	"errors"
	"net/http"
	"sync"

	"pkgswarm/internal/format/index"
)

// FetchStates requests the signed state from every server at once, and
// passes each unverified answer to onState as it arrives, one call at a time. It
// returns when every server has answered or failed, or ctx is done.
// The result holds the URLs that answered with a state, or that have none: status 503 without Retry-After.
func (p *Pool) FetchStates(ctx context.Context, onState func(encoded []byte)) (answeredURLs []string) {
	var answerMutex sync.Mutex
	servers := append(p.listServers(Mirrors), p.listServers(ContentServers)...)
	p.fetchFromEach(servers, onState, func(target *server) ([]byte, error) {
		content, err := p.fetchState(ctx, target)
		status, hasStatus := errors.AsType[*statusError](err)
		if err == nil || hasStatus && status.statusCode == http.StatusServiceUnavailable && status.retryAfter == 0 {
			answerMutex.Lock()
			defer answerMutex.Unlock()
			answeredURLs = append(answeredURLs, target.configuredURL)
		}
		return content, err
	})
	return answeredURLs
}

// fetchState follows no redirect from https to http, as apt does not.
func (p *Pool) fetchState(ctx context.Context, target *server) ([]byte, error) {
	return p.client.fetchContent(ctx, httpRequest{
		method: http.MethodGet, url: target.formatURL(index.StatePath), header: http.Header{},
		stallTimeout: p.options.StallTimeout, requiresTLS: target.baseURL.Scheme == "https",
	}, index.MaxStateSize)
}
