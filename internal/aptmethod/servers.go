package aptmethod

import (
	"context"
	"math/rand/v2"
	"net/url"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/concurrency/notify"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/index"
)

// probeOutputPath cannot be created, so no response to a probe leaves a file.
const probeOutputPath = os.DevNull + "/probe"

// allowsClearText reports whether d may use an http server. An http source may have redirected to https.
func (d *download) allowsClearText() bool {
	return !d.RequiresTLS || strings.HasPrefix(d.repositoryURI(), "http:")
}

// listServerURLs returns the base URLs of the origin and the replicas that d may use, in random order.
func (m *method) listServerURLs(d *download) []string {
	serverURLs := slices.Clone(aptprotocol.LoadOverrides(m.configuration).ListServerURLs())
	serverURLs = slices.DeleteFunc(serverURLs, func(serverURL string) bool {
		isAllowed := strings.HasPrefix(serverURL, "https:") ||
			strings.HasPrefix(serverURL, "http:") && d.allowsClearText()
		return !isAllowed || m.configuration.IsSchemeDisabled(serverURL)
	})
	rand.Shuffle(len(serverURLs), func(i, j int) { serverURLs[i], serverURLs[j] = serverURLs[j], serverURLs[i] })
	return serverURLs
}

// sortServerURLs is like listServerURLs, but starts with a server that answers a probe. It returns none if all
// refuse connections, or if requiresAnswer is set and none answers.
func (m *method) sortServerURLs(d *download, requiresAnswer bool) []string {
	serverURLs := m.listServerURLs(d)
	answeringURL, hasTimedOut := m.findAnsweringServer(serverURLs)
	if answeringURL == "" && (requiresAnswer || !hasTimedOut) {
		return nil
	}
	if answeringIndex := slices.Index(serverURLs, answeringURL); answeringIndex > 0 {
		serverURLs[0], serverURLs[answeringIndex] = answeringURL, serverURLs[0]
	}
	return serverURLs
}

// redirectToServers makes apt request d from the origin and the replicas. Without any, apt gets the mirror's result.
func (m *method) redirectToServers(d *download, requiresAnswer bool) {
	serverURLs := m.sortServerURLs(d, requiresAnswer)
	if len(serverURLs) == 0 {
		m.forwardResult(d, d.childResult)
		return
	}
	m.redirectDownload(d, formatServerURIs(serverURLs, d.Request, markerLastServer))
}

// redirectDownload makes apt try uris in order, each from the first byte.
func (m *method) redirectDownload(d *download, uris []string) {
	d.removeOutput()
	redirect := child.NewMessage(child.StatusRedirect, d.uri()).WithHeader("New-URI", uris[0])
	m.sendToApt(d, appendAlternates(redirect, uris[1:]...))
}

// formatServerURIs returns the marked location of the requested file at each of serverURLs.
// It prefers the object path, which also finds an earlier version of an index.
func formatServerURIs(serverURLs []string, request aptprotocol.Request, lastMarker uriMarker) (uris []string) {
	firstPath, secondPath := request.Path, ""
	if contentHash, err := index.ParseHash(request.SHA256); err == nil {
		firstPath, secondPath = index.FormatObjectPath(contentHash), request.Path
	}
	for serverIndex, serverURL := range serverURLs {
		marker := markerServer
		if serverIndex == len(serverURLs)-1 {
			marker = lastMarker
		}
		uris = append(uris, appendMarker(joinURI(serverURL, firstPath), marker, secondPath))
	}
	return uris
}

func joinURI(baseURL, archivePath string) string {
	return strings.TrimSuffix(baseURL, "/") + (&url.URL{Path: path.Join("/", archivePath)}).EscapedPath()
}

// redirectToArchivePath answers a refusal of the object path, as by apt-cacher-ng, with the file's ordinary path.
func (m *method) redirectToArchivePath(d *download) {
	contentHash, _ := index.ParseHash(d.SHA256)
	serverURL, isObject := strings.CutSuffix(d.uri(), index.FormatObjectPath(contentHash))
	if !isObject || d.Path == "" {
		m.failPermanently(d)
		return
	}
	m.redirectDownload(d, []string{appendMarker(joinURI(serverURL, d.Path), d.marker, "")})
}

// appendAlternates returns redirect with uris after its other alternate URIs. apt tries them in order after a failure.
func appendAlternates(redirect child.Message, uris ...string) child.Message {
	return redirect.ReplaceLines("Alternate-URIs", append(redirect.LookupLines("Alternate-URIs"), uris...))
}

// serverProbe is the last probe of [method.findAnsweringServer].
type serverProbe struct {
	mutex        sync.Mutex
	endTime      time.Time
	answeringURL string
	hasTimedOut  bool
}

// findAnsweringServer returns the first of serverURLs from which any response arrives, as probeServers does.
// Concurrent calls share one probe, and later ones reuse an answer. A child method cannot cancel a download, so the
// probe names an absent object.
func (m *method) findAnsweringServer(serverURLs []string) (answeringURL string, hasTimedOut bool) {
	probe, startTime := &m.serverProbe, time.Now()
	probe.mutex.Lock()
	defer probe.mutex.Unlock()
	if len(serverURLs) == 0 {
		return "", false
	}
	if !slices.Contains(serverURLs, probe.answeringURL) && probe.endTime.Before(startTime) {
		isAnswering := func(serverURL string, pool *child.Pool) bool {
			result := m.fetchProbe(serverURL, index.FormatObjectPath(index.Hash{}), probeOutputPath, pool)
			return !slices.Contains(transientReasons, result.LookupValue("FailReason"))
		}
		probe.answeringURL, probe.hasTimedOut = m.probeServers(serverURLs, m.requestTemplate.SourceTimeout, isAnswering)
		probe.endTime = time.Now()
	}
	return probe.answeringURL, probe.hasTimedOut
}

// probeServers returns the first of serverURLs for which isUsable returns true within timeout, or "".
// It starts the calls over half of the source timeout, so that usually only one server gets a request.
func (m *method) probeServers(
	serverURLs []string, timeout time.Duration, isUsable func(serverURL string, pool *child.Pool) bool,
) (usableURL string, hasTimedOut bool) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	results := make(chan string, len(serverURLs))
	for serverIndex, serverURL := range serverURLs {
		pool := child.NewTemporaryPool(m.firstMessage)
		defer pool.InterruptProcesses()
		go func() {
			delay := m.requestTemplate.SourceTimeout / 2 * time.Duration(serverIndex) / time.Duration(len(serverURLs))
			if !notify.WaitForDelay(ctx, delay) || !isUsable(serverURL, pool) {
				serverURL = ""
			}
			results <- serverURL
		}()
	}
	for range serverURLs {
		select {
		case <-ctx.Done():
			return "", true
		case usableURL = <-results:
			if usableURL != "" {
				return usableURL, false
			}
		}
	}
	return "", ctx.Err() != nil
}

// fetchProbe returns the result of a request for archivePath, which a method of pool makes.
func (m *method) fetchProbe(serverURL, archivePath, outputPath string, pool *child.Pool) child.Message {
	uri := joinURI(serverURL, archivePath)
	// Index-File makes apt's own method ask a caching proxy to revalidate.
	acquire := child.NewMessage(child.StatusAcquire, uri).WithHeader("Filename", outputPath).
		WithHeader("Index-File", "true").WithHeader("Maximum-Size", strconv.Itoa(index.MaxStateSize))
	return m.FetchWithRedirects(m.ReplaceURI(acquire, uri), pool.SelectClient)
}
