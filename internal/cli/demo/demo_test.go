package demo

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"pkgswarm/internal/daemon/control"
	"pkgswarm/internal/testing/testbed"
)

func TestDemoUpgradesEveryMachineAndCleansUp(t *testing.T) {
	binary, err := testbed.BuildBinary(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		useApt        bool
		expectedError error
	}{"apt": {useApt: true}, "get": {}, "interrupted": {expectedError: context.Canceled}} {
		t.Run(name, func(t *testing.T) {
			if _, err := exec.LookPath("apt-get"); err != nil && test.useApt {
				t.Skip(err)
			}
			directory := t.TempDir()
			t.Setenv("TMPDIR", directory)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var output strings.Builder
			err := Run(ctx, Config{
				Binary: binary, PeerCount: 3, PackageCount: 50, ArchiveSize: 2e6, GenerationCount: 3, UseApt: test.useApt, Output: &output,
				ShowProgress: func(action func(control.ProgressFunc) error) error {
					if test.expectedError != nil {
						cancel()
					}
					return action(func(control.Progress) {})
				},
			})
			if !errors.Is(err, test.expectedError) {
				t.Fatalf("expected error %v, actual %v", test.expectedError, err)
			}
			// Two machines upgrade twice, and the lagging one once.
			if err == nil && !strings.Contains(output.String(), " 5 upgrades") {
				t.Errorf("expected a total of 5 upgrades, actual output:\n%s", &output)
			}
			if entries, err := os.ReadDir(directory); len(entries) > 0 || err != nil {
				t.Errorf("expected an empty directory after the demo, actual %v, error %v", entries, err)
			}
		})
	}
}
