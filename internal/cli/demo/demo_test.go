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
	"pkgswarm/internal/testing/testcheck"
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
				Binary: binary, PeerCount: 3, PackageCount: 50, ArchiveSize: 2e6, GenerationCount: 3,
				UseApt: test.useApt, Output: &output,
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
			if strings.Contains(output.String(), "deltas saved 0 B") {
				t.Errorf("expected that deltas save bytes in every generation, actual output:\n%s", &output)
			}
			if entries, err := os.ReadDir(directory); len(entries) > 0 || err != nil {
				t.Errorf("expected an empty directory after the demo, actual %v, error %v", entries, err)
			}
		})
	}
}

func TestDemoRunsOnAHostWithOnlyLoopback(t *testing.T) {
	if _, err := exec.LookPath("apt-get"); err != nil {
		t.Skip(err)
	}
	// The build may need the network, so it precedes the namespace.
	const binaryVariable = "PKGSWARM_TEST_BINARY"
	if os.Getenv(binaryVariable) == "" {
		binary, err := testbed.BuildBinary(t.Context(), t.TempDir())
		testcheck.RequireNoError(t, err)
		t.Setenv(binaryVariable, binary)
	}
	testcheck.RunInNetworkNamespace(t, func(t *testing.T) {
		testcheck.RequireNoError(t, Run(t.Context(), Config{
			Binary: os.Getenv(binaryVariable), PeerCount: 2, PackageCount: 20, ArchiveSize: 1e6, GenerationCount: 2,
			UseApt: true, Output: t.Output(),
			ShowProgress: func(action func(control.ProgressFunc) error) error {
				return action(func(control.Progress) {})
			},
		}))
	})
}
