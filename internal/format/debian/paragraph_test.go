package debian

import (
	"strings"
	"testing"
)

func TestLineWithoutColonHidesTheNextFieldAsForApt(t *testing.T) {
	identity, err := ReadReleaseIdentity(strings.NewReader("Origin: o\ni386\n\nSuite: hidden\n more\nCodename: c\n"))
	if err != nil || identity.Origin != "o" || identity.Suite != "" || identity.Codename != "c" {
		t.Errorf("expected only Origin and Codename, actual %+v with error %v", identity, err)
	}
}
