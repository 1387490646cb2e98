package control

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// startServer serves in a directory whose path exceeds the socket address limit, over a stale socket file.
func startServer(t *testing.T, server *Server) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), strings.Repeat("d", 150))
	err := errors.Join(os.Mkdir(directory, 0o755), os.WriteFile(filepath.Join(directory, SocketName), nil, 0o666))
	if err != nil {
		t.Fatal(err)
	}
	result := make(chan error)
	go func() { result <- server.Serve(t.Context(), directory) }()
	t.Cleanup(func() {
		if err := <-result; err != nil {
			t.Errorf("Serve: %v", err)
		}
	})
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if _, err := Call[Empty](t.Context(), directory, "none", Empty{}, nil); !errors.Is(err, ErrNotRunning) {
			break
		}
	}
	return directory
}

func TestCallDeliversProgressBeforeTheResponse(t *testing.T) {
	server, received := NewServer(), make(chan Progress, 1)
	Handle(server, "add", func(_ context.Context, number int64, report ProgressFunc) (int64, error) {
		report(Progress{Stage: "adding", Completed: 2})
		return number + (<-received).Completed, nil
	})
	actual, err := Call[int64](t.Context(), startServer(t, server), "add", 40, func(progress Progress) {
		received <- progress
	})
	if actual != 42 || err != nil {
		t.Errorf("expected 42, actual %d, error %v", actual, err)
	}
}

func TestStreamDeliversItemsAndThenTheError(t *testing.T) {
	server := NewServer()
	HandleStream(server, "count", func(_ context.Context, _ Empty, sendItem func(int) error) error {
		return errors.Join(sendItem(0), sendItem(1), errors.New("disk failed"))
	})
	itemCount := 0
	err := CallStream(t.Context(), startServer(t, server), "count", Empty{}, func(int) error {
		itemCount++
		return nil
	})
	if itemCount != 2 || err == nil || err.Error() != "disk failed" {
		t.Errorf("expected 2 items and the handler's error, actual %d items, error %v", itemCount, err)
	}
}

func TestCanceledCallCancelsItsHandler(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	server, handlerResult := NewServer(), make(chan error, 1)
	Handle(server, "block", func(ctx context.Context, _ Empty, _ ProgressFunc) (Empty, error) {
		cancel()
		<-ctx.Done()
		handlerResult <- ctx.Err()
		return Empty{}, ctx.Err()
	})
	_, err := Call[Empty](ctx, startServer(t, server), "block", Empty{}, nil)
	handlerError := <-handlerResult
	if !errors.Is(err, context.Canceled) || !errors.Is(handlerError, context.Canceled) {
		t.Errorf("expected both sides to be canceled, actual errors %v and %v", err, handlerError)
	}
}

func TestSocketIsPrivateAndErrorsNameTheCause(t *testing.T) {
	directory := startServer(t, NewServer())
	if info, err := os.Stat(filepath.Join(directory, SocketName)); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("expected a socket with mode 0600, actual %v, error %v", info, err)
	}
	_, err := Call[Empty](t.Context(), directory, "publish", Empty{}, nil)
	if err == nil || !strings.Contains(err.Error(), `"publish"`) {
		t.Errorf("unknown method: expected an error that names it, actual %v", err)
	}
	if _, err := Call[Empty](t.Context(), t.TempDir(), StatusMethod, Empty{}, nil); !errors.Is(err, ErrNotRunning) {
		t.Errorf("no daemon: expected error %v, actual %v", ErrNotRunning, err)
	}
}

func TestCallFollowsNoSymbolicLink(t *testing.T) {
	directory := t.TempDir()
	target := filepath.Join(startServer(t, NewServer()), SocketName)
	if err := os.Symlink(target, filepath.Join(directory, SocketName)); err != nil {
		t.Fatal(err)
	}
	if _, err := Call[Empty](t.Context(), directory, "none", Empty{}, nil); !errors.Is(err, ErrNotRunning) {
		t.Errorf("expected %v, actual %v", ErrNotRunning, err)
	}
}
