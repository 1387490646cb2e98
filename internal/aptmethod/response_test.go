package aptmethod

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pkgswarm/internal/testing/testcheck"
)

func TestPeerCannotDateFileInFuture(t *testing.T) {
	outputPath, pastTime := filepath.Join(t.TempDir(), "InRelease"), time.Unix(1e9, 0)
	testcheck.RequireNoError(t, os.WriteFile(outputPath, nil, 0o600))
	for _, modTime := range []time.Time{pastTime, time.Now().Add(time.Hour)} {
		header := http.Header{"Last-Modified": {modTime.UTC().Format(http.TimeFormat)}}
		testcheck.RequireNoError(t, applyModTime(&http.Response{Header: header}, outputPath))
		info, err := os.Stat(outputPath)
		testcheck.RequireNoError(t, err)
		if !info.ModTime().Equal(pastTime) {
			t.Errorf("Last-Modified %v: expected the time %v, actual %v", modTime, pastTime, info.ModTime())
		}
	}
}
