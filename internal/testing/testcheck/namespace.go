package testcheck

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"
)

const namespaceVariable = "PKGSWARM_TEST_IN_NAMESPACE"

// RunInNetworkNamespace runs body, which is all of the top-level test t, in a child process
// whose new network namespace has only a loopback interface. It skips t without root.
func RunInNetworkNamespace(t *testing.T, body func(*testing.T)) {
	t.Helper()
	if os.Getenv(namespaceVariable) == t.Name() {
		loopback, err := netlink.LinkByName("lo")
		RequireNoError(t, err)
		RequireNoError(t, netlink.LinkSetUp(loopback))
		body(t)
		return
	}
	command := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), namespaceVariable+"="+t.Name())
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	output, err := command.CombinedOutput()
	if os.IsPermission(err) {
		t.Skipf("cannot create a network namespace: %v", err)
	}
	if err != nil {
		t.Fatalf("test process in a network namespace: %v\n%s", err, output)
	}
}
