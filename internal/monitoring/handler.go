// Package monitoring serves a daemon's health check, Prometheus metrics and
// status page. It derives all of them from the status on the control socket.
package monitoring

import (
	"encoding/json"
	"fmt"
	"net/http"

	"pkgswarm/internal/control"
)

// NewHandler returns the handler of the paths under /-/ for the daemon that uses stateDirectory.
func NewHandler(stateDirectory string) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /-/healthz", func(writer http.ResponseWriter, request *http.Request) {
		if _, err := control.Call[json.RawMessage](request.Context(), stateDirectory, control.StatusMethod, control.Empty{}, nil); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	})
	return mux
}
