# Recovery from suspension, address changes and captive portals

## Problem

TCP does not report a path that has gone silent. A session with a transfer times out after 30 s, and an idle one after three minutes. The target is 10 s.

## Design

- One goroutine reads route notifications from netlink with a 3 s deadline. A gap of 10 s in `CLOCK_BOOTTIME` between two reads is a suspension. Unlike logind's signal, this needs no service.
- A portal or a router's new address causes no local event. There the peer waits for the tracker connection to return, and closes the sessions that are silent then.
- Sockets that dial from the listening port close with a reset. An orderly close over a dead path would keep the pair of ports, and the next tracker connection would use a port that a hole punch does not.

## Measurements

Seconds from the end of the event until the tracker is connected and a download has received another 128 KiB. Four runs of `TestDownloadResumesAfterInterruptionWithoutBans` on a saturated host; outages last 15 s, and the router then drops the earlier connections silently. No run banned a source.

| Event | Seconds |
|---|---|
| Suspension (SIGSTOP), new address of the host, new address of the router | 0.4 to 1.1 in 11 of 12 cases, 5.4 in one |
| Captive portal | 0.5, 3.2, 5.8, 17.5 |

The 17.5 s occurred at a load average above 500 on 32 cores, and was not analyzed further. A real machine suspension was not tested.
