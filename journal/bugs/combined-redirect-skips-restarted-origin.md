# A redirect skips the second request to the peer

- **Found by:** the model tester `combined`.
- **Symptom:** During an origin outage of 6 s, apt gets 404 for a retained package from an https source that redirects. A second run succeeds.
- **Cause:** After the peer's 504, the method passes the mirror's redirect to apt. The target's method knows no archive path, so nothing asks the peer again.
- **Open:** No fix was tried. Following such redirects in the method would change every fallback behind a redirector.
- **Test:** `e2e/scenarios/combined-redirect-skips-restarted-origin.py`, an expected failure.
