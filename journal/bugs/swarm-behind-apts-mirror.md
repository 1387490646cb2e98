# A stale swarm hid an update that apt's mirror had

- **Found by:** the model tester `client`.
- **Symptom:** `apt update` exited 0 with old lists if the roster's mirrors were stale or refused the peer. The journal
  had recorded both cases.
- **Cause:** Only the peer compared dates, and it cannot ask apt's own mirror.
- **Fix:** For a head older than `--mirror-check-interval`, the method compares the release file with that of apt's
  mirror.
- **Cost:** One conditional request per suite to that mirror in most updates, and up to 10 s if it hangs.
- **Test:** `e2e/scenarios/apt/stale-mirror-does-not-confirm-generation.py`,
  `e2e/scenarios/apt/frozen-swarm-shows-mirror-update.py`.
