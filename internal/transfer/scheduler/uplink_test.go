package scheduler

import (
	"net/netip"
	"testing"
)

func TestRememberedUplinkIsAnnouncedAndAppliesOnlyOnANewNetwork(t *testing.T) {
	r := newRecorder()
	first, second := netip.MustParsePrefix("198.18.0.0/16"), netip.MustParsePrefix("198.19.0.0/16")
	for stepIndex, step := range []struct {
		network                      netip.Prefix
		rememberedRate, expectedRate int64
	}{{first, 5e6, 5e6}, {first, 1e6, 5e6}, {second, 2e6, 2e6}} {
		r.announces = nil
		r.SetNetwork(step.network, step.rememberedRate)
		r.Advance()
		if len(r.announces) != 1 || r.announces[0].UploadRate != step.expectedRate {
			t.Errorf("step %d: expected an announce of the rate %d, actual %+v",
				stepIndex, step.expectedRate, r.announces)
		}
	}
}
