package upstream

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"pkgswarm/internal/daemon/monitoring"
)

// Status is the follower's part of the origin's status.
type Status struct {
	URL string `json:"url"`
	// DownloadedBytes counts the indexes and packages that this process has stored.
	DownloadedBytes int64 `json:"downloaded_bytes_total"`
	// RemainingBytes is the size of the packages that running downloads still need.
	RemainingBytes int64 `json:"remaining_bytes"`
	// UncheckedSuiteCount counts the suites whose first attempt has neither ended nor reached the packages.
	UncheckedSuiteCount int `json:"unchecked_suite_count"`
	// ReleaseTimes has the Date of each published suite.
	ReleaseTimes map[string]time.Time `json:"release_time_by_suite"`
	// Errors describes each suite whose last attempt failed.
	Errors []string `json:"errors"`
	// Omissions describes each suite that is published without some of its files.
	Omissions []string `json:"omissions"`
}

// ReadStatus returns nil if f is nil.
func (f *Follower) ReadStatus() *Status {
	if f == nil {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	status := &Status{
		URL: f.config.URL, DownloadedBytes: f.downloadedBytes.Load(), ReleaseTimes: map[string]time.Time{},
		Errors: []string{}, Omissions: []string{},
	}
	for _, s := range f.suites {
		status.RemainingBytes += s.remainingBytes.Load()
		if !s.hasAttempted && s.remainingBytes.Load() == 0 {
			status.UncheckedSuiteCount++
		}
		if s.record.Files != nil {
			status.ReleaseTimes[s.name] = s.record.Date
		}
		if s.record.Omission != "" {
			status.Omissions = append(status.Omissions, s.name+": "+s.record.Omission)
		}
		if s.lastErr != nil {
			status.Errors = append(status.Errors, fmt.Sprintf("%s: %v", s.name, s.lastErr))
		}
	}
	return status
}

// CheckSuites returns a finding for each suite, and none if f is nil.
func (f *Follower) CheckSuites() (findings []monitoring.Finding) {
	if f == nil {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, s := range f.suites {
		finding := monitoring.Finding{Check: "upstream", Severity: monitoring.Warning}
		switch remainingBytes := s.remainingBytes.Load(); {
		case remainingBytes > 0:
			finding.Message = fmt.Sprintf("%s: %s remain to download", s.name, humanize.Bytes(uint64(remainingBytes)))
			finding.Fix = "wait"
		case s.lastErr != nil:
			finding.Message = fmt.Sprintf("%s: %v", s.name, s.lastErr)
			finding.Fix = "check the settings of serve, or wait until the upstream recovers"
			if s.record.Files == nil {
				finding.Severity = monitoring.Failure
			}
		case !s.hasAttempted:
			finding.Message, finding.Fix = s.name+": the first check is running", "wait"
		case s.record.describeMismatch(s.name) != "":
			finding.Message = s.name + ": " + s.record.describeMismatch(s.name)
			finding.Fix = "check that the upstream has the expected suite there"
		case s.record.Omission != "":
			finding.Message = s.name + ": " + s.record.Omission
			finding.Fix = "tell the upstream's operator, or select only what the upstream has"
		default:
			finding.Severity = monitoring.OK
			finding.Message = fmt.Sprintf("%s: the release of %s is published; last checked at %s",
				s.name, s.record.Date.Format(time.RFC1123), s.attemptTime.UTC().Format("15:04:05 MST"))
		}
		findings = append(findings, finding)
	}
	return findings
}
