package service

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestSystemdIsNotifiedOnlyAfterSuccessfulHealthChecks(t *testing.T) {
	socketPath := filepath.Join(t.TempDir(), "s")
	socket, err := net.ListenPacket("unixgram", socketPath)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	t.Setenv("NOTIFY_SOCKET", socketPath)
	t.Setenv("WATCHDOG_USEC", "3000")

	ctx, cancel := context.WithCancel(t.Context())
	unhealthy := errors.New("unhealthy")
	results := []error{unhealthy, nil, unhealthy, nil, unhealthy}
	err = NotifySystemd(ctx, slog.New(slog.DiscardHandler), func(context.Context) (result error) {
		if len(results) == 0 {
			cancel()
			return unhealthy
		}
		result, results = results[0], results[1:]
		return result
	})
	if err := errors.Join(err, socket.SetDeadline(time.Now().Add(time.Second))); err != nil {
		t.Fatal(err)
	}
	var actual []string
	for buffer := make([]byte, 64); ; {
		length, _, err := socket.ReadFrom(buffer)
		if err != nil {
			break
		}
		actual = append(actual, string(buffer[:length]))
	}
	if expected := []string{"READY=1", "WATCHDOG=1"}; !slices.Equal(actual, expected) {
		t.Errorf("expected notifications %q, actual %q", expected, actual)
	}
}
