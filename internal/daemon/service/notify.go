package service

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
)

// readinessInterval is the time between health checks during startup.
const readinessInterval = 20 * time.Millisecond

// NotifySystemd reports readiness once checkHealth first succeeds, and then
// resets the watchdog after each successful check, until ctx is canceled. It
// returns at once if the process does not run under a Type=notify unit.
func NotifySystemd(ctx context.Context, logger *slog.Logger, checkHealth func(context.Context) error) error {
	if os.Getenv("NOTIFY_SOCKET") == "" {
		return nil
	}
	for checkHealth(ctx) != nil {
		if !waitInterval(ctx, readinessInterval) {
			return nil
		}
	}
	if _, err := daemon.SdNotify(false, daemon.SdNotifyReady); err != nil {
		return fmt.Errorf("report readiness to systemd: %w", err)
	}
	watchdogTimeout, err := daemon.SdWatchdogEnabled(false)
	if err != nil {
		return fmt.Errorf("read the systemd watchdog timeout: %w", err)
	}
	for watchdogTimeout > 0 && waitInterval(ctx, watchdogTimeout/3) {
		err := checkHealth(ctx)
		if err == nil {
			_, err = daemon.SdNotify(false, daemon.SdNotifyWatchdog)
		}
		if err != nil && ctx.Err() == nil {
			logger.Warn("systemd watchdog not reset", "error", err)
		}
	}
	return nil
}

// waitInterval reports whether interval elapsed before ctx was canceled.
func waitInterval(ctx context.Context, interval time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(interval):
		return true
	}
}
