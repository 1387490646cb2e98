package deltaworker

import (
	"os"
	"strings"
	"testing"
)

func TestServicesContinueAfterAWorkerRunsOutOfMemory(t *testing.T) {
	const expected = "\nOOMPolicy=continue\n"
	if unit, err := os.ReadFile("../../../packaging/systemd/common.conf"); !strings.Contains(string(unit), expected) {
		t.Errorf("expected %q in the units' settings; read error: %v", expected, err)
	}
}
