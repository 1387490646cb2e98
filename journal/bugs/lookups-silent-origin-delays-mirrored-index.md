# A silent origin delays indexes that an idle mirror has

- **Found by:** the model tester `lookups`.
- **Symptom:** With running trackers, a current mirror, a suspended origin and no holder, `apt update` succeeds after 22 s instead of 1 s. 0.2.0 takes as long.
- **Cause:** `indexMirrorDelay` sends the first request for a small index to the origin. The mirror is asked only after that request's stall timeout of 10 s, and the next index repeats this.
- **Fix:** After 0.7 s without data (2 s without a client), the mirrors are asked beside the open origin request (`indexdelay.go`).
- **Cost:** A slow origin causes a second request for up to 256 KiB.
- **Test:** `e2e/scenarios/transfer/silent-origin-does-not-delay-mirrored-index.py`, `TestMirrorsDeliverIndexesOfASilentOrigin`. The script's limit of 6 s included up to 4 s of apt's own time on a starved host. It now allows the downloads 4 s, and apt 5 s more than a concurrent stock apt, at most 10 s.
- **Not reproduced:** An index of 55 bytes once waited 35 s with the origin and the trackers blocked. Of 16 requests at 0 to 20 s after such a block, the slowest took 12.8 s before the fix, and 6.3 s after it. Without the fix, the two indexes of this script once took 33 s, so the cause may be the same.
