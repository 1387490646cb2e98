# A hung origin blocks the next mirror of a remote or compressed list

- **Found by:** the model tester `failover`.
- **Symptom:** With a full peer and a lagging first mirror, apt did not ask the second mirror while the origin was paused.
- **Cause:** apt gets the first mirror's 404 only after the origin's result.
- **Fix:** If the list has an untried mirror, and the origin does not answer a probe within 0.8 s, apt gets the 404. The next mirror's method
  takes over the request to the origin, and the last one waits for it. No download is repeated, unlike in the
  [failed attempt](mirrorlist-hung-origin-delays-failover.md). An origin that hangs after the probe still takes apt's timeout for the files requested from it.
- **Test:** `e2e/scenarios/apt/hung-origin-does-not-block-remote-list.py` and `method-deferred-origin-delivers.py`.
