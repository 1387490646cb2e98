# A silent mirror without piece hash lists was asked twice

- **Found by:** the model tester `outage`.
- **Symptom:** Without an origin, and with two mirrors that sent headers but no body, the 503 came after 54 s instead of 34 s.
- **Cause:** b70d17d gave staged files the rate target. A transfer that times out under it is repeated without it.
- **Fix:** A staged transfer that also missed the minimum of 16 KiB in 10 s counts as a failure, unless it shared a slow link.
- **Superseded by:** [hedged transfers](probes-late-slowdown-keeps-plain-mirror.md).
- **Test:** `e2e/scenarios/transfer/silent-plain-mirror-is-asked-once.py`, `TestSilentMirrorsWithoutPieceHashesCostOneTimeoutEach`.
