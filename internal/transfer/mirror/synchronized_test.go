package mirror

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"pkgswarm/internal/format/index"
	"pkgswarm/internal/transfer/mirror/mirrortest"
)

const testReleasePath = "dists/stable/InRelease"

func computeReleaseDate(generation uint64) time.Time {
	return time.Unix(int64(generation)*3600, 0).UTC()
}

func computeIndexHash(generation uint64) index.Hash {
	return sha256.Sum256(fmt.Append(nil, generation))
}

// listTestSuites returns a suite with the Date of each of generations, and the by-hash files of all earlier ones.
func listTestSuites(generations ...uint64) func() []Suite {
	suite := Suite{ReleasePath: testReleasePath, IndexGenerations: map[index.Hash]uint64{}}
	for generation := range slices.Max(generations) + 1 {
		suite.IndexGenerations[computeIndexHash(generation)] = generation
	}
	for _, generation := range generations {
		suite.Versions = append(suite.Versions, ReleaseVersion{generation, computeReleaseDate(generation)})
	}
	return func() []Suite { return []Suite{suite} }
}

func (f *fixture) storeRelease(generation uint64) {
	f.files.Store(testReleasePath, fmt.Appendf(nil, "Date: %s\nSHA256:\n %s 1 main/binary-all/Packages\n",
		computeReleaseDate(generation).Format(time.RFC1123), computeIndexHash(generation)))
}

// cacheMisses is a cache that keeps every 404 of backend, under the key that selectKey returns.
func cacheMisses(backend *fixture, selectKey func(*http.Request) string) http.Handler {
	var missedKeys sync.Map
	return mirrortest.HideMetadata(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, isStored := backend.files.Load(request.URL.Path[1:]); !isStored {
			missedKeys.Store(selectKey(request), true)
		}
		if _, isMissed := missedKeys.Load(selectKey(request)); isMissed {
			http.NotFound(writer, request)
		} else {
			backend.ServeHTTP(writer, request)
		}
	}))
}

func TestEarlyFetchLeavesNoMissInACache(t *testing.T) {
	selectPath := func(request *http.Request) string { return request.URL.Path }
	for name, test := range map[string]struct {
		knownGenerations []uint64
		mayHaveLaterPath bool
	}{
		"newest release":          {[]uint64{testGeneration - 1, testGeneration}, false},
		"only known release":      {[]uint64{testGeneration}, false},
		"earlier release":         {[]uint64{testGeneration - 1, testGeneration, testGeneration + 1}, false},
		"before every release":    {[]uint64{testGeneration + 1}, false},
		"after every release":     {[]uint64{testGeneration - 1}, false},
		"published a second time": {[]uint64{testGeneration - 1, testGeneration}, true},
	} {
		t.Run(name, func(t *testing.T) {
			options := Options{ListSuites: listTestSuites(test.knownGenerations...)}
			runInVirtualTime(t, options, func(t *testing.T, f *fixture) {
				backend, blob := &fixture{}, f.publishBlob(largeSize)
				if blob.location.MayHaveLaterPath = test.mayHaveLaterPath; test.mayHaveLaterPath {
					blob.location.Generation--
				}
				backend.storeRelease(testGeneration - 1)
				// The first mirror gets a request, and the others a probe.
				caches := []http.Handler{
					cacheMisses(backend, selectPath), cacheMisses(backend, selectPath),
					cacheMisses(backend, selectPath),
				}
				mirrors := f.startMirrors("", caches...)
				checkError(t, blob.fetchAll(Mirrors), ErrNotFound)

				backend.files.Store(blob.location.Paths[0], blob.blob.Content)
				for _, mirror := range mirrors {
					target, _ := newServer(Mirrors, mirror.url)
					request := newPrefixRequest(target.formatURL(blob.location.Paths[0]), 1, time.Second)
					_, err := f.pool.client.fetchBody(t.Context(), request, 1)
					checkError(t, err, nil)
				}
			})
		})
	}
}

func TestSynchronizedMirrorWithoutMetadataCostsOneCheck(t *testing.T) {
	for name, test := range map[string]struct {
		knownGenerations     []uint64
		expectedRequestCount int64
	}{
		"current":                      {[]uint64{testGeneration}, 1},
		"behind, with a known release": {[]uint64{testGeneration, testGeneration + 1}, 1},
		"behind every known release":   {[]uint64{testGeneration + 1}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			options := Options{ListSuites: listTestSuites(test.knownGenerations...)}
			runInVirtualTime(t, options, func(t *testing.T, f *fixture) {
				const blobCount = 20
				f.storeRelease(testGeneration)
				mirror := f.startMirrors("", mirrortest.HideMetadata(f))[0]
				f.fetchConcurrently(blobCount, 100, nil)
				checkCount(t, "requests", mirror.requestCount.Load(), blobCount+test.expectedRequestCount)
			})
		})
	}
}

func TestCheckOfANewSuiteLeavesNoMissOfItsReleaseFile(t *testing.T) {
	const newReleasePath = "dists/new/InRelease"
	newSuite := listTestSuites(testGeneration)()[0]
	newSuite.ReleasePath = newReleasePath
	suites := append([]Suite{newSuite}, listTestSuites(testGeneration-1)()...)
	runInVirtualTime(t, Options{ListSuites: func() []Suite { return suites }}, func(t *testing.T, f *fixture) {
		backend := &fixture{}
		backend.storeRelease(testGeneration - 1)
		mirror := f.startMirrors("", cacheMisses(backend, func(r *http.Request) string { return r.RequestURI }))[0]
		checkError(t, f.publishBlob(100).fetchAll(Mirrors), ErrNotFound)
		checkCount(t, "requests", mirror.requestCount.Load(), 1)

		backend.files.Store(newReleasePath, []byte("Date: today"))
		request := newPrefixRequest(mirror.url+"/"+newReleasePath, 1, time.Second)
		_, err := f.pool.client.fetchBody(t.Context(), request, 1)
		checkError(t, err, nil)
	})
}

func TestSuiteThatChangedWithTheFileDecides(t *testing.T) {
	const laterReleasePath = "dists/later/InRelease"
	later := listTestSuites(testGeneration-1, testGeneration+1)()[0]
	later.ReleasePath = laterReleasePath
	suites := append([]Suite{later}, listTestSuites(testGeneration-1, testGeneration)()...)
	for mirrorGeneration, expected := range map[uint64]error{testGeneration - 1: ErrNotFound, testGeneration: nil} {
		runInVirtualTime(t, Options{ListSuites: func() []Suite { return suites }}, func(t *testing.T, f *fixture) {
			f.storeRelease(testGeneration - 1)
			earlierRelease, _ := f.files.Load(testReleasePath)
			f.files.Store(laterReleasePath, earlierRelease)
			f.storeRelease(mirrorGeneration)
			mirror := f.startMirrors("", mirrortest.HideMetadata(f))[0]
			checkError(t, f.publishBlob(100).fetchAll(Mirrors), expected)
			if expected != nil {
				checkCount(t, "requests for the two release files", mirror.requestCount.Load(), 2)
			}
		})
	}
}

func TestDateComparisonLeavesNoMissOfAReleaseFile(t *testing.T) {
	runInVirtualTime(t, Options{}, func(t *testing.T, f *fixture) {
		backend := &fixture{}
		mirror := f.startMirrors("", cacheMisses(backend, func(r *http.Request) string { return r.RequestURI }))[0]
		var answerCount int64
		compareDate := func() {
			f.pool.FetchPrefix(t.Context(), testReleasePath, 1, false, func([]byte) { answerCount++ })
		}
		compareDate()
		checkCount(t, "answers before the synchronization", answerCount, 0)

		backend.storeRelease(testGeneration)
		request := newPrefixRequest(mirror.url+"/"+testReleasePath, 1, time.Second)
		_, err := f.pool.client.fetchBody(t.Context(), request, 1)
		checkError(t, err, nil)
		time.Sleep(time.Minute)
		compareDate()
		checkCount(t, "answers after the synchronization", answerCount, 1)
	})
}

func TestRestoreUsesAHalfSynchronizedMirrorAndLeavesNoMiss(t *testing.T) {
	options := Options{ListSuites: listTestSuites(testGeneration-1, testGeneration), ProbesLaggingMirrors: true}
	runInVirtualTime(t, options, func(t *testing.T, f *fixture) {
		backend, missing, copied := &fixture{}, f.publishBlob(100), f.publishBlob(200)
		backend.storeRelease(testGeneration - 1)
		backend.files.Store(copied.location.Paths[0], copied.blob.Content)
		mirror := f.startMirrors("", cacheMisses(backend, func(r *http.Request) string { return r.RequestURI }))[0]
		checkError(t, missing.fetchAll(Mirrors), ErrNotFound)
		checkError(t, copied.fetchAll(Mirrors), nil)
		// The mirror's copy of one file does not prove that it has the other.
		checkError(t, missing.fetchAll(Mirrors), ErrNotFound)

		backend.files.Store(missing.location.Paths[0], missing.blob.Content)
		target, _ := newServer(Mirrors, mirror.url)
		request := newPrefixRequest(target.formatURL(missing.location.Paths[0]), 1, time.Second)
		_, err := f.pool.client.fetchBody(t.Context(), request, 1)
		checkError(t, err, nil)
	})
}

func TestMirrorWithOnlyTheOldestSuiteIsUsed(t *testing.T) {
	const missingSuiteCount = 2 * maxSuiteRequestCount
	var suites []Suite
	for suiteIndex := range missingSuiteCount {
		suite := listTestSuites(testGeneration, testGeneration+2)()[0]
		suite.ReleasePath = fmt.Sprintf("dists/%d/InRelease", suiteIndex)
		suites = append(suites, suite)
	}
	suites = append(suites, listTestSuites(testGeneration)()...)
	runInVirtualTime(t, Options{ListSuites: func() []Suite { return suites }}, func(t *testing.T, f *fixture) {
		f.storeRelease(testGeneration)
		mirror := f.startMirrors("", mirrortest.HideMetadata(f))[0]
		checkError(t, f.publishBlob(100).fetchAll(Mirrors), nil)
		checkCount(t, "requests", mirror.requestCount.Load(), missingSuiteCount+2)
	})
}
