package upstream

import (
	"errors"
	"testing"
	"time"

	"pkgswarm/internal/transfer/mirror"
)

func TestReleaseWaitsAnHourForAFileThatThePublishedOneDoesNotOmit(t *testing.T) {
	const absentPath = "pool/absent.deb"
	startTime, unavailable := time.Unix(1e9, 0), transferError{errors.New("HTTP status 503")}
	for _, test := range []struct {
		name       string
		published  *suiteRecord
		failure    error
		duration   time.Duration
		isExpected bool
	}{
		{"first, denied", nil, mirror.ErrNotFound, 0, true},
		{"first, other content", nil, errWrongContent, 0, true},
		{"first, unavailable", nil, unavailable, time.Hour - time.Second, false},
		{"first, unavailable for an hour", nil, unavailable, time.Hour, true},
		{"later", &suiteRecord{}, mirror.ErrNotFound, time.Hour - time.Second, false},
		{"later, after an hour", &suiteRecord{}, mirror.ErrNotFound, time.Hour, true},
		{"later, omitted before", &suiteRecord{OmittedPaths: []string{absentPath}}, mirror.ErrNotFound, 0, true},
	} {
		next := candidate{
			record:   suiteRecord{Files: fileSet{"dists/s/main/Packages.xz": ""}, OmittedPaths: []string{absentPath}},
			failures: map[string]error{absentPath: test.failure},
		}
		now := startTime.Add(test.duration)
		times := failureTimes{}.update(next.failures, startTime).update(next.failures, now)
		if err := next.checkOmissions(test.published, times, now); (err == nil) != test.isExpected {
			t.Errorf("%s: publishable: expected %t, actual error %v", test.name, test.isExpected, err)
		}
	}
}

func TestOutageDoesNotCountTowardTheOmissionDelay(t *testing.T) {
	const absentPath, outageDuration = "pool/absent.deb", 3 * time.Hour
	next := candidate{
		record:   suiteRecord{Files: fileSet{"dists/s/main/Packages.xz": ""}, OmittedPaths: []string{absentPath}},
		failures: map[string]error{absentPath: mirror.ErrNotFound},
	}
	startTime := time.Unix(1e9, 0)
	times := failureTimes{}.update(next.failures, startTime)
	times.excludeOutage(outageDuration)
	for duration, isExpected := range map[time.Duration]bool{time.Hour - time.Second: false, time.Hour: true} {
		err := next.checkOmissions(&suiteRecord{}, times, startTime.Add(outageDuration+duration))
		if (err == nil) != isExpected {
			t.Errorf("%s after the outage: publishable: expected %t, actual error %v", duration, isExpected, err)
		}
	}
}

func TestReleaseWithoutAnyPackageIndexIsNeverPublished(t *testing.T) {
	const indexPath = "dists/s/main/Packages"
	next := candidate{
		record:   suiteRecord{OmittedPaths: []string{indexPath}, Omission: "the index is absent"},
		failures: map[string]error{indexPath: mirror.ErrNotFound},
	}
	if err := next.checkOmissions(nil, failureTimes{}, time.Now()); err == nil {
		t.Error("expected an error, actual nil")
	}
}
