// Package monitoring serves a daemon's health check, Prometheus metrics and
// status page. It derives all of them from the status on the control socket, so
// a new status field needs no change here.
package monitoring

import (
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/pprof"
	"path"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"

	"pkgswarm/internal/daemon/service"
)

const (
	// statusTimeout is the time after which a daemon counts as unhealthy.
	statusTimeout = 5 * time.Second
	// maxConnectionCount limits the connections of the metrics listener.
	maxConnectionCount = 64
)

//go:embed page
var pageFiles embed.FS

// NewHandler returns the handler of "/" and the paths under /-/ for the daemon that uses stateDirectory.
func NewHandler(stateDirectory string) http.Handler {
	mux := http.NewServeMux()
	handleWithStatus := func(pattern string, handler func(http.ResponseWriter, *http.Request, json.RawMessage)) {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			ctx, cancel := context.WithTimeout(request.Context(), statusTimeout)
			defer cancel()
			status, err := FetchStatus(ctx, stateDirectory)
			if err != nil {
				http.Error(writer, err.Error(), http.StatusServiceUnavailable)
				return
			}
			writer.Header().Set("Cache-Control", "no-store")
			handler(writer, request, status)
		})
	}
	handleWithStatus("GET /-/healthz", func(writer http.ResponseWriter, _ *http.Request, _ json.RawMessage) {
		fmt.Fprintln(writer, "ok")
	})
	handleWithStatus("GET /-/status.json", func(writer http.ResponseWriter, _ *http.Request, status json.RawMessage) {
		writer.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(writer, "%s\n", status)
	})
	handleWithStatus("GET /-/metrics", serveMetrics)
	mux.HandleFunc("GET /-/report.json", func(writer http.ResponseWriter, request *http.Request) {
		serveReport(writer, request, stateDirectory)
	})
	mux.Handle("GET /{$}", http.RedirectHandler("/-/", http.StatusFound))
	mux.HandleFunc("GET /-/{file...}", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:")
		http.ServeFileFS(writer, request, pageFiles, path.Join("page", request.PathValue("file")))
	})
	return mux
}

func serveMetrics(writer http.ResponseWriter, request *http.Request, status json.RawMessage) {
	fields, err := ParseFields(status)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(statusCollector(fields), collectors.NewGoCollector(), collectors.NewBuildInfoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(writer, request)
}

// Serve serves [NewHandler] on address until ctx is canceled. If withProfiles
// is set, it also serves Go's runtime profiles under /debug/pprof/.
func Serve(ctx context.Context, address, stateDirectory string, withProfiles bool) error {
	listener, err := service.Listen(address)
	if err != nil {
		return fmt.Errorf("serve metrics: %w", err)
	}
	mux := http.NewServeMux()
	mux.Handle("/", NewHandler(stateDirectory))
	if withProfiles {
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	}
	return service.ServeHTTP(ctx, &http.Server{Handler: mux}, netutil.LimitListener(listener, maxConnectionCount))
}
