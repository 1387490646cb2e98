package mirror

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/transfer/mirror/mirrortest"
)

func TestMirrorsAreUnreachableOnlyWhileNoneResponds(t *testing.T) {
	var actual []bool
	options := Options{OnMirrorReachability: func(isReachable bool) { actual = append(actual, isReachable) }}
	runInVirtualTime(t, options, func(t *testing.T, f *fixture) {
		var handler atomic.Pointer[http.Handler]
		hanging := mirrortest.HangBeforeHeaders(f)
		f.startMirrors("", hanging, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			(*handler.Load()).ServeHTTP(w, r)
		}))
		for stepIndex, step := range []struct {
			handler  http.Handler
			expected []bool
		}{{hanging, []bool{false}}, {http.NotFoundHandler(), []bool{true}}, {f, []bool{true}}} {
			actual = nil
			handler.Store(&step.handler)
			_ = f.publishBlob(100).fetchAll(Mirrors)
			if !slices.Equal(actual, step.expected) {
				t.Errorf("reports of step %d: expected %v, actual %v", stepIndex, step.expected, actual)
			}
			time.Sleep(time.Minute)
		}
	})
}
