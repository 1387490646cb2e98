package mirror

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"time"

	"pkgswarm/internal/format/debian"
)

// Inspection is what one mirror has answered.
type Inspection struct {
	// Err is nil if the mirror has sent its state, or has none.
	Err error
	// State is the unverified signed state, or nil.
	State []byte
	// ReleaseGeneration is the newest generation whose release file a mirror without a state of the swarm has,
	// or zero.
	// HasNewestRelease is set if no later generation has changed any release file.
	ReleaseGeneration uint64
	HasNewestRelease  bool
}

// InspectMirrors asks every mirror at once what it has. The result is keyed by their URLs. A mirror whose state
// satisfies isForeign is asked for its release file too.
func (p *Pool) InspectMirrors(ctx context.Context, isForeign func(state []byte) bool) map[string]Inspection {
	inspections := map[string]Inspection{}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, target := range p.listServers(Mirrors) {
		requests.Go(func() {
			inspection := p.inspectMirror(ctx, target, isForeign)
			mutex.Lock()
			defer mutex.Unlock()
			inspections[target.configuredURL] = inspection
		})
	}
	requests.Wait()
	return inspections
}

func (p *Pool) inspectMirror(ctx context.Context, target *server, isForeign func(state []byte) bool) Inspection {
	state, err := p.fetchState(ctx, target)
	// A web server may forbid every path with a leading dot.
	if !errors.Is(err, ErrNotFound) && (err != nil || !isForeign(state)) {
		return Inspection{State: state, Err: err}
	}
	inspection := p.inspectRelease(ctx, target)
	inspection.State = state
	return inspection
}

func (p *Pool) inspectRelease(ctx context.Context, target *server) Inspection {
	var suites []Suite
	if p.options.ListSuites != nil {
		suites = p.options.ListSuites()
	}
	if len(suites) == 0 {
		return Inspection{}
	}
	releaseURL := formatDistinctURL(target.formatURL(suites[0].ReleasePath), uint64(time.Now().Unix()/60))
	request := newPrefixRequest(releaseURL, debian.ReleaseHeaderSize, p.options.StallTimeout)
	request.requiresTLS = target.baseURL.Scheme == "https"
	content, err := p.client.fetchBody(ctx, request, debian.ReleaseHeaderSize)
	if errors.Is(err, ErrNotFound) && !errors.Is(err, errForbidden) {
		return Inspection{}
	} else if err != nil {
		return Inspection{Err: err}
	}
	header, err := debian.ReadReleaseHeader(bytes.NewReader(content))
	if err != nil {
		return Inspection{}
	}
	generation := suites[0].findGeneration(header.Date)
	return Inspection{
		ReleaseGeneration: generation, HasNewestRelease: generation == suites[0].NewestVersion().Generation,
	}
}
