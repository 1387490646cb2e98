package transport

import (
	"errors"
	"io"
	"net"
	"testing"
)

func TestSplitListenerRoutesByFirstByteBesideSilentClient(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	tlsListener, httpListener := SplitListener(listener)
	defer tlsListener.Close()
	sendMessage := func(message string) net.Conn {
		client, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { client.Close() })
		if _, err := io.WriteString(client, message); err != nil {
			t.Fatal(err)
		}
		return client
	}
	silentClient := sendMessage("")
	for expected, target := range map[string]net.Listener{"\x16\x03\x01": tlsListener, "GET /": httpListener} {
		sendMessage(expected).Close()
		socket, err := target.Accept()
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := io.ReadAll(socket); string(actual) != expected {
			t.Errorf("content: expected %q, actual %q with error %v", expected, actual, err)
		}
		socket.Close()
	}
	httpListener.Close()
	if _, err := tlsListener.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Accept after Close: expected error %v, actual %v", net.ErrClosed, err)
	}
	if _, err := silentClient.Read(make([]byte, 1)); err == nil {
		t.Error("Read of the silent client after Close: expected an error, actual none")
	}
}
