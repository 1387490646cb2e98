package faults

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"pkgswarm/internal/testing/testbed"
)

// clockVariable names the file whose first 8 bytes are a daemon's wall clock offset in seconds.
const clockVariable = "FAULTS_CLOCK_OFFSET_FILE"

// clockSource is appended to the standard library's time.go.
const clockSource = `
var wallOffset = func() *int64 {
	path, _ := syscall.Getenv("` + clockVariable + `")
	descriptor, _ := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	mapping, err := syscall.Mmap(descriptor, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return new(int64)
	}
	return (*int64)(unsafe.Pointer(&mapping[0]))
}()
`

// BuildBinary compiles the unchanged product into outputDirectory, against a copy
// of package time whose wall clock has an offset. Linux has no wall clock for a
// single process, and a Go program bypasses preloaded libraries such as libfaketime.
func BuildBinary(ctx context.Context, outputDirectory string, buildFlags ...string) (string, error) {
	goRoot, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOROOT: %w", err)
	}
	originalPath := filepath.Join(strings.TrimSpace(string(goRoot)), "src", "time", "time.go")
	source, err := os.ReadFile(originalPath)
	if err != nil {
		return "", err
	}
	for anchor, insertion := range map[string]string{
		"\npackage time\n": "import (\"syscall\"; \"unsafe\")\n",
		"func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n": "sec += *wallOffset\n",
	} {
		if !bytes.Contains(source, []byte(anchor)) {
			return "", fmt.Errorf("%s does not contain %q", originalPath, anchor)
		}
		source = bytes.Replace(source, []byte(anchor), []byte(anchor+insertion), 1)
	}
	return buildWithOverlay(
		ctx,
		outputDirectory,
		map[string][]byte{originalPath: append(source, clockSource...)},
		buildFlags...)
}

// buildWithOverlay compiles pkgswarm with sources, keyed by absolute path, in place of those files.
func buildWithOverlay(
	ctx context.Context, outputDirectory string, sources map[string][]byte, buildFlags ...string,
) (string, error) {
	replacementPaths := make(map[string]string)
	for originalPath, source := range sources {
		replacementPaths[originalPath] = filepath.Join(outputDirectory, fmt.Sprint("overlay-", len(replacementPaths)))
		if err := os.WriteFile(replacementPaths[originalPath], source, 0o644); err != nil {
			return "", err
		}
	}
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": replacementPaths})
	if err := errors.Join(err, os.WriteFile(overlayPath, overlay, 0o644)); err != nil {
		return "", err
	}
	return testbed.BuildBinary(ctx, outputDirectory, append(buildFlags, "-overlay", overlayPath)...)
}

func formatClockPath(node *testbed.Node) string { return node.StateDirectory + ".clock" }

// setClockOffset overwrites the offset in place, because the daemon has the file mapped.
func setClockOffset(node *testbed.Node, offset time.Duration) error {
	file, err := os.OpenFile(formatClockPath(node), os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(file, binary.NativeEndian, int64(offset.Seconds())), file.Close())
}

func jumpClock(_ context.Context, d *daemon, random *rand.Rand) (revertFaultFunc, error) {
	const day = 24 * time.Hour
	offset := drawItem(random, []time.Duration{-3650 * day, -30 * day, -time.Hour, time.Hour, 30 * day, 3650 * day})
	return func() error { return setClockOffset(d.node(), 0) }, setClockOffset(d.node(), offset)
}
