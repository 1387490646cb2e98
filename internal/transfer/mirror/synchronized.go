package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
)

// A cache in front of a mirror may store a 404 (RFC 9110, section 15.5.5), and then give it to stock apt after the
// mirror has synchronized. apt requests a path only once the mirror's release file lists it, and so does the pool.

// maxSuiteRequestCount limits the release files that one check reads. A suite that the mirror lacks does not count.
const maxSuiteRequestCount = 4

var errNotSynchronized = fmt.Errorf("no release file of the mirror shows that it has the file: %w", ErrNotFound)

// Suite lists the known versions of one release file.
type Suite struct {
	ReleasePath string
	// Versions is in the order of generations, and not empty.
	Versions []ReleaseVersion
	// IndexGenerations maps the hash of each live or retained by-hash file to the generation that published it.
	IndexGenerations map[index.Hash]uint64
}

// ReleaseVersion is the Date of a release file that Generation published.
type ReleaseVersion struct {
	Generation uint64
	Date       time.Time
}

// NewestVersion returns the live version.
func (s Suite) NewestVersion() ReleaseVersion { return s.Versions[len(s.Versions)-1] }

// findGeneration returns the generation of the newest version that is not later than date, or zero if there is none.
func (s Suite) findGeneration(date time.Time) uint64 {
	for _, version := range slices.Backward(s.Versions) {
		// The index records a missing Date as the Unix time 1.
		if version.Date.Unix() <= max(date.Unix(), 1) {
			return version.Generation
		}
	}
	return 0
}

// findListedGeneration returns the newest generation among the by-hash files that releaseContent lists, or zero.
func (s Suite) findListedGeneration(releaseContent []byte) (generation uint64) {
	if release, err := debian.ReadRelease(bytes.NewReader(releaseContent)); err == nil {
		for _, file := range release.Files {
			generation = max(generation, s.IndexGenerations[file.SHA256])
		}
	}
	return generation
}

// isRequestedByApt reports whether apt requests path because a release file or an index lists it.
func isRequestedByApt(path string) bool {
	return !strings.HasPrefix(path, index.MetadataDirectory+"/") && !debian.IsSuiteReleasePath(path) &&
		(debian.IsImmutablePath(path) || debian.IsIndexPath(path))
}

// checkSynchronized returns nil if a request to target for the paths of the location cannot leave a 404 in a cache.
func (f *fetch) checkSynchronized(ctx context.Context, target *server, stallTimeout time.Duration) error {
	p, location := f.pool, f.Location
	if target.source != Mirrors || p.options.ListSuites == nil ||
		!slices.ContainsFunc(location.Paths, isRequestedByApt) {
		return nil
	}
	suites := p.options.ListSuites()
	if len(suites) == 0 {
		return nil
	}
	// A mirror that has provingGeneration has every path of the location.
	provingGeneration, newestGeneration := location.Generation, suites[0].NewestVersion().Generation
	if location.MayHaveLaterPath {
		provingGeneration = max(provingGeneration, newestGeneration)
	}
	if p.raiseSynchronizedGeneration(target, 0) < provingGeneration && provingGeneration <= newestGeneration {
		if err := f.compareReleaseFiles(ctx, target, suites, provingGeneration, stallTimeout); err != nil {
			return err
		}
	}
	switch {
	case p.raiseSynchronizedGeneration(target, 0) >= provingGeneration:
		return nil
	case p.options.ProbesLaggingMirrors:
		return f.probeDistinctURL(ctx, target)
	case f.LastResort != nil:
		return f.LastResort.probeOnce(target, func() error { return f.probeDistinctURL(ctx, target) })
	default:
		return errNotSynchronized
	}
}

// raiseSynchronizedGeneration records that target has the files of generation, and returns the highest such generation.
func (p *Pool) raiseSynchronizedGeneration(target *server, generation uint64) uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.synchronizedGeneration = max(target.synchronizedGeneration, generation)
	return target.synchronizedGeneration
}

// compareReleaseFiles reads the release files of target until one decides whether target has fileGeneration,
// and records the generations that they prove.
func (f *fetch) compareReleaseFiles(
	ctx context.Context, target *server, suites []Suite, fileGeneration uint64, stallTimeout time.Duration,
) error {
	readCount := 0
	for _, suite := range suites {
		if suite.NewestVersion().Generation < fileGeneration || readCount == maxSuiteRequestCount {
			break
		}
		// A suite that changed only after fileGeneration has the same Date whether or not target has the file.
		isLagging := func(generation uint64) bool {
			return slices.ContainsFunc(suite.Versions, func(version ReleaseVersion) bool {
				return generation < version.Generation && version.Generation <= fileGeneration
			})
		}
		releaseURL := formatReleaseURL(target, suite, suites)
		content, err := f.fetchRelease(ctx, releaseURL, debian.ReleaseHeaderSize, stallTimeout)
		header, _ := debian.ReadReleaseHeader(bytes.NewReader(content))
		generation := suite.findGeneration(header.Date)
		if err == nil && generation == 0 && !isLagging(0) && len(suite.IndexGenerations) > 0 {
			// The index of a new peer has only the newest Date, but the by-hash files of every retained generation.
			content, err = f.fetchRelease(ctx, releaseURL, debian.MaxReleaseSize, stallTimeout)
			generation = suite.findListedGeneration(content)
		}
		if errors.Is(err, ErrNotFound) {
			continue
		} else if err != nil {
			return fmt.Errorf("%s: %w", suite.ReleasePath, err)
		}
		readCount++
		// A Date before every known version may be that of a suite which target no longer synchronizes.
		if f.pool.raiseSynchronizedGeneration(target, generation) >= fileGeneration ||
			generation > 0 && isLagging(generation) {
			break
		}
	}
	return nil
}

// formatReleaseURL returns the URL at target of the release file of suite, which is one of suites.
func formatReleaseURL(target *server, suite Suite, suites []Suite) string {
	releaseURL, generation := target.formatURL(suite.ReleasePath), suite.Versions[0].Generation
	if generation == suites[0].NewestVersion().Generation && generation > suites[len(suites)-1].Versions[0].Generation {
		// The suite may be new, so that the mirror still lacks the release file itself.
		return formatDistinctURL(releaseURL, generation)
	}
	return releaseURL
}

// fetchRelease returns the first length bytes of a release file.
func (f *fetch) fetchRelease(
	ctx context.Context, releaseURL string, length int64, stallTimeout time.Duration,
) ([]byte, error) {
	request := newPrefixRequest(releaseURL, length, stallTimeout)
	request.requiresTLS = f.RequiresTLS
	return f.pool.client.fetchBody(ctx, request, length)
}

// LastResort remembers which lagging mirrors have the file of one download. Its zero value is ready for use.
type LastResort struct {
	// answers maps each *server that was asked to its *probeAnswer.
	answers sync.Map
}

type probeAnswer struct {
	mutex   sync.Mutex
	isFinal bool
	err     error
}

// probeOnce calls probe until target has said whether it has the file, and then repeats that answer.
func (l *LastResort) probeOnce(target *server, probe func() error) error {
	stored, _ := l.answers.LoadOrStore(target, new(probeAnswer))
	answer := stored.(*probeAnswer)
	answer.mutex.Lock()
	defer answer.mutex.Unlock()
	if !answer.isFinal {
		answer.err = probe()
		answer.isFinal = answer.err == nil || isAbsence(answer.err)
	}
	return answer.err
}

// probeDistinctURL proves nothing about other files, because target may be half-synchronized.
func (f *fetch) probeDistinctURL(ctx context.Context, target *server) error {
	return f.tryPaths(func(path string) error {
		probeURL := formatDistinctURL(target.formatURL(path), rand.Uint64())
		return f.probeURL(ctx, probeURL, http.Header{"Cache-Control": {"no-cache, no-store"}}, true)
	})
}

// formatDistinctURL adds a query, which a static server ignores, and which gives another cache key than apt's request.
func formatDistinctURL(fileURL string, value uint64) string {
	return fmt.Sprintf("%s?pkgswarm=%d", fileURL, value)
}
