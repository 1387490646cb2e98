//go:build scenarios

// Package scenarios runs the scripts in the subdirectories. docs/internals/scenarios.md describes them.
package scenarios

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"pkgswarm/internal/testing/testcheck"
)

const (
	exitPromiseKept   = 0
	exitPromiseBroken = 1
	scriptTimeout     = 25 * time.Minute
	sourceDirectory   = "../.."
)

var (
	variantsPattern = regexp.MustCompile(`(?m)^# variants:(.*)$`)
	markerPattern   = regexp.MustCompile(`(?m)^# (expected|intermittent)-failure( --[\w-]+)?: (.+)$`)
	idleHostPattern = regexp.MustCompile(`(?m)^# needs-idle-host$`)
)

// expectedFailure marks a case of a known issue.
type expectedFailure struct {
	// Observation is a regular expression for the last line of the script, which names the failed assertion.
	Observation string
	// IsIntermittent is set for a bug that shows only in some runs.
	IsIntermittent bool
}

// scenario is one run of a script. name is the script's path, followed by a space and a flag for a variant.
type scenario struct {
	name          string
	needsIdleHost bool
}

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	testcheck.RequireNoError(t, err)
	return string(content)
}

func listScripts(t *testing.T) []string {
	paths, err := filepath.Glob("*/*.py")
	testcheck.RequireNoError(t, err)
	return slices.DeleteFunc(paths, func(path string) bool {
		return filepath.Dir(path) == "lib" || filepath.Dir(path) == "history"
	})
}

func listScenarios(t *testing.T) (scenarios []scenario) {
	for _, path := range listScripts(t) {
		source := readText(t, path)
		needsIdleHost := idleHostPattern.MatchString(source)
		scenarios = append(scenarios, scenario{path, needsIdleHost})
		for _, match := range variantsPattern.FindAllStringSubmatch(source, -1) {
			for flag := range strings.FieldsSeq(match[1]) {
				scenarios = append(scenarios, scenario{path + " " + flag, needsIdleHost})
			}
		}
	}
	return scenarios
}

func readExpectedFailures(t *testing.T) map[string]expectedFailure {
	failures := map[string]expectedFailure{}
	for _, path := range listScripts(t) {
		for _, match := range markerPattern.FindAllStringSubmatch(readText(t, path), -1) {
			failures[path+match[2]] = expectedFailure{Observation: match[3], IsIntermittent: match[1] == "intermittent"}
		}
	}
	return failures
}

func buildBinary(t *testing.T) string {
	binaryPath := filepath.Join(t.TempDir(), "pkgswarm")
	command := exec.Command("go", "build", "-buildvcs=false", "-o", binaryPath, "pkgswarm/cmd/pkgswarm")
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return binaryPath
}

func runScript(t *testing.T, binaryPath, name string) (exitCode int, output string) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "python3", strings.Fields(name)...)
	scriptPath, err := filepath.Abs(command.Args[1])
	testcheck.RequireNoError(t, err)
	command.Args[1], command.Dir, command.WaitDelay = scriptPath, sourceDirectory, time.Minute
	command.Env = append(command.Environ(), "PKGSWARM_BINARY="+binaryPath, "CGO_ENABLED=0", "PYTHONDONTWRITEBYTECODE=1",
		"PYTHONPATH="+filepath.Dir(filepath.Dir(scriptPath)))
	content, err := command.CombinedOutput()
	if command.ProcessState == nil {
		t.Fatalf("start %s: %v", name, err)
	}
	return command.ProcessState.ExitCode(), strings.TrimSpace(string(content))
}

func checkExpectedFailure(t *testing.T, failure expectedFailure, exitCode int, output string) {
	lastLine := output[strings.LastIndexByte(output, '\n')+1:]
	switch {
	case exitCode == exitPromiseBroken && regexp.MustCompile(failure.Observation).MatchString(lastLine):
		t.Logf("expected failure: %s", lastLine)
	case exitCode != exitPromiseKept:
		t.Errorf("expected exit code %d and a last line that matches %q, actual %d:\n%s",
			exitPromiseBroken, failure.Observation, exitCode, output)
	case !failure.IsIntermittent:
		t.Errorf("the promise holds, so remove the expected failure and its known issue: %s", lastLine)
	}
}

func TestPromiseHoldsUnlessItIsAKnownIssue(t *testing.T) {
	binaryPath, failures := buildBinary(t), readExpectedFailures(t)
	for _, scenario := range listScenarios(t) {
		t.Run(scenario.name, func(t *testing.T) {
			if !scenario.needsIdleHost {
				t.Parallel()
			}
			exitCode, output := runScript(t, binaryPath, scenario.name)
			if failure, isExpected := failures[scenario.name]; isExpected {
				checkExpectedFailure(t, failure, exitCode, output)
			} else if exitCode != exitPromiseKept {
				t.Errorf("expected exit code %d, actual %d:\n%s", exitPromiseKept, exitCode, output)
			}
		})
	}
}

func TestKnownIssuesLinkOnlyExistingScripts(t *testing.T) {
	readme := readText(t, filepath.Join(sourceDirectory, "README.md"))
	for _, match := range regexp.MustCompile(`e2e/scenarios/([\w/-]+\.py)`).FindAllStringSubmatch(readme, -1) {
		_, err := os.Stat(match[1])
		testcheck.RequireNoError(t, err)
	}
}
