package child

import (
	"bufio"
	"io"
	"slices"
	"strings"
	"sync"
)

// Client sends requests to the child method, and routes its answers. It is safe for concurrent use.
type Client struct {
	Writer
	handlerMutex sync.Mutex
	// handlers has one function for each unanswered request of a URI, oldest first.
	handlers map[string][]func(Message)
	// hasExited makes every request fail.
	hasExited bool
}

// NewClient returns a client of the method that reads output.
func NewClient(output io.Writer) *Client {
	return &Client{Writer: Writer{Output: output}, handlers: map[string][]func(Message){}}
}

// SendRequest sends acquire. handleMessage receives each message about it, and must not block.
func (c *Client) SendRequest(acquire Message, handleMessage func(Message)) {
	uri := acquire.LookupValue("URI")
	c.handlerMutex.Lock()
	c.handlers[uri] = append(c.handlers[uri], handleMessage)
	hasExited := c.hasExited
	c.handlerMutex.Unlock()
	if hasExited {
		c.failRequest(uri)
	} else {
		c.WriteMessage(acquire)
	}
}

// handleExit fails each unanswered request, and each later one.
func (c *Client) handleExit() {
	var uris []string
	c.handlerMutex.Lock()
	c.hasExited = true
	for uri, handlers := range c.handlers {
		uris = append(uris, slices.Repeat([]string{uri}, len(handlers))...)
	}
	c.handlerMutex.Unlock()
	for _, uri := range uris {
		c.failRequest(uri)
	}
}

func (c *Client) failRequest(uri string) {
	scheme, _, _ := strings.Cut(uri, ":")
	c.DispatchMessage(NewMessage(StatusFailure, uri).WithHeader("Message", "Method "+scheme+" has died unexpectedly!"))
}

// DispatchMessage passes received to the handler of its request, and reports whether there is one.
func (c *Client) DispatchMessage(received Message) bool {
	uri := received.LookupValue("URI")
	c.handlerMutex.Lock()
	handlers := c.handlers[uri]
	if len(handlers) > 0 && received.IsResult() {
		c.handlers[uri] = handlers[1:]
	}
	c.handlerMutex.Unlock()
	if len(handlers) > 0 {
		handlers[0](received)
	}
	return len(handlers) > 0
}

// waitForResult returns the result for acquire.
func (c *Client) waitForResult(acquire Message) Message {
	results := make(chan Message, 1)
	c.SendRequest(acquire, func(received Message) {
		if received.IsResult() {
			results <- received
		}
	})
	return <-results
}

// HandleMessages calls handleMessage for each message of input, and then onEnd.
func HandleMessages(input *bufio.Reader, handleMessage func(Message), onEnd func()) {
	defer onEnd()
	for {
		received, err := ReadMessage(input)
		if err != nil {
			return
		}
		handleMessage(received)
	}
}
