package aptconfig

import (
	"cmp"
	"errors"
	"net/url"
	"os/exec"
	"regexp"
	"sync"
	"time"
)

// outputCloseTimeout limits the wait for descendants that keep the output of an exited program open.
const outputCloseTimeout = time.Second

// detectedProxyPattern matches the first output line of a Proxy-Auto-Detect program, if apt accepts that line.
var detectedProxyPattern = regexp.MustCompile(`^[ \t]*(DIRECT|(?:http|socks5h)\S*)[ \t\r]*(?:\n|$)`)

// ProxySelector selects the proxy of a host as apt does. It is safe for concurrent use.
type ProxySelector struct {
	Configuration Configuration
	// detections maps the name of a per-host setting to a function that returns the cached result of detectProxy.
	detections sync.Map
}

// SelectProxy returns a proxy's URL, "DIRECT", or "" if the general proxy settings apply to target.
func (s *ProxySelector) SelectProxy(target *url.URL) string {
	name := "Acquire::" + target.Scheme + "::Proxy::" + target.Hostname()
	if proxy := s.Configuration.Lookup(name); proxy != "" {
		return proxy
	}
	detection, _ := s.detections.LoadOrStore(name, sync.OnceValue(func() string { return s.detectProxy(target) }))
	return detection.(func() string)()
}

func (s *ProxySelector) detectProxy(target *url.URL) string {
	prefix := "Acquire::" + target.Scheme + "::Proxy"
	programPath := cmp.Or(s.Configuration.Lookup(prefix+"-Auto-Detect"), s.Configuration.Lookup(prefix+"AutoDetect"))
	if programPath == "" {
		return ""
	}
	command := exec.Command(programPath, target.String())
	command.WaitDelay = outputCloseTimeout
	output, err := command.Output()
	match := detectedProxyPattern.FindSubmatch(output)
	if match == nil || err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return ""
	}
	return string(match[1])
}
