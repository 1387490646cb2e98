# The fallback to HTTP starved popular files at a saturated origin

- **Found by:** the model tester `trickle`.
- **Symptom:** With an origin link of 1 Mbit/s, popular files took 90 s instead of 19 s, and rare ones 141 s instead of 125 s.
- **Cause:** Since 17bcce7, the only downloader of a queued file changed to HTTP after 10 s, and the origin's sessions yielded to that traffic.
- **Fix:** That rule is reverted.
- **Test:** `e2e/scenarios/transfer/http-fallback-serves-popular-files.py`.
- **Cost:** [The bug that it fixed](stall-paced-origin-session-blocks-fallback.md) needed another fix.
