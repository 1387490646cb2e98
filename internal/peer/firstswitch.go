package peer

import (
	"context"
	"time"
)

// firstSwitchTimeout is below the timeout of the health check.
const firstSwitchTimeout = 3 * time.Second

// waitForFirstSwitch delays a report of the generation after a start, because a restored state directory has an
// earlier one than was reported before. It returns at firstSwitchDeadline at the latest.
func (p *peer) waitForFirstSwitch(ctx context.Context) {
	if time.Now().Before(p.firstSwitchDeadline) && !p.isOnHold() {
		ctx, cancel := context.WithDeadline(ctx, p.firstSwitchDeadline)
		defer cancel()
		p.switcher.WaitUntilIdle(ctx)
	}
}
