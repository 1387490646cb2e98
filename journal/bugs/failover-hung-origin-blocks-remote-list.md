# A hung origin blocks the next mirror of a remote or compressed list

- **Found by:** the model tester `failover`.
- **Symptom:** With a full peer and a lagging first mirror, apt did not ask the second mirror while the origin was paused.
- **Cause:** apt gets the first mirror's 404 only after the origin's result.
- **Fix:** None. It is a known issue, with the same cause and [failed attempt](mirrorlist-hung-origin-delays-failover.md) as for a local list.
- **Test:** `e2e/scenarios/failover-hung-origin-blocks-remote-list.py`, an expected failure.
