package cli

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// canStartUnit reports whether systemd runs, and the Debian package has installed unitName.
func canStartUnit(unitName string) bool {
	_, err := os.Stat("/run/systemd/system")
	return err == nil && hasUnitFile(unitName)
}

func hasUnitFile(unitName string) bool {
	if prefix, _, isInstance := strings.Cut(unitName, "@"); isInstance {
		unitName = prefix + "@.service"
	}
	_, err := os.Stat(filepath.Join("/lib/systemd/system", unitName))
	return err == nil
}

// stopUnit disables unitName, and returns once it has stopped.
func stopUnit(ctx context.Context, unitName string) error {
	if output, err := exec.CommandContext(ctx, "systemctl", "disable", "--now", unitName).CombinedOutput(); err != nil {
		return fmt.Errorf("systemctl disable --now %s: %w\n%s", unitName, err, bytes.TrimSpace(output))
	}
	_ = exec.CommandContext(ctx, "systemctl", "reset-failed", unitName).Run() // It fails unless the unit has failed.
	return nil
}

// startUnit enables and restarts unitName, and returns once it is ready. An error has the end of its log.
func startUnit(ctx context.Context, unitName string) error {
	// This fails for a unit that is not loaded, which then has no start limit to reset.
	_ = exec.CommandContext(ctx, "systemctl", "reset-failed", unitName).Run()
	for _, verb := range []string{"enable", "restart"} {
		if output, err := exec.CommandContext(ctx, "systemctl", verb, unitName).CombinedOutput(); err != nil {
			log, _ := exec.CommandContext(ctx, "journalctl", "--unit", unitName, "--lines=8", "--output=cat").Output()
			return fmt.Errorf("systemctl %s %s: %w\n%s%s", verb, unitName, err, output, bytes.TrimSpace(log))
		}
	}
	return nil
}
