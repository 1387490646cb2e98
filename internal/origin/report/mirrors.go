package report

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"time"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/origin/publishlog"
	"pkgswarm/internal/transfer/mirror"
)

// MirrorsMethod is the control method that asks every mirror, and returns a list of [Mirror].
const MirrorsMethod = "mirrors"

// Mirror describes one mirror of the roster.
type Mirror struct {
	URL       string `json:"url"`
	Reachable bool   `json:"reachable"`
	// Generation is zero if the mirror is unreachable, or has no known generation.
	Generation uint64 `json:"generation"`
	// MissingPublishCount counts the later publishes among the last 100. LagSeconds is the age of the first of them,
	// or of the mirror's head if it lacks all. Both are zero for an unreachable mirror.
	MissingPublishCount int       `json:"missing_publish_count"`
	LagSeconds          int64     `json:"lag_seconds"`
	Error               string    `json:"error,omitempty"`
	CheckTime           time.Time `json:"check_time"`
}

type mirrorObservation struct {
	time       time.Time
	generation uint64
	// headTime is that of the mirror's signed head, or zero.
	headTime time.Time
	// requestErr means that the mirror is unreachable, and contentErr that its generation is unknown.
	requestErr, contentErr error
}

// HandleMirrors implements [MirrorsMethod].
func (r *Reporter) HandleMirrors(ctx context.Context, _ control.Empty, _ control.ProgressFunc) ([]Mirror, error) {
	r.pollMirrors(ctx)
	r.reloadPublishes()
	return r.listMirrors(), ctx.Err()
}

func (r *Reporter) pollMirrors(ctx context.Context) {
	requestContext, cancel := context.WithTimeoutCause(ctx, refreshTimeout, errSilent)
	defer cancel()
	pool := mirror.NewPool(mirror.Options{
		Logger: r.config.Logger, ListSuites: func() []mirror.Suite { return r.suites.ListSuites(r.config.Catalog) },
	})
	defer pool.Close()
	pool.SetServers(r.config.States.Roster().Mirrors, nil)
	observations, generation := map[string]mirrorObservation{}, r.config.Catalog.Generation()
	// The upstream of serve may be the archive of another swarm.
	isForeign := func(state []byte) bool {
		_, err := r.config.Swarm.VerifyState(state)
		return err != nil && len(r.config.ReadOrigin().UpstreamFindings) > 0
	}
	for mirrorURL, inspection := range pool.InspectMirrors(requestContext, isForeign) {
		observations[mirrorURL] = r.evaluateInspection(inspection, generation)
	}
	if ctx.Err() == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.mirrors = observations
	}
}

func (r *Reporter) evaluateInspection(inspection mirror.Inspection, currentGeneration uint64) mirrorObservation {
	observation := mirrorObservation{time: time.Now(), requestErr: inspection.Err}
	switch {
	case errors.Is(inspection.Err, errSilent) || errors.Is(inspection.Err, context.DeadlineExceeded):
		observation.requestErr = errSilent
	case inspection.Err != nil:
		if urlErr, repeatsURL := errors.AsType[*url.Error](inspection.Err); repeatsURL {
			observation.requestErr = urlErr.Err
		}
	case inspection.HasNewestRelease:
		observation.generation = currentGeneration
	case inspection.ReleaseGeneration > 0:
		observation.generation = inspection.ReleaseGeneration
	case inspection.State != nil:
		state, err := r.config.Swarm.VerifyState(inspection.State)
		if observation.generation = state.Version().Generation; err != nil {
			observation.contentErr = fmt.Errorf("its %s is not a state of this swarm: %w", index.StatePath, err)
		} else if state.Head != nil {
			observation.headTime = state.Head.Time
		}
	case currentGeneration > 0:
		observation.contentErr = fmt.Errorf("it has neither %s nor a known release file", index.StatePath)
	}
	return observation
}

// listMirrors returns the mirrors that have been asked, in the roster's order.
func (r *Reporter) listMirrors() []Mirror {
	mirrors, mirrorURLs, publishes := []Mirror{}, r.config.States.Roster().Mirrors, r.listPublishes()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, mirrorURL := range mirrorURLs {
		observation, isObserved := r.mirrors[mirrorURL]
		if !isObserved {
			continue
		}
		described := Mirror{
			URL: mirrorURL, Reachable: observation.requestErr == nil, Generation: observation.generation,
			CheckTime: observation.time.UTC().Truncate(time.Second),
		}
		if err := errors.Join(observation.requestErr, observation.contentErr); err != nil {
			described.Error = err.Error()
		}
		for _, publish := range publishes {
			if described.Reachable && publish.Generation > observation.generation {
				described.MissingPublishCount++
				described.LagSeconds = max(int64(observation.time.Sub(publish.Time).Seconds()), 0)
			}
		}
		// The first missing publish may have left the record. The mirror's own head precedes it.
		if described.MissingPublishCount >= publishlog.MaxLength && !observation.headTime.IsZero() {
			headAge := observation.time.Sub(observation.headTime)
			described.LagSeconds = max(int64(headAge.Seconds()), described.LagSeconds)
		}
		mirrors = append(mirrors, described)
	}
	return mirrors
}
