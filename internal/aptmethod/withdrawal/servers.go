package withdrawal

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/foreignfile"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/format/index"
)

const maxQueriedMirrorCount = 3

// httpServer is the origin, a replica or one of apt's mirrors. apt's own methods make the request, because only they
// have apt's proxy, certificates and passwords.
type httpServer struct {
	url                string
	isOrigin, isMirror bool
	fetcher            *child.Fetcher
	// methods serves no other server, because a method answers in order.
	methods *child.Pool
	// outputDirectory is the string that names the directory of a running request.
	outputDirectory atomic.Value
}

// interrupt ends the request and makes later ones fail.
func (s *httpServer) interrupt() {
	s.methods.InterruptProcesses()
	if outputDirectory, isSet := s.outputDirectory.Load().(string); isSet {
		os.RemoveAll(outputDirectory)
	}
}

// newHTTPServers returns each distinct server. contentServerURLs starts with the origin's.
func newHTTPServers(firstMessage child.Message, contentServerURLs, mirrorURLs []string) (servers []*httpServer) {
	fetcher := &child.Fetcher{}
	fetcher.Proxies.Configuration = firstMessage.ParseConfiguration()
	for urlIndex, serverURL := range slices.Concat(contentServerURLs, mirrorURLs) {
		serverURL = strings.TrimSuffix(serverURL, "/")
		if slices.ContainsFunc(servers, func(server *httpServer) bool { return server.url == serverURL }) {
			continue
		}
		isMirror := urlIndex >= len(contentServerURLs)
		servers = append(servers, &httpServer{
			url: serverURL, isOrigin: urlIndex == 0 && !isMirror, isMirror: isMirror, fetcher: fetcher,
			methods: child.NewTemporaryPool(firstMessage),
		})
	}
	return servers
}

// fetchState merges the server's signed state into states, and reports whether it has delivered a valid one.
func (s *httpServer) fetchState(states *index.StateHolder) bool {
	outputDirectory, err := createOutputDirectory(s.fetcher.Proxies.Configuration)
	if err != nil {
		return false
	}
	s.outputDirectory.Store(outputDirectory)
	defer os.RemoveAll(outputDirectory)
	outputPath := filepath.Join(outputDirectory, "state")
	// Index-File makes the method ask a caching proxy to revalidate.
	acquire := child.NewMessage(child.StatusAcquire, s.url+"/"+index.StatePath).WithHeader("Index-File", "true").
		WithHeader("Filename", outputPath).WithHeader("Maximum-Size", strconv.Itoa(index.MaxStateSize))
	return s.fetcher.FetchFile(acquire, s.methods, func(statePath string) bool {
		return receiveStateFile(states, statePath) == nil
	})
}

// createOutputDirectory returns a new directory with room for a signed state. apt's methods write only to a path that
// they can create, which rules out a memfd. TMPDIR may be private to the user who started apt.
func createOutputDirectory(configuration aptconfig.Configuration) (outputDirectory string, err error) {
	for _, parent := range []string{"/dev/shm", filepath.Join(configuration.ArchivesDirectory(), "partial"), "/tmp"} {
		if outputDirectory, err = os.MkdirTemp(parent, "pkgswarm-state-"); err != nil {
			continue
		}
		probePath := filepath.Join(outputDirectory, "probe")
		if err = foreignfile.WriteFile(probePath, make([]byte, index.MaxStateSize), 0o600); err == nil {
			// apt runs the method of a private file: source as root. fakeroot needs no change of the owner.
			err = os.Remove(probePath)
			_ = child.GrantDirectory(outputDirectory, configuration.Lookup("APT::Sandbox::User"))
			return outputDirectory, err
		}
		os.RemoveAll(outputDirectory)
	}
	return "", err
}

func receiveStateFile(states *index.StateHolder, statePath string) error {
	encodedState, err := foreignfile.ReadFile(statePath, index.MaxStateSize)
	if err != nil {
		return err
	}
	return states.Receive(encodedState)
}

// listArchiveMirrors returns up to three locations of the archive in apt's sources.
func listArchiveMirrors(ctx context.Context, configuration aptconfig.Configuration) (mirrorURLs []string) {
	sourceURIs, _ := configuration.ListSourceURIs(ctx) // apt reports unreadable sources.
	for _, sourceURI := range sourceURIs {
		archiveURLs := configuration.Settings().ArchiveURLs
		mirrors := []aptconfig.Mirror{{URI: sourceURI}}
		if strings.HasPrefix(sourceURI, "mirror") {
			listPath := aptconfig.LocateMirrorList(configuration.ListsDirectory(), sourceURI)
			mirrors, _ = aptprotocol.ReadMirrorList(listPath)
		}
		isArchive := archiveURLs.ContainsSource(sourceURI)
		for _, mirror := range mirrors {
			if child.CanFetchFile(mirror.URI) && (isArchive || archiveURLs.ContainsSource(mirror.URI)) {
				mirrorURLs = append(mirrorURLs, mirror.URI)
			}
		}
	}
	return mirrorURLs[:min(len(mirrorURLs), maxQueriedMirrorCount)]
}
