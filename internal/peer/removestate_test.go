package peer

import (
	"os"
	"strings"
	"testing"

	"pkgswarm/internal/testing/testcheck"
)

func TestPurgeDeletesTheNamesThatRemoveStateDeletes(t *testing.T) {
	script, err := os.ReadFile("../../packaging/debian/postrm")
	testcheck.RequireNoError(t, err)
	if expected := "state_names='" + stateNames + "'\n"; !strings.Contains(string(script), expected) {
		t.Errorf("postrm: expected the line %s", expected)
	}
}
