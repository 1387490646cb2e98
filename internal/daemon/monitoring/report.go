package monitoring

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"pkgswarm/internal/daemon/config"
	"pkgswarm/internal/daemon/control"
)

// ReportMethod is the control method with which an origin describes its swarm.
const ReportMethod = "report"

// ReportRequest is the part of that method's request that a visitor of the page may choose.
type ReportRequest struct {
	// Period is the time up to now that the report covers. Zero selects the default.
	Period time.Duration `json:"period,omitempty"`
}

// serveReport answers with the report of the period in the parameter "since".
func serveReport(writer http.ResponseWriter, request *http.Request, stateDirectory string) {
	var period config.Duration
	if since := request.URL.Query().Get("since"); since != "" {
		if err := period.Set(since); err != nil {
			http.Error(writer, "since: "+err.Error(), http.StatusBadRequest)
			return
		}
	}
	ctx, cancel := context.WithTimeout(request.Context(), statusTimeout)
	defer cancel()
	report, err := control.Call[json.RawMessage](ctx, stateDirectory, ReportMethod,
		ReportRequest{Period: time.Duration(period)}, nil)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("Content-Type", "application/json")
	fmt.Fprintf(writer, "%s\n", report)
}
