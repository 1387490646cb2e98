package faults

import (
	"path/filepath"
	"testing"

	"pkgswarm/internal/testing/testbed"
)

func TestFaultsOfDeltasCostOnlyTime(t *testing.T) {
	options := Options{Binary: buildTestBinary(t), Directory: t.TempDir()}
	if _, err := RunSchedule(t.Context(), GenerateDeltaSchedule(1, 4, 1), options); err != nil {
		t.Fatalf("%v\nend of runner.log:\n%s", err, testbed.ReadLogTail(filepath.Join(options.Directory, "runner.log")))
	}
}
