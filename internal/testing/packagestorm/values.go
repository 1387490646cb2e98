package packagestorm

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"

	"pkgswarm/internal/testing/testbed"
)

// valueServer synchronizes the hosts. "PUT /NAME" sets a value once, and "GET /NAME" waits for it.
type valueServer struct {
	// values maps each name to its *sharedValue.
	values sync.Map
}

type sharedValue struct {
	once sync.Once
	// isSet is closed when content is valid.
	isSet   chan struct{}
	content []byte
}

func (s *valueServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	stored, _ := s.values.LoadOrStore(request.URL.Path, &sharedValue{isSet: make(chan struct{})})
	value := stored.(*sharedValue)
	if request.Method != http.MethodPut {
		select {
		case <-value.isSet:
			_, _ = writer.Write(value.content) // The client detects a truncated response.
		case <-request.Context().Done():
		}
		return
	}
	content, err := io.ReadAll(request.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	value.once.Do(func() {
		value.content = content
		close(value.isSet)
	})
}

// requestValue repeats the request until it succeeds, because the server may start later.
func (h *host) requestValue(ctx context.Context, method, name string, body []byte) (content []byte, _ error) {
	url := fmt.Sprintf("http://%s/%s/%s", h.formatServerAddress(0, valuePort), h.RunName, name)
	err := testbed.WaitUntil(ctx, h.Timeout+10*setupTimeout, func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
		if err != nil {
			return err
		}
		response, err := h.network.NewHTTPClient().Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return testbed.StatusError{StatusCode: response.StatusCode}
		}
		content, err = io.ReadAll(response.Body)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", method, url, err)
	}
	return content, nil
}

func (h *host) putValue(ctx context.Context, name string, content []byte) error {
	_, err := h.requestValue(ctx, http.MethodPut, name, content)
	return err
}

func (h *host) waitForValue(ctx context.Context, name string) ([]byte, error) {
	return h.requestValue(ctx, http.MethodGet, name, nil)
}
