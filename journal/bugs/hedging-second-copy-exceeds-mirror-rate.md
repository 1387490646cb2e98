# A hedged transfer exceeded a mirror's rate

- **Found by:** a model, from the code; shown only by a unit test.
- **Symptom:** For a grant of one file, mirrors with a signed rate sent more than one copy.
- **Cause:** 90d2c1a did not check whether the fetch counts against a rate.
- **Fix:** A fetch of spare capacity starts no hedged transfer from a mirror with a rate. The fallback still does.
- **Test:** `TestMirrorWithARateSendsNoHedgedCopyForAGrant`.
