# An unsigned Date froze apt

- **Found by:** the model tester `boundary`.
- **Symptom:** Beside a current mirror, apt kept its old lists.
- **Cause:** The method compared a `Date` that no valid signature covered.
- **Fix:** apt's own method verifies the peer's file first. The file's time is its signed `Date`, so that `If-Modified-Since` hides nothing; no test shows that part, which needs a modified peer.
- **Cost:** [One more verification](../verified-release-files.md#cost).
- **Test:** `e2e/scenarios/apt/unsigned-date-does-not-freeze-apt.py`
