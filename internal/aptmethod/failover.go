package aptmethod

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/format/aptprotocol"
)

// failoverTracker finds out which mirrors of a list apt has tried for a file. apt does not tell that, and starts one
// method for each host, so each method answers its siblings on a socket. It is safe for concurrent use.
type failoverTracker struct {
	listsDirectory string
	archiveURLs    aptconfig.ArchiveURLs
	queryMutex     sync.Mutex

	mutex sync.Mutex
	// attempts is keyed by Filename, which is the same at every mirror.
	attempts map[string]hostAttempts
	// servedAddresses is the set of this process's socket addresses.
	servedAddresses sync.Map
	// hasListenFailed is set if a sibling cannot query this process.
	hasListenFailed atomic.Bool
}

// hostAttempts describes the requests for one file that one method has received.
type hostAttempts struct {
	URIs []string
	// IsOriginDeferred is set if a mirror lacked the file, and apt got that result without a request to the origin.
	IsOriginDeferred bool
}

// failoverState describes apt's progress through a mirror list for one file. It is zero for any other source.
type failoverState struct {
	// hasNextMethodRequest is set if a pkgswarm method gets another request before the file fails.
	hasNextMethodRequest bool
	// hasNextPeerRequest is set if such a method can also ask the peer.
	hasNextPeerRequest bool
	isOriginDeferred   bool
	// isHostListed is false after a redirect to a host outside the list, whose method no sibling queries.
	isHostListed bool
	// remainingURIs lists the file: mirrors and those that apt has not tried, in the order of their priority.
	remainingURIs []string
}

// formatFailoverAddress returns the socket address of the method that apt starts for uri.
func formatFailoverAddress(uri string) string {
	var queueName string
	if target, err := url.Parse(aptconfig.RemoveCredentials(uri)); err == nil {
		queueName = target.Scheme + ":" + target.Hostname()
	}
	return formatSocketAddress(fmt.Sprintf("failover-%d-%.16x", os.Getppid(), sha256.Sum256([]byte(queueName))))
}

func (t *failoverTracker) recordRequest(d *download) {
	if !d.usesMirrorList() {
		return
	}
	t.updateAttempts(d, func(attempts *hostAttempts) {
		attempts.URIs = append(attempts.URIs, aptconfig.RemoveCredentials(d.uri()))
	})
	address := formatFailoverAddress(d.uri())
	if _, isServed := t.servedAddresses.LoadOrStore(address, nil); isServed {
		return
	}
	if listener, err := net.Listen("unix", address); err == nil {
		go acceptSiblings(listener, t.answerQuery)
	} else {
		t.hasListenFailed.Store(true)
	}
}

func (t *failoverTracker) recordOriginDeferral(d *download) {
	t.updateAttempts(d, func(attempts *hostAttempts) { attempts.IsOriginDeferred = true })
}

func (t *failoverTracker) updateAttempts(d *download, update func(*hostAttempts)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	outputPath := d.acquire.LookupValue("Filename")
	attempts := t.attempts[outputPath]
	update(&attempts)
	t.attempts[outputPath] = attempts
}

func (t *failoverTracker) answerQuery(connection net.Conn) {
	var outputPath string
	if json.NewDecoder(connection).Decode(&outputPath) != nil {
		return
	}
	t.mutex.Lock()
	attempts := t.attempts[outputPath]
	t.mutex.Unlock()
	_ = json.NewEncoder(connection).Encode(attempts)
}

// queryAttempts returns no attempts if apt has not started a method for mirrorURI.
func queryAttempts(mirrorURI, outputPath string) (attempts hostAttempts, err error) {
	connection, err := dialSibling(formatFailoverAddress(mirrorURI), time.Now().Add(siblingTimeout))
	if errors.Is(err, syscall.ECONNREFUSED) {
		return attempts, nil
	}
	if err != nil {
		return attempts, err
	}
	defer connection.Close()
	if err = json.NewEncoder(connection).Encode(outputPath); err == nil {
		err = json.NewDecoder(connection).Decode(&attempts)
	}
	return attempts, err
}

// queryState can block for siblingTimeout for each mirror. In doubt, it reports no next request.
func (t *failoverTracker) queryState(d *download) (state failoverState) {
	if !d.usesMirrorList() {
		return state
	}
	// Concurrent queries for a whole upgrade could exceed a socket's backlog.
	t.queryMutex.Lock()
	defer t.queryMutex.Unlock()
	repositoryURI := d.acquire.LookupValue("Target-Repo-URI")
	// An unreadable list has no next mirror.
	mirrors, _ := aptprotocol.ReadMirrorList(aptconfig.LocateMirrorList(t.listsDirectory, repositoryURI))
	canTrackAttempts := readPIDNamespace() != "" && !t.hasListenFailed.Load()
	for _, mirror := range mirrors {
		if !child.CanFetchFile(mirror.URI) || !mirror.MatchesRequest(d.acquire.LookupValue) {
			continue
		}
		if strings.HasPrefix(mirror.URI, "file:") {
			// apt ignores such an entry in a remote list.
			if strings.HasPrefix(repositoryURI, "mirror+file:") {
				state.remainingURIs = append(state.remainingURIs, mirror.URI)
			}
			continue
		}
		attempts, err := queryAttempts(mirror.URI, d.acquire.LookupValue("Filename"))
		state.isOriginDeferred = state.isOriginDeferred || attempts.IsOriginDeferred
		isAtMirror := func(uri string) bool {
			_, isFound := aptconfig.ArchiveURLs{mirror.URI}.FindPath("", uri)
			return isFound
		}
		if canTrackAttempts && err == nil && !slices.ContainsFunc(attempts.URIs, isAtMirror) {
			_, isInArchive := t.archiveURLs.FindPath(repositoryURI, mirror.URI+"/"+d.Path)
			state.hasNextMethodRequest = true
			state.remainingURIs = append(state.remainingURIs, mirror.URI)
			state.hasNextPeerRequest = state.hasNextPeerRequest || isInArchive
		}
		state.isHostListed = state.isHostListed || formatFailoverAddress(mirror.URI) == formatFailoverAddress(d.uri())
	}
	return state
}
