package monitoring

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/daemon/control"
)

const (
	peerStatus = `{"role":"peer","generation":7,"head_time":"2026-05-01T12:00:00Z","on_hold":true,
		"bytes_from_peers":3000000,"bytes_from_mirrors":1000000,"bytes_from_origin":0,"store":{"file_count":5},
		"server_bytes_by_reason":{"index":9}}`
	trackerStatus = `{"role":"tracker","generation":10,"peer_count":2000,` +
		`"peers_by_generation":{"9":500,"10":1500},"announce_total":4}`
	originStatus = `{"role":"origin","generation":10,"bytes_uploaded":5}`
	originReport = `{"health":"warning","since":"2026-05-01T00:00:00Z","origin_url":"http://origin",
		"findings":[{"check":"mirror","severity":"warning","message":"<b>message</b>","fix":"<b>fix</b>"}],
		"package_bytes":9000,"bytes_from_peers":6000,"bytes_from_servers":1000,"bytes_saved_with_deltas":3000,
		"server_bytes_by_url":{"http://m/<b>url</b>":700,"<b>former</b>":300},"offload":0.9,
		"online_peer_count":2000,"reporting_peer_count":2000,
		"wait_seconds":{"sample_count":5,"median":2,"p99":300},"daily_upload_bytes":{"sample_count":0},
		"hours":[{"start":"2026-05-01T03:00:00Z","bytes_from_peers":6000,"bytes_from_servers":1000,
			"bytes_saved_with_deltas":3000}],
		"publishes":[{"generation":10,"time":"2026-05-01T03:00:00Z","added_bytes":5,"peer_count":1500,
			"median_seconds":4,"p99_seconds":null}],
		"trackers":[{"address":"<b>tracker</b>","peer_count":0,"error":"<b>error</b>"}],
		"replicas":[{"address":"<b>replica</b>","complete":true}],
		"mirrors":[{"url":"http://m/<b>url</b>","generation":9,"missing_publish_count":1,"lag_seconds":7200}]}`
)

// startHandler returns the handler of a daemon with a constant status.
func startHandler(t *testing.T, status string) http.Handler {
	t.Helper()
	directory, server, result := t.TempDir(), control.NewServer(), make(chan error)
	control.Handle(server, control.StatusMethod,
		func(context.Context, control.Empty, control.ProgressFunc) (json.RawMessage, error) {
			return json.RawMessage(status), nil
		})
	control.Handle(server, ReportMethod,
		func(context.Context, ReportRequest, control.ProgressFunc) (json.RawMessage, error) {
			return json.RawMessage(originReport), nil
		})
	go func() { result <- server.Serve(t.Context(), directory) }()
	t.Cleanup(func() { <-result })
	handler := NewHandler(directory)
	deadline := time.Now().Add(time.Minute)
	for ; sendGet(handler, "/-/healthz").Code != http.StatusOK; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("/-/healthz did not return 200")
		}
	}
	return handler
}

func sendGet(handler http.Handler, path string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
	return response
}

func expectSubstrings(t *testing.T, actual string, expectedSubstrings []string) {
	t.Helper()
	for _, expected := range expectedSubstrings {
		if !strings.Contains(actual, expected) {
			t.Errorf("expected %q in:\n%s", expected, actual)
		}
	}
}

func TestMetricsFollowTheStatusFields(t *testing.T) {
	for status, expected := range map[string][]string{
		peerStatus: {
			"pkgswarm_peer_generation 7\n", "pkgswarm_peer_bytes_from_peers_total counter\n",
			"pkgswarm_peer_bytes_from_peers_total 3e+06\n",
			"pkgswarm_peer_head_timestamp_seconds 1.7776368e+09\n", "pkgswarm_peer_on_hold 1\n",
			"pkgswarm_peer_store_file_count 5\n", `pkgswarm_peer_server_bytes_total{reason="index"} 9`,
			"go_goroutines ", "process_resident_memory_bytes ",
		},
		trackerStatus: {`pkgswarm_tracker_peers{generation="9"} 500`, "pkgswarm_tracker_announce_total 4\n"},
	} {
		expectSubstrings(t, sendGet(startHandler(t, status), "/-/metrics").Body.String(), expected)
	}
}

func TestHandlerFailsWithoutDaemonAndHasNoProfiles(t *testing.T) {
	for path, expected := range map[string]int{
		"/-/healthz": 503, "/-/metrics": 503, "/-/report.json": 503, "/-/report.json?since=soon": 400,
		"/debug/pprof/": 404, "/-/": 200,
	} {
		if actual := sendGet(NewHandler(t.TempDir()), path).Code; actual != expected {
			t.Errorf("%s: expected status %d, actual %d", path, expected, actual)
		}
	}
}

func TestPageRendersChartsInChromium(t *testing.T) {
	if _, err := exec.LookPath("chromium"); err != nil {
		t.Skip(err)
	}
	for status, expected := range map[string][]string{
		peerStatus: {
			"<dt>Mirror bytes saved</dt><dd>3 MB</dd>", "--share: 75%", "--share: 25%", "<dt>On hold</dt><dd>yes</dd>",
		},
		trackerStatus: {"<dd>2,000</dd>", `<div class="bars"><span>10</span>`, "<span>1,500</span>"},
		originStatus: {
			"The swarm works, with warnings", "&lt;b&gt;message", "&lt;b&gt;url", "&lt;b&gt;former", "90.0%",
			"median; p99 5 min", "offload 90.0%", "1,500 (75%)", "lags by 2 h, at generation 9", "<td>700 B</td>",
		},
	} {
		server := httptest.NewServer(startHandler(t, status))
		t.Cleanup(server.Close)
		command := exec.CommandContext(t.Context(), "chromium", "--headless", "--disable-gpu", "--disable-quic",
			"--no-first-run",
			"--disable-background-networking", "--disable-component-update", "--disable-sync", "--no-proxy-server",
			"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir="+t.TempDir(),
			"--virtual-time-budget=5000", "--dump-dom", server.URL)
		if os.Geteuid() == 0 {
			command.Args = append(command.Args, "--no-sandbox")
		}
		document, err := command.Output()
		if err != nil {
			t.Fatalf("chromium: %v", err)
		}
		expectSubstrings(t, string(document), expected)
		if strings.Contains(string(document), "<b>") {
			t.Errorf("expected other machines' text as text, actual an element in:\n%s", document)
		}
	}
}
