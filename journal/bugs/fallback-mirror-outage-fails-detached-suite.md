# A suite without `InRelease` needs its mirror

- **Found by:** the model tester `fallback`.
- **Symptom:** While the mirror answers 503, apt gets no lists from a healthy peer. Stock apt fails too.
- **Cause:** The peer's 404 for `InRelease` leads to the mirror, and after a 503 apt does not request `Release`.
- **Fix:** **Open**; none was tried. Reporting the peer's 404 would change apt's errors for suites that only the mirror has.
- **Test:** `e2e/scenarios/fallback-mirror-outage-fails-detached-suite.py`
