package monitoring

import "slices"

// Severity classifies a finding.
type Severity string

// Severities. With a warning a daemon still does its job; with a failure it does not.
const (
	OK      Severity = "ok"
	Warning Severity = "warning"
	Failure Severity = "failure"
)

// Finding is the result of one check.
type Finding struct {
	Check    string   `json:"check"`
	Severity Severity `json:"severity"`
	Message  string   `json:"message"`
	// Fix is empty only if Severity is OK.
	Fix string `json:"fix,omitempty"`
}

// FindWorstSeverity returns OK if findings is empty.
func FindWorstSeverity(findings []Finding) Severity {
	for _, severity := range []Severity{Failure, Warning} {
		if slices.ContainsFunc(findings, func(finding Finding) bool { return finding.Severity == severity }) {
			return severity
		}
	}
	return OK
}
