# An http origin replaced an https mirror for clients that require https

- **Found by:** the model tester `cluster`.
- **Symptom:** After one unanswered request, a peer refused its only https mirror for a minute. Each apt run waited 20 s.
- **Cause:** A stalled mirror is bypassed while the origin has no recent failure. An origin that the client's scheme excludes is never asked, so it never fails.
- **Fix:** The bypass, the short timeouts and the assumption of a missing generation apply only if the fetch may use the origin.
- **Cost:** Such a client waits the full 10 s for a mirror that hangs, and asks a lagging mirror for each file.
- **Test:** `e2e/scenarios/transfer/unusable-origin-keeps-https-mirror.py` (also `--stopped-origin`).
