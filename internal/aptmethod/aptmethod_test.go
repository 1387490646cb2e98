package aptmethod

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/format/aptprotocol"
	"pkgswarm/internal/testing/testcheck"
)

// deadlineConn calls onDeadline instead of setting a read deadline.
type deadlineConn struct {
	net.Conn
	onDeadline func()
}

func (c deadlineConn) SetReadDeadline(time.Time) error {
	c.onDeadline()
	return nil
}

func TestOnlyAPassedHealthCheckExtendsTheWaitForASlowPeer(t *testing.T) {
	const firstPassedCheck = 3
	var checkCount atomic.Int64
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if checkCount.Add(1) < firstPassedCheck {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer gateway.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client := gatewayClient{timeout: time.Millisecond}
	client.endpoint.Address = gateway.Listener.Addr().String()
	client.runHealthChecks(ctx, &gatewayConnection{Conn: deadlineConn{onDeadline: cancel}})
	if actual := checkCount.Load(); actual != firstPassedCheck {
		t.Errorf("checks before the first extension: expected %d, actual %d", firstPassedCheck, actual)
	}
}

func TestInvalidResponseIsNeitherKeptNorReportedAsDone(t *testing.T) {
	for name, test := range map[string]struct {
		expectedHash string
		header       http.Header
		body         string
	}{
		"wrong hash":             {"00", nil, "a"},
		"oversized release file": {"", nil, "ab"},
		// apt verifies only an index a second time.
		"uncompressed source archive": {"00", http.Header{aptprotocol.UncompressedHeader: {"true"}}, "a"},
	} {
		var toApt strings.Builder
		directory := t.TempDir()
		acquire := child.NewMessage(child.StatusAcquire, "http://mirror.example/a.tar.xz").
			WithHeader("Maximum-Size", "1").WithHeader("Filename", filepath.Join(directory, "a.tar.xz"))
		response := &http.Response{
			StatusCode: http.StatusOK, Header: test.header,
			ContentLength: int64(len(test.body)), Body: io.NopCloser(strings.NewReader(test.body)),
		}
		d := &download{Request: aptprotocol.Request{SHA256: test.expectedHash}, acquire: acquire}
		m := newProcess("http", "", &toApt, child.NewClient(io.Discard)).methods[aptconfig.NoArchive]
		_, err := m.readResponse(d, response)
		entries, _ := os.ReadDir(directory)
		if err == nil || len(entries) > 0 || strings.Contains(toApt.String(), child.StatusDone) {
			t.Errorf("%s: expected only an error, actual error %v, files %v, messages %q", name, err, entries, &toApt)
		}
	}
}

func TestHoldKeepsEveryUnhashedIndexOfTheArchiveFromTheStockMethod(t *testing.T) {
	const listURI = "mirror+http://list.example/"
	stateDirectory := t.TempDir()
	testcheck.RequireNoError(t, aptprotocol.Overrides{IsOnHold: true, SwarmName: "test"}.Save(stateDirectory))
	for _, test := range []struct {
		repositoryURI, uri string
		isHeld             bool
	}{
		{"http://mirror.example/", "http://mirror.example/dists/s/main/binary-amd64/Packages.gz", true},
		{listURI, "http://unlisted.example/dists/s/InRelease", true},
		{"http://vendor.example/", "http://vendor.example/dists/s/InRelease", false},
	} {
		var toStockMethod strings.Builder
		firstMessage := child.Message(child.StatusConfiguration+"\n").
			WithHeader("Config-Item", "Acquire::pkgswarm::Archive-URLs=http://mirror.example "+listURI).
			WithHeader("Config-Item", "Acquire::pkgswarm::State-Directory="+stateDirectory)
		p := newProcess("http", firstMessage, io.Discard, child.NewClient(&toStockMethod))
		p.dispatchAptMessage(child.NewMessage(child.StatusAcquire, test.uri).WithHeader("Index-File", "true").
			WithHeader("Target-Repo-URI", test.repositoryURI))
		if isHeld := toStockMethod.Len() == 0; isHeld != test.isHeld {
			t.Errorf("%s is held: expected %t, actual %t", test.uri, test.isHeld, isHeld)
		}
	}
}

func TestUnusableMarkerCoversOneArchive(t *testing.T) {
	marker, err := createUnusableMarker("company")
	testcheck.RequireNoError(t, err)
	defer marker.Close()
	for archiveName, expected := range map[string]bool{"company": true, "vendor": false, "": false} {
		if actual := hasUnusableMarker(archiveName); actual != expected {
			t.Errorf("archive %q is marked: expected %t, actual %t", archiveName, expected, actual)
		}
	}
}
