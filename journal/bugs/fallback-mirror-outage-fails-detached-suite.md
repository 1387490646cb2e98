# A suite without `InRelease` needs its mirror

- **Found by:** the model tester `fallback`.
- **Symptom:** While the mirror answers 503, apt gets no lists from a healthy peer. Stock apt fails too.
- **Cause:** The peer's 404 for `InRelease` leads to the mirror, and after a 503 apt does not request `Release`.
- **Fix:** The peer marks its 404 with `Pkgswarm-Detached-Suite` if the confirmed generation has the suite's `Release`.
  Only then does the method replace the mirror's failure with a 404, so a suite that only the mirror has keeps its errors.
  The mirror is still asked, because it may be ahead and have an `InRelease`.
- **Cost:** One more response header. With a peer of 0.2.0, apt gets the mirror's failure.
- **Test:** `e2e/scenarios/apt/detached-suite-survives-mirror-outage.py`, with `--refused` and `--https`
