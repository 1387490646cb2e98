package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"pkgswarm/internal/format/debian"
	"pkgswarm/internal/format/index"
)

// A cache in front of a mirror may store a 404 (RFC 9110, section 15.5.5), and then give it to stock apt after the
// mirror has synchronized. apt requests a path only once the mirror's release file lists it, and so does the pool.

// maxSuiteRequestCount limits the release files that are requested from a mirror that carries only some suites.
const maxSuiteRequestCount = 4

var errNotSynchronized = fmt.Errorf("its release file precedes the file: %w", ErrNotFound)

// Suite lists the known versions of one release file.
type Suite struct {
	ReleasePath string
	// Versions is in the order of generations, and not empty.
	Versions []ReleaseVersion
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
	if p.raiseSynchronizedGeneration(target, 0) >= provingGeneration {
		return nil
	}
	if location.Generation <= newestGeneration {
		isLagging, err := f.compareReleaseFiles(ctx, target, suites, stallTimeout)
		if err != nil {
			return err
		}
		if generation := p.raiseSynchronizedGeneration(target, 0); generation >= provingGeneration {
			return nil
		} else if isLagging && generation < location.Generation && !p.options.ProbesLaggingMirrors {
			return errNotSynchronized
		}
	}
	return f.probeDistinctURL(ctx, target)
}

// raiseSynchronizedGeneration records that target has the files of generation, and returns the highest such generation.
func (p *Pool) raiseSynchronizedGeneration(target *server, generation uint64) uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.synchronizedGeneration = max(target.synchronizedGeneration, generation)
	return target.synchronizedGeneration
}

// compareReleaseFiles reads the release files of target until one decides whether target has the location's generation,
// and records the generations that they prove. isLagging is false if none shows that target lacks that generation.
func (f *fetch) compareReleaseFiles(
	ctx context.Context, target *server, suites []Suite, stallTimeout time.Duration,
) (isLagging bool, err error) {
	fileGeneration, hasSuite := f.Location.Generation, false
	for _, suite := range suites[:min(len(suites), maxSuiteRequestCount)] {
		precedesFile := suite.NewestVersion().Generation < fileGeneration
		if precedesFile && hasSuite {
			break
		}
		date, err := f.fetchReleaseDate(ctx, formatReleaseURL(target, suite, suites), stallTimeout)
		if errors.Is(err, ErrNotFound) {
			continue
		} else if err != nil {
			return false, fmt.Errorf("%s: %w", suite.ReleasePath, err)
		}
		generation := suite.findGeneration(date)
		if f.pool.raiseSynchronizedGeneration(target, generation) >= fileGeneration {
			return false, nil
		}
		// A suite that changed only after fileGeneration has the same Date whether or not target has the file.
		lacksVersion := precedesFile || slices.ContainsFunc(suite.Versions, func(version ReleaseVersion) bool {
			return generation < version.Generation && version.Generation <= fileGeneration
		})
		// A Date before every known version may be that of a suite which target no longer synchronizes.
		if lacksVersion && generation > 0 {
			return true, nil
		}
		isLagging, hasSuite = isLagging || lacksVersion, true
	}
	return isLagging, nil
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

func (f *fetch) fetchReleaseDate(
	ctx context.Context, releaseURL string, stallTimeout time.Duration,
) (time.Time, error) {
	request := newPrefixRequest(releaseURL, debian.ReleaseHeaderSize, stallTimeout)
	request.requiresTLS = f.RequiresTLS
	prefix, err := f.pool.client.fetchBody(ctx, request, debian.ReleaseHeaderSize)
	header, _ := debian.ReadReleaseHeader(bytes.NewReader(prefix))
	return header.Date, err
}

// probeDistinctURL decides where no release file does: the file is older than all known versions, or newer.
func (f *fetch) probeDistinctURL(ctx context.Context, target *server) error {
	err := f.tryPaths(func(path string) error {
		probeURL := formatDistinctURL(target.formatURL(path), f.Location.Generation)
		return f.probeURL(ctx, probeURL, http.Header{"Cache-Control": {"no-cache, no-store"}})
	})
	if err == nil && !f.pool.options.ProbesLaggingMirrors { // Such a mirror may be half-synchronized.
		f.pool.raiseSynchronizedGeneration(target, f.Location.Generation)
	}
	return err
}

// formatDistinctURL adds a query, which a static server ignores, and which gives another cache key than apt's request.
func formatDistinctURL(fileURL string, value uint64) string {
	return fmt.Sprintf("%s?pkgswarm=%d", fileURL, value)
}
