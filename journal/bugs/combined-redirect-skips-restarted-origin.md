# A redirect skips the second request to the peer

- **Found by:** the model tester `combined`.
- **Symptom:** During an origin outage of 6 s, apt gets 404 for a retained package from an https source that redirects. A second run succeeds.
- **Cause:** After the peer's 504, the method passes the mirror's redirect to apt. The target's method knows no archive path, so nothing asks the peer again.
- **Fix:** After a 504 or 507, the method follows the redirect itself, and returns to the peer if the target fails. A list's mirror does so only if it is the last one.
- **Cost:** Target hosts that need a password [share one stock method](dpkghook-redirect-targets-are-serialized.md). If every source fails, apt repeats the request to the target.
- **Test:** `e2e/scenarios/apt/redirect-reaches-restarted-origin.py`.
